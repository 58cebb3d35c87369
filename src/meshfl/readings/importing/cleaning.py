"""Turns raw series into one sorted series of net load in kW per meter."""

import re
from collections import defaultdict
from functools import reduce
from statistics import median_low
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from meshfl.errors import InputError
from meshfl.readings.importing.local_time import Localized, Localizer
from meshfl.readings.importing.options import DuplicatePolicy, ImportOptions, IntervalLabel
from meshfl.readings.importing.records import RawReadings, RawSeries, SeriesKey
from meshfl.readings.importing.units import ENERGY_UNITS, KILO_FACTORS
from meshfl.readings.series import MAX_LOAD_KW, measure_interval
from meshfl.readings.time_zones import format_timestamp

_GENERATION_CHANNEL = re.compile(r"gg|b\d|export|generation|solar|pv", re.IGNORECASE)
# This many equal distances in a row are a change of the meter's interval, and not gaps.
_MIN_INTERVAL_RUN = 12


class Meter(NamedTuple):
    timestamps: NDArray[np.int64]
    loads: NDArray[np.float64]


class Cleaner:
    def __init__(self, readings: RawReadings, options: ImportOptions) -> None:
        self._readings = readings
        self._options = options
        self._localizer = Localizer(options.time_zone or "UTC")

    def build_meters(self) -> dict[str, Meter]:
        """Return the meters in the order of their identifiers."""
        pending = dict(self._readings.take_series())
        given_interval = (self._options.interval_minutes or 0) * 60
        intervals = {
            key: given_interval or key.interval_seconds or measure_interval(series.seconds)
            for key, series in pending.items()
        }
        usual_interval = median_low(list(filter(None, intervals.values())) or [0])
        parts: dict[str, dict[str, list[Meter]]] = defaultdict(lambda: defaultdict(list))
        for key, interval in intervals.items():
            part = self._convert_series(key, pending.pop(key), interval or usual_interval)
            parts[key.device_id][key.channel].append(part)
        channels = {key.channel for key in intervals}
        if unknown := set(self._options.subtract_channels) - channels:
            raise InputError(
                f"--subtract-channel {min(unknown)!r} is not among the channels "
                f"{sorted(channels)[:12]}; check it and --channel-column"
            )
        return {name: self._combine_channels(name, parts.pop(name)) for name in sorted(parts)}

    def _convert_series(self, key: SeriesKey, series: RawSeries, interval: int) -> Meter:
        if series.clocks.any() and self._options.time_zone is None:
            raise InputError(
                f"{key.path}: the timestamps have no offset; pass --time-zone with the zone of "
                "their clock, such as --time-zone Europe/Lisbon or --time-zone UTC"
            )
        loads = series.values * KILO_FACTORS[key.unit]
        is_energy, is_end = key.unit in ENERGY_UNITS, key.label == IntervalLabel.END
        intervals = np.full(len(loads), interval)
        if is_energy or is_end:
            if not interval:
                raise InputError(
                    f"{key.path}: too few rows show the interval; pass --interval-minutes"
                )
            if not (self._options.interval_minutes or key.interval_seconds):
                _apply_interval_changes(intervals, series.seconds, is_end)
        if is_energy:
            self._check_not_cumulative(key, series)
            loads *= 3600 / intervals
            self._readings.add_note(f"Converted {key.unit} per {interval / 60:g} minutes to kW.")
        localized = self._localize_starts(series, intervals if is_end else None)
        is_valid = np.abs(loads) <= MAX_LOAD_KW
        for description, is_counted in (
            ("empty or infinite values, left as gaps", ~is_valid),
            ("values dropped from the hour that the clock skips", is_valid & localized.is_skipped),
            (
                "values in the hour that the clock repeats, taken in file order",
                localized.is_ambiguous,
            ),
        ):
            self._readings.counts[description] += int(is_counted.sum())
        is_kept = is_valid & ~localized.is_skipped & (localized.timestamps >= 0)
        return Meter(localized.timestamps[is_kept], loads[is_kept])

    def _check_not_cumulative(self, key: SeriesKey, series: RawSeries) -> None:
        changes = np.diff(series.values[np.isfinite(series.values)])
        if len(changes) >= 96 and (changes >= 0).all() and (changes > 0).mean() > 0.5:
            self._readings.add_note(
                f"Some meters in {key.path.name} only ever increase. If these are register "
                "totals, convert them to energy per interval first."
            )

    def _localize_starts(self, series: RawSeries, intervals: NDArray[np.int64] | None) -> Localized:
        """Return interval starts, given `intervals` if `series` is labeled by interval ends."""
        labels = self._localizer.localize_series(series)
        if intervals is None:
            return labels
        # An interval that ends at a clock change may be labeled by the old clock or the new one.
        candidates = (
            self._localizer.localize_series(series._replace(seconds=series.seconds - intervals)),
            labels._replace(timestamps=labels.timestamps - intervals),
        )
        return max(candidates, key=_count_distinct_instants)

    def _combine_channels(self, device_id: str, channels: dict[str, list[Meter]]) -> Meter:
        """Return the signed sum. A gap within a channel's own time range is a gap in the sum."""
        meters = {name: self._merge_duplicates(device_id, part) for name, part in channels.items()}
        if list(meters) == [""]:
            return meters[""]
        timestamps = reduce(np.union1d, (meter.timestamps for meter in meters.values()))
        total = np.zeros(len(timestamps))
        for name, meter in meters.items():
            is_subtracted = name in self._options.subtract_channels or (
                not self._options.subtract_channels and _GENERATION_CHANNEL.fullmatch(name)
            )
            verb = "subtracted from" if is_subtracted else "added to"
            self._readings.add_note(f"Channel {name!r} is {verb} net load (--subtract-channel).")
            rows = np.searchsorted(timestamps, meter.timestamps)
            if len(rows):
                loads = np.zeros(len(timestamps))
                loads[rows[0] : rows[-1]] = np.nan
                loads[rows] = -meter.loads if is_subtracted else meter.loads
                total += loads
        is_gap = np.isnan(total)
        self._readings.counts["intervals that lack a channel, left as gaps"] += int(is_gap.sum())
        return Meter(timestamps[~is_gap], total[~is_gap])

    def _merge_duplicates(self, device_id: str, parts: list[Meter]) -> Meter:
        timestamps, loads = (np.concatenate(arrays) for arrays in zip(*parts, strict=True))
        order = np.argsort(timestamps, kind="stable")
        timestamps, loads = timestamps[order], loads[order]
        is_first = np.diff(timestamps, prepend=-1) != 0
        if is_first.all():
            return Meter(timestamps, loads)
        conflicts = np.flatnonzero(~is_first[1:] & ~np.isclose(loads[1:], loads[:-1], rtol=1e-6))
        policy, counts = self._options.duplicates, self._readings.counts
        if len(conflicts) and policy == DuplicatePolicy.ERROR:
            row = conflicts[0]
            raise InputError(
                f"meter {device_id!r} has both {loads[row]:g} kW and {loads[row + 1]:g} kW at "
                f"{format_timestamp(timestamps[row])}; pass --duplicates first, last or mean. "
                "If the rows are different meters or channels, pass --device-column or "
                "--channel-column; if the clock went back then, check --time-zone"
            )
        counts["exact duplicates dropped"] += int((~is_first).sum()) - len(conflicts)
        counts[f"conflicting duplicates resolved by --duplicates {policy}"] += len(conflicts)
        starts = np.flatnonzero(is_first)
        lengths = np.diff(starts, append=len(loads))
        if policy == DuplicatePolicy.MEAN:
            return Meter(timestamps[starts], np.add.reduceat(loads, starts) / lengths)
        rows = starts + lengths - 1 if policy == DuplicatePolicy.LAST else starts
        return Meter(timestamps[rows], loads[rows])


def _count_distinct_instants(localized: Localized) -> int:
    timestamps = np.sort(localized.timestamps[~localized.is_skipped])
    return int(np.count_nonzero(np.diff(timestamps, prepend=-1)))


def _apply_interval_changes(
    intervals: NDArray[np.int64], seconds: NDArray[np.int64], is_end: bool
) -> None:
    """Set `intervals` in place from the nearest long run of equal distances, if runs differ."""
    ordered = np.sort(seconds)
    ordered = ordered[np.diff(ordered, prepend=-1) != 0]
    distances = np.diff(ordered)
    starts = np.flatnonzero(np.diff(distances, prepend=0))
    starts = starts[np.diff(starts, append=len(distances)) >= _MIN_INTERVAL_RUN]
    if len(set(distances[starts].tolist())) > 1:
        runs = np.searchsorted(ordered[starts], seconds, "left" if is_end else "right") - 1
        intervals[:] = distances[starts][np.maximum(runs, 0)]
