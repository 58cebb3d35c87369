"""Finds the direction of flow in columns of text and in title lines."""

import re
from itertools import pairwise, takewhile

import numpy as np

from meshfl.errors import InputError
from meshfl.readings.cells import encode_text
from meshfl.readings.importing import vocabulary
from meshfl.readings.importing.exact_names import (
    find_channel_direction,
    find_code_direction,
    find_exact_direction,
    find_joint_directions,
    has_outflow_word,
    names_only_flow,
    resembles_outflow_channel,
)
from meshfl.readings.importing.headers import Columns
from meshfl.readings.importing.options import ImportOptions
from meshfl.readings.importing.unit_evidence import find_remark_unit, remove_dates
from meshfl.readings.importing.units import find_unit, names_other_quantity, states_amount
from meshfl.readings.importing.vocabulary import (
    Direction,
    find_direction,
    fold_name,
    has_word,
    split_words,
)
from meshfl.readings.tables import TableFile

_FLOW_HEADER = (
    "(read(ing)?|meter|energy|flow|mpan|register|data)?typ[eo]?|flow|register(code|id)?"
    r"|\w*richtung|obis\w+|kennz(ahl|iffer)"
)
_EXPORT_MARK_HEADER = "imp(ort)?exp(ort)?|exp(ort)?imp(ort)?|isexport|(fwd|forward)rev(erse)?"
_DIRECTION_HEADER = (
    f"{_EXPORT_MARK_HEADER}|(energy|energie|power|flow|fluss|liefer)*(direction|richtung)(code)?"
)
# Beside these, "export" is the file itself.
_FILE_WORDS = "csv|excel|manual|data|file|portal|profile|readings?"
_METER_EXPORT = re.compile(r"(?i)(meter|lastgang)[\W_]*export")
# As in "Generated on 2025-01-20". With a second date, the line may state the period of the values.
_CREATION_LABEL = re.compile(
    r"(?i)^\W*((generated|produced|exported|exportiert|erzeugt)\b|export vom\b)"
    r"(?=\W*((on|at|am) +)?(\d+[./-]\d+[./-]\d++(-\d\d\b)*+|"
    r"\d\d?\.? \w+ 20\d\d|\w+ \d\d?, 20\d\d)"
    r"(?!.*((-|\u2013|\bto|\bbis) *\d+[./-]\d+[./-]|\b20\d\d)))"
)
_SIGN_CONVENTION = re.compile(r"(?i)\b(negative?|minus)( values| werte)? *[=:][^=:;,|\t()]*")
_VERSION_WORDS = r"firmware\w*|software|fw|sw|\w*version|ver|revision|release|build"
_VERSION = re.compile(r"[A-Za-z]?\d[\w.-]*")
_TARIFF_WORDS = "tarif+a?|plan|rate|product|contract"
_NAME_HEADER_WORDS = (
    "customer|client|kunde|owner|company|supplier|retailer|ad+ress?e?|street|city|town"
    "|site|location|building|feeder|substation|department|sector|industry|notes?|remarks?|comments?"
    "|file|origin|activity"
)
_NAME_WORDS = (
    f"(?!farm|park|plant|station)({vocabulary.SITE_WORDS})|ltd|inc|llc|plc|gmbh|ag|bv|home"
)


