"""The word list. A cue is text that could bear on the values, and its only effect is a refusal.

For example, "Tariff;A;Direction;Export" has cues of SIGN. Nothing here says what the sign is, so a
word too many costs a flag and never changes a load.

The patterns match whole words of `normalize_text`, in which " ; " separates the fields of a line.
"""

import re
from enum import Enum, auto
from functools import lru_cache

from meshfl.readings.importing.known_names import fold_text


class Topic(Enum):
    SIGN = auto()
    UNIT = auto()
    SCALE = auto()
    CLOCK = auto()
    # Which end of its interval a time labels, in a sentence and in the header of a time column.
    LABEL = auto()
    END = auto()
    # A column whose header has STATUS, or whose cell has MISSING, marks rows as missing.
    STATUS = auto()
    MISSING = auto()
    # These contradict a subtraction, and values per interval.
    IMPORT = auto()
    REGISTER = auto()
    # Function words of a sentence, which can state a sign or a scale in any vocabulary.
    STATEMENT = auto()


def _match_field(pattern: str) -> str:
    """Return a pattern for a code that is a cue only as a whole field, apart from a unit."""
    return rf"(?<=; )({pattern})(?=( [km]?wh?)? ;)"


_SYMBOL = r"([km]wh?|wh|w(?![ ./-]*[^\W\d]))"
_POWER_OF_TEN = r"(1([.' ]| ; )?0((\.|'| | ; )?0)*|0(\.| ; )0*1)(?![.\d])"
_TIME = r"(time|interval|period|hour|stamp|label|zeit|horodat|pas\b|uur|tijd|hora|ora\b)"
_WORDS = {
    Topic.SIGN: (
        r"\w*(export|e[ks]+port|inje[ck]|inyec|einspeis|eingespeist|erzeug|produ[ck]+[ct]i)\w*",
        r"generat\w+|generac\w+|generaz\w+|generad[ao]|generee?|gerac\w+|produ(ced|cer|it|z|ca)\w*",
        r"feed ?-?(in|back)|fed ?-?in\w*|back ?-?(feed|fed|flow)|outflow|out(put|going|bound)",
        r"(to|into)( the)? (grid|network)|(ins|an|zum|in das) netz|(aan|naar)( het)? net",
        r"from( the)? (site|customer|plant)|sent out|received?|return(ed)?|reversed?|inverted",
        r"sold|sales?|sell\w*|surplus|excess|spill\w*|yield|discharg\w+|negati\w+|minus|sign(ed)?",
        r"solar(?! (farm|park|house|home|street|road))\w*|pv\w*|(ph|f)otovolta\w+|solaire|inverter",
        r"(?<!wind )direction|\w*richtung|richting|sens|sentido|verso|vorzeichen|signe",
        r"fwd/rev|polarity|signo|segno|teken|kierunek|retning|riktning|suunta|direccion|direzione",
        r"\w*(lieferung|abgabe|ue?berschuss|ertrag|speisung)\w*|geliefert|abgegeben|verkauf\w*",
        r"terug\w+|opwek\w*|opgewekt|invoeding|vertid[ao]s?|excedent\w*|vente|venta|venda|vendu\w*",
        r"refoul\w+|immess[ao]|immission\w|cedut[ao]|oddan\w+|oddaw\w+|wprowadz\w+|dodavk\w+",
        r"vyrob\w+|pretok\w*|inmat\w+|innmat\w+|utmat\w+|overs[kc][ou][dt]+|sald|solgt|leveret",
        r"tuotanto|myynti|anto|betaplal\w*|visszatapl\w*|termeles|uretim|veris|livrat\w*|oddaja",
        r"\w*(экспорт|отдач|генерац|выработ|выдач|εξαγωγ|παραγωγ|売電|発電|逆潮|发电|上网|反向|발전)\w*",
        r"(?<![^ ])-[aep]|[aep]-(?!\w)|(energy|load|power)-a",
        r"(?<![\d.])[246]?2\.([4-9]|\d\d)\.\d(?![\d.])",
        r"(kwh?|energy|power|flow|active) (out|exp|rec|rcvd|gen|rev|neg)",
        r"(energy|power|kwh?) delivered|delivered (energy|power|by|to)|out \d|dir|i/e|d/r",
        r"predaja|livrare|odvod|obis[ ;]*(1-\d+:)?2\.\d+",
        r"uitvoer|rendue?s?|vienti\w*|indf\w+|(channel|kanal|canal) ; (?!1 )\w\w?(?= ;)",
        _match_field(r"flow|b\d|e18|gg|exp|gen|rec|rcvd|rev|out|neg|prod|inj|ae|as|uit"),
    ),
    Topic.UNIT: (
        r"\w*(kwh|mwh|gwh|watt|kvar|mvar)\w*|[kmgtμ]w(hr|hrs|p|e|el|th|ac|dc|s|min)?|[tμhd]?whr?",
        r"w(?![ ./-]*[^\W\d])|(in|en) [wav](?![ -]\w)|[kmg]?varh?|[kmg]vah?|vah|kv|ka|[kmg]j",
        r"joules?|\w*btu|therms?|ccf|hz|horsepower|amp(s|eres?|erage)?|volt\w*|percent\w*|prozent",
        rf"(?<=\w )m3|(?<=\w ; )m3|%|{_match_field('va')}|\w*(вт|вар|瓦|ワット)\w*",
        r"rea[ck]ti[vfe]\w*|reattiv\w|blind\w*|biern\w|jalov\w|apparent\w*|aparente|schein\w*",
        r"current|stromstarke|courant|corrient?e|corrente|intensi\w+|\w*spannung|tensi(on|one)",
        r"k?cal|gcal|m?ah|cos ?(phi|φ)|°[cf]|(?<=; )r[+-](?= ;)",
        r"(?<=; )ga[sz](?! works)\w*|(natural |erd)gas\w*|gas (usage|consum\w+|meter)",
        r"temp(erat\w+)?|irradian\w+|humidity|frequenz",
        r"units?(?! \d)|uom|\w*einheit(en)?|unite|unidade?|unita|eenheid|enhe[td]",
        r"jednostka|yksikko|messgr(o|oe)(ss|ß)e|measurand|(?<=; )pu(?= ;)",
    ),
    Topic.SCALE: (
        r"\w*(multipl|mnozn|wandler|ue?bersetz|[ck]onstant|[ck]oeff?i[cz]i)\w*|mult|divi[ds]\w+",
        r"\w*(коэффициент|множитель|倍率|乗率|배율)\w*|nasobitel|carpan|szorzo|rapport t[ct]",
        r"((ct|vt|pt|tc) ;|(mf|kh|kt|const)( ;)?) ([2-9]|1\d)[\d.]*(?= ;)|(in|en) 1[.' ]?000(?= ;)",
        r"(?<!power )(?<!load )fac?t+(or|eur|ore)s?|(?!leistungs)\w*faktor|kerroin|przekladnia",
        r"scal(e|ed|ing|ar|er|a)|skal\w+|echelle|escala|ratios?|rapport de t\w+|relacion|exponent",
        r"thousands?\w*|millions?|hundred\w+|tenths?|tausend\w*|tsd|mio|milliers|miles de|migliaia",
        r"(im)?pulse?s?|impulsions|secondary|sekunda\w+|per unit|p\.u|normali[sz]ed|normiert",
        r"power of ten|(ct|vt|pt)r|(ct|vt|pt)( ;)? \d+(?= ?[/:])|kilo|mega|milli",
        r"gain|(resolution|k) ;? ?\d[\d.]*(?= ;)|per mille|10+s",
        r"(?<= )(x ?(\d{2,4}|0\.\d+)(?!\w)|x \d|[*\u00d7] ?\d|\d+ ?[x\u00d7](?!\w))",
        r"10 ?\^|(?<= )1e[+-]?\d(?= )|'000s?",
        r"(?<![\d.'])1?000s|(?<=; )(?<!\d ; )000(?!\d)",
        r"(?<![\d/:.-])\d+[05] ?a? ?(/ ?|:)[15] ?a?(?![\d/:.])",
        rf"(?<![\d.]){_POWER_OF_TEN} ?(of )?{_SYMBOL}|(in|en|unit ;) \d[\d.]* ?{_SYMBOL}",
        rf"{_SYMBOL}[ ;]*([x*\u00d7] ?\d+|/ ?\d+(?= ;)|{_POWER_OF_TEN}(?= ;))|k kwh?",
    ),
    Topic.CLOCK: (
        r"(utc|gmt)\w*|time ?-?zone\w*|tz\w*|zeitzone|fuseau|zona horaria",
        r"[fh]uso|tijdzone|tids?s?[zs]one?",
        r"offset|zulu|dst\w*|daylight|\w*(winter|sommer|normal|welt)zeit|(winter|zomer|normal)tij?d",
        r"(standard|summer|winter|universal|market|mean|eastern|central|mountain|pacific|atlantic"
        r"|european|prevailing) (\w+ )?time|heure d.(ete|hiver)|ora (solare|legale)|hora solar",
        r"(?<=; )(?!start|end|local|date|re|print|creat|total|sample|meas)\w+ time(?= ;)",
        r"heure locale \w+",
        r"(?<=time ; )mountain|times? (are |is )?in (?!local)\w+",
        r"(africa|america|asia|atlantic|australia|europe|indian|pacific|etc|us|canada)/\w+",
        r"[cemp][sd]t(?<!est)|[ecmp]pt|a[ecwk][sd]t|nz[sd]t|[ce]es?t(?<!cet)|mes?z|bst|jst|kst|hkt",
        r"hst|sgt|msk|sast|brt|wib|wita|pht|ict|pkt|myt|irst|trt|clt|nem time",
        r"(?-i:EST|CET|WES?T(?= ;)|MET|IST|A[SD]T|N[SD]T|[CEW]AT|ART)",
        r"(times?|in)( ;)? ([cemp]t|est|cet|wet|ist|ast|z|eastern|central|pacific)(?= ;)",
        r"koordiniert\w*|(?<=; )(et|est|cet|[+-][01]\d[03]0)(?= ;)",
        r"\d:\d\d(\.\d+)? ?(z|\+\d\d:?\d\d)|t[\d:.]+-\d\d:\d\d|(?<=; )[+-]\d\d:\d\d(?= ;)",
    ),
    Topic.LABEL: (
        rf"{_TIME}\w*[ -]?(ending|ended)|(interval+|perioden|stunden)ende(?![ ;]*\d)",
        rf"{_TIME}.*\b(ends?|ende|fin|fine|final|einde)(?![ ;]*(date[ ;]*)?\d)",
        rf"(end|ende|fin|fine|final|einde) [^;]*{_TIME}\w*(?![ ;]*\d)|(preceding|previous) {_TIME}",
    ),
    Topic.END: (
        r"\w*end(ing|ed|e|s)?|end\w+|he|until|to|stop|bis|fine?|final|fim|hasta|tot|eind\w*|till?",
        r"slut\w*|loppu\w*|paatty\w+|kon(ie|e)c|do|ate|bitis|veg\w*|конец",
    ),
    Topic.STATUS: (
        r"\w*(stat(us|ut|o)|qualit|kwalit|kvalit|valid|gue?ltig)\w*",
        r"flags?|estado|calidad|state code|qc|qual|laatu|ok|error\w*|fault|gap|present",
    ),
    Topic.MISSING: (
        r"\w*missing|invalid\w*|no ?(data|value|read\w*|signal)",
        r"not (available|valid|read|measured)",
        r"unavailable|bad|fail\w*|error|fault\w*|offline|timeout|placeholder|dummy|padded|void",
        r"fehl\w+|ungue?ltig\w*|gestoe?rt\w*|kein\w* (wert|daten)\w*|manquant\w*|absente?",
        r"ontbre\w+|geen (data|gegevens)|sin datos|falta\w*|mancante|brak|mangler|saknas|puuttu\w+",
        r"\w*ausfall|outage|comm\w* (lost|loss)",
    ),
    Topic.IMPORT: (r"import\w*|consum\w+|\w*(bezug|verbrauch|verbruik)|afname|soutirage",),
    Topic.REGISTER: (
        r"\w*([ck]umul|(zae?hler|meter|maler)stand)\w*|register|counter|lifetime|index",
    ),
    Topic.STATEMENT: (
        r"(to|into|towards?|from|an|ins|zu[mr]|nach|aus|vom|naar|aan|uit|vers|hacia|desde|verso)"
        r" (the|a|an|our|your|d(as|en|ie|er|em)|het|de|l[ae]s?|el|il)",
        r"(?<=[a-z]{2}ed )(to|into)(?= [^\W\d])|back|zurue?ck\w*",
        r"must|should|needs?|(are|is|be|been|were|was) \w+(ed|en)|sind|muss|mue?ssen|werden|wurden",
        r"zijn|moet(en)?|worden|sont|doi(t|vent)|deben?|sono|dev(e|ono)",
        r"doubled?|halved|tripled?|twice|times (two|three|four|five|ten)",
    ),
}
_PATTERNS = {
    topic: re.compile(rf"(?<![^\W\d])(?:{fold_text('|'.join(words))})(?![^\W\d])", re.IGNORECASE)
    for topic, words in _WORDS.items()
}
# One letter is no cue, but two of these in one column are.
_SIGN_CODE_PAIRS = ("ie", "dr", "fr", "cg", "cp", "io", "bl", "+-", ("1", "-1"))


def normalize_text(text: str) -> str:
    """Return "; Is Export ; kW ;" for "IsExport (kW)"."""
    # In brackets, a single letter or a dash is a unit.
    text = re.sub(
        r"(?i)[(\[]\s*(m?a|v|-)\s*[)\]]", "(amps)", fold_text(text).replace("\u2019", "'")
    )
    text = re.sub(r"(?<=[a-z]{2})(?=[A-Z])|_", " ", text)
    fields = re.split(r"(?<!\d):|:(?!\d)|[=;,|\t()\[\]\"]", text)
    return f"; {' ; '.join(' '.join(field.split()) for field in fields if field.strip())} ;"


@lru_cache(1 << 14)
def has_cue(text: str, *topics: Topic) -> bool:
    normalized = normalize_text(text)
    return any(_PATTERNS[topic].search(normalized) for topic in topics)


def has_sign_codes(cells: list[str]) -> bool:
    return any({cell.lower() for cell in cells if cell} == set(pair) for pair in _SIGN_CODE_PAIRS)
