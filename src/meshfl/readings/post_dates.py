"""Decides which posted readings a window may use, given that the node's clock can be wrong.

A logged reading lies in the future only after the clock was set back. Either the clock was ahead
and has been corrected, or it is wrong now. Two facts each show a correction: a current reading was
posted since, or the device's readings jump from the past to the future.
"""

from meshfl.readings.log import CLOCK_BOUND_SECONDS, Entries, ReadingLog
from meshfl.readings.outliers import MAX_CLOCK_SKEW_SECONDS, MIN_PLAUSIBLE_TIMESTAMP
from meshfl.readings.posted import MICROSECONDS_PER_SECOND
from meshfl.readings.series import DAY_SECONDS, MAX_TIMESTAMP


def compute_usable_range(history_end: int, now: float) -> range:
    """Return Unix microseconds. `history_end` is the Unix time of the history's last step."""
    first, last = MIN_PLAUSIBLE_TIMESTAMP, min(now + MAX_CLOCK_SKEW_SECONDS, MAX_TIMESTAMP)
    # A history that ends outside this range shows that the device has its own time scale.
    if history_end > last:
        last = history_end + 7 * DAY_SECONDS
    elif 0 <= history_end < first:
        first = 0
    # The timestamp 0 stands for all before 1970.
    return range(max(first * MICROSECONDS_PER_SECOND, 1), int(last * MICROSECONDS_PER_SECOND) + 1)


def find_logged_range(
    log: ReadingLog, device: int, history_end: int, step_seconds: int, now: float
) -> range:
    """Return the usable range at `now`, or at the time of the last post if the clock is wrong."""
    usable = compute_usable_range(history_end, now)
    if now >= log.clock_bound - CLOCK_BOUND_SECONDS:
        return usable

    def has_reading(start_us: int, stop_us: int) -> bool:
        return next(log.read_backward(device, start_us, stop_us), None) is not None

    gap_us = (MAX_CLOCK_SKEW_SECONDS + step_seconds) * MICROSECONDS_PER_SECOND
    now_us = int(now * MICROSECONDS_PER_SECOND)
    has_past = MIN_PLAUSIBLE_TIMESTAMP <= history_end <= now or has_reading(usable.start, now_us)
    if has_past and not has_reading(now_us + 1, now_us + gap_us):
        return usable
    return compute_usable_range(history_end, log.clock_bound)


def needs_clock_row(log: ReadingLog, entries: Entries, step_seconds: int, now: float) -> bool:
    """Return whether storing `entries` at `now` must move `log.clock_bound`, either way."""
    if now >= log.clock_bound - CLOCK_BOUND_SECONDS:
        return now > log.clock_bound
    age_seconds = now - int(entries["timestamp_us"].max()) / MICROSECONDS_PER_SECOND
    return now >= MIN_PLAUSIBLE_TIMESTAMP and age_seconds <= MAX_CLOCK_SKEW_SECONDS + step_seconds
