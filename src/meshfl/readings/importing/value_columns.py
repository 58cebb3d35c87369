"""Decides which columns of an export hold load: one, several to net, or one per meter."""

import re
from collections.abc import Iterable
from dataclasses import dataclass

from meshfl.errors import InputError
from meshfl.readings.importing import vocabulary
from meshfl.readings.importing.exact_names import (
    find_code_direction,
    find_exact_direction,
    find_joint_directions,
    has_outflow_word,
    names_only_flow,
    names_only_load,
    resembles_outflow,
)
from meshfl.readings.importing.headers import Columns
from meshfl.readings.importing.options import ImportOptions
from meshfl.readings.importing.timestamps import is_date_like
from meshfl.readings.importing.units import (
    find_unit,
    has_unknown_divisor,
    names_other_quantity,
    remove_unit,
    strip_unit_suffix,
)
from meshfl.readings.importing.vocabulary import (
    Direction,
    find_direction,
    fold_name,
    has_word,
    split_words,
)

_VALUE_FLAGS = "--value-column for the load, and --subtract-column for any export"
# One meter has fewer quantities than this, so more columns are meters despite a name like "Solar".
_MAX_QUANTITY_COLUMNS = 12
# A constant column is suspect once another has this many values. In fewer rows, load may repeat.
_MIN_VARYING_CELLS = 12
# Among names of meters, a word such as "m3", "W" or "HP" is part of a name. "kW" never is.
_ABBREVIATION = re.compile(r"(?i)(?<![^\W_])(?!kw|in\b)[a-z][a-z\d]?(?![^\W_])")


@dataclass(frozen=True)
class ValueColumns:
    indexes: list[int]
    # The part of `indexes` that is subtracted from the rest.
    subtracted: tuple[int, ...] = ()
    are_meters: bool = False
    # The meters whose names resemble a quantity or a unit.
    homonyms: tuple[int, ...] = ()


def take_value_columns(
    columns: Columns, has_device_column: bool, options: ImportOptions
) -> ValueColumns:
    subtracted = tuple(map(columns.get_index, options.subtract_columns))
    if options.value_columns:
        added = [i for i in map(columns.get_index, options.value_columns) if i not in subtracted]
        return ValueColumns(list(dict.fromkeys([*added, *subtracted])), subtracted)
    numeric = _find_numeric_columns(columns)
    if numeric and (options.has_meter_columns or not (has_device_column or subtracted)):
        homonyms = _find_homonyms(numeric)
        if options.has_meter_columns or _are_meters(columns, numeric, homonyms):
            return ValueColumns(list(numeric), are_meters=True, homonyms=homonyms)
    loads = {
        index: name
        for index, name in numeric.items()
        if not names_other_quantity(name) and not _holds_identifier(columns, index)
    }
    loads = {index: name for index, name in loads.items() if columns.get_sample(index)} or loads
    named = {i: name for i, name in loads.items() if _names_load(name) or find_unit(name)}
    has_usual_name = any(
        re.fullmatch(vocabulary.VALUE_NAME, fold_name(strip_unit_suffix(name)))
        for name in named.values()
    )
    has_outflow = any(map(_may_measure_outflow, loads.values()))
    # Otherwise a column of unknown meaning may be another meter, and must not be dropped.
    if (has_device_column or has_usual_name) and _are_exact_loads(columns, named, loads):
        loads = {i: name for i, name in loads.items() if i in named or _may_measure_outflow(name)}
    candidates = list(loads) if has_outflow else columns.find_by_name("loadkw") or list(loads)
    # Among several quantities of one meter, the load must have a usual name or state its unit.
    is_evident = has_device_column or has_usual_name or any(map(find_unit, loads.values()))
    if subtracted and not any(_holds_number(columns, index) for index in candidates):
        return ValueColumns(list(subtracted), subtracted)
    if len(candidates) == 1 and (is_evident or len(numeric) == 1):
        if not subtracted:
            return _choose_sign(columns, candidates[0])
        return ValueColumns([*candidates, *subtracted], subtracted)
    exports = () if subtracted else _find_export_columns(loads)
    if exports and not any(_may_hold_attribute(columns, index, loads) for index in exports):
        return ValueColumns(candidates, exports)
    meter_flag = "" if has_device_column else ", or --meter-columns if each is a meter"
    choices = candidates if len(candidates) > 1 else list(numeric)
    raise columns.build_choice_error(choices, _VALUE_FLAGS + meter_flag)


def _may_measure_outflow(name: str) -> bool:
    """Return whether `name` is like "Roof export kW", and not like "Solar radiation (W/m2)"."""
    if not find_unit(name):
        return has_outflow_word(name) and names_only_flow(name)
    return _resembles_outflow_column(name) and not has_unknown_divisor(name)


def _resembles_outflow_column(name: str) -> bool:
    return resembles_outflow(name) or find_code_direction(name) not in (None, Direction.IMPORT)