def find_direction_columns(columns: Columns, device: int | None) -> tuple[list[int], list[str]]:
    """Return the columns of exact directions, and cells of others that are taken as names.

    Refuse a column that may be either.
    """
    indexes: list[int] = []
    names = []
    for index in columns.find_by_content(lambda cell: not re.fullmatch(r"\w?[-\d,]*\.?\d*", cell)):
        header = columns.names[index]
        cells = [cell for cell in columns.get_sample(index) if not names_other_quantity(cell)]
        outflows = list(filter(resembles_outflow_channel, cells))
        is_version = has_word(header, _VERSION_WORDS) and all(map(_VERSION.fullmatch, outflows))
        if not outflows or is_version:
            continue
        has_import = Direction.IMPORT in map(find_direction, cells)
        has_exact_import = Direction.IMPORT in map(find_exact_direction, cells)
        has_inflow = has_import or any(has_word(cell, "delivered|imp") for cell in cells)
        # A text that is constant for each meter may describe it, as a department "Export" does.
        is_channel = has_import and _varies_within_meter(columns.table, device, index)
        is_flow = bool(re.fullmatch(_FLOW_HEADER, fold_name(header)))
        if is_channel:
            is_exact = all(find_joint_directions(cells).values())
        else:
            is_meter_type = (
                (
                    is_flow
                    or all(
                        has_word(cell, vocabulary.LOAD_WORDS, "electricity") for cell in outflows
                    )
                )
                and has_import
                and not any(map(has_outflow_word, columns.table.names))
            )
            is_exact = all(map(find_exact_direction, cells)) and (
                is_meter_type or all(map(find_remark_unit, outflows))
            )
        # Other than the OBIS codes of energy, 1.4.2 and 2.5.0 may be versions.
        may_be_version = any(re.fullmatch(r"\d\.[^8]\.\d+", cell) for cell in cells)
        if is_exact and (is_flow or not may_be_version):
            indexes.append(index)
        elif suspects := [
            cell
            for cell in outflows
            if is_channel
            or (has_outflow_word(cell) and has_exact_import)
            or _may_be_direction(cell, header, is_flow or has_inflow)
            or _has_import_counterpart(cell, cells)
        ]:
            inexact = [cell for cell in cells if not find_exact_direction(cell)]
            examples = " and ".join(map(repr, dict.fromkeys([suspects[0], *inexact[:1]])))
            raise _build_direction_error(columns, index, examples)
        else:
            names.append(outflows[0])
    for index in set(
        columns.find_by_name(f"{_DIRECTION_HEADER}|(nmi)?suffix|{_FLOW_HEADER}")
    ).difference(indexes):
        cells = columns.get_sample(index)
        may_mark_export = not all(map(_is_import_mark, cells))
        is_mark = may_mark_export and index in columns.find_by_name(_DIRECTION_HEADER)
        if is_mark or {Direction.IMPORT, Direction.EXPORT} == set(map(find_code_direction, cells)):
            raise _build_direction_error(columns, index, " and ".join(map(repr, cells[:2])))
    return indexes, names


def refuse_direction_beside_channel(columns: Columns, device: int | None) -> None:
    """Refuse a column of directions, which a channel column without directions would hide."""
    for index in find_direction_columns(columns, device)[0]:
        raise _build_direction_error(columns, index, repr(columns.get_sample(index)[-1]))


def _is_import_mark(cell: str) -> bool:
    is_code = re.fullmatch("false|no?|0|i|imp|fwd|forward", fold_name(cell))
    return bool(is_code) or find_exact_direction(cell) == Direction.IMPORT


def _build_direction_error(columns: Columns, index: int, examples: str) -> InputError:
    has_numbers = any(re.fullmatch(r"[-+]?[\d.,]+", cell) for cell in columns.get_sample(index))
    is_mark = index in columns.find_by_name(_EXPORT_MARK_HEADER)
    alternative = (
        "if it is the load, as --value-column where import is positive, or as --subtract-column "
        "where export is positive"
        if has_numbers and is_mark
        else "if it does not, as --ignore-column"
    )
    return InputError(
        f"{columns.table.display_name}: column {columns.names[index]!r} says {examples}; "
        "if it states the direction, pass it as --channel-column, with --subtract-channel for "
        f"each export; {alternative}"
    )


def refuse_direction_code(table: TableFile, column: int, code: str, options: ImportOptions) -> None:
    """Refuse an unknown `code`, such as 2, in a `column` named like "Direction"."""
    header = table.names[column]
    if options.subtract_channels or not re.search(_DIRECTION_HEADER, fold_name(header)):
        return
    is_listed = code in ("", *options.add_channels, *options.ignore_channels)
    if not (is_listed or find_channel_direction(code) or resembles_outflow_channel(code)):
        raise InputError(
            f"{table.display_name}: column {header!r} has the code {code!r} of "
            "unknown direction; pass each code as --add-channel or --subtract-channel"
        )


def _has_import_counterpart(cell: str, cells: list[str]) -> bool:
    """Return whether `cell` is like "Export North", and one of `cells` like "Import North"."""
    words = set(split_words(cell))
    return any(
        {find_exact_direction(word) for word in difference} == {Direction.IMPORT, Direction.EXPORT}
        for other in cells
        if len(difference := words.symmetric_difference(split_words(other))) == 2
    )


