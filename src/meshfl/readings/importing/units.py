"""Units in headers and cells."""

import re
from enum import Enum, auto
from functools import lru_cache

from meshfl.readings.importing.options import Unit
from meshfl.readings.importing.vocabulary import (
    HOUR_WORDS,
    OTHER_QUANTITY_WORDS,
    TIME_WORDS,
    has_word,
)


class MissingUnit(Enum):
    """Why a series has no `Unit`."""

    UNSTATED = auto()
    # The header names energy, but no unit.
    UNSTATED_ENERGY = auto()
    # The stated unit or quantity is not active power or energy.
    OTHER_QUANTITY = auto()


KILO_FACTORS = {
    Unit.W: 1e-3,
    Unit.KW: 1.0,
    Unit.MW: 1e3,
    Unit.WH: 1e-3,
    Unit.KWH: 1.0,
    Unit.MWH: 1e3,
}
ENERGY_UNITS = (Unit.WH, Unit.KWH, Unit.MWH)
_UNITS_BY_NAME = {unit.lower(): unit for unit in Unit}
_SPELLED_UNIT = re.compile(
    r"(?:(k)ilo|(m)ega|(?<![a-z]))[ -]?watt(?:s?[ _-]?(hours?|stunden?|heures?|ora|uur)|s?)",
    re.IGNORECASE,
)
# As in "kW-h", "Whr" and "kW hours", but not in "MW hour ending".
_HOUR_SUFFIX = re.compile(
    r"(?i)(?<![^\W_])([km]?w)[\s.·*_-]?h(?:rs?|ours?)?(?![^\W_]|.(?:end|begin|start))"
)
_DIVISION = r"[\s_()\[\]]*(?:/|(?:per|pro|par|por|je)(?![a-z]))[\s_-]*"
_ENERGY_PER_HOUR = re.compile(rf"(?i)wh([)\]]?){_DIVISION}(?:h|{HOUR_WORDS})(?![^\W_])")
_MINUTES = r"(\d+)[ _-]?m(?:in(?:ute[ns]?|s|ut[oi]s?)?)?"
_QUARTER_HOUR = r"viertelstunde|quarter(?:[ _-]?hour)?|kwartier|cuarto|qh|(?:1/4|\u00bc) ?h"
_DURATION_SECONDS = {
    r"(\d+) ?s(?:ec(?:onds?)?)?": 1,
    _MINUTES: 60,
    r"(\d+)'": 60,
    _QUARTER_HOUR: 900,
    r"half(?:[ _-]?hour(?:ly)?)?|hh|halbe? ?stunde": 1800,
    r"(\d+(?:[.,]\d+)?) ?h(?:rs?|ours?)?": 3600,
}
_CYRILLIC_UNIT = re.compile(r"\b[кМ]?Вт([ .·*-]?ч)?\b")
_LATIN_LETTERS = str.maketrans("кМВч", "kMWh", "т")
# A symbol is a word, follows a lowercase word as in "energyWh", or has a prefix and ends the text.
_UNIT_SYMBOL = re.compile(
    r"(?i:(?<![^\W_])[km]?wh?(?![^\W_])|[km]wh?$|[km]wh)|(?<=[a-z]{2})[kKM]?W[hH]?(?![a-z\d])"
)
_SUFFIX_PATTERN = re.compile(
    r"(\s*[(\[\uff08](k\s?|m)?wh?[)\]\uff09])+$|[_\s][km]wh?$", re.IGNORECASE
)
# "mW" may be milliwatts, or megawatts in the wrong case.
_OTHER_UNIT = re.compile(
    r"(?<![^\W_])([km]?varh?|[km]vah?|gwh?|hz|m[3³]|therms?|ccf|(?-i:mWh?))(?![^\W_])"
    r"|[%°€$£]|/\s*[km]wh",
    re.IGNORECASE,
)
# These also occur in names, so they count only in brackets and without a unit of load.
_SHORT_OTHER_UNIT = re.compile(r"[(\[](k?v|m?a|vah?)[)\]]", re.IGNORECASE)


def find_unit(text: str) -> Unit | None:
    """Return the unit that a text such as "KWH/hh", "load_kw" or "in kilowatt-hours" names."""
    symbol = find_unit_symbol(text)
    return _UNITS_BY_NAME[symbol[0].lower()] if symbol else None


