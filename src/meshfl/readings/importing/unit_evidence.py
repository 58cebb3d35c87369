"""Tells a unit that a text states from letters of a name, such as "BMW" or "Feeder W"."""

import re
from collections.abc import Sequence
from functools import lru_cache
from typing import NamedTuple

from meshfl.errors import InputError
from meshfl.readings.importing import vocabulary
from meshfl.readings.importing.exact_names import names_only_flow
from meshfl.readings.importing.options import Unit
from meshfl.readings.importing.units import (
    find_unit,
    find_unit_symbol,
    has_unknown_divisor,
    names_other_quantity,
    remove_unit,
    states_amount,
)
from meshfl.readings.importing.vocabulary import find_direction, has_word

# Beside one of these words, a symbol is a unit.
_QUANTITY_WORDS = (
    *(vocabulary.LOAD_WORDS, vocabulary.STATISTIC_WORDS, *vocabulary.UNIT_NAMES),
    "in|en|values|werte|valeurs|valores",
)
# In "kW_H", "kW HR" and "kW hour average", the second word may be no part of the unit.
_DETACHED_HOUR = re.compile(r"((?i:w_h(rs?|ours?)?|w hour)|[Ww] HR?)(?![^\W_])")
_SYMBOL = r"[km]?wh?(?![^\W_])"
_POWER_OF_TEN = r"(?:1(?:[,.'\u2019 ]?0)+|0[.,]0*1)(?![.,]?\d)"
# As in "Load (250 kW)" and the unit "1000 kW", but not in "(1.8.0 kWh)".
_LEADING_FACTOR = re.compile(rf"(?i)([(\[][x\s]*\d+([.,]\d+)?|^\s*{_POWER_OF_TEN})\s*{_SYMBOL}")
_MULTIPLIER = re.compile(
    # "in 1000 kW" and "Load 1000 kW"
    rf"(?i)(\b(in|en|of)\s+{_POWER_OF_TEN}|(^|[ _])({vocabulary.LOAD_WORDS})[ _]1000)"
    rf"[\s_]*{_SYMBOL}"
    # "(kW) x 40", "kW/10" and "x1000"
    rf"|(?<![^\W_]){_SYMBOL}[\s_,()\[\]]*([x*\u00d7]\s*\d|/\s*{_POWER_OF_TEN}\s*([)\]]|$))"
    rf"|((?<![^\W_])(?-i:x)|[*\u00d7])\s*{_POWER_OF_TEN}"
    # "(1 000 kW)", "(k kW)" and "(kW 1000)"
    rf"|[(\[]\s*(({_POWER_OF_TEN}|k (?=k))\s*{_SYMBOL}|{_SYMBOL}[\s,]*{_POWER_OF_TEN}[)\]])"
    # "'000", "10^3" and "thousands", but not "Thousand Oaks"
    r"|(?<!\d)['\u2019(\[]000s?\b|\b1?000s\b|\b10(\^|\u00b3)|\b1e[36]\b"
    rf"|\b(thousands?|millions?|tausend|tsd|mio|milliers)\b(?!\s+(?!of\b|de\b|{_SYMBOL})\w)"
)
# A date or an OBIS code, or a year or month that follows the unit in the same field.
_DATE = re.compile(r"\b\d+([./-])\d\d?\1\d+\b|(?<=[\w)\]])[ -]+20\d\d(\d\d){,2}\W*$")


class UnitMention(NamedTuple):
    unit: Unit
    # False if the symbol may also be part of a name.
    is_explicit: bool
    text: str
    # A number in `text` is part of a meter's name, as in "x10 (kW)" beside "x11 (kW)".
    is_numbered_meter: bool = False
    # A title such as "Acme load in MW" conflicts with an explicit title of another unit.
    names_quantity: bool = False


def remove_dates(text: str) -> str:
    return _DATE.sub("", text)


def find_remark_unit(text: str) -> UnitMention | None:
    """Return the unit in free text. It is explicit only without an unknown word or an amount."""
    if (mention := find_quantity_unit(text, False)) is None:
        return None
    # In "Power (W) 2000", the number is no year.
    undated = text if mention.unit == Unit.W else remove_dates(text)
    has_number = re.search(r"(?<![^\W_])\d", remove_unit(undated))
    if not has_number and _has_only_quantity(text):
        return mention._replace(is_explicit=not names_other_quantity(text))
    is_symbol = _is_bracketed(text) or (not _is_initial(text) and _is_word(text))
    may_be_unit = mention.is_explicit or is_symbol or states_amount(text)
    return mention._replace(is_explicit=False) if may_be_unit else None


