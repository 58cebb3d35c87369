"""Units in headers and cells."""

import re

from meshfl.readings.importing.options import Unit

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
_UNIT_PATTERN = re.compile(r"(?<![a-z0-9])[km]?wh?(?![a-z0-9])|[km]wh?$", re.IGNORECASE)
_SUFFIX_PATTERN = re.compile(r"\s*[(\[][km]?wh?[)\]]$|[_ ][km]wh?$", re.IGNORECASE)


def find_unit(text: str) -> Unit | None:
    """Return the unit that a text such as "KWH/hh (per half hour)" or "load_kw" names."""
    match = _UNIT_PATTERN.search(text)
    return _UNITS_BY_NAME[match[0].lower()] if match else None


def split_unit_suffix(header: str) -> tuple[str, Unit | None]:
    """Split a header such as "Meter 7 (kWh)" into its name and its unit."""
    match = _SUFFIX_PATTERN.search(header)
    return (header[: match.start()], find_unit(match[0])) if match else (header, None)
