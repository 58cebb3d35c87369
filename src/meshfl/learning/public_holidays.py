"""Resolves the `holidays` setting with the holidays package, which loads only if it is set."""

from datetime import date
from functools import cache
from typing import TYPE_CHECKING

from meshfl.errors import InputError

if TYPE_CHECKING:
    from holidays import HolidayBase

_EPOCH_ORDINAL = date(1970, 1, 1).toordinal()


@cache
def load_holidays(region: str) -> "HolidayBase":
    """Raise InputError unless `region` is an ISO 3166 code that the package knows."""
    from holidays import country_holidays, list_supported_countries

    country, _, subdivision = region.upper().partition("-")
    try:
        if len(country) in (2, 3) and country.isalpha():
            return country_holidays(country, subdiv=subdivision or None)
    except NotImplementedError:
        pass
    choices = "a country code such as US or CH, or one with a subdivision, such as US-NY"
    if (subdivisions := list_supported_countries().get(country)) is not None:
        choices = ", ".join([country, *(f"{country}-{s}" for s in subdivisions if s == s.upper())])
    raise InputError(f"holidays={region!r} is unknown: use {choices}")


def find_holidays(region: str, first_day: int, day_count: int) -> list[int]:
    """Return the indexes of the holidays among `day_count` days. Day 0 is 1970-01-01."""
    dates, ordinal = load_holidays(region), _EPOCH_ORDINAL + first_day
    return [index for index in range(day_count) if date.fromordinal(ordinal + index) in dates]
