"""Nets the channels of one meter: imports minus exports, over any tariff registers."""

import re
from collections import defaultdict
from collections.abc import Collection, Iterable
from functools import reduce
from itertools import product

import numpy as np
from numpy.typing import NDArray

from meshfl.errors import InputError
from meshfl.readings.importing.options import Direction, ImportOptions, MissingChannelPolicy
from meshfl.readings.importing.records import Channel, Meter, RawReadings, SeriesKey

# Tariff registers alternate, but both can have a row for the interval in which the tariff changes.
_MAX_OVERLAP_SHARE = 0.1
# A channel that lacks more of a meter's intervals may have rows only while it is not zero.
_MAX_GAP_SHARE = 0.2
# Despite rounding, a total covers at least this share of a part's energy, interval by interval.
_MIN_INCLUDED_SHARE = 0.9


def group_channels(parts: dict[SeriesKey, Meter]) -> list[dict[SeriesKey, Meter]]:
    """Split the series of one meter into sets of channels, each of which gives its whole load.

    A table with several value columns is complete. Those with one complete each other,
    and also the tables with a channel column if one of the two kinds holds only export.
    Those without a direction are complete, because they may already include the export.
    """
    if len({key.channel for key in parts}) == 1:
        return [parts]
    columns: dict[str, set[str]] = defaultdict(set)
    for key in parts:
        columns[key.source].add(key.channel.column)
    has_named_import = any(key.channel.names and key.direction != Direction.EXPORT for key in parts)
    are_kinds_complete = has_named_import and any(key.channel == Channel() for key in parts)
    lone_keys = {key for key in parts if len(columns[key.source]) == 1}
    net_keys = {key for key in lone_keys if key.channel == Channel() and not key.direction}
    groups: dict[tuple[frozenset[str], bool, bool], dict[SeriesKey, Meter]] = defaultdict(dict)
    for key, meter in parts.items():
        netted_columns = frozenset(() if key in lone_keys else columns[key.source])
        is_column_kind = are_kinds_complete and not key.channel.name
        groups[netted_columns, is_column_kind, key in net_keys][key] = meter
    return list(groups.values())


def find_incomplete_intervals(groups: list[dict[SeriesKey, Meter]]) -> list[NDArray[np.int64]]:
    """Return for each of `groups` the times at which it lacks a direction that the meter has."""
    times: dict[tuple[int, Direction | None], list[NDArray[np.int64]]] = defaultdict(list)
    for index, group in enumerate(groups):
        for key, meter in group.items():
            if len(meter.loads):
                times[index, key.direction].append(meter.timestamps)
    directions = {direction for _, direction in times}
    has_export, has_only_export = Direction.EXPORT in directions, directions == {Direction.EXPORT}
    incomplete = []
    for index in range(len(groups)):
        imports, exports, net_loads = (
            np.concatenate([np.empty(0, np.int64), *times[index, direction]])
            for direction in (Direction.IMPORT, Direction.EXPORT, None)
        )
        # `net_channels` decides for a group with both directions, whose rows may take turns.
        lone_imports = imports if has_export and not len(exports) else imports[:0]
        lacks_import = not (len(imports) or has_only_export)
        lone_exports = np.setdiff1d(exports, net_loads) if lacks_import else exports[:0]
        incomplete.append(np.union1d(lone_imports, lone_exports))
    return incomplete


def count_incomplete_intervals(
    device_id: str, count: int, total_count: int, options: ImportOptions, readings: RawReadings
) -> None:
    """Report `count` of `total_count` intervals as gaps, or refuse so many without a flag."""
    if options.missing_channel is None and count > _MAX_GAP_SHARE * total_count:
        raise InputError(
            f"meter {device_id!r} lacks a channel in {count:,} of {total_count:,} "
            "intervals; pass --missing-channel zero or --missing-channel gap"
        )
    readings.counts["intervals that lack a channel, left as gaps (--missing-channel)"] += count


def net_channels(
    device_id: str, channels: dict[Channel, Meter], options: ImportOptions, readings: RawReadings
) -> Meter:
    """Return the signed sum. An interval that lacks a channel is a gap in the sum."""
    if list(channels) == [Channel()]:
        return channels[Channel()]
    imports: dict[Channel, Meter] = {}
    exports: dict[Channel, Meter] = {}
    for channel, meter in channels.items():
        if not len(meter.loads):
            readings.counts["channels of a meter without any value, left out of its net load"] += 1
            continue
        if channel.is_subtracted:
            _refuse_signed_export(device_id, channel, meter)
            exports[channel] = meter._replace(loads=0.0 - meter.loads)
            verb = "subtracted from"
        else:
            imports[channel] = meter
            verb = "added to"
        noun, name = _describe_channel(channel)
        readings.add_note(f"{noun.title()} {name!r} is {verb} net load (--subtract-{noun}).")
    for group in (imports, exports):
        _refuse_total(device_id, group)
    _refuse_signed_import(device_id, imports, exports)
    terms = [*_join_alternating(imports.values()), *_join_alternating(exports.values())]
    if _are_interleaved(_add_meters(imports.values()), _add_meters(exports.values())):
        terms = _join_alternating(terms)
    total = _add_meters(terms)
    is_gap = np.zeros(len(total.timestamps), np.bool_)
    for term in terms if options.missing_channel != MissingChannelPolicy.ZERO else ():
        is_gap |= ~np.isin(total.timestamps, term.timestamps, assume_unique=True)
    count_incomplete_intervals(device_id, int(is_gap.sum()), len(is_gap), options, readings)
    return Meter(total.timestamps[~is_gap], total.loads[~is_gap])


