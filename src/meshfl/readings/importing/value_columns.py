"""Decides which columns of an export hold load: one, several to net, or one per meter."""

import re
from dataclasses import dataclass
from typing import NamedTuple

from meshfl.errors import InputError
from meshfl.readings.importing import known_names
from meshfl.readings.importing.cues import Topic, has_cue
from meshfl.readings.importing.headers import Columns
from meshfl.readings.importing.known_names import Quantity, find_quantity, matches_name, split_unit
from meshfl.readings.importing.options import Direction, ImportOptions
from meshfl.readings.importing.refusals import SCALE_ADVICE, UNIT_ADVICE
from meshfl.readings.importing.timestamps import is_date_like

# A constant column is suspect once another has this many values. In fewer rows, load may repeat.
_MIN_VARYING_CELLS = 12


class ValueHeader(NamedTuple):
    quantity: Quantity
    # The part of the header that is no known entry.
    unknown_text: str
    # With one column per meter: its identifier.
    device_id: str = ""


@dataclass(frozen=True)
class ValueColumns:
    headers: dict[int, ValueHeader]
    # The columns that are subtracted from the others.
    subtracted: tuple[int, ...] = ()
    are_meters: bool = False

    @property
    def indexes(self) -> list[int]:
        return list(self.headers)


def parse_value_header(header: str) -> ValueHeader:
    if quantity := find_quantity(header):
        return ValueHeader(quantity, "")
    name, unit = split_unit(header)
    return ValueHeader(unit or Quantity(), header if has_cue(header, Topic.SCALE) else name)


def take_value_columns(
    columns: Columns, has_device_column: bool, options: ImportOptions
) -> ValueColumns:
    subtracted = tuple(map(columns.get_index, options.subtract_columns))
    added = list(map(columns.get_index, options.value_columns))
    if not added:
        numeric = _find_numeric_columns(columns)
        if numeric and (options.has_meter_columns or not (has_device_column or subtracted)):
            meters = _parse_meter_headers(numeric)
            if options.has_meter_columns or _are_meters(columns, meters):
                return ValueColumns(meters, are_meters=True)
        added = _list_candidates(columns, numeric, has_device_column)
        if (exports := _find_exports(columns, added, bool(subtracted), options)) is None:
            raise _build_choice_error(columns, added or list(numeric), has_device_column)
        subtracted += exports
    names = columns.table.names
    return ValueColumns(
        {i: parse_value_header(names[i]) for i in [*added, *subtracted]}, subtracted
    )


def _find_numeric_columns(columns: Columns) -> dict[int, str]:
    """Return the columns with a number or without any cell, except those of the calendar."""
    calendar = (*known_names.TIMESTAMP_NAMES, known_names.CALENDAR_NAME, known_names.INTERVAL_NAME)
    excluded = {
        *columns.find_by_name("|".join([*calendar, known_names.REMARK_NAME])),
        *columns.find_by_content(lambda cell: ":" in cell or is_date_like(cell)),
    }
    return {
        index: name
        for index, name in columns.names.items()
        if index not in excluded and _may_hold_numbers(name, columns.get_sample(index))
    }


def _may_hold_numbers(header: str, cells: list[str]) -> bool:
    """A known header keeps its role beside invalid cells, so that the error names one of them."""
    pattern = r".*\d" if find_quantity(header) else r"\W*\d"
    return not cells or any(re.match(pattern, cell) for cell in cells)


def _list_candidates(
    columns: Columns, numeric: dict[int, str], has_device_column: bool
) -> list[int]:
    """Return the columns that may hold load."""
    headers = {
        index: header
        for index, name in numeric.items()
        if not (header := parse_value_header(name)).quantity.is_other
        and not (header.unknown_text and _holds_identifier(columns, index))
    }
    headers = {i: header for i, header in headers.items() if columns.get_sample(i)} or headers
    # Without a column of meters, a column of unknown meaning may be another meter.
    if has_device_column and any(not header.unknown_text for header in headers.values()):
        return [
            index
            for index, (quantity, text, _) in headers.items()
            if not text or quantity.unit or has_cue(text, Topic.SIGN, Topic.UNIT)
        ]
    return list(headers)


