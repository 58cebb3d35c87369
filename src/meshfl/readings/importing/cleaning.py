"""Turns raw series into one sorted series of net load in kW per meter."""

from collections import defaultdict, deque
from functools import cache, cached_property
from zoneinfo import ZoneInfo

import numpy as np
from numpy.typing import NDArray

from meshfl.errors import InputError
from meshfl.readings.importing.channels import (
    count_incomplete_intervals,
    find_incomplete_intervals,
    group_channels,
    net_channels,
)
from meshfl.readings.importing.idle_hours import check_solar_sources
from meshfl.readings.importing.interval_lengths import (
    IntervalSummary,
    MeterIntervals,
    measure_fleet_interval,
)
from meshfl.readings.importing.intervals import IntervalLocator
from meshfl.readings.importing.options import (
    DuplicatePolicy,
    ImportOptions,
    IntervalLabel,
    MissingChannelPolicy,
    Unit,
)
from meshfl.readings.importing.records import (
    EMPTY_VALUES,
    Channel,
    Meter,
    MissingUnit,
    RawReadings,
    RawSeries,
    SeriesKey,
)
from meshfl.readings.importing.registers import convert_totals, resembles_register
from meshfl.readings.importing.stated_lengths import apply_stated_lengths
from meshfl.readings.outliers import describe_outliers, find_outliers
from meshfl.readings.series import MAX_LOAD_KW
from meshfl.readings.time_zones import format_timestamp

_ENERGY_UNITS = (Unit.WH, Unit.KWH, Unit.MWH)
_KILO_FACTORS = {unit: {"W": 1e-3, "k": 1.0, "M": 1e3}[unit[0]] for unit in Unit}


