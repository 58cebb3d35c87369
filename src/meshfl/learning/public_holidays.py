"""Resolves the `holidays` setting with the holidays package, which loads only if it is set."""

from contextlib import suppress
from datetime import date, timedelta
from functools import cache
from typing import TYPE_CHECKING, NamedTuple

from meshfl.errors import InputError

if TYPE_CHECKING:
    from holidays import HolidayBase

_EPOCH_ORDINAL = date(1970, 1, 1).toordinal()
# No region's weekend includes it.
_WEDNESDAY = 2


class RegionalDays(NamedTuple):
    # By day, the weekday whose load is expected, with Monday as 0.
    weekdays: list[int]
    is_rest_day: list[bool]
    # The indexes of the public holidays.
    holidays: list[int]


@cache
def load_holidays(region: str) -> "HolidayBase":
    """Raise InputError unless the package knows `region`: COUNTRY[-SUBDIVISION], in any case."""
    from holidays import country_holidays

    country, _, subdivision = region.partition("-")
    country = country.upper()
    choices = "a country code such as US or CH, or one with a subdivision, such as US-NY"
    with suppress(NotImplementedError):
        if len(country) in (2, 3) and country.isalpha():
            national = country_holidays(country)
            choices = ", ".join([country, *(f"{country}-{name}" for name in national.subdivisions)])
            names = (*national.subdivisions_aliases, *national.subdivisions)
            name = {n.casefold(): n for n in names}.get(subdivision.casefold(), subdivision.upper())
            return country_holidays(country, subdiv=name or None)
    raise InputError(f"holidays={region!r} is unknown: use {choices}")


def classify_days(region: str, first_day: int, day_count: int) -> RegionalDays:
    """Describe `day_count` days. Day 0 is 1970-01-01.

    A holiday counts as the last day of the region's weekend, and a working day that was moved to
    the weekend as a Wednesday.
    """
    dates, days = load_holidays(region), RegionalDays([], [], [])
    for index in range(day_count):
        day = date.fromordinal(_EPOCH_ORDINAL + first_day + index)
        weekday, is_rest_day = day.weekday(), day in dates or not dates.is_working_day(day)
        if day in dates:
            days.holidays.append(index)
            weekday = _find_last_weekend_day(dates, day)
        elif not is_rest_day and dates.is_weekend(day):
            weekday = _WEDNESDAY
        days.weekdays.append(weekday)
        days.is_rest_day.append(is_rest_day)
    return days


def _find_last_weekend_day(dates: "HolidayBase", day: date) -> int:
    """Return the weekday that ends the weekend at the time of `day`."""
    week = (day + timedelta(offset) for offset in range(7))
    weekend = [other.weekday() for other in week if dates.is_weekend(other)]
    return max(weekend, default=day.weekday())
