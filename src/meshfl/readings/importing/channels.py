"""Nets the channels of one meter: imports minus exports, over any tariff registers."""

from collections import defaultdict
from collections.abc import Collection, Iterable
from functools import reduce

import numpy as np

from meshfl.errors import InputError
from meshfl.readings.importing.options import ImportOptions, MissingChannelPolicy
from meshfl.readings.importing.records import Channel, Meter, RawReadings, SeriesKey
from meshfl.readings.importing.vocabulary import (
    Direction,
    find_direction,
    names_only_part,
    names_single_part,
)

INCOMPLETE_INTERVALS = "intervals that lack a channel, left as gaps (--missing-channel)"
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
    """
    columns: dict[str, set[str]] = defaultdict(set)
    for key in parts:
        columns[key.source].add(key.channel.column)
    names = {key.channel.name for key in parts} - {""}
    has_named_import = any(find_direction(name) in (None, Direction.IMPORT) for name in names)
    are_kinds_complete = has_named_import and any(key.channel == Channel() for key in parts)
    groups: dict[tuple[frozenset[str], bool], dict[SeriesKey, Meter]] = defaultdict(dict)
    for key, meter in parts.items():
        netted_columns = frozenset(columns[key.source] if len(columns[key.source]) > 1 else ())
        groups[netted_columns, are_kinds_complete and not key.channel.name][key] = meter
    return list(groups.values())


def list_imports(
    device_id: str, parts: dict[SeriesKey, Meter], options: ImportOptions
) -> list[Meter]:
    subtracted = _select_subtracted(device_id, {key.channel.name for key in parts}, options)
    return [
        meter
        for key, meter in parts.items()
        if not (key.channel.is_subtracted_column or key.channel.name in subtracted)
    ]


def net_channels(
    device_id: str, channels: dict[Channel, Meter], options: ImportOptions, readings: RawReadings
) -> Meter:
    """Return the signed sum. An interval that lacks a channel is a gap in the sum."""
    if list(channels) == [Channel()]:
        return channels[Channel()]
    subtracted = _select_subtracted(device_id, {channel.name for channel in channels}, options)
    imports: dict[Channel, Meter] = {}
    exports: dict[Channel, Meter] = {}
    for channel, meter in channels.items():
        if not len(meter.loads):
            readings.counts["channels of a meter without any value, left out of its net load"] += 1
            continue
        if channel.is_subtracted_column or channel.name in subtracted:
            _refuse_signed_export(device_id, channel, meter, options)
            exports[channel] = meter._replace(loads=0.0 - meter.loads)
            verb = "subtracted from"
        else:
            imports[channel] = meter
            verb = "added to"
        noun, name = _describe_channel(channel)
        readings.add_note(f"{noun.title()} {name!r} is {verb} net load (--subtract-{noun}).")
    for group in (imports, exports):
        _refuse_total(device_id, group, options)
    terms = _join_alternating(
        [*_join_alternating(imports.values()), *_join_alternating(exports.values())]
    )
    total = _add_meters(terms)
    is_gap = np.zeros(len(total.timestamps), np.bool_)
    for term in terms if options.missing_channel != MissingChannelPolicy.ZERO else ():
        is_gap |= ~np.isin(total.timestamps, term.timestamps, assume_unique=True)
    if options.missing_channel is None and is_gap.sum() > _MAX_GAP_SHARE * len(is_gap):
        raise InputError(
            f"meter {device_id!r} lacks a channel in {is_gap.sum():,} of {len(is_gap):,} "
            "intervals; pass --missing-channel zero or --missing-channel gap"
        )
    readings.counts[INCOMPLETE_INTERVALS] += int(is_gap.sum())
    return Meter(total.timestamps[~is_gap], total.loads[~is_gap])


def _describe_channel(channel: Channel) -> tuple[str, str]:
    return ("column", channel.column) if channel.column else ("channel", channel.name)


def _refuse_signed_export(
    device_id: str, channel: Channel, meter: Meter, options: ImportOptions
) -> None:
    """Refuse to subtract an export whose values are negative already, unless a flag says so."""
    noun, name = _describe_channel(channel)
    is_confirmed = channel.name in options.subtract_channels or (
        channel.is_subtracted_column and options.subtract_columns
    )
    if meter.loads.sum() < 0 and not is_confirmed:
        flag = "--value-column for each column" if channel.column else "--add-channel"
        raise InputError(
            f"meter {device_id!r} has negative values in the {noun} {name!r}; pass {flag} "
            f"if they are signed as net load, or --subtract-{noun} to subtract them"
        )


def _refuse_total(device_id: str, channels: dict[Channel, Meter], options: ImportOptions) -> None:
    """Refuse to add two `channels` of one direction if one of them may include the other."""
    for channel, total in channels.items():
        others = {other: meter for other, meter in channels.items() if other.name != channel.name}
        if not others or channel.name in (*options.add_channels, *options.subtract_channels):
            continue
        if names_single_part(channel.name):
            # A name such as "L1+L2+L3" or "3-phase" is shown to be a total by its values alone.
            parts = _add_meters(others.values())
            is_total = (
                len(others) > 1 and _includes_load(total, parts) and _includes_load(parts, total)
            )
        else:
            is_total = any(_includes_load(total, part) for part in others.values())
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


def _select_subtracted(device_id: str, names: set[str], options: ImportOptions) -> set[str]:
    """Return the channels to subtract. Options decide first, then the direction in a name."""
    unlisted = sorted(names.difference(options.subtract_channels, options.add_channels, [""]))
    directions = {name: find_direction(name) for name in unlisted}
    unknown = [name for name in unlisted if not (directions[name] or names_only_part(name))]
    subtracted = {name for name in unlisted if directions[name] not in (None, Direction.IMPORT)}
    if unknown and len(names) > 1 and not options.subtract_channels:
        problem = f"the channel {unknown[0]!r} of unknown direction"
    elif subtracted and {Direction.EXPORT, Direction.GENERATION} <= set(map(find_direction, names)):
        problem = "both export and generation, which may count the same energy"
    else:
        return subtracted.union(options.subtract_channels)
    raise InputError(
        f"meter {device_id!r} has {problem}; pass --add-channel, --subtract-channel or "
        f"--ignore-channel for each of {sorted(names)[:12]}"
    )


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