def _may_hold_attribute(columns: Columns, index: int, loads: dict[int, str]) -> bool:
    """Return whether a constant column, such as "PV export", may be a flag or a capacity."""
    cells = columns.get_sample(index)
    is_constant = len([cell for cell in cells if re.search("[1-9]", cell)]) == 1
    has_varying_load = any(len(columns.get_sample(i)) >= _MIN_VARYING_CELLS for i in loads)
    is_plain_export = len(split_words(remove_unit(loads[index]))) == 1 and find_exact_direction(
        loads[index]
    )
    is_measured = find_unit(loads[index]) and len(cells) > 1
    return is_constant and has_varying_load and not (is_measured or is_plain_export)


def _are_exact_loads(columns: Columns, named: dict[int, str], loads: dict[int, str]) -> bool:
    """Return whether the `named` columns, unlike "Contracted power", rule out the other `loads`."""
    varying = {index for index in loads if len(columns.get_sample(index)) >= _MIN_VARYING_CELLS}
    if not named or (varying and all(len(columns.get_sample(index)) == 1 for index in named)):
        return False
    directions = find_joint_directions(named.values())
    return all(names_only_load(name) or directions[name] for name in named.values())


def _choose_sign(columns: Columns, index: int) -> ValueColumns:
    """Return the table's only value column, which is negative load if it measures export."""
    name = columns.names[index]
    is_export = find_exact_direction(name) == Direction.EXPORT and not _list_parts([name])
    # In "Meter export", the export may be the file itself.
    may_name_file = re.search(
        r"(meter|site|lastgang|profil)\w*export(?!ed)|exportlastgang", fold_name(name)
    )
    if _resembles_outflow_column(name) and (may_name_file or not is_export):
        raise InputError(
            f"{columns.table.display_name}: column {name!r} may measure export; pass it as "
            "--subtract-column to import it as negative load, or as --value-column to keep its sign"
        )
    return ValueColumns([index], (index,) if is_export else ())


def _list_parts(names: Iterable[str]) -> set[str]:
    """Return the words of `names` for a phase or a tariff."""
    words = (word for name in names for word in split_words(name))
    return {word for word in words if has_word(word, vocabulary.PART_WORDS)}


def _holds_number(columns: Columns, index: int) -> bool:
    return any(re.match(r"\W*\d", cell) for cell in columns.get_sample(index))


def _find_numeric_columns(columns: Columns) -> dict[int, str]:
    """Return the columns with a number or without any cell, except those of the calendar."""
    calendar_names = (*vocabulary.TIMESTAMP_NAMES, vocabulary.CALENDAR_NAME, vocabulary.TIME_WORDS)
    excluded = {
        *columns.find_by_name("|".join(calendar_names)),
        *columns.find_by_content(lambda cell: ":" in cell or is_date_like(cell)),
    }
    remaining = {index: name for index, name in columns.names.items() if index not in excluded}
    samples = {index: columns.get_sample(index) for index in remaining}
    return {
        index: remaining[index]
        for index, cells in samples.items()
        if _holds_number(columns, index)
        or not (cells or has_word(remaining[index], r"notes?|remarks?|comments?|events?"))
    } or remaining


def _names_load(name: str) -> bool:
    words = vocabulary.LOAD_WORDS, vocabulary.REGISTER_WORDS, vocabulary.UNDIRECTED_WORDS
    # B1 and E1 are channels of a NEM12 file, but as headers they may also name two meters.
    has_direction = find_direction(name) and not has_word(name, r"[be]\d")
    return bool(
        has_direction or has_word(name, *words) or re.fullmatch("[km]?wh?", fold_name(name))
    )


def _holds_identifier(columns: Columns, index: int) -> bool:
    """Return whether the column holds only integers that are too long for a load in kW."""
    name, cells = columns.names[index], columns.get_sample(index)
    if not cells or find_unit(name) or _names_load(name):
        return False
    is_named = has_word(name, r"id|no|nr|number|\w*nummer|numero|code|serial")
    pattern = r"\d+" if is_named and not re.search(r"\d", name) else r"\d{8,}|0\d{3,}"
    return all(re.fullmatch(pattern, cell) for cell in cells)


def _are_quantity_symbols(names: list[str]) -> bool:
    """Return whether `names` are like U, I, P and Q, and not like P1 and P2, or A, B and C."""
    symbols = {fold_name(name).rstrip("123") for name in names}
    return len(symbols & set("uvipqw")) > 1


def _has_constant_identifier(columns: Columns, names: dict[int, str]) -> bool:
    samples = list(map(columns.get_sample, names))
    return max(map(len, samples)) >= _MIN_VARYING_CELLS and any(
        len(cells) == 1 and re.fullmatch(r"[1-9]\d{2,}", cells[0]) for cells in samples
    )


def _resembles_quantity(stem: str) -> bool:
    is_part = has_word(stem, vocabulary.PART_WORDS, vocabulary.STATISTIC_WORDS)
    return bool(is_part or names_other_quantity(stem) or _names_load(stem) or find_unit(stem))


