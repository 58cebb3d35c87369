"""The table of known headers. Besides a flag, only an entry of it decides a sign, unit or clock.

A text is known only as a whole, up to letter case, accents, spaces and brackets. For example,
"Active export (kWh)" and "ACTIVE_EXPORT_KWH" are one entry, whereas "Export limit (kW)" and
"Export (kW*)" are none. A name is listed only if it has one meaning: "Delivered" is import to a
utility and export to a customer, and generation may or may not be included in the load beside it.

Every pattern here matches the whole result of `fold_name`.
"""

import re
import unicodedata
from functools import lru_cache
from typing import NamedTuple

from meshfl.readings.importing.options import Direction, IntervalLabel, Unit

# The names of each role, in order of preference.
_ID_SUFFIX = "(id|no|nr|number|nummer|name|code|ref)?"
DEVICE_NAMES = (
    "deviceid",
    f"(device|meter|meteringpoint|sensor|lcl|nmi|mpan){_ID_SUFFIX}",
    f"(customer|household|client|building|site|(zone)?substation|feeder|account){_ID_SUFFIX}",
    "id",
    "(identifiant|codice)?(mprn|cups|ean|pod|prm|pdl|icp|esi|gsrn|ppe|cpe|servicepoint|usagepoint"
    f"|zae?hlpunkt|messpunkt|messlokation|marktlokation|malo|malepunkts?){_ID_SUFFIX}",
    f"((meter|device)?serial|zae?hler|compteur|contador|contatore|entity){_ID_SUFFIX}",
)
TIMESTAMP_NAMES = (
    "timestamp",
    "utc(timestamp|datetime)|(timestamp|datetime)(utc|gmt)",
    "(local|read|reading)?(timestamp|datetime)(local)?|tstp|ts",
    "(reading|read|interval|settlement|start)?date|datum",
    "(interval|period)?(start|begin)(time|timestamp|datetime)?(utc)?|from",
    "(interval|period|hour|time|date|datetime)?end(ing)?(time|timestamp|datetime)?(utc)?",
    "(local|utc|read|reading)?time(utc|local)?",
    "day",
    "zeitstempel|zeitpunkt|horodate|horodatage|fecha|fechahora|data|dato|giorno|jour",
)
HOUR_NAME = "hour(ending|beginning)?|hr|he|hora|ora|heure|stunde|uur|timme|godzina|tunti"
# A column or a family of columns that numbers the intervals of a day.
INTERVAL_NAME = (
    f"(settlement|trading|start|end)?({HOUR_NAME}|time|period[eo]?|interval+[eo]?|slot|hh|halfhour"
    "|quarter(hour)?|cuarto|(uhr)?zeit|tijd)(id|no|nr|number|start|end|ending|ofday)?"
)
CALENDAR_NAME = "year|month|day|week|weekday|dayofweek|index|row|record|unnamed0|"
# A column that classifies the time of its row.
PERIOD_NAME = (
    "(tariff?|tou|rate)(name|code|type|period|band)?|season|holiday|weekend|day(type|name)|dow"
    "|(wochen)?tag|jour(de)?(la)?(semaine)?|shift|am/?pm"
)
REMARK_NAME = "notes?|remarks?|comments?|events?(occurred)?"
CHANNEL_NAME = (
    "consumptioncategory|channel|kanal|canal|obis(code|kennzahl)?|imp(ort)?/?exp(ort)?"
    "|(energy|energie|power|flow|fluss|liefer|mess)*(direction|richtung)(code)?"
)
# These hold channels if each of their cells is a known channel.
TYPE_NAME = (
    "(read(ing)?|meter|energy|flow|mpan|register|data|measurement)?(typ[eo]?|kind)"
    "|flow|register(code|id)?|sens|(nmi)?suffix"
)
UNIT_NAME = (
    "(engineering|measurement)?units?|uom|units?ofmeasure(ment)?|(mass)?einheit(en)?|unite|unidad"
    "|unita|eenheid|enhe[td]"
)
# The cells of a status column that mark a usable value. A substitute or an estimate is one.
VALID_MARK = (
    "|ok|good|192|valid(e|ated)?|actual|measured|read|real|estimated?|[aerw]|gu(e)?ltig|wahrerwert"
    "|ersatzwert|gemessen|uitgelezen|gevalideerd|geschat"
)