def _describe_channel(channel: Channel) -> tuple[str, str]:
    return ("column", channel.column) if channel.column else ("channel", channel.name)


def _refuse_signed_export(device_id: str, channel: Channel, meter: Meter) -> None:
    """Refuse to subtract an export whose values are negative already, unless a flag says so."""
    noun, name = _describe_channel(channel)
    if meter.loads.sum() < 0 and not channel.has_flag:
        flag = "--value-column for each column" if channel.column else "--add-channel"
        raise InputError(
            f"meter {device_id!r} has negative values in the {noun} {name!r}; pass {flag} "
            f"if they are signed as net load, or --subtract-{noun} to subtract them"
        )


def _refuse_signed_import(
    device_id: str, imports: dict[Channel, Meter], exports: dict[Channel, Meter]
) -> None:
    """Refuse to subtract an export from a load that is negative by it, unless a flag says so."""
    for (load_channel, load), (channel, export) in product(imports.items(), exports.items()):
        if load.loads.min() >= 0 or channel.has_flag:
            continue
        outflow = load._replace(loads=np.minimum(load.loads, 0))
        if _includes_load(outflow, export) or _includes_load(export, outflow):
            noun, name = _describe_channel(channel)
            remedy = (
                "omit the export's file"
                if load_channel == Channel()
                else f"pass it as --ignore-{noun}, or as --subtract-{noun} to subtract it"
            )
            raise InputError(
                f"meter {device_id!r} has negative loads, which may already include the "
                f"{noun} {name!r}; {remedy}"
            )


def _refuse_total(device_id: str, channels: dict[Channel, Meter]) -> None:
    """Refuse to add two `channels` of one direction if one of them may include the other."""
    for channel, total in channels.items():
        others = {other: meter for other, meter in channels.items() if other.name != channel.name}
        if not others or channel.has_flag:
            continue
        if channel.is_part:
            parts = _add_meters(others.values())
            # "L1" beside only "L2" and "L3" is a part, even if it equals their sum.
            families = {re.sub(r"[1-9]|\b[ABC]\b", "1", other.name) for other in channels}
            is_total = (
                len(others) > 1
                and len(families) > 1
                and _includes_load(total, parts)
                and _includes_load(parts, total)
            )
        else:
            # No name says that the two add up: "Peak demand" beside "Import" may be its maximum.
            is_total = any(
                _includes_load(total, part) or _includes_load(part, total)
                for part in others.values()
            )
        if is_total:
            raise InputError(
                f"meter {device_id!r} has the channel {channel.name!r}, which may include "
                f"{sorted({other.name for other in others})[:12]}; pass it as --ignore-channel, "
                "or as --add-channel or --subtract-channel if it is a separate part"
            )


def _includes_load(total: Meter, part: Meter) -> bool:
    _, rows, part_rows = np.intersect1d(total.timestamps, part.timestamps, True, True)
    totals, parts = np.abs(total.loads[rows]), np.abs(part.loads[part_rows])
    return bool(np.minimum(totals, parts).sum() > _MIN_INCLUDED_SHARE * parts.sum())


def _are_interleaved(first: Meter, second: Meter) -> bool:
    """Return whether one series resumes after the other, unlike files of successive periods."""
    is_first = np.isin(np.setxor1d(first.timestamps, second.timestamps), first.timestamps)
    return bool(np.diff(is_first).sum() > 1)


def _join_alternating(meters: Iterable[Meter]) -> list[Meter]:
    """Join the series that take turns, as day and night registers do. Drop empty ones."""
    groups: list[Meter] = []
    for meter in (meter for meter in meters if len(meter.loads)):
        for index, group in enumerate(groups):
            overlap = len(np.intersect1d(group.timestamps, meter.timestamps, assume_unique=True))
            if overlap <= _MAX_OVERLAP_SHARE * min(len(group.loads), len(meter.loads)):
                groups[index] = _add_meters([group, meter])
                break
        else:
            groups.append(meter)
    return groups


def _add_meters(meters: Collection[Meter]) -> Meter:
    timestamps = reduce(np.union1d, (meter.timestamps for meter in meters), np.empty(0, np.int64))
    loads = np.zeros(len(timestamps))
    for meter in meters:
        loads[np.searchsorted(timestamps, meter.timestamps)] += meter.loads
    return Meter(timestamps, loads)
