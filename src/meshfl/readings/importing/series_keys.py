"""Gives each series of a table its sign and unit, from the flags and the known names alone."""

import re
from collections.abc import Sequence
from typing import NamedTuple

from meshfl.readings.identifiers import normalize_identifier
from meshfl.readings.importing.cues import Topic, has_cue
from meshfl.readings.importing.known_names import (
    Quantity,
    find_channel,
    find_title_unit,
    find_unit,
    split_unit,
)
from meshfl.readings.importing.layouts import Layout
from meshfl.readings.importing.options import Direction, ImportOptions, Unit
from meshfl.readings.importing.records import Channel, MissingUnit, SeriesKey
from meshfl.readings.importing.refusals import CHANNEL_ADVICE, UNIT_ADVICE, Refusals
from meshfl.readings.importing.value_columns import ValueHeader

_ROUNDED_IDENTIFIER = re.compile(r"\d([.,]\d+)?e\+\d\d", re.IGNORECASE)


class SignedChannel(NamedTuple):
    channel: Channel
    # What the names state, even if a flag has chosen the other sign.
    direction: Direction | None
    # False if neither a flag nor a known name gives the sign.
    is_decided: bool


def decide_channel(names: tuple[str, ...], options: ImportOptions) -> SignedChannel:
    """Return the sign of the rows whose channel columns hold `names`."""
    entries = {name: find_channel(name) for name in names if name}
    unlisted = {name: entry for name, entry in entries.items() if name not in options.add_channels}
    directions = {entry.direction for entry in unlisted.values() if entry} - {None}
    unknown = [name for name, entry in unlisted.items() if not entry]
    is_listed = any(name in options.subtract_channels for name in names)
    accepts_unknown = directions or options.subtract_channels or options.direction
    is_decided = is_listed or (
        len(directions) < 2
        and (accepts_unknown or not unknown)
        and not any(has_cue(name, Topic.SIGN) for name in unknown)
    )
    is_negated = options.direction == Direction.EXPORT
    channel = Channel(
        tuple(entries),
        is_subtracted=is_listed or is_negated or Direction.EXPORT in directions,
        has_flag=is_listed or is_negated or (bool(entries) and not unlisted),
        is_part=any(entry and entry.part for entry in entries.values()),
    )
    named = {entry.direction for entry in entries.values() if entry} - {None}
    direction = Direction.EXPORT if channel.is_subtracted else min(named, default=None, key=str)
    return SignedChannel(channel, direction, bool(is_decided))