_POWER = "load|power|demand|leistung|last|puissance|potencia|potenza|vermogen|effekt|teho|moc|p"
_VALUE = "values?|readings?|werte?|lastgang|loadprofile|valeurs?|valor(e|es)?|waarde|quantity|menge"
_ENERGY = "energy|energie|energia|energi|arbeit|volume"
_CONSUMPTION = (
    "consumption|usage|verbrauch|verbruik|consommation|consumo|f[oø]rbru[kg](ning)?|kulutus"
    "|zuzycie|spotreba|fogyasztas"
)
_IMPORT = (
    f"{_CONSUMPTION}|import(ed|s)?|offtake|bezug(vomnetz)?|afname|prelevement|soutirage|prelievo"
    r"|pobor|importfrom(the)?grid|a\+|\+a"
)
_EXPORT = (
    "(solar|surplus)?export(ed|s)?|exportto(the)?grid|injection|injectie|feedin"
    "|einspeisung(insnetz)?|rue?ck(liefer|speis)ung|teruglevering|vertid[ao]|excedentes|immissione"
    "|a-|-a"
)
# These words may surround a name, and change neither its direction nor its unit.
_QUALIFIERS = (
    f"(?:{_ENERGY}|power|leistung|value|wert|active?|actief|activa|attiva|wirk|real|electric(al|ity)?"
    "|strom|grid|netz|total|gesamt|interval|read|mess|actual|average|avg|mean|obis"
    "|cumulative|zae?hlerstand|meterstand)*"
)
PART_NAME = (
    "(phase)?l[123]|phase[123abc]|(t|tariff?)[1-4]|(on|off|mid)?peak(rate)?|shoulder|day|night|dag"
    "|nacht|jour|nuit|ht|nt|hp|hc"
)
# IEC 62056: 1.x.y is active import, 2.x.y active export, and y numbers the tariff.
_OBIS = r"(1-\d+)?(?P<flow>\d+)\.(4|5|7|8|9|29)\.(?P<tariff>\d)(\*255|\.255)?"
_OTHER_UNIT = "[km]?varh?|[km]?vah?|k?v|m?a|hz|°[cf]|%|m3|therms?|ccf|[€$£]|(eur|ct|p)(/kwh)?"
_OTHER_QUANTITY = (
    "(voltage|volts?|spannung|current|amps?|frequency|frequenz|powerfactor|pf|cosphi|temperature"
    "|humidity|costs?|price|postcode|latitude|longitude|duration|generatorcapacity|status|quality|flag|multiplier|min|max"
    "|reactive(power|energy|import|export)*|energiereactive|blind(leistung|energie|arbeit)"
    "|apparent(power|energy)|scheinleistung)(l[123])?"
)
_UNIT = re.compile(
    r"(?:in|en)?(?:(?P<kilo>k|kilo|\u043a)|(?P<mega>m|mega|\u043c))?(?:w|watts?|\u0432\u0442)"
    r"(?:(?P<energy>h|hrs?|hours?|stunden?|heures?|\u0447)(?:(?P<hourly>(?:/|per)(?:h|hr|hour))"
    r"|(?:/|per|pro)?(?P<minutes>\d+)m(?:in(?:s|ute[sn]?)?)?|(?:/|per)interval"
    r"|(?P<half_hourly>/hh|(?:/hh)?perhalfhour)|(?P<quarterly>(?:/|pro)viertelstunde))?)?"
)
_UNIT_SUFFIX = re.compile(
    r"(?s)(.*?)(?:\s*[(\[\uff08]([^(\[\uff08]*)[)\]\uff09]|(?<!00)[\s_]+((?i:[km]wh?|wh)))"
)
# These contain more than a name and a unit.
_WHOLE_HEADERS = {"activeenergywha": "energywh", "usagerealenergyinkilowatthours": "usagekwh"}
# The NEM12 suffixes, and the categories of Ausgrid's solar home data.
_CHANNEL_CODES = {r"e\d|gc|cl": Direction.IMPORT, r"b\d|gg": Direction.EXPORT}

# Whole lines, or a header and its cell, that have a cue but leave the values as they are.
_NEUTRAL_STATEMENT = (
    r"(multiplier|multiplikator|scale|scaling|(scal(e|ing)|wandler)?fa[ck]tor|(ct|vt)ratio)1(\.00?)?"
    f"|({CHANNEL_NAME})({_IMPORT})|isexport(false|no|0)"
    "|(meter|interval|usage)?(csv|excel|data|file)export"
)
# The file's creation, with exactly one date. The year has four digits, so a time is no second date.
_CREATION_STATEMENT = re.compile(
    r"(?i)\W*((report |file )?(exported|generated|created)( on| at)?|exportiert am|export vom)\W*"
    r"(\d{4}-\d\d-\d\d|\d\d?[./]\d\d?[./]\d{4}|\d\d? [a-z]+ \d{4}|[a-z]+ \d\d?, \d{4})"
    r"([ T]\d\d?:\d\d(:\d\d)?( ?[ap]m)?(z| utc|\+\d\d:\d\d)?)?\W*"
)

