"""Dates and times as exports spell them."""

import re
from collections.abc import Iterator
from contextlib import suppress
from datetime import UTC, datetime, timedelta, timezone
from functools import cached_property, lru_cache, partial
from itertools import chain

import numpy as np
import pyarrow as pa
import pyarrow.compute as compute
from numpy.typing import NDArray

from meshfl.readings.cells import NO_TIMESTAMP, cast_instants, encode_text
from meshfl.readings.importing.options import ImportOptions
from meshfl.readings.importing.records import Clock, RawReadings
from meshfl.readings.series import DAY_SECONDS
from meshfl.readings.tables import TableFile

_TIME = r"(\d{1,2})[:h](\d\d)(?::(\d\d(?:[.,]\d+)?))?\s*(?:([ap])\.?m\.?)?"
_ZONE = r"(?:utc|gmt)?\s*[+-]\d\d?(?::?\d\d)?|z|utc|gmt"
_TIMESTAMP_PATTERN = re.compile(
    rf"(?P<date>.{{5,40}}?)(?:(?:t|[\s,:_]+)(?P<time>{_TIME})\s*"
    r"(?:(?P<utc>z|utc|gmt)?\s*(?P<offset>[+-]\d\d?(?::?\d\d)?)?|(?P<occurrence>[ab])))?"
)
# A start with its time, a separator, and an end with its time. In a date and time, a hyphen without
# spaces starts an offset from UTC, unless a date follows it.
_PERIOD_PATTERN = re.compile(
    r"(?:(.*?\d[:h]\d\d.{0,16}?)"
    r"(?:\s+(?:-|to|until|bis|à|au?|al|hasta|tot|till?)\s+|\s*[\u2013\u2014~/]\s*|-(?=\d+[./-]\d))"
    r"|(\d\d?[:h][\d:]+\s*(?:[ap]m)?)\s*-\s*)"
    r"(?P<end>.*?\d[:h]\d\d(?::\d\d(?:[.,]\d+)?)?(?:\s*[ap]\.?m\.?)?)"
    rf"(?:\s*\(?(?P<zone>{_ZONE})\)?|.*)",
    re.IGNORECASE,
)
# A word after the time, such as EST or (Europe/Rome), that the patterns above cannot apply.
_ZONE_NAME = re.compile(r"(?i)(?<=[\dm.]) +\(?(?!([ap]m|utc|gmt|uhr)\b)[a-z][a-z/_ ]+\)?$")
_YEAR_LAST_PATTERN = re.compile(r"(\d{1,2})([/.-])\s*(\d{1,2})\2\s*(\d{4}|\d\d)(?!\d)")
_IGNORED_WORDS = re.compile(r"^(mon|tue|wed|thu|fri|sat|sun)[a-z]*[\s,.]*|(?<=\d)(st|nd|rd|th)")
_DATE_FORMATS = ("%Y %m %d", "%d %b %Y", "%d %b %y", "%b %d %Y", "%Y %b %d")
# Day number of 1970-01-01 in spreadsheets.
_SPREADSHEET_EPOCH_DAYS = 25_569
# 0001-01-03 to 9999-12-29, in which a placeholder date can be localized and then set aside.
_DATETIME_RANGE = (-62_135_424_000, 253_402_041_600)
# A time that a spreadsheet has stored as a fraction of a day can be 00:14:59.999.
_cast_rounded_instants = partial(cast_instants, rounds_to_nearest=True)


def parse_time_of_day(text: str) -> int | None:
    """Return seconds since midnight, up to 24:00, or None if `text` is not a time."""
    match = re.fullmatch(_TIME, text.lower())
    if not match:
        return None
    hours, minutes = int(match[1]), int(match[2])
    seconds = float((match[3] or "0").replace(",", "."))
    if match[4]:
        hours = hours % 12 + 12 * (match[4] == "p")
    total = hours * 3600 + minutes * 60 + int(seconds + 0.5)
    return total if minutes < 60 and seconds < 60 and total <= DAY_SECONDS else None


def strip_period_end(text: str) -> str:
    """Return the start of a period such as "2025-01-31 08:00 to 09:00", or else `text`."""
    match = _PERIOD_PATTERN.fullmatch(text[:120])
    if not match:
        return text
    start, zone = match[1] or match[2], match["zone"]
    # A zone after the end also applies to a start that has none.
    has_zone = re.search(rf"{_TIME}\s*({_ZONE})$", start.strip().lower())
    return f"{start} {zone}" if zone and not has_zone else start


def find_period_end(text: str) -> str:
    """Return the end of a period such as "2025-01-31 08:00 to 09:00", or else an empty string."""
    match = _PERIOD_PATTERN.fullmatch(text[:120])
    return f"{match['end']} {match['zone'] or ''}".strip() if match else ""


