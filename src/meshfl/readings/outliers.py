"""Finds readings with outlying dates: a clock that was reset, or a mistyped year.

A device's timestamps are split into runs at long gaps. The largest run with plausible dates is the
main one. Another run is outlying if its dates are implausible, or if it is very short compared with
its distance from the main run. Files, imports and a fleet's time range all use this rule.
"""

import time
from collections.abc import Mapping

import numpy as np
from numpy.typing import NDArray

from meshfl.readings.series import DAY_SECONDS, MAX_TIMESTAMP

# 2002-01-01. A clock without a battery restarts in 1970, 1980, 2000 or 2001.
MIN_PLAUSIBLE_TIMESTAMP = 1_009_843_200
# Covers a sender whose clock missed a change to winter time.
MAX_CLOCK_SKEW_SECONDS = 3600
# A longer gap ends a run. It exceeds a device's window, and a mistyped year exceeds it.
MAX_RUN_GAP_SECONDS = 60 * DAY_SECONDS
# Keeps a week of readings that lies a year from the rest, and no single day at that distance.
MAX_DISTANCE_PER_DURATION = 100
# Implausible dates are a device's own time scale if it has no others, and enough of them to train.
MIN_IMPLAUSIBLE_DURATION_SECONDS = DAY_SECONDS
_MAX_NAMED_DEVICES = 3


def find_outliers(
    timestamps: NDArray[np.int64], *, keeps_current: bool = True, now: float | None = None
) -> NDArray[np.bool_]:
    """Return the mask of the outlying `timestamps`, which are Unix seconds in any order.

    Any outside the years 1970 to 2099 is outlying.
    With `keeps_current`, a run that ends shortly before `now` is never outlying: the device has
    resumed after an outage. `now` defaults to this machine's clock.
    """
    if not len(timestamps):
        return np.zeros(0, np.bool_)
    limit = get_future_limit(now)
    firsts, lasts = _split_runs(np.sort(timestamps, kind="stable"), limit)
    durations = lasts - firsts
    is_plausible = (lasts >= MIN_PLAUSIBLE_TIMESTAMP) & (firsts <= limit)
    if not is_plausible.any():
        is_plausible = durations >= MIN_IMPLAUSIBLE_DURATION_SECONDS
    is_invalid = (timestamps < 0) | (timestamps >= MAX_TIMESTAMP)
    if len(firsts) == 1:
        return np.asarray(is_invalid | ~is_plausible[0])
    runs = np.searchsorted(lasts, timestamps)
    main = np.lexsort((np.bincount(runs) * (durations + 1.0), is_plausible))[-1]
    distances = np.maximum(firsts - lasts[main], firsts[main] - lasts)
    is_kept = distances <= MAX_DISTANCE_PER_DURATION * durations
    if keeps_current:
        is_kept |= lasts >= limit - MAX_RUN_GAP_SECONDS
    return np.asarray(is_invalid | ~(is_kept & is_plausible)[runs])


def is_plausible_run(first: int, last: int) -> bool:
    """Return whether the bounds of some timestamps suffice to show that none is outlying."""
    latest = min(first + MAX_RUN_GAP_SECONDS, get_future_limit(), MAX_TIMESTAMP - 1)
    return first >= MIN_PLAUSIBLE_TIMESTAMP and last <= latest


def get_future_limit(now: float | None = None) -> float:
    """Return the latest plausible Unix time, which is infinite if the clock was never set."""
    now = time.time() if now is None else now
    return now + MAX_CLOCK_SKEW_SECONDS if now >= MIN_PLAUSIBLE_TIMESTAMP else np.inf


def describe_outliers(timestamps: NDArray[np.int64], reading_count: int | None = None) -> str:
    """Return a phrase such as "2 readings with outlying dates (1970-01-01 to 2090-01-01)"."""
    count = len(timestamps) if reading_count is None else reading_count
    days = np.unique([timestamps.min() // DAY_SECONDS, timestamps.max() // DAY_SECONDS])
    dates = " to ".join(map(str, days.astype("datetime64[D]")))
    if count == 1:
        return f"1 reading with an outlying date ({dates})"
    return f"{count:,} readings with outlying dates ({dates})"


def summarize_outliers(descriptions: Mapping[str, str]) -> str:
    """Return one message for the results of describe_outliers, which are keyed by device_id."""
    device_ids = sorted(descriptions)
    phrases = [f"{descriptions[name]} of {name!r}" for name in device_ids[:_MAX_NAMED_DEVICES]]
    if len(device_ids) > len(phrases):
        phrases.append(f"such readings of {len(device_ids) - len(phrases):,} more devices")
    return f"set aside {'; '.join(phrases)}"


def _split_runs(
    ordered: NDArray[np.int64], limit: float
) -> tuple[NDArray[np.int64], NDArray[np.int64]]:
    """Return each run's first and last timestamp. A jump past `limit` also ends a run."""
    gaps = ordered[1:] - ordered[:-1]
    is_end = gaps > MAX_RUN_GAP_SECONDS
    if ordered[0] <= limit < ordered[-1]:
        index = int(ordered.searchsorted(int(limit), "right"))
        # Under a clock that is behind, the later rows outlast a short gap before them.
        min_gap = np.clip(ordered[-1] - ordered[index], MAX_CLOCK_SKEW_SECONDS, DAY_SECONDS)
        is_end[index - 1] = gaps[index - 1] > min_gap
    (ends,) = is_end.nonzero()
    return ordered[np.append(0, ends + 1)], ordered[np.append(ends, -1)]