_TIME_WORDS = (
    "(?:date|time|stamp|ts|tstp|read|reading|interval+[eo]?|period[eo]?n?|settlement|local|hour|day"
    "|slot|sample|measurement|event|record|log|usage"
    "|and|of|the|energyconsumption|datum|(uhr)?zeit|punkt|stempel|raum|horodat(ag)?e|heure|jour"
    "|de|fecha|hora|dat[ao]|ora|giorno|tijd(stip)?|/|-)*"
)
_LABELS = {
    None: "",
    IntervalLabel.START: "start(ing)?|begin(n|ning)?|from|von|ab|anfang|debut|ini[cz]io|van|fra",
    IntervalLabel.END: "end(ing|e)?|he|until|to|bis|fine?|hasta|tot|eind|till?",
}
_ZONE = re.compile(r"^(?:utc|gmt)|(?:utc|gmt)(?:([+-])([01]?\d)(00|30|45)?)?$")
_TIME_FORMAT = re.compile(r"(?i)[(\[](?:yy|mm?|dd?|hh?|ss|jj|tt|[ ./:-])+[)\]]")


class Quantity(NamedTuple):
    """What a known header or channel states about its values."""

    unit: Unit | None = None
    # The interval of a unit such as "kWh/30min".
    unit_seconds: int | None = None
    # None for net load.
    direction: Direction | None = None
    # The phase, tariff or register, if the values are only a part of their direction.
    part: str = ""
    # The values are not active power or energy.
    is_other: bool = False


class TimeName(NamedTuple):
    label: IntervalLabel | None
    utc_offset_seconds: int | None


def fold_text(text: str) -> str:
    """Return `text` without accents and invisible characters, and with ASCII dashes."""
    if text.isascii():
        return text
    letters = unicodedata.normalize("NFKD", re.sub("[\u2010-\u2015\u2212]", "-", text))
    return "".join(letter for letter in letters if unicodedata.category(letter) not in ("Mn", "Cf"))


@lru_cache(1 << 12)
def fold_name(name: str) -> str:
    """Remove case and separators, but keep each character that may be a sign or an operator."""
    inner_hyphen, period = r"(?<=[a-z])-(?=[a-z\d])|\s-\s", r"(?<!\d)\.|\.(?!\d)"
    return re.sub(rf"{inner_hyphen}|{period}|[\s_,;:()\[\]\"·]", "", fold_text(name).casefold())


def matches_name(text: str, *patterns: str) -> bool:
    return any(re.fullmatch(pattern, fold_name(text)) for pattern in patterns)


@lru_cache(1 << 12)
def find_quantity(text: str) -> Quantity | None:
    """Return the entry for a name, a unit or both, such as "Import T1 (kWh)"."""
    key = _WHOLE_HEADERS.get(fold_name(text), fold_name(text))
    # "mW" may be milliwatts, or megawatts in the wrong case.
    if not key or re.search(r"(?<![a-zA-Z])mW", text):
        return None
    bracketed = re.search(r"[(\[]([^(\[]*)[)\]]$", text)
    if (
        bracketed
        and matches_name(bracketed[1], _OTHER_UNIT)
        and "w" not in key[: -len(bracketed[1])].replace("power", "")
    ):
        return Quantity(is_other=True)
    if re.fullmatch(f"{_OTHER_QUANTITY}({_OTHER_UNIT})?|.*[km]var?h?", key):
        return Quantity(is_other=True)
    if quantity := _find_name(key):
        return quantity
    for index in range(len(key)):
        # A unit may also precede a whole word, as in "kWh usage" but not in "kWp".
        splits = [(key[:index], key[index:]), (key[index:], key[:index])]
        for name, symbol in splits[: 1 + (1 < index < len(key) - 3)]:
            if (unit := _find_unit(symbol)) and (quantity := _find_name(name)):
                return quantity._replace(unit=unit.unit, unit_seconds=unit.unit_seconds)
    return None