def has_time_of_day(text: str) -> bool:
    """Return whether the timestamp `text` has a time other than midnight."""
    if serial := _parse_serial_number(text):
        return serial[0] % DAY_SECONDS != 0
    match = _match_timestamp(text)
    return bool(match and match["time"] and parse_time_of_day(match["time"]))


def is_date_like(text: str) -> bool:
    """Return whether `text` starts with a date that has separators or a month name."""
    if _YEAR_LAST_PATTERN.match(text):
        return True
    match = None if re.fullmatch(r"[-+]?\d*[.,]?\d*", text) else _match_timestamp(text)
    return match is not None and _parse_date(match["date"]) is not None


class TimestampParser:
    """Parses the timestamp column of one file, whose dates share one order of day and month."""

    def __init__(
        self, table: TableFile, column: int, options: ImportOptions, readings: RawReadings
    ) -> None:
        self._table = table
        self._column = column
        self._day_first, self._year_first = options.day_first, options.year_first
        self._readings = readings
        self._has_hyphenated_periods = False
        self._parse_cached = lru_cache(1 << 18)(self._parse_text)
        # The first timestamp at 24:00, which suggests that timestamps label interval ends.
        self.end_of_day_example: str | None = None
        # The first timestamp that names its zone, and is nevertheless parsed as local.
        self.zone_name_example: str | None = None

    def parse_column(self, column: pa.Array) -> tuple[NDArray[np.int64], NDArray[np.int8]]:
        """Return each cell's seconds, or NO_TIMESTAMP, and the Clock that they refer to."""
        if pa.types.is_string(column.type):
            self._has_hyphenated_periods |= _are_hyphenated_periods(column)
            if self._has_hyphenated_periods:
                column = compute.replace_substring_regex(column, r"-(\d+:\d\d\s*)$", r" - \1")
        try:
            seconds, clock = self._cast_column(column)
            clocks = np.full(len(column), clock, np.int8)
        except pa.ArrowInvalid:
            texts, indexes = encode_text(column)
            parsed = np.array(list(map(self._parse_cached, texts)), np.int64).reshape(-1, 2)
            seconds, clocks = parsed[indexes, 0], parsed[indexes, 1].astype(np.int8)
        return np.where(seconds == NO_TIMESTAMP, seconds, seconds.clip(*_DATETIME_RANGE)), clocks

    def _cast_column(self, column: pa.Array) -> tuple[NDArray[np.int64], Clock]:
        """Convert typed timestamps and uniform ISO 8601 text without a Python loop."""
        if pa.types.is_timestamp(column.type) and not column.type.tz:
            return _cast_rounded_instants(column), Clock.LOCAL
        if pa.types.is_timestamp(column.type) and column.type.tz[0].isalpha():
            self._readings.declared_zones.add(column.type.tz)
            return _cast_rounded_instants(column), Clock.UTC
        samples, _ = encode_text(column[:: len(column) // 100 + 1])
        if {self._parse_cached(text)[1] for text in samples} == {Clock.UTC}:
            return _cast_rounded_instants(column), Clock.UTC
        return _cast_rounded_instants(column, None), Clock.LOCAL

    def _parse_text(self, text: str) -> tuple[int, Clock]:
        if not text:
            return NO_TIMESTAMP, Clock.UTC
        if parsed := _parse_serial_number(text):
            return parsed
        match = _match_timestamp(text)
        date = self._parse_any_date(match["date"]) if match else None
        time = parse_time_of_day(match["time"] or "0:00") if match else None
        if not match or date is None or time is None:
            raise self._table.build_value_error(
                text,
                "is not a valid date and time; correct it, or pass --timestamp-column, "
                "--day-first, --month-first or --year-first",
            )
        if time == DAY_SECONDS and match["time"].startswith("24"):
            self.end_of_day_example = self.end_of_day_example or text
        if not (match["utc"] or match["offset"]):
            if _ZONE_NAME.search(text):
                self.zone_name_example = self.zone_name_example or text
            return date + time, Clock.LOCAL_REPEATED if match["occurrence"] == "b" else Clock.LOCAL
        offset = parse_offset(match["offset"] or "+0")
        if abs(offset) > 14 * 3600:
            raise self._table.build_value_error(text, "has an offset beyond 14 hours")
        if time % 3600 < 60 or not self._readings.offset_samples:
            wall_time = datetime.fromtimestamp(date + time % DAY_SECONDS, UTC)
            zone = timezone(timedelta(seconds=offset))
            self._readings.offset_samples.append(wall_time.replace(tzinfo=zone))
        return date + time - offset, Clock.UTC

    def _parse_any_date(self, text: str) -> int | None:
        match = _YEAR_LAST_PATTERN.fullmatch(text)
        if not match:
            serial = _parse_serial_number(text)
            return serial[0] if serial else _parse_date(text)
        first, separator, second, year = match.groups()
        if len(year) == 2 and self._year_first:
            return _parse_date_fields(first, second, year)
        day_first = self._day_first
        if day_first is None:
            if len(year) == 2 and not self._has_year_last:
                raise self._table.build_value_error(
                    match.string,
                    "may start with the day, the month or the year; pass --day-first, "
                    "--month-first or --year-first",
                )
            day_first = separator == "." or int(first) == int(second) or self._detected_day_first
        day, month = (first, second) if day_first else (second, first)
        return _parse_date_fields(year, month, day)

    def _scan_dates(self) -> Iterator[list[re.Match[str]]]:
        """Yield for each chunk the matches of the dates that do not start with four digits."""
        for (column,) in self._table.read_chunks([self._column]):
            yield list(filter(None, map(_YEAR_LAST_PATTERN.match, encode_text(column)[0])))

    @cached_property
    def _has_year_last(self) -> bool:
        """Return whether the dates rule out a leading year of two digits.

        They do if one would be invalid, or if the readings would then span more years than days.
        """
        dates: set[tuple[str, str, str]] = set()
        for matches in self._scan_dates():
            dates.update((match[1], match[3], match[4]) for match in matches if len(match[4]) == 2)
            if len({date[0] for date in dates}) > len({date[2] for date in dates}) or any(
                len(date[0]) < 2 or _parse_date_fields(*date) is None for date in dates
            ):
                return True
        return all(first == last for first, _, last in dates)

    @cached_property
    def _detected_day_first(self) -> bool:
        """Scan up to the first date with a field above 12."""
        example = None
        for match in chain.from_iterable(self._scan_dates()):
            first, second = int(match[1]), int(match[3])
            if max(first, second) > 12:
                return first > 12
            if first != second:
                example = example or match.string
        raise self._table.build_value_error(
            example, "may start with the day or with the month; pass --day-first or --month-first"
        )


def _are_hyphenated_periods(column: pa.Array) -> bool:
    """Tell "08:00-08:30" from a time and its offset: a period's end moves with its start."""
    pattern = re.compile(r"(?<![\d:])(\d\d?):(\d\d)-(\d\d?):(\d\d)$")
    if not any(map(pattern.search, encode_text(column[:100])[0])):
        return False
    matches = filter(None, map(pattern.search, encode_text(column)[0]))
    periods = {(60 * int(m[1]) + int(m[2]), 60 * int(m[3]) + int(m[4])) for m in matches}
    durations = {(end - start) % (24 * 60) for start, end in periods}
    return len(durations) < len({end for _, end in periods})


def _match_timestamp(text: str) -> re.Match[str] | None:
    start = strip_period_end(_ZONE_NAME.sub("", text).replace("\u2212", "-")).lower()[:80]
    return _TIMESTAMP_PATTERN.fullmatch(_expand_compact_form(start))


@lru_cache(1 << 16)
def _parse_date(text: str) -> int | None:
    """Return the seconds from 1970 to a date that starts with its year or names its month."""
    text = re.sub(r"^(\d{4})(\d\d)(\d\d)$", r"\1 \2 \3", _IGNORED_WORDS.sub("", text))
    fields = [word[:3] if word.isalpha() else word for word in re.findall(r"\d+|[a-z]+", text)]
    for date_format in _DATE_FORMATS:
        with suppress(ValueError):
            date = datetime.strptime(" ".join(fields), date_format)
            return int(date.replace(tzinfo=UTC).timestamp())
    return None


def _parse_date_fields(year: str, month: str, day: str) -> int | None:
    century = "" if len(year) == 4 else "19" if int(year) >= 70 else "20"
    return _parse_date(f"{century}{year:0>2}-{month}-{day}")


def _parse_serial_number(text: str) -> tuple[int, Clock] | None:
    """Parse Unix seconds or milliseconds (2001 to 2033), or a spreadsheet's day number."""
    if re.fullmatch(r"1\d{9}(\d{3}|\.\d+)?", text):
        return int(text[:10]) + (text[10:].lstrip(".") >= "5"), Clock.UTC
    if re.fullmatch(r"[3-5]\d{4}([.,]\d+)?", text):
        days = float(text.replace(",", ".")) - _SPREADSHEET_EPOCH_DAYS
        return round(days * DAY_SECONDS), Clock.LOCAL
    return None


def _expand_compact_form(text: str) -> str:
    """Insert the separators that 20250131t081500z and 202501310815 omit."""
    return re.sub(
        r"^(\d{8})[t ]?(\d\d)(\d\d)(\d\d)?",
        lambda match: f"{match[1]} {match[2]}:{match[3]}:{match[4] or '00'}",
        text,
    )


def parse_offset(text: str) -> int:
    digits = text[1:].replace(":", "")
    hours, minutes = divmod(int(digits), 100) if len(digits) > 2 else (int(digits), 0)
    return (-1 if text[0] == "-" else 1) * (hours * 3600 + minutes * 60)
