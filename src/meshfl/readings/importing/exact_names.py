"""Tells a name that states a direction or a quantity from one that only resembles it.

A name is exact if each of its words is known. One unknown word can change its meaning, as in
"Export limit", so only an exact name may decide a sign, a sum or a scale.
"""

import re
from functools import cache, lru_cache

from meshfl.readings.importing import vocabulary
from meshfl.readings.importing.units import find_unit, remove_unit
from meshfl.readings.importing.vocabulary import Direction, find_direction, has_word, split_words

# These replace the vocabulary's wildcards: "Netzbezug" and "exported" are exact words,
# unlike "Eigenverbrauch" and "exporters".
_PREFIX = "(netz|wirk|strom|energie|gesamt|mess)*"
_ENDING = "(s|ed?|ee|ie|ion|ption|ung|ing|age|(ad|id)?[ao])?"
_NEUTRAL_WORDS = (
    *(vocabulary.LOAD_WORDS, vocabulary.TOTAL_WORDS, vocabulary.REGISTER_WORDS),
    vocabulary.TIME_WORDS,
    r"grid|feed|in|to|from|per|half|read|cumulative|average|avg|mean|a|\d+",
)
_PART_WORDS = f"{vocabulary.PART_WORDS}|on|off|mid|super|rate|[bc]"
_DIRECTION_WORDS = vocabulary.IMPORT_WORDS, vocabulary.EXPORT_WORDS, vocabulary.GENERATION_WORDS
# Outside a column of channels, B1 and E1 are also buildings, feeders and postcodes.
_CHANNEL_CODE = re.compile(r"(?i)(?<![^\W_])([be]\d|g[cg])(?![^\W_])")


@cache
def _compile_exact_words(patterns: tuple[str, ...]) -> re.Pattern[str]:
    pattern = re.sub(r"(?<![^|])\\w\*", _PREFIX, "|".join(patterns))
    return re.compile(re.sub(r"\\w[*+]", _ENDING, pattern))


def names_only_load(name: str, *patterns: str) -> bool:
    """Return whether `name` has only a unit, words for load and words that match `patterns`."""
    exact_words = _compile_exact_words((*_NEUTRAL_WORDS, *patterns))
    return all(map(exact_words.fullmatch, split_words(remove_unit(name))))


def names_only_flow(name: str, *patterns: str) -> bool:
    """Return `names_only_load`, but also allow directions, phases and tariffs."""
    return names_only_load(name, _PART_WORDS, *_DIRECTION_WORDS, *patterns)


def resembles_outflow(name: str) -> bool:
    """Return whether a word of `name`, other than a channel code, suggests export or generation."""
    name = _CHANNEL_CODE.sub("", name)
    # For `find_direction`, the word "net" cancels the others.
    parts = re.sub("(?i)net", "", name), *split_words(name)
    return any(find_direction(part) in (Direction.EXPORT, Direction.GENERATION) for part in parts)


def resembles_outflow_channel(name: str) -> bool:
    """Return `resembles_outflow`, but also for a channel code such as B1."""
    return resembles_outflow(name) or find_direction(name) not in (None, Direction.IMPORT)


def find_exact_direction(name: str) -> Direction | None:
    """Return import or export if `name` states nothing else.

    Generation is never exact: no name shows whether the load beside it already excludes it.
    """
    name = _CHANNEL_CODE.sub("", name)
    direction = find_direction(name)
    is_unanimous = set(map(find_direction, split_words(name))) <= {direction, None}
    # The OBIS codes 1.6.x and 2.6.x are maximum demand.
    is_maximum = re.search(r"(?<![\d.])[12]\.6\.\d", name)
    # Without a unit of load or a number, "Export rate" may be a price and "Export time" a duration.
    is_other = has_word(name, vocabulary.TIME_WORDS, "rate|tarif+a?") and not (
        find_unit(name) or re.search(r"\d", name)
    )
    is_exact = is_unanimous and not (is_maximum or is_other) and names_only_flow(name)
    return direction if is_exact and direction != Direction.GENERATION else None


@lru_cache(1 << 12)
def find_channel_direction(name: str) -> Direction | None:
    """Return the exact direction of a channel, which may also be a code, a phase or a tariff."""
    if _CHANNEL_CODE.fullmatch(vocabulary.fold_name(remove_unit(name))):
        return find_direction(name)
    is_part = has_word(name, vocabulary.PART_WORDS) and names_only_load(name, _PART_WORDS)
    if is_part and not (find_direction(name) or resembles_outflow(name)):
        return Direction.IMPORT
    return find_exact_direction(name)