class Cleaner:
    def __init__(self, readings: RawReadings, options: ImportOptions) -> None:
        self._readings = readings
        self._options = options
        self._locator = IntervalLocator(options, readings)
        self._outlying_timestamps: list[NDArray[np.int64]] = []
        # The meters that remain to be converted, and the intervals of the others.
        self._groups: deque[dict[SeriesKey, RawSeries]] = deque()
        self._summaries: list[IntervalSummary] = []
        self._units_by_source: dict[str, set[Unit]] = defaultdict(set)
        self._lacks_unit = False

    def build_meters(self, fleet_zone: ZoneInfo) -> dict[str, Meter]:
        """Return the meters in the order of their identifiers."""
        for key in self._readings.list_keys():
            if isinstance(key.unit, Unit):
                self._units_by_source[key.source].add(key.unit)
            elif key.unit == MissingUnit.UNSTATED and not key.channel.is_ignored(self._options):
                self._lacks_unit = True
        self._groups = self._group_series()
        converted: dict[SeriesKey, Meter] = {}
        while self._groups:
            group = self._groups.popleft()
            self._refuse_register_totals(group)
            intervals = MeterIntervals(group)
            self._summaries.append(intervals.summarize_intervals())
            converted |= {key: self._convert_series(key, group[key], intervals) for key in group}
        are_totals = bool(self._options.has_register_totals)
        check_solar_sources(converted, self._readings.solar_errors, fleet_zone, are_totals)
        # The order of the files decides among duplicates.
        parts: dict[str, dict[SeriesKey, Meter]] = defaultdict(dict)
        for key in filter(converted.__contains__, self._readings.list_keys()):
            parts[key.device_id][key] = converted.pop(key)
        self._locator.check_clock()
        meters = {name: self._build_meter(name, parts.pop(name)) for name in sorted(parts)}
        if self._outlying_timestamps:
            outliers = describe_outliers(np.concatenate(self._outlying_timestamps))
            self._readings.findings.append(f"{outliers}, set aside")
        return meters

    @cached_property
    def _fleet_interval(self) -> int:
        """The median of the meters' intervals in seconds, which only a sparse meter needs."""
        remaining = (MeterIntervals(group).summarize_intervals() for group in self._groups)
        return measure_fleet_interval([*self._summaries, *remaining])

    def _group_series(self) -> deque[dict[SeriesKey, RawSeries]]:
        """Return the series of each meter whose times are comparable before they are localized."""
        groups: dict[tuple[str, str, bool], dict[SeriesKey, RawSeries]] = defaultdict(dict)
        are_totals = bool(self._options.has_register_totals)
        for key, series in self._select_series(
            dict(self._readings.take_series(are_totals))
        ).items():
            group = groups[key.device_id, key.label, bool(series.clocks.any())]
            group[key] = self._locator.prepare_series(key, series)
        return deque(groups.values())

    def _select_series(self, series: dict[SeriesKey, RawSeries]) -> dict[SeriesKey, RawSeries]:
        """Drop the ignored channels, and the series that are not active power or energy."""
        options, names = self._options, {name for key in series for name in key.channel.names}
        for flag, given in (
            ("--subtract-channel", options.subtract_channels),
            ("--add-channel", options.add_channels),
            ("--ignore-channel", options.ignore_channels),
        ):
            if unknown := set(given) - names:
                raise InputError(
                    f"{flag} {min(unknown)!r} is not among the channels "
                    f"{sorted(names)[:12]}; check it and --channel-column"
                )
        keys = [key for key in series if not key.channel.is_ignored(options)]
        ignored_count = sum(len(series[key].values) for key in series.keys() - keys)
        self._readings.counts["values skipped by --ignore-channel"] += ignored_count
        others = {key for key in keys if key.unit == MissingUnit.OTHER_QUANTITY}
        if len(others) < len(keys):
            count = sum(len(series[key].values) for key in others)
            self._readings.counts["values skipped because they are not active load"] += count
            keys = [key for key in keys if key not in others]
        return {key: series[key] for key in keys}

    def _refuse_register_totals(self, group: dict[SeriesKey, RawSeries]) -> None:
        """Refuse a channel that accumulates in a file or across files, unless a flag decides."""
        if self._options.has_register_totals is not None:
            return
        channels: dict[Channel, list[tuple[SeriesKey, RawSeries]]] = defaultdict(list)
        for key, series in group.items():
            unit = self._get_unit(key) or key.unit
            if unit in _ENERGY_UNITS or not isinstance(unit, Unit):
                factor = _KILO_FACTORS[unit] if isinstance(unit, Unit) else 1
                channels[key.channel].append((key, series._replace(values=series.values * factor)))
        for parts in channels.values():
            if len(parts) > 1:
                columns = zip(*(series for _, series in parts), strict=True)
                parts.append((parts[0][0], RawSeries(*map(np.concatenate, columns))))
            for key, series in parts:
                if key.is_named_register or resembles_register(series.seconds, series.values):
                    raise InputError(
                        f"{key.source}: the values of meter {key.device_id!r} look like register "
                        "totals; pass --register-totals, or --interval-values if each is one "
                        "interval's"
                    )

    def _convert_series(
        self, key: SeriesKey, series: RawSeries, intervals: MeterIntervals
    ) -> Meter:
        """Return kW by interval start, or with --register-totals kWh by the instant of reading."""
        options, is_end = self._options, key.label == IntervalLabel.END

        @cache
        def measure_lengths() -> NDArray[np.int64]:
            if options.interval_minutes:
                return np.full(len(series.values), options.interval_minutes * 60)
            return intervals.measure_lengths(key, is_end, lambda: self._fleet_interval)

        unit = self._choose_unit(key)
        loads = series.values * (_KILO_FACTORS[unit] * (options.scale or 1))
        if options.has_register_totals:
            localized = self._locator.locate_totals(key, series)
        else:
            if unit in _ENERGY_UNITS:
                self._check_stated_interval(key, measure_lengths())
                loads *= 3600 / self._find_energy_lengths(key, series, measure_lengths())
                for length in np.unique(measure_lengths()):
                    self._readings.add_note(f"Converted {unit} per {length / 60:g} minutes to kW.")
            localized = self._locator.locate_starts(
                key, series, measure_lengths() if is_end else None
            )
        is_valid = np.abs(loads) <= MAX_LOAD_KW
        for description, is_counted in (
            (EMPTY_VALUES, ~is_valid),
            ("values dropped from the hour that the clock skips", is_valid & localized.is_skipped),
            (
                "values in the hour that the clock repeats, taken in file order",
                localized.is_ambiguous,
            ),
        ):
            self._readings.counts[description] += int(is_counted.sum())
        is_kept = is_valid & ~localized.is_skipped
        return Meter(localized.timestamps[is_kept], loads[is_kept])

    def _find_energy_lengths(
        self, key: SeriesKey, series: RawSeries, measured: NDArray[np.int64]
    ) -> NDArray[np.int64]:
        stated = self._readings.take_stated_lengths(key, series.seconds)
        if stated is None or self._options.interval_minutes:
            return measured
        spans_clock_change = self._locator.find_clock_changes(series)
        lengths = apply_stated_lengths(series.seconds, measured, stated, spans_clock_change)
        count = int((lengths != measured).sum())
        self._readings.counts["values converted with the length that their rows state"] += count
        return lengths

    def _check_stated_interval(self, key: SeriesKey, lengths: NDArray[np.int64]) -> None:
        if not key.unit_seconds or self._options.interval_minutes:
            return
        if len(others := lengths[lengths != key.unit_seconds]):
            raise InputError(
                f"{key.source}: the unit is energy per {key.unit_seconds / 60:g} minutes, but rows "
                f"of meter {key.device_id!r} are {others[0] / 60:g} minutes apart; pass "
                "--interval-minutes with the time that one value covers"
            )

    def _get_unit(self, key: SeriesKey) -> Unit | None:
        """--unit replaces a stated unit, unless a series lacks one or the file states several."""
        stated = key.unit if isinstance(key.unit, Unit) else None
        if stated and (self._lacks_unit or len(self._units_by_source[key.source]) > 1):
            return stated
        return self._options.unit or stated

    def _choose_unit(self, key: SeriesKey) -> Unit:
        unit = self._get_unit(key)
        if isinstance(key.unit, Unit) and key.unit != unit:
            self._readings.add_note(f"A file says {key.unit}, but --unit {unit} was applied.")
        if self._options.has_register_totals and unit not in _ENERGY_UNITS:
            problem = "--register-totals needs a unit of energy"
        elif unit:
            return unit
        elif key.unit == MissingUnit.OTHER_QUANTITY:
            problem = "the values are not active power or energy; check --value-column"
        else:
            problem = "no header or title names the unit"
        raise InputError(f"{key.source}: {problem}; pass --unit with one of {', '.join(Unit)}")

    def _build_meter(self, device_id: str, parts: dict[SeriesKey, Meter]) -> Meter:
        groups, options = group_channels(parts), self._options
        if len(groups) == 1:
            return self._net_channels(device_id, parts)
        positions = {key: position for position, key in enumerate(parts)}
        meters, ranks, incomplete = [], [], []
        lone_times = find_incomplete_intervals(groups)
        for group, times in zip(groups, lone_times, strict=True):
            meter = self._net_channels(device_id, group)
            is_gap = np.isin(meter.timestamps, times)
            is_gap &= options.missing_channel != MissingChannelPolicy.ZERO
            incomplete.append(meter.timestamps[is_gap])
            meter = Meter(meter.timestamps[~is_gap], meter.loads[~is_gap])
            # Among duplicates, each load ranks as the file that it was taken from.
            rank = np.zeros(len(meter.loads), np.int64)
            for key in reversed(group) if options.duplicates == DuplicatePolicy.FIRST else group:
                rank[np.isin(meter.timestamps, group[key].timestamps)] = positions[key]
            meters.append(meter)
            ranks.append(rank)
        (timestamps, loads), order = _join_meters(meters), np.concatenate(ranks).argsort()
        gaps = np.unique(np.concatenate(incomplete))
        if options.missing_channel is None and len(overlap := np.intersect1d(timestamps, gaps)):
            raise InputError(
                f"meter {device_id!r} has values at {format_timestamp(overlap[0])} in two files, "
                "one of them without import or without export; add 'Import' to the header "
                "of the other file if it holds only import, or pass --missing-channel gap "
                "to discard the incomplete rows if it holds the net load"
            )
        total_count = len(np.union1d(timestamps, gaps))
        count_incomplete_intervals(device_id, len(gaps), total_count, options, self._readings)
        return self._merge_duplicates(device_id, Meter(timestamps[order], loads[order]))

    def _net_channels(self, device_id: str, group: dict[SeriesKey, Meter]) -> Meter:
        channels: dict[Channel, list[Meter]] = defaultdict(list)
        for key, meter in group.items():
            channels[key.channel].append(meter)
        meters = {}
        for channel, parts in channels.items():
            timestamps, loads = _join_meters(parts)
            is_outlier = find_outliers(timestamps) | (timestamps < 0)
            if is_outlier.any():
                self._outlying_timestamps.append(timestamps[is_outlier])
            meter = Meter(timestamps[~is_outlier], loads[~is_outlier])
            meters[channel] = self._merge_duplicates(device_id, meter)
            if self._options.has_register_totals:
                self._readings.add_note("Converted the increases of register totals to kW.")
                meters[channel] = convert_totals(
                    device_id, meters[channel], self._options.max_load_kw, self._readings
                )
        return net_channels(device_id, meters, self._options, self._readings)

    def _merge_duplicates(self, device_id: str, meter: Meter) -> Meter:
        order = np.argsort(meter.timestamps, kind="stable")
        timestamps, loads = meter.timestamps[order], meter.loads[order]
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
                "--channel-column; if the clock went back then, check --clock-zone"
            )
        counts["exact duplicates dropped"] += int((~is_first).sum()) - len(conflicts)
        counts[f"conflicting duplicates resolved by --duplicates {policy}"] += len(conflicts)
        starts = np.flatnonzero(is_first)
        lengths = np.diff(starts, append=len(loads))
        if policy == DuplicatePolicy.MEAN:
            return Meter(timestamps[starts], np.add.reduceat(loads, starts) / lengths)
        rows = starts + lengths - 1 if policy == DuplicatePolicy.LAST else starts
        return Meter(timestamps[rows], loads[rows])


def _join_meters(meters: list[Meter]) -> Meter:
    return Meter(*map(np.concatenate, zip(*meters, strict=True)))
