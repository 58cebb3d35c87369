"""Tells a unit that a text states from letters of a name, such as "BMW" or "Feeder W"."""

import re
from collections.abc import Sequence
from typing import NamedTuple

from meshfl.errors import InputError
from meshfl.readings.importing import vocabulary
from meshfl.readings.importing.options import Unit
from meshfl.readings.importing.units import find_declared_unit, find_unit, find_unit_symbol
from meshfl.readings.importing.vocabulary import find_direction, has_word

# Beside one of these words, a symbol is a unit.
_QUANTITY_WORDS = (
    *(vocabulary.LOAD_WORDS, vocabulary.STATISTIC_WORDS, *vocabulary.UNIT_NAMES),
    "in|en|values|werte|valeurs|valores",
)
# In "kW_H", "kW HR" and "kW hour average", the second word may be no part of the unit.
_DETACHED_HOUR = re.compile(r"((?i:w_h(rs?|ours?)?|w hour)|[Ww] HR?)(?![^\W_])")


class UnitMention(NamedTuple):
    unit: Unit
    # False if the symbol may also be part of a name.
    is_explicit: bool
    text: str


def find_remark_unit(text: str) -> UnitMention | None:
    """Return the unit in a title line or in the cell of a channel."""
    mention = find_quantity_unit(text, False) if find_declared_unit(text) else None
    if mention is None:
        return None
    if mention.is_explicit:
        # In "Load profile for Watts substation", the quantity is too far away to decide.
        is_certain = _is_unmistakable(text, mention.unit) or _is_bracketed(text)
        return mention._replace(is_explicit=is_certain or not _adjoins_other_word(text))
    return mention if _is_bracketed(text) or (not _is_initial(text) and _is_word(text)) else None


def find_quantity_unit(text: str, ends_with_unit: bool = True) -> UnitMention | None:
    """Return the unit in `text`. With `ends_with_unit`, the first or last word can be one."""
    if not ((symbol := find_unit_symbol(text)) and (unit := find_unit(text))):
        return None
    before, after = symbol.string[: symbol.start()], symbol.string[symbol.end() :]
    is_alone = not re.search(r"\w", re.split("[,;:|\t]", before)[-1] + after)
    names_quantity = has_word(f"{before} {after}", *_QUANTITY_WORDS) or find_direction(before)
    if not _is_word(text):
        # As in "energyWh" and "LOADKW".
        last_word = "".join(vocabulary.split_words(before)[-1:])
        names_quantity = has_word(last_word, *_QUANTITY_WORDS) or find_direction(last_word)
    is_explicit = (
        _is_unmistakable(text, unit)
        or (names_quantity and not re.match(r"-?\d", after))
        or (is_alone and (unit != Unit.W or not (before.strip() or _is_initial(text))))
        # As in "Wh/15min" and "MW actual".
        or (
            ends_with_unit
            and not _is_initial(text)
            and _matches_context(text, r"^\s*", r"\s*/|[ _][a-z]{2}")
        )
        or (ends_with_unit and _is_last_word(text))
    )
    return UnitMention(unit, bool(is_explicit), text)


def find_meter_units(headers: Sequence[str]) -> list[UnitMention | None]:
    """Return the unit in each header of a table with one column per meter."""
    units = [find_unit(header) for header in headers]
    is_shared = all(units)
    # Beside "Feeder E", "Feeder W" is a name. A direction does not end most names.
    is_watt_usual = 2 * units.count(Unit.W) > len(units)
    mentions: list[UnitMention | None] = []
    for header, unit in zip(headers, units, strict=True):
        if unit and (_is_unmistakable(header, unit) or (is_shared and _is_last_word(header))):
            mentions.append(UnitMention(unit, True, header))
        elif unit and (
            is_shared
            or _is_bracketed(header)
            or (_is_last_word(header) and (unit != Unit.W or is_watt_usual))
        ):
            mentions.append(UnitMention(unit, False, header))
        else:
            mentions.append(None)
    return mentions


def choose_unit(
    mentions: list[UnitMention], titles: list[UnitMention], given: Unit | None, source: str
) -> UnitMention | None:
    """Return the unit of a series from the `mentions` in its row and header, or from `titles`.

    Unless `given` settles it, refuse evidence that conflicts or that may be part of a name.
    """
    explicit_titles = [title for title in titles if title.is_explicit]
    candidates = [mention for mention in mentions if mention.is_explicit] or mentions
    if all(_may_be_name(mention) or not mention.is_explicit for mention in candidates):
        candidates = [*candidates, *(explicit_titles or titles)]
    units = {mention.unit for mention in candidates}
    if not any(mention.is_explicit for mention in candidates):
        units.add(Unit.KW)
    for mention in candidates:
        if _DETACHED_HOUR.search(mention.text) and not has_word(
            mention.text, vocabulary.ENERGY_WORDS
        ):
            units.add(Unit(mention.unit.removesuffix("h")))
    if len(units) == 1:
        return next(iter(candidates), None)
    if given:
        return next((mention for mention in candidates if mention.unit == given), None)
    texts = " and ".join(repr(mention.text[:80]) for mention in candidates[:3])
    raise InputError(
        f"{source}: by {texts}, the unit may be {' or '.join(sorted(units))}; pass --unit"
    )


def _may_be_name(mention: UnitMention) -> bool:
    """Return whether only its position makes `mention` a unit, as in "Feeder W"."""
    other = find_quantity_unit(mention.text, False)
    is_alone = _matches_context(mention.text, r"^\W*", r"\W*$")
    return not (is_alone or _is_bracketed(mention.text) or (other and other.is_explicit))


def _is_unmistakable(text: str, unit: Unit) -> bool:
    """No name contains "kWh" or "(MW)", but "(W)" can stand for west."""
    return unit in (Unit.KWH, Unit.MWH) or (unit != Unit.W and _is_bracketed(text))


def _adjoins_other_word(text: str) -> bool:
    """Return whether a word beside the symbol is no quantity, direction or part."""
    symbol = find_unit_symbol(text)
    assert symbol is not None
    words = re.findall(r"(\w+) *$", symbol.string[: symbol.start()])
    if not (words and has_word(words[0], "in|en")):
        words += re.findall(r"^ +(\w+)", symbol.string[symbol.end() :])
    known_words = *_QUANTITY_WORDS, vocabulary.PART_WORDS, vocabulary.QUALIFIER_WORDS, "per"
    return not all(has_word(word, *known_words) or find_direction(word) for word in words)


def _is_initial(text: str) -> bool:
    """Return whether the unit in `text` is the single letter W."""
    return find_unit(text) == Unit.W and not re.search("watt|\u0432\u0442", text.lower())


def _matches_context(text: str, before: str, after: str) -> bool:
    symbol = find_unit_symbol(text)
    return bool(
        symbol
        and re.search(f"{before}$", symbol.string[: symbol.start()])
        and re.match(after, symbol.string[symbol.end() :])
    )


def _is_word(text: str) -> bool:
    return _matches_context(text, r"(?<![^\W_])", r"(?![^\W_])")


def _is_last_word(text: str) -> bool:
    return _matches_context(text, r"(?<![^\W_])", r"\W*$")


def _is_bracketed(text: str) -> bool:
    return _matches_context(text, r"[(\[\uff08]\s*", r"\s*[)\]\uff09,/]")
