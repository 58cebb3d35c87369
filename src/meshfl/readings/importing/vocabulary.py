"""The words by which exports name columns and channels, in the common European languages.

A `_WORDS` pattern matches one whole word of `split_words`. A `_NAMES` tuple lists patterns for the
whole of `fold_name`, in order of preference. A word is listed only if it has one meaning in meter
exports: "delivered" is import to a utility and export to a customer, so it gives no direction.

One word of a name is only a hint, which may cause a refusal. `exact_names` decides what is applied.
"""

import re
import unicodedata
from enum import Enum, auto
from functools import lru_cache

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
CALENDAR_NAME = "year|month|day|week|weekday|dayofweek|index|row|unnamed0|"
CHANNEL_NAMES = ("consumptioncategory|channel", "kanal|canal|(flow)?direction|obis(code)?")
UNIT_NAMES = (
    "(engineering|measurement)?units?|uom|units?ofmeasure(ment)?|(mass)?einheit(en)?|unite|unidad"
    "|unita|eenheid|enhe[td]",
)
VALUE_NAME = "(net|active)?(load|power|demand|consumption|energy|usage|value|reading)|[km]?wh|[km]w"

START_WORDS = (
    r"start\w*|begin\w*|from|von|ab|anfang|debut|inicio|inicial|desde|inizio|van|fra|fran|od|alku\w*"
    r"|\w+(start|beginn?|anfang)"
)
END_WORDS = (
    r"end(ing|e|s|time\w*|date\w*|zeit\w*|datum)?|\w+ende|he"
    r"|\w*(interval+|period|hour|time|date|stamp|read|reading|slot)end(ing)?"
    r"|until|to|stop|bis|fin|fine|final|fim|hasta|tot|eind\w*|slut\w*|till?|loppu\w*|koniec"
)
HOUR_WORDS = "hour(ending)?|hr|he|hora|ora|heure|stunde|uur|timme|godzina|tunti"
TIME_WORDS = (
    f"{HOUR_WORDS}|time|period[eo]?|interval+[eo]?|slot|hh|halfhour|quarter|cuarto|(uhr)?zeit|tijd"
)

# The value is an amount per interval, so kW would be a wrong default unit.
ENERGY_WORDS = (
    r"\w*energ(y|ie|ia|i)\w*|consum\w*|conso(mmation)?|usage|volume|\w*verbrauch|\w*verbruik"
    r"|f[oø]rbru[kg]\w*|kulutus|zuzycie|spotreba|fogyasztas|wirkarbeit"
)
LOAD_WORDS = (
    rf"{ENERGY_WORDS}|load|power|demand|value|reading|quantity|net|active?|activa|attiva"
    r"|\w*leistung|\w*wert|menge|puissance|valeur|potencia|valor|potenza|valore|vermogen|waarde"
    r"|effekt|teho|moc|vykon"
)
OTHER_QUANTITY_WORDS = (
    r"volt\w*|\w*spannung|tension|tensione|tensao|spanning|napiecie|napeti|jannite|[vui]rms"
    r"|current|amp(s|eres?|erage)?|intensi\w+|strom(starke)?|courant|corrient?e|corrente"
    r"|stroom|prad|frequen\w+|frecuencia|freq|factor|pf|cos(phi)?|leistungsfaktor"
    r"|rea[ck]tiv\w*|reattiva|blind\w*|bierna|apparent\w*|aparente|schein\w*"
    r"|temp(erat\w+)?|humidity|costs?|price|kosten|preis|prix|cout|precio|coste|costo|prezzo|prijs"
    r"|pris|eur|usd|gbp|chf|co2|gas|quality|status|flag|duration|latitude|longitude|postcode"
)
# Phases and tariffs, whose loads add up to one meter's.
PART_WORDS = (
    r"l[123]|t[1-4]|(ph|f)ase[123]?|(on|off)?peak|shoulder|day|night|dag|nacht|jour|nuit"
    r"|ht|nt|hp|hc|tarif+a?[1-4]?|controlled|cl"
)
# These name a quantity, but also begin the names of sites, as in "Gas Works" or "Peak Road".
SITE_PREFIX_WORDS = "gas|solar|pv|power|energy|day|night|peak|price|flag|reading|production"
ADDRESS_WORDS = "works|farm|park|house|estate|road|rd|lane|street|st|avenue|ave|hill"
# These begin an address, as in "Current Road", only beside other addresses.
ADDRESS_PREFIX_WORDS = "volt|current|temp|factor"
SITE_WORDS = (
    f"{ADDRESS_WORDS}|(sub)?station|plant|depot|cent(re|er)|school|club|hall|north|south|east|west"
)
# After a quantity, these leave it a quantity, as in "Power total".
QUALIFIER_WORDS = "total|sum|average|today|rate|output|input|yield|used|flow|meter|forecast|ac|dc"
TOTAL_WORDS = r"tota+le?|sum(me)?|gesamt\w*"
STATISTIC_WORDS = "min|max|avg|mean"
REGISTER_WORDS = (
    r"cumul\w*|kumul\w*|ac+umul\w*|register|counter|lifetime|index|\w*(zae?hler|meter|maler)stand"
)
IMPORT_WORDS = (
    r"import\w*|offtake|\w*bezug|afname|prelevement|soutir\w+|prelievo|prelevata|pobor|pobrana"
    r"|gc|e\d"
)
EXPORT_WORDS = (
    r"export\w*|inject\w*|feedin|\w*einspeis\w+|teruglever\w*|teruggeleverd|vertid[ao]"
    r"|excedentes?|inyec\w+|immessa|immissione|oddan\w+|rue?ck(liefer|speis)\w+|b\d"
)
GENERATION_WORDS = (
    r"generat\w+|generacion|produ[ck]+[ct]i\w+|produced|produzione|\w*erzeugung|opwek\w*|tuotanto"
    r"|solar|pv|gg"
)
# These may mean export, but never decide a sign.
OUTFLOW_HINT_WORDS = (
    "received|returned|sold|surplus|ue?berschuss|abgabe|lieferung|outflow|backfeed|reverse"
    "|yield|ertrag"
)
OUTFLOW_ABBREVIATIONS = "exp|gen|rec|out|ae"
# These label an amount that describes a connection, and not its readings.
RATING_WORDS = r"rated|rating|contract\w*|capacity|installed|nominal|limit|(nenn|anschluss)\w+"
UNDIRECTED_WORDS = r"delivered|received|lieferung|levering|in|out"


