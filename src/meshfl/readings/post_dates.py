"""Decides which posted readings a window may use, given that the node's clock can be wrong.

A logged reading lies in the future if the clock was set back, or if a history file that ended in
the future admitted it. Either that clock or file has been corrected, or the clock is wrong now. Two
facts each show a correction: the device posts a new, current load while neither a file's end nor
the sender's clock lies in the future, or its readings jump from the past to the future. Each device
decides by its own readings, so that no post hides those of another.
"""

from collections.abc import Callable

import numpy as np

from meshfl.readings.log import (
    ADMITTED_SECONDS,
    CLOCK_BOUND_SECONDS,
    READING_TYPE,
    Entries,
    ReadingLog,
    Readings,
    build_clock_row,
    join_readings,
    split_entries,
)
from meshfl.readings.outliers import MAX_CLOCK_SKEW_SECONDS, MIN_PLAUSIBLE_TIMESTAMP
from meshfl.readings.posted import MAX_TIMESTAMP_US, MICROSECONDS_PER_SECOND
from meshfl.readings.series import MAX_TIMESTAMP


def compute_usable_range(history_end: int, now: float) -> range:
    """Return Unix microseconds. `history_end` is the Unix time of the history's last step."""
    first, last = MIN_PLAUSIBLE_TIMESTAMP, min(now + MAX_CLOCK_SKEW_SECONDS, MAX_TIMESTAMP)
    # A history that ends outside this range shows that the device has its own time scale.
    if history_end > last:
        last = history_end + ADMITTED_SECONDS
    elif 0 <= history_end < first:
        first = 0
    # The timestamp 0 stands for all before 1970.
    return range(max(first * MICROSECONDS_PER_SECOND, 1), int(last * MICROSECONDS_PER_SECOND) + 1)


def find_logged_range(
    log: ReadingLog, device: int, history_end: int, step_seconds: int, now: float
) -> range:
    """Return the usable range at `now`, or at the time of the last post if the clock is wrong."""
    usable = compute_usable_range(history_end, now)
    now_us = int(now * MICROSECONDS_PER_SECOND)
    if correction := log.get_clock_correction(device):
        is_set_back = correction.newest_us >= usable.stop
        # The tolerance for a sender's clock would admit readings from before the correction.
        accepted = range(usable.start, max(now_us, correction.newest_us) + 1)
        if not is_set_back:
            return accepted
    else:
        is_set_back = now < log.clock_bound - CLOCK_BOUND_SECONDS
        # A clock before the history's end accepts later readings than one just after it.
        times = 0, log.clock_bound if is_set_back else now
        stop = max(compute_usable_range(history_end, time).stop for time in times)
        accepted = range(usable.start, stop)

    def has_reading(start_us: int, stop_us: int) -> bool:
        return next(log.read_backward(device, start_us, stop_us), None) is not None

    gap_start_us = now_us
    if not is_set_back:
        # Release 0.4 stored 0 for a file that it knew to be corrected.
        admitting_end = log.get_admitting_history_end(device)
        is_corrected = admitting_end == log.get_corrected_history_end(device)
        is_same_file = 0 < admitting_end <= history_end and not is_corrected
        if is_same_file or accepted == usable or not has_reading(usable.stop, accepted.stop):
            return accepted
        # A former file may have admitted those readings. Earlier ones show only a sender's skew.
        gap_start_us = usable.stop - 1
    gap_us = (MAX_CLOCK_SKEW_SECONDS + step_seconds) * MICROSECONDS_PER_SECOND
    has_past = MIN_PLAUSIBLE_TIMESTAMP <= history_end <= now or has_reading(usable.start, now_us)
    if has_past and not has_reading(gap_start_us + 1, gap_start_us + gap_us):
        return usable
    return accepted


def record_history_end(
    log: ReadingLog, device: int, history_end: int, now: float
) -> dict[bytes, bytes]:
    """Record whether the history that admitted future readings is corrected. Return new rows.

    A corrected file regains its former end only as the clock reaches it. One that was merely read
    during a rewrite ends in the future again.
    """
    admitting_end, limit = log.get_admitting_history_end(device), now + MAX_CLOCK_SKEW_SECONDS
    if history_end <= limit and admitting_end <= limit:
        return {}
    corrected_end = 0 if history_end > limit else admitting_end
    if corrected_end == log.get_corrected_history_end(device):
        return {}
    return log.record_corrected_history_end(device, corrected_end)


def build_clock_rows(
    log: ReadingLog,
    entries: Entries,
    get_history_end: Callable[[int], int],
    step_seconds: int,
    now: float,
    sender_time: float | None = None,
) -> dict[bytes, bytes]:
    """Return the rows on the clock and the history files to store with `entries` at `now`.

    `sender_time` is the Unix time of the sender's clock, if its request states it.
    """
    rows = build_clock_row(now) if now > log.clock_bound else {}
    is_set_back = now < log.clock_bound - CLOCK_BOUND_SECONDS
    limit = now + MAX_CLOCK_SKEW_SECONDS
    current = range(
        int((now - MAX_CLOCK_SKEW_SECONDS - step_seconds) * MICROSECONDS_PER_SECOND),
        int(limit * MICROSECONDS_PER_SECOND) + 1,
    )
    # Otherwise, a load for the hour of the node's clock is a late one.
    may_be_right = now >= MIN_PLAUSIBLE_TIMESTAMP and (sender_time is None or sender_time <= limit)
    is_load = ~np.isnan(entries["load_kw"])
    loads = entries if is_load.all() else entries[is_load]
    for device, records in split_entries(loads):
        correction = log.get_clock_correction(device)
        is_file_outdated = (
            MIN_PLAUSIBLE_TIMESTAMP
            <= now
            < log.get_admitting_history_end(device) + ADMITTED_SECONDS
            and get_history_end(device) <= limit
        )
        if not (correction or is_set_back or is_file_outdated):
            continue
        readings = np.frombuffer(records, READING_TYPE)
        newest_us = int(readings["timestamp_us"].max())
        if may_be_right and _follows_clock(log, device, readings, current, now):
            rows |= log.build_correction_row(device, newest_us, current.stop)
        elif correction:
            rows |= log.build_correction_row(device, newest_us, MAX_TIMESTAMP_US)
    for device in set(loads["device"][loads["timestamp_us"] >= current.stop].tolist()):
        if (history_end := get_history_end(device)) > limit:
            rows |= log.build_admission_row(device, int(history_end))
    return rows


def _follows_clock(
    log: ReadingLog, device: int, readings: Readings, current: range, now: float
) -> bool:
    """Return whether a device with future readings posts a current one, other than as a retry."""
    start_us, stop_us = current.start, current.stop
    future_us = max(int(now * MICROSECONDS_PER_SECOND), int(readings["timestamp_us"].max())) + 1
    if next(log.read_backward(device, future_us, MAX_TIMESTAMP_US), None) is None:
        return False
    is_current = (readings["timestamp_us"] >= start_us) & (readings["timestamp_us"] < stop_us)
    logged = join_readings(log.read_backward(device, start_us, stop_us))
    return not set(readings[is_current].tolist()) <= set(logged.tolist())