def _may_be_direction(cell: str, header: str, has_flow_context: bool) -> bool:
    """Return False if `header` or a word of `cell` shows it to be a name, a tariff or a status."""
    if find_remark_unit(cell):
        return True
    if not has_outflow_word(cell):
        # A code such as B1, or a word such as "Received".
        is_known = names_only_flow(
            cell, vocabulary.OUTFLOW_HINT_WORDS, vocabulary.OUTFLOW_ABBREVIATIONS
        )
        is_hint = has_flow_context and not has_word(header, "status|quality")
        return is_known and (is_hint or find_direction(cell) is not None)
    if re.fullmatch(f"({_FILE_WORDS})export", fold_name(cell)) and not has_flow_context:
        return False
    ends_with_export = find_exact_direction(cell.split()[-1]) == Direction.EXPORT
    if has_word(header, _TARIFF_WORDS):
        return ends_with_export or (
            names_only_flow(cell) and fold_name(cell) not in ("solar", "pv")
        )
    is_name = has_word(header, _NAME_HEADER_WORDS) or has_word(cell, _NAME_WORDS)
    return ends_with_export or names_only_flow(cell) or not is_name


def _varies_within_meter(table: TableFile, device: int | None, column: int) -> bool:
    """Return whether one meter has two texts in `column`, which has several in the whole table."""
    if device is None:
        return True
    first_cells: dict[str, str] = {}
    for chunk in table.read_chunks([device, column]):
        (meters, meter_codes), (cells, cell_codes) = map(encode_text, chunk)
        for code in np.unique(meter_codes.astype(np.int64) * len(cells) + cell_codes).tolist():
            meter, cell = meters[code // len(cells)], cells[code % len(cells)]
            if cell and first_cells.setdefault(meter, cell) != cell:
                return True
    return False


def states_export(line: str) -> bool:
    """Return whether a title `line` is like "Export (kWh)", and not like "Meter export"."""
    is_channel = has_word(line, *vocabulary.CHANNEL_NAMES)
    fields = _list_title_fields(line)
    if any(
        re.fullmatch("|".join(vocabulary.CHANNEL_NAMES), fold_name(label))
        and resembles_outflow_channel(field)
        and not has_outflow_word(field)
        for label, field in pairwise(fields)
    ):
        return True
    return any(
        has_outflow_word(field)
        and (
            (find_unit(field) and not states_amount(field))
            or (
                names_only_flow(field)
                and (is_channel or find_unit(field) or not _METER_EXPORT.search(field))
            )
        )
        and not re.search(f"({_FILE_WORDS})export", fold_name(field))
        for field in fields
    )


def states_import(line: str) -> bool:
    """Return whether a title `line` is like "Import (kWh)"."""
    return Direction.IMPORT in map(find_direction, _list_title_fields(line))


def _list_title_fields(line: str) -> list[str]:
    """Return the fields of a title `line` that may describe the values."""
    text = _SIGN_CONVENTION.sub("", line if find_unit(line) else _CREATION_LABEL.sub("", line))
    fields = re.split(r"[:=;,|\t]", text if has_word(line, "obis") else remove_dates(text))
    # The fields after "Tariff" may be its name.
    leading_fields = takewhile(lambda field: not has_word(field, _TARIFF_WORDS), fields)
    return [
        field
        for field, following in pairwise([*leading_fields, ""])
        if not _labels_next_field(field, following)
    ]


def _labels_next_field(field: str, following: str) -> bool:
    """Return whether the two are like "Feed-in: no" or "Total export (kWh);120"."""
    if re.match(r"\W*\d", following):
        # After "Export (kWh)", a number may also be a year or a meter's identifier.
        is_code_or_interval = re.match(r"(?i)\W*(\d-\d\W*$|\d+[- ]?min)", following)
        is_quantity = find_exact_direction(field) == Direction.EXPORT and (
            find_unit(field) or is_code_or_interval
        )
        return not is_quantity or has_word(field, vocabulary.TOTAL_WORDS)
    return re.match(r"(?i)\W*(no|none|yes|nein|keine?|ja)\b", following) is not None