class Direction(Enum):
    IMPORT = auto()
    EXPORT = auto()
    # Gross generation, which includes any export.
    GENERATION = auto()


@lru_cache(1 << 12)
def split_words(name: str) -> tuple[str, ...]:
    """Return the lowercase words without accents: "DébutPériode" has "debut" and "periode"."""
    letters = unicodedata.normalize("NFKD", name)
    text = "".join(letter for letter in letters if not unicodedata.combining(letter))
    return tuple(re.findall(r"[^\W_]+", re.sub(r"(?<=[a-z]{2})(?=[A-Z])", " ", text).casefold()))


def fold_name(name: str) -> str:
    return "".join(split_words(name))


def has_word(name: str, *patterns: str) -> bool:
    return any(re.fullmatch(pattern, word) for word in split_words(name) for pattern in patterns)


def names_interval_end(name: str) -> bool:
    return has_word(name, END_WORDS) and not has_word(name, START_WORDS)


def names_single_part(name: str) -> bool:
    """Return whether `name` is a phase, a tariff or a numbered register, and so not a total."""
    is_tariff_code = re.search(r"(?<![\d.])[12]\.\d+\.[1-9]", name)
    is_part = is_tariff_code or has_word(name, PART_WORDS, r"gc|[be]\d")
    return bool(is_part) and not has_word(name, TOTAL_WORDS)


def find_direction(name: str) -> Direction | None:
    """Return the direction of flow that a word in the name of a column or channel suggests."""
    # IEC 62056: A+ and the OBIS codes 1.x.y are active import; A- and 2.x.y are active export.
    # "Phase-A" and the date 2.5.2025 are no codes.
    if code := re.search(
        r"(?<![\d.])([12])\.(?:[4-9]|29)\.\d(?!\d{3})|\bA([+-])(?!\w)|(\+|(?<![^\W_])-)A\b",
        re.sub(r"(?i)(ph|f)ase[\s_-]*A\b", "", name),
    ):
        return Direction.IMPORT if {"1", "+"} & set(code.groups()) else Direction.EXPORT
    is_export = has_word(name, EXPORT_WORDS) or re.search("feedin|to(the)?grid", fold_name(name))
    if has_word(name, "net") or (is_export and has_word(name, IMPORT_WORDS)):
        return None
    if is_export:
        return Direction.EXPORT
    if has_word(name, GENERATION_WORDS):
        return Direction.GENERATION
    is_consumption = has_word(name, ENERGY_WORDS) and not has_word(name, r"\w*energ\w*|volume")
    if has_word(name, IMPORT_WORDS, r"consum\w*") or "fromgrid" in fold_name(name):
        return Direction.IMPORT
    return Direction.IMPORT if is_consumption else None
