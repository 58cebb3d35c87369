"""Tells a name that states a direction or a quantity from one that only resembles it.

A name is exact if each of its words is known. One unknown word can change its meaning, as in
"Export limit", so only an exact name may decide a sign, a sum or a scale.
"""

import re
from collections.abc import Callable, Collection
from functools import cache, lru_cache

from meshfl.readings.importing import vocabulary
from meshfl.readings.importing.units import find_unit, remove_unit
from meshfl.readings.importing.vocabulary import Direction, find_direction, has_word, split_words

# These replace the vocabulary's wildcards: "Netzbezug" and "exported" are exact words,
# unlike "Eigenverbrauch" and "exporters".
_PREFIX = "(netz|wirk|strom|energie|gesamt|mess)*"
_ENDING = "(s|ed?|ee|ie|i?on|ption|ung|ing|age|(ad|id)?[ao])?"
_NEUTRAL_WORDS = (
    *(vocabulary.LOAD_WORDS, vocabulary.TOTAL_WORDS, vocabulary.REGISTER_WORDS),
    vocabulary.TIME_WORDS,
    r"grid|feed|in|to|from|per|half|read|cumulative|average|avg|mean|a|\d+",
    "the|of|obis|meter(ed)?|electric(ity|al)?|elec|strom|stroom|lastgang|profile?|actie(f|ve)",
    r"real|main|general|site|channel|ch\d*|vom|ins|netz",
)
_PART_WORDS = f"{vocabulary.PART_WORDS}|on|off|mid|super|rate|[bc]"
_DIRECTION_WORDS = vocabulary.IMPORT_WORDS, vocabulary.EXPORT_WORDS, vocabulary.GENERATION_WORDS
_REVERSED_EXPORT = "from(the)?grid|vomnetz|to(the)?(site|load|meter)|main(inject|feed)"
_REVERSED_IMPORT = "to(the)?grid|insnetz|from(the)?site"
# Outside a column of channels, B1 and E1 are also buildings, feeders and postcodes.
_CHANNEL_CODE = re.compile(r"(?i)(?<![^\W_])([be]\d|g[cg])(?![^\W_])")


@cache
def _compile_exact_words(patterns: tuple[str, ...]) -> re.Pattern[str]:
    pattern = re.sub(r"(?<![^|])\\w\*", _PREFIX, "|".join(patterns))
    return re.compile(re.sub(r"\\w[*+]", _ENDING, pattern))


@lru_cache(1 << 12)
def names_only_load(name: str, *patterns: str) -> bool:
    """Return whether `name` has only a unit, words for load and words that match `patterns`."""
    exact_words = _compile_exact_words((*_NEUTRAL_WORDS, *patterns))
    return all(map(exact_words.fullmatch, split_words(remove_unit(name))))


def names_only_flow(name: str, *patterns: str) -> bool:
    """Return `names_only_load`, but also allow directions, phases and tariffs."""
    return names_only_load(name, _PART_WORDS, *_DIRECTION_WORDS, "surplus", *patterns)


def resembles_outflow(name: str) -> bool:
    """Return `has_outflow_word`, but also for a quantity such as "Received" or "Energy-A"."""
    hints, abbreviations = vocabulary.OUTFLOW_HINT_WORDS, vocabulary.OUTFLOW_ABBREVIATIONS
    is_reversed = re.search(_REVERSED_IMPORT, vocabulary.fold_name(name))
    if has_outflow_word(name) or is_reversed or (has_word(name, hints) and find_unit(name)):
        return True
    has_hint = has_word(name, hints, abbreviations) or re.search(r"\w-A\b|\bP-(?!\w)", name)
    # "Exp 1" and "Meter-A" are meters.
    is_meter = has_word(remove_unit(name), r"\d+|meter|site") and not has_word(name, hints)
    return bool(has_hint) and not is_meter and names_only_load(name, hints, abbreviations, "p")


def has_outflow_word(name: str) -> bool:
    """Return whether a word of `name`, other than a channel code, suggests export or generation."""
    name = _CHANNEL_CODE.sub("", name)
    # For `find_direction`, the word "net" cancels the others, and "phase" cancels "A-".
    without_phase = re.sub(r"(?i)(ph|f)ase([_-]*(?=A-)|(?=\s))", " ", name)
    parts = re.sub("(?i)net", "", name), without_phase, *split_words(name)
    return any(find_direction(part) in (Direction.EXPORT, Direction.GENERATION) for part in parts)


def resembles_outflow_channel(name: str) -> bool:
    """Return `resembles_outflow`, but also for a channel code such as B1."""
    return resembles_outflow(name) or find_direction(name) not in (None, Direction.IMPORT)


def find_exact_direction(name: str) -> Direction | None:
    """Return import or export if `name` states nothing else.

    Generation alone is never exact, because the load beside it may already exclude it.
    """
    name = _CHANNEL_CODE.sub("", name)
    direction = find_direction(name)
    # "Solar export" names the source of the export.
    sources = ("solar", "pv") if direction == Direction.EXPORT else ()
    words = (word for word in split_words(name) if word not in sources)
    is_unanimous = set(map(find_direction, words)) <= {direction, None}
    # The OBIS codes 1.6.x and 2.6.x are maximum demand, and 2.5.25 may be a date.
    is_other_code = re.search(r"(?<![\d.])([12]\.6\.\d|2\.\d\.\d\d)", name)
    # Without a unit of load or a number, "Export rate" may be a price and "Export time" a duration.
    is_other = has_word(name, vocabulary.TIME_WORDS, "rate|tarif+a?") and not (
        find_unit(name) or re.search(r"\d", name)
    )
    # In "Export from grid" and "Main feed-in", the direction is the grid's and not the customer's.
    reversal = _REVERSED_EXPORT if direction == Direction.EXPORT else _REVERSED_IMPORT
    if re.search(reversal, vocabulary.fold_name(name)):
        return None
    is_exact = is_unanimous and not (is_other_code or is_other) and names_only_flow(name)
    return direction if is_exact and direction != Direction.GENERATION else None


@lru_cache(1 << 12)
def find_code_direction(name: str) -> Direction | None:
    """Return the direction of a `name` that is only a channel code and a unit, as "GG (kWh)"."""
    is_code = _CHANNEL_CODE.fullmatch(vocabulary.fold_name(remove_unit(name)))
    return find_direction(name) if is_code else None


@lru_cache(1 << 12)
def find_channel_direction(name: str) -> Direction | None:
    """Return the exact direction of a channel, which may also be a code, a phase or a tariff."""
    if direction := find_code_direction(name):
        return direction
    is_part = has_word(name, vocabulary.PART_WORDS) and names_only_load(name, _PART_WORDS)
    if is_part and not (find_direction(name) or resembles_outflow(name)):
        return Direction.IMPORT
    return find_exact_direction(name)


def find_joint_directions(
    names: Collection[str], find_single: Callable[[str], Direction | None] = find_exact_direction
) -> dict[str, Direction | None]:
    """Return `find_single` of each of `names`, or export where another name makes it exact."""
    if all(map(find_code_direction, names)):
        return {name: find_code_direction(name) for name in names}
    directions = {name: find_single(name) for name in names}
    imports = [name for name in names if directions[name] == Direction.IMPORT]
    for name in names:
        if not directions[name] and name.replace("-A", "+A") in imports:
            directions[name] = Direction.EXPORT
    return directions