def _find_exports(
    columns: Columns, candidates: list[int], has_subtracted: bool, options: ImportOptions
) -> tuple[int, ...] | None:
    """Return the `candidates` to subtract, or None unless their headers decide every sign."""
    quantities = {i: known for i in candidates if (known := find_quantity(columns.names[i]))}
    if len(quantities) < len(candidates):
        return () if options.direction and len(candidates) == 1 else None
    imports, exports = (
        {i: quantity.part for i, quantity in quantities.items() if quantity.direction == direction}
        for direction in (Direction.IMPORT, Direction.EXPORT)
    )
    if len(candidates) < 2:
        # A lone "Export peak" may be a maximum.
        is_decided = (candidates or has_subtracted) and not any(exports.values())
        return tuple(exports) if is_decided else None
    # Each tariff or phase needs one import and one export, and no total may stand beside them.
    parts = set(imports.values())
    is_balanced = parts == set(exports.values()) and len(candidates) == 2 * len(parts)
    has_total = "" in parts and len(parts) > 1
    has_one_kind = len({quantity.unit is None for quantity in quantities.values()}) == 1
    return tuple(exports) if is_balanced and has_one_kind and not has_total else None


def _build_choice_error(
    columns: Columns, candidates: list[int], has_device_column: bool
) -> InputError:
    meter_flag = "" if has_device_column else ", or pass --meter-columns if each is a meter"
    names = [columns.table.names[index] for index in candidates] or columns.table.names
    texts = [parse_value_header(name).unknown_text for name in names]
    advice = "".join(
        f"; {advice}"
        for topic, advice in ((Topic.UNIT, UNIT_ADVICE), (Topic.SCALE, SCALE_ADVICE))
        if any(has_cue(text, topic) for text in texts)
    )
    return InputError(
        f"{columns.table.display_name}: no known header gives the sign of the columns "
        f"{names[:12]}; pass --value-column for each load and --subtract-column for each export"
        f"{meter_flag}; --ignore-column skips a column{advice}"
    )


def _holds_identifier(columns: Columns, index: int) -> bool:
    """Return whether the column holds only integers that are too long for a load in kW."""
    name, cells = columns.names[index], columns.get_sample(index)
    is_named = matches_name(name, *known_names.DEVICE_NAMES)
    pattern = r".*" if is_named else r"\d{8,}|0\d{3,}"
    return bool(cells) and not split_unit(name)[1] and all(re.fullmatch(pattern, c) for c in cells)


def _parse_meter_headers(names: dict[int, str]) -> dict[int, ValueHeader]:
    splits = {index: split_unit(name) for index, name in names.items()}
    has_units = all(unit for _, unit in splits.values())
    has_compass_point = any(re.search(r"\w [NES]$", name) for name, _ in splits.values())
    headers = {}
    for index, (name, unit) in splits.items():
        # Unless every header has a unit, "Feeder MW" and "Feeder (W)" may be names.
        if not (has_units or re.search(r"(?i)(h|[km]w\W)\W*$", names[index])) or not name:
            name, unit = names[index], None
        text = name.removesuffix(" W") if has_compass_point else name
        if len(names) == 1 and has_cue(names[index], Topic.SCALE):
            text = names[index]
        headers[index] = ValueHeader(unit or Quantity(), text, name)
    return headers


def _are_meters(columns: Columns, headers: dict[int, ValueHeader]) -> bool:
    """Return whether nothing suggests that the columns are quantities of one meter."""
    names = [header.device_id for header in headers.values()]
    if len(set(names)) < len(names) or any(
        find_quantity(columns.names[index])
        or has_cue(header.unknown_text, Topic.SIGN, Topic.UNIT, Topic.STATUS)
        or _holds_identifier(columns, index)
        for index, header in headers.items()
    ):
        return False
    samples = list(map(columns.get_sample, headers))
    if max(map(len, samples)) >= _MIN_VARYING_CELLS and any(
        len(cells) == 1 and re.fullmatch(r"[1-9]\d{2,}", cells[0]) for cells in samples
    ):
        return False
    # Words without a number may name quantities in a language that the word list lacks.
    texts = [name for name in names if not re.search(r"\d|[\W_]\w$", name)]
    has_units = all(header.quantity.unit for header in headers.values())
    is_suspect = has_units or len(names) == 1
    if len(names) == 1 and not has_units and re.fullmatch(r"\w\d", names[0]):
        # Like Q1 or U1, it may be the symbol of a quantity.
        return False
    return not (is_suspect and texts == names) and not any(has_cue(t, Topic.IMPORT) for t in texts)