def _is_site_name(stem: str) -> bool:
    """Return whether `stem` is like "Solar Farm 1", whose last word is no quantity."""
    *modifiers, noun = [word for word in split_words(stem) if not word.isdigit()] or [""]
    return (
        len(noun) > 1
        and not (_resembles_quantity(noun) or has_word(noun, vocabulary.QUALIFIER_WORDS))
        and any(has_word(word, vocabulary.SITE_PREFIX_WORDS) for word in modifiers)
    )


def _is_address(stem: str, first_word: str = r"\w+") -> bool:
    pattern = rf"({first_word}) ({vocabulary.ADDRESS_WORDS})( \d+)?"
    return re.fullmatch(pattern, " ".join(split_words(stem))) is not None


def _find_homonyms(names: dict[int, str]) -> tuple[int, ...]:
    """Return the headers that resemble a quantity, but that their context shows to be meters."""
    stems = {index: strip_unit_suffix(name) for index, name in names.items()}
    suspects = {index: stem for index, stem in stems.items() if _resembles_quantity(stem)}
    families = {re.sub(r"\d+", "0", stem) for i, stem in stems.items() if i not in suspects}
    homonyms = {
        index
        for index, stem in suspects.items()
        # "m3" beside "m1", or "T1" beside "T5".
        if re.sub(r"\d+", "0", stem) in families
        or (_is_site_name(stem) and (families or has_word(stem, vocabulary.SITE_WORDS)))
    }
    meter_stems = [stem for i, stem in stems.items() if i in homonyms or i not in suspects]
    suffixes = {name.removeprefix(stems[index]) for index, name in names.items()}
    if any(map(_is_address, meter_stems)) and len(suffixes) == 1:
        homonyms.update(
            index
            for index, stem in suspects.items()
            if _is_address(stem, vocabulary.ADDRESS_PREFIX_WORDS)
            or (re.fullmatch(r"[A-Za-z]\d", stem) and not has_word(stem, vocabulary.PART_WORDS))
        )
    if 2 * (len(suspects) - len(homonyms)) < len(stems):
        homonyms.update(
            index
            for index, stem in suspects.items()
            if not _resembles_quantity(_ABBREVIATION.sub("", stem))
        )
    return tuple(sorted(homonyms))


def _are_meters(columns: Columns, names: dict[int, str], homonyms: tuple[int, ...]) -> bool:
    """Return whether the headers name meters, and not quantities of one meter."""
    if not names or any(_holds_identifier(columns, index) for index in names):
        return False
    stems = [strip_unit_suffix(name) for name in names.values()]
    # "Load 1" and "Load 2" are meters, unlike "Load L1" and "Load L2".
    is_numbered = len(stems) > 1 and len({re.sub(r"\d+", "0", stem) for stem in stems}) == 1
    has_one_direction = len(set(map(find_direction, stems))) == 1
    others = [name for index, name in names.items() if index not in homonyms]
    quantity_count = sum(
        names_other_quantity(name)
        or has_word(name, vocabulary.PART_WORDS, vocabulary.STATISTIC_WORDS)
        or resembles_outflow(name)
        or (_names_load(name) and not (is_numbered and has_one_direction))
        for name in others
    )
    if len(names) > _MAX_QUANTITY_COLUMNS and not any(map(names_other_quantity, others)):
        return 2 * quantity_count < len(names)
    if _are_quantity_symbols(stems) or _has_constant_identifier(columns, names):
        return False
    # A plain word with a unit is more likely a quantity in an unknown language than a meter.
    has_only_words = all(
        find_unit(name)
        and not has_word(stem, vocabulary.SITE_WORDS)
        and not re.search(r"\d|[A-Z]{2}|(\b|_)[A-Za-z]$", stem)
        for name, stem in zip(names.values(), stems, strict=True)
    )
    return not quantity_count and not has_only_words and len(set(stems)) == len(stems)


def _find_export_columns(names: dict[int, str]) -> tuple[int, ...]:
    """Return the columns to subtract, if `names` are one import and one export, by any tariffs."""
    joint_directions = find_joint_directions(names.values())
    directions = {index: joint_directions[name] for index, name in names.items()}
    # Only the channel code GG is exact as generation.
    directions |= {i: Direction.EXPORT for i in names if directions[i] == Direction.GENERATION}
    families = {(directions[i], re.sub(r"[1-9]", "1", name)) for i, name in names.items()}
    if len(families) != 2 or set(directions.values()) != {Direction.IMPORT, Direction.EXPORT}:
        return ()
    if len({find_unit(name) is None for name in names.values()}) > 1:
        return ()
    exports = {i: name for i, name in names.items() if directions[i] == Direction.EXPORT}
    import_parts = _list_parts(name for index, name in names.items() if index not in exports)
    # Beside "Import", "Peak export" is a maximum or only a part of the export.
    return tuple(exports) if _list_parts(exports.values()) <= import_parts else ()