def _has_only_quantity(text: str) -> bool:
    """Return whether the unit is alone or beside a quantity, unlike in "Power phase W"."""
    words = remove_unit(text)
    if _is_initial(text) and not _is_bracketed(text) and has_word(words, vocabulary.PART_WORDS):
        return False
    if _matches_context(text, r"(?i)\b(site|meter|channel)[\s:;,_]+", "") and find_unit(text) in (
        Unit.W,
        Unit.MW,
    ):
        return False
    if has_word(words, "min|max"):
        return False
    has_quantity = has_word(words, *_QUANTITY_WORDS) or find_direction(words) is not None
    return not vocabulary.split_words(words) or (
        has_quantity and names_only_flow(text, *_QUANTITY_WORDS, "alle?|are|data")
    )


def holds_only_units(header: str, cells: Sequence[str]) -> bool:
    """Return whether a column is named as units, or has a cell such as "kW" that is no name."""
    return has_word(f"{header} {vocabulary.fold_name(header)}", *vocabulary.UNIT_NAMES) or any(
        map(_is_only_symbol, cells)
    )


def _is_only_symbol(cell: str) -> bool:
    """Return whether `cell` is only a unit. "W" and "MW" may also be a zone or a region."""
    return bool(re.fullmatch("kw|[km]?wh|[km]varh?", vocabulary.fold_name(cell)))


def find_cell_unit(cell: str, is_unit_column: bool) -> UnitMention | None:
    """Return the unit in a `cell`. Without `is_unit_column`, "MW" alone may be a name."""
    if is_unit_column:
        return find_quantity_unit(cell)
    mention = find_remark_unit(cell)
    if mention and mention.unit in (Unit.W, Unit.MW) and not remove_unit(cell).strip():
        return mention._replace(is_explicit=False)
    return mention


def find_channel_unit(name: str) -> UnitMention | None:
    """Return the unit in a channel's `name`, which like a header may have any other word."""
    mention = find_remark_unit(name)
    if mention and _is_unmistakable(name, mention.unit) and not states_amount(name):
        return mention._replace(is_explicit=True)
    if mention is None and _is_initial(name) and _is_word(name):
        return UnitMention(Unit.W, False, name)
    return mention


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
    families = {re.sub(r"\d+", "0", header) for header in headers if not _has_multiplier(header)}
    return [
        mention
        and mention._replace(is_numbered_meter=re.sub(r"\d+", "0", mention.text) in families)
        for mention in mentions
    ]


@lru_cache(1 << 12)
def _has_multiplier(text: str, is_explicit: bool = True) -> bool:
    return bool(_MULTIPLIER.search(text) or (is_explicit and _LEADING_FACTOR.search(text)))


def choose_unit(
    mentions: list[UnitMention], titles: list[UnitMention], given: Unit | None, source: str
) -> UnitMention | None:
    """Return the unit of a series from the `mentions` in its row and header, or from `titles`.

    Unless `given` settles it, refuse evidence that conflicts or that may be part of a name.
    """
    if any(title.is_explicit for title in titles):
        titles = [title for title in titles if title.is_explicit or title.names_quantity]
    candidates = [mention for mention in mentions if mention.is_explicit] or mentions
    if all(_may_be_name(mention) or not mention.is_explicit for mention in candidates):
        candidates = [*candidates, *titles]
    units = {mention.unit for mention in candidates}
    if not any(mention.is_explicit for mention in candidates):
        units.add(Unit.KW)
    for mention in candidates:
        if not (given or mention.is_numbered_meter) and _has_multiplier(
            mention.text, mention.is_explicit or mention.names_quantity
        ):
            raise InputError(
                f"{source}: the unit in {mention.text[:80]!r} may have a multiplier; pass --unit, "
                "after converting the values if no unit fits"
            )
        if _DETACHED_HOUR.search(mention.text) and not has_word(
            mention.text, vocabulary.ENERGY_WORDS
        ):
            units.add(Unit(mention.unit.removesuffix("h")))
        if has_unknown_divisor(mention.text):
            units.add(Unit.KW)
    if len(units) == 1:
        # A title such as "Contract: 6 kW" agrees with the default, but states no unit.
        stated = (mention for mention in candidates if mention.is_explicit or mention in mentions)
        return next(stated, None)
    if given:
        return next((mention for mention in candidates if mention.unit == given), None)
    texts = " and ".join(dict.fromkeys(repr(mention.text[:80]) for mention in candidates[:3]))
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
