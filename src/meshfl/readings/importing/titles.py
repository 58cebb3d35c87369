"""Tells a title line that states the unit of the values from one that states an amount."""

import re
from itertools import pairwise

from meshfl.readings.importing import vocabulary
from meshfl.readings.importing.exact_names import names_only_flow
from meshfl.readings.importing.options import Unit
from meshfl.readings.importing.unit_evidence import UnitMention, find_remark_unit, remove_dates
from meshfl.readings.importing.units import (
    ENERGY_UNITS,
    find_unit,
    names_other_quantity,
    remove_unit,
    states_amount,
)
from meshfl.readings.importing.vocabulary import fold_name, has_word

_FIELD_SEPARATOR = re.compile(r"[;,|\t]")
_AMOUNT_WORDS = (
    vocabulary.RATING_WORDS,
    vocabulary.TOTAL_WORDS,
    r"peak|m(in|ax)(imum)?|annual|jahres\w+",
)
_NUMBER = r"(?!20\d\d\b)\d(?:[\d.,'\u2019]*\d)?"
# As in "Rated power;2 MW" and "Total (kWh);3500". A number such as 2025 may be a year.
_LABELED_AMOUNT = re.compile(rf"(?i)\D+?({_NUMBER})\s*[km]?wh?\W*|\D+\b[km]?wh?\b\W+({_NUMBER})\W*")
# A price per kWh, and the W of "12 W Main St".
_OTHER_SYMBOL = re.compile(r"(?i:(/|\bper )\s*[km]wh\b)|(?<=\d )W(?=\.? ([A-Z]|\d+[a-z]{2} ))")
_PRICE_WORDS = "price|preis|prix|tarif+|rate|costs?|eur|usd|gbp|chf|ct|cents?|rp|p"
# As in "Site 7 load report (kWh)" and "Demand in MW by substation".
_QUANTITY_UNIT = re.compile(
    r"(?i)([^\d;,|\t]*)(\bin |[(\[])[km]?wh?(\W*$|[)\]]? (for|by|from|vom|f\u00fcr) )"
)
_VALUES_WORDS = r"values|readings|figures|\w*werte|valeurs|valores|lastgang|data|report"
# As in "Multiplier: 40", "Values in thousands" and "Unit: 1,000 kW".
_SCALE = re.compile(
    r"(?i)(multipli(er|kator)|scal(e|ing)( factor)?|(^|[;,|\t])\W*fa[ck]tor)[^\w-]+"
    r"(?!1([.,](00?|0{4,}))?(?![.,]?\d))\d|\bin (thousands|millions|tausend|tsd)\b"
    rf"|\b({vocabulary.UNIT_NAMES[0]}|measure(ment)?)\W*[:=;,|\t]\W*"
    r"(1[0.,' ]*0|0[.,]0*1) ?[km]?wh?\b"
)


def states_scale(line: str) -> bool:
    """Return whether a title `line` states a factor that the values may not include yet."""
    return _SCALE.search(line) is not None and not has_word(line, "price|costs?")


def parse_titles(lines: list[str]) -> list[UnitMention]:
    """Return the symbols in `lines` that may be the unit of the values."""
    mentions = []
    for line, following in pairwise([*filter(fold_name, lines), ""]):
        if unit := _find_amount_unit(line):
            mentions.append(UnitMention(unit, False, line))
            continue
        is_label = _has_amount_below(line, following)
        for mention in _find_title_units(line):
            mentions.append(mention._replace(is_explicit=False) if is_label else mention)
    return mentions


def _find_amount_unit(line: str) -> Unit | None:
    """Return the unit of a rating of power or a total of energy, whose number may be a date."""
    if not ((unit := find_unit(line)) and _LABELED_AMOUNT.fullmatch(line)):
        return None
    label = vocabulary.TOTAL_WORDS if unit in ENERGY_UNITS else vocabulary.RATING_WORDS
    # Another field, as in "Values in MW;Rated power;2 MW", may state the unit of the values.
    texts = [
        field for field in _FIELD_SEPARATOR.split(line) if re.search(r"[^\W\d]", remove_unit(field))
    ]
    if has_word(line, "no|nr|id|number"):
        return None
    if len(texts) != 1 or not has_word(line, label) or re.search(r"\bin \d", line):
        return None
    return unit