@lru_cache(1 << 12)
def find_unit_symbol(text: str) -> re.Match[str] | None:
    """Return the symbol of `find_unit`, matched in `text` with every unit spelled as a symbol."""
    text = _CYRILLIC_UNIT.sub(lambda match: match[0].translate(_LATIN_LETTERS), text)
    text = _SPELLED_UNIT.sub(lambda m: f" {m[1] or m[2] or ''}w{'h' if m[3] else ''} ", text)
    text = _HOUR_SUFFIX.sub(r"\1h", text)
    text = re.sub(r"(?i)(?<![^\W_])k[\s_](?=wh\b)", "k", text)
    # Energy per hour is power.
    text = _ENERGY_PER_HOUR.sub(r"w\1", text)
    return max(_UNIT_SYMBOL.finditer(text), key=_rank_symbol, default=None)


def remove_unit(text: str) -> str:
    """Return `text` without the unit of `find_unit` and without a duration such as "15 min"."""
    unit = find_unit(text)
    # A row of units may repeat the header's.
    while (symbol := find_unit_symbol(text)) and find_unit(text) == unit:
        text = f"{symbol.string[: symbol.start()]} {symbol.string[symbol.end() :]}"
    return re.sub(rf"(?i)({_MINUTES}|{_QUARTER_HOUR})(?![a-z])", " ", text)


def _find_divisor(text: str) -> str:
    """Return the text after "kWh/" or "kWh per", or an empty string."""
    symbol = find_unit_symbol(text)
    divisor = symbol and re.match(f"(?is){_DIVISION}(.+)", symbol.string[symbol.end() :])
    return divisor[1] if divisor else ""


def find_interval_seconds(text: str) -> int | None:
    """Return the interval of a unit such as "kWh/30min" or "kWh (30 min)"."""
    symbol = find_unit_symbol(text)
    suffix = _find_divisor(text) or (symbol.string[symbol.end() :] if symbol else "")
    for pattern, seconds in _DURATION_SECONDS.items():
        if match := re.match(rf"(?i)[\s,()\[\]]*(?:{pattern})(?![^\W_])", suffix):
            return round(seconds * float(match[1].replace(",", ".") if match.groups() else 1))
    return None


def has_unknown_divisor(text: str) -> bool:
    """Return whether the unit is per something other than an interval, as in "kWh/day"."""
    divisor = _find_divisor(text)
    is_per_row = re.match(rf"(?i)({TIME_WORDS}|read(ing)?|meter)(?![a-z])", divisor)
    return bool(divisor and not (is_per_row or find_interval_seconds(text)))


def _rank_symbol(symbol: re.Match[str]) -> tuple[bool, int, int]:
    """In "MW-01 (W)", "Feeder W kWh" and "MW-01_kW", the last symbol is the unit."""
    is_bracketed = symbol.string[: symbol.start()].rstrip().endswith(("(", "[", "\uff08"))
    return is_bracketed or len(symbol[0]) == len("kWh"), len(symbol[0]), symbol.start()


def find_declared_unit(text: str) -> Unit | None:
    """Return the unit of a remark such as "Values in kWh", but not of "6 kW" or "EUR/kWh"."""
    return None if states_amount(text) or names_other_quantity(text) else find_unit(text)


def states_amount(text: str) -> bool:
    """Return whether `text` has a number with a unit. An OBIS code such as 1.8.0 is no number."""
    return bool(re.search(r"(?i)\d(?<!\b[12]\.\d\.\d)(?<!\b[12]\.29\.\d)\s*[km]?wh?\b", text))


def names_other_quantity(text: str) -> bool:
    """Return whether `text` names something other than active load, such as voltage or a price."""
    if _OTHER_UNIT.search(text) or has_word(text, r"rea[ck]tiv\w*|blind\w*|gas|price|costs?"):
        return True
    is_named = _SHORT_OTHER_UNIT.search(text) or has_word(text, OTHER_QUANTITY_WORDS)
    return bool(is_named) and find_unit(text) is None


def strip_unit_suffix(header: str) -> str:
    """Return "Meter 7" for "Meter 7 (kWh)"."""
    return _SUFFIX_PATTERN.sub("", header)