def _find_name(key: str) -> Quantity | None:
    if code := re.fullmatch(f"{_QUALIFIERS}{_OBIS}", key):
        direction = {"1": Direction.IMPORT, "2": Direction.EXPORT}.get(code["flow"])
        # 3 to 10 are reactive and apparent energy.
        entry = Quantity(None, None, direction, code["tariff"].strip("0"), direction is None)
        return entry if 1 <= int(code["flow"]) <= 10 else None
    for direction, name in (
        (None, f"(net(to)?)?{_QUALIFIERS}({_POWER}|{_VALUE})?|net(to)?({_CONSUMPTION})"),
        (Direction.IMPORT, f"({_IMPORT})+"),
        (Direction.EXPORT, f"({_EXPORT})+"),
    ):
        if match := re.fullmatch(f"{_QUALIFIERS}({name}){_QUALIFIERS}(?P<part>{PART_NAME})?", key):
            return Quantity(direction=direction, part=match["part"] or "")
    return None


def _find_unit(key: str) -> Quantity | None:
    if not (match := _UNIT.fullmatch(key)):
        return None
    prefix = "k" if match["kilo"] else "M" if match["mega"] else ""
    suffix = "h" if match["energy"] and not match["hourly"] else ""
    minutes = int(
        match["minutes"] or 30 * bool(match["half_hourly"]) + 15 * bool(match["quarterly"])
    )
    return Quantity(Unit(f"{prefix}W{suffix}"), 60 * minutes or None)


def find_unit(text: str) -> Quantity | None:
    """Return the entry for a `text` that is only a unit, of load or of another quantity."""
    if matches_name(text, _OTHER_UNIT):
        return Quantity(is_other=True)
    return find_quantity(text) if _find_unit(fold_name(text)) else None


def split_unit(header: str) -> tuple[str, Quantity | None]:
    """Return "Meter 7" and kWh for "Meter 7 (kWh)" or "Meter 7_kwh", or else `header` and None."""
    match = _UNIT_SUFFIX.fullmatch(header)
    unit = match and find_unit(match[2] or match[3] or "")
    return (match[1], unit) if match and unit and not unit.is_other else (header, None)


@lru_cache(1 << 12)
def find_channel(text: str) -> Quantity | None:
    """Like `find_quantity`, but also for the codes that as headers may name meters."""
    name, unit = split_unit(text)
    for pattern, direction in _CHANNEL_CODES.items():
        if matches_name(name, pattern):
            return (unit or Quantity())._replace(direction=direction, part=fold_name(name))
    return find_quantity(text)


def find_title_unit(line: str) -> Quantity | None:
    """Return the entry for a whole title line such as "Unit: kWh" or "Load profile in MW"."""
    # A row of units repeats its unit.
    text = " ".join(dict.fromkeys(re.split(r"[,;|\t]", line)))
    text = re.sub(r"(?i)^\W*(?<![-+])(alle? )?", "", fold_text(text))
    if label := re.match(UNIT_NAME, fold_name(text)):
        text = text if "mW" in text else re.sub(f"^({UNIT_NAME})=?(?=k|m|w)", "", label.string)
    quantity = find_quantity(text)
    is_amount = re.search("total|gesamt|average|avg|mean", fold_name(text))
    return quantity if quantity and quantity.unit and not (quantity.part or is_amount) else None


def is_neutral_statement(text: str) -> bool:
    """Return whether `text` is a known entry like "Multiplier: 1" or "Exported on 2025-01-20"."""
    return matches_name(text, _NEUTRAL_STATEMENT) or bool(_CREATION_STATEMENT.fullmatch(text))


def find_time_name(header: str) -> TimeName | None:
    """Return the entry for a header such as "Interval end (UTC+1)"."""
    text = re.sub(r"(?i)(?<=utc|gmt)\s*-\s*", "~", fold_text(_TIME_FORMAT.sub("", header)))
    key, offset = fold_name(text).replace("~", "-"), None
    if zone := _ZONE.search(key):
        seconds = 3600 * int(zone[2] or 0) + 60 * int(zone[3] or 0)
        key, offset = key.replace(zone[0], "", 1), -seconds if zone[1] == "-" else seconds
    for label, marker in _LABELS.items():
        if re.fullmatch(f"{_TIME_WORDS}({marker}){_TIME_WORDS}", key):
            return None if offset is not None and "local" in key else TimeName(label, offset)
    return None


def starts_with_time_name(header: str) -> bool:
    """Return whether `header` is a known name followed by other text, as in "Time (Berlin)"."""
    first_word = re.split(r"[\W_]+|(?<=[a-z])(?=[A-Z]{2})", header.strip())[0]
    return bool(first_word) and find_time_name(first_word) is not None