class KeyBuilder:
    """Builds the keys of one table, and adds whatever is undecided to `refusals`."""

    def __init__(
        self, layout: Layout, default_device_id: str, options: ImportOptions, refusals: Refusals
    ) -> None:
        self._layout = layout
        self._default_device_id = default_device_id
        self._options = options
        self._refusals = refusals
        self._title_units = {
            line: unit for line in layout.title_lines if (unit := find_title_unit(line))
        }
        # One row per day has one series, whatever its number of columns.
        self._headers = list(layout.values.headers.items())[: 1 if layout.times.offsets else None]
        self._known_directions: set[Direction | None] = set()
        self._templates: dict[tuple[str, ...], list[SeriesKey]] = {}

    def list_load_keys(self) -> list[SeriesKey]:
        """Return one key per column, channel and unit so far, except the ones to be skipped."""
        return [
            key
            for keys in self._templates.values()
            for key in keys
            if key.unit != MissingUnit.OTHER_QUANTITY and not key.channel.is_ignored(self._options)
        ]

    def build_keys(self, device_cell: str, *cells: str) -> list[SeriesKey]:
        """Return the series of each value column. `cells` holds the unit and then the channels."""
        if _ROUNDED_IDENTIFIER.fullmatch(device_cell):
            raise self._layout.table.build_value_error(
                device_cell,
                "is a meter identifier that a spreadsheet has rounded; export that column as "
                "text, or pass another --device-column",
            )
        if cells not in self._templates:
            names = tuple(map(normalize_identifier, cells[1:]))
            self._templates[cells] = [
                self._build_template(index, header, cells[0], names)
                for index, header in self._headers
            ]
        device_id = normalize_identifier(device_cell or self._default_device_id)
        return [
            key._replace(device_id=key.device_id or device_id) for key in self._templates[cells]
        ]

    def _build_template(
        self, index: int, header: ValueHeader, unit_cell: str, names: tuple[str, ...]
    ) -> SeriesKey:
        values, times, options = self._layout.values, self._layout.times, self._options
        column_name = self._layout.table.names[index]
        channel, direction, is_decided = decide_channel(names, options)
        unit: Unit | MissingUnit = MissingUnit.OTHER_QUANTITY
        unit_seconds = None
        if not channel.is_ignored(options):
            unit, unit_seconds = self._decide_unit(column_name, header, unit_cell, channel.names)
        has_one_column = len(self._headers) == 1 or values.are_meters
        # The header and the channel of a lone column describe the same values.
        is_contradicted = has_one_column and {direction, header.quantity.direction} == {*Direction}
        is_contradicted &= not options.subtract_columns
        if unit != MissingUnit.OTHER_QUANTITY and not is_decided:
            problem = f"no known name gives the sign of the channel {channel.name!r}"
            self._refusals.add_problem(problem, CHANNEL_ADVICE)
        elif is_contradicted and not channel.has_flag:
            problem = f"the channel {channel.name!r} contradicts the column {column_name!r}"
            self._refusals.add_problem(problem, f"{CHANNEL_ADVICE}, or pass --ignore-column")
        if not channel.is_ignored(options):
            self._check_direction_flag([header.quantity, *map(find_channel, channel.names)])
        if index in values.subtracted and not (is_contradicted and channel.has_flag):
            has_flag = channel.has_flag or bool(options.subtract_columns)
            channel = channel._replace(is_subtracted=True, has_flag=has_flag)
        if not has_one_column:
            channel = channel._replace(column=column_name)
        elif channel.is_subtracted and not channel.names:
            # A lone column is the same channel in all files, however they spell its header.
            channel = channel._replace(column="export")
        return SeriesKey(
            source=self._layout.table.display_name,
            device_id=normalize_identifier(header.device_id),
            channel=channel,
            unit=unit,
            label=times.label,
            interval_seconds=times.interval_seconds,
            counts_from_midnight=bool(times.offsets or times.numbered_seconds),
            is_named_register=not values.are_meters and has_cue(column_name, Topic.REGISTER),
            has_numbered_intervals=times.has_numbered_columns or bool(times.numbered_seconds),
            shares_rows=values.are_meters and len(self._headers) > 1,
            direction=Direction.EXPORT
            if channel.is_subtracted
            else direction or header.quantity.direction,
            unit_seconds=unit_seconds,
        )

    def _check_direction_flag(self, entries: list[Quantity | None]) -> None:
        self._known_directions.update(entry.direction for entry in entries if entry)
        if self._options.direction == Direction.EXPORT and self._known_directions >= {*Direction}:
            self._refusals.add_problem(
                "--direction export would subtract both the import and the export",
                "omit it, and pass --subtract-column or --subtract-channel for the export",
            )

    def _decide_unit(
        self, column_name: str, header: ValueHeader, unit_cell: str, names: Sequence[str]
    ) -> tuple[Unit | MissingUnit, int | None]:
        """Return the unit, and the seconds of an interval that it states."""
        entries: dict[str, Quantity | None] = {}
        unknown_texts = {column_name: header.unknown_text}
        for name in names:
            entries[name] = find_channel(name)
            if not entries[name]:
                unknown_texts[name], entries[name] = split_unit(name)
        if unit_cell:
            entries[unit_cell] = find_unit(unit_cell)
            if not entries[unit_cell]:
                unknown_texts[unit_cell] = f"unit: {unit_cell}"
        is_other = header.quantity.is_other and not any(e and e.unit for e in entries.values())
        if is_other or any(entry and entry.is_other for entry in entries.values()):
            return MissingUnit.OTHER_QUANTITY, None
        for text, unknown_text in unknown_texts.items():
            self._refusals.check_unit_text(unknown_text, f"the table has {text[:80]!r}")
        entries[column_name] = header.quantity
        stated = {text: e for text, e in (entries | self._title_units).items() if e and e.unit}
        if len({entry.unit for entry in stated.values()}) > 1 and not self._options.unit:
            texts = " and ".join(map(repr, stated))
            self._refusals.add_problem(f"{texts} state different units", UNIT_ADVICE)
        seconds = max((entry.unit_seconds or 0 for entry in stated.values()), default=0)
        if unit := next((entry.unit for entry in stated.values()), None):
            return unit, seconds or None
        return MissingUnit.UNSTATED, None