def _has_amount_below(line: str, following: str) -> bool:
    """Return whether a field of `line` with a unit is the header of a number in `following`."""
    if has_word(line, *_AMOUNT_WORDS, "average|mean") and re.search(
        r"\d\.\d", remove_dates(following)
    ):
        return True
    fields = zip(_FIELD_SEPARATOR.split(line), _FIELD_SEPARATOR.split(following), strict=False)
    return any(
        # A longer integer is an identifier.
        find_unit(label)
        and not has_word(label, _VALUES_WORDS, *vocabulary.UNIT_NAMES)
        and re.fullmatch(rf"(?!\d{{8}}){_NUMBER}", remove_dates(cell.strip('" ')))
        for label, cell in fields
    )


def _find_title_units(line: str) -> list[UnitMention]:
    """Return the explicit unit of a title `line`, or else every symbol that may be a unit."""
    if has_word(line, _PRICE_WORDS, vocabulary.ADDRESS_WORDS, "address"):
        line = _OTHER_SYMBOL.sub("", line)
    fields = _FIELD_SEPARATOR.split(line)
    # A field such as "contracted power 50 kW" does not change the meaning of the others.
    statement = ";".join(field for field in fields if not states_amount(field))
    mentions = _find_labeled_units(line) or list(filter(None, [find_remark_unit(statement)]))
    if mentions and all(mention.is_explicit for mention in mentions):
        return mentions
    parts = [line, *fields, *re.findall(r"\w{2,}", line)]
    units = {mention.unit for mention in map(find_remark_unit, parts) if mention}
    names_quantity = len(units) == 1 and Unit.W not in units and _states_quantity(line)
    # An unknown word, as in "Transformer power (MW)", may name another quantity than the values.
    is_explicit = names_quantity and all(
        names_only_flow(field, _VALUES_WORDS, *vocabulary.UNIT_NAMES, "alle?|are")
        for field in filter(find_unit, fields)
    )
    return [
        UnitMention(unit, is_explicit, line, names_quantity=names_quantity)
        for unit in sorted(units)
    ]


def _find_labeled_units(line: str) -> list[UnitMention]:
    """Return the unit of "Meter;7;Unit;kWh". That of "Rated power;2;Unit;MW" is not explicit."""
    fields = [field for field in re.split(r"[:=;,|\t]", line) if field.strip()]
    mentions = []
    for index, (label, cell) in enumerate(pairwise(fields)):
        if re.fullmatch(vocabulary.UNIT_NAMES[0], fold_name(label)) and (
            mention := find_remark_unit(cell)
        ):
            before = " ".join(fields[:index])
            follows_amount = has_word(
                before, *_AMOUNT_WORDS, "load|power|demand|consumption"
            ) and re.search(r"\d\W*$", before)
            mentions.append(
                mention._replace(is_explicit=mention.is_explicit and not follows_amount)
            )
    return mentions


def _states_quantity(line: str) -> bool:
    """Return whether the unit in `line` belongs to a quantity, and not to an amount or a name."""
    text = remove_dates(line)
    has_amount = has_word(text, *_AMOUNT_WORDS) or re.search(r"^\W*\d+[;,|\t]|\d\.\d", text)
    if has_amount or names_other_quantity(text):
        return False
    if match := _QUANTITY_UNIT.search(text):
        return has_word(match[1], vocabulary.LOAD_WORDS, _VALUES_WORDS)
    is_energy = find_unit(text) in ENERGY_UNITS and not re.search(r"\d", remove_unit(text))
    return is_energy and names_only_flow(text, _VALUES_WORDS, *vocabulary.UNIT_NAMES)
