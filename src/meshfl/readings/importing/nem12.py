"""Reads NEM12, the interval meter format of the Australian electricity market.

journal/importer.md compares this reader with two libraries.
"""

import csv
import re
from datetime import UTC, datetime

import numpy as np

from meshfl.errors import InputError
from meshfl.readings.identifiers import normalize_identifier
from meshfl.readings.importing.containers import Export
from meshfl.readings.importing.known_names import find_unit
from meshfl.readings.importing.options import ImportOptions, IntervalLabel
from meshfl.readings.importing.records import Clock, MissingUnit, RawReadings, RawSeries, SeriesKey
from meshfl.readings.importing.refusals import CHANNEL_ADVICE
from meshfl.readings.importing.series_keys import decide_channel
from meshfl.readings.series import DAY_SECONDS

# Market time is UTC+10 throughout the year.
_MARKET_ZONE = "Etc/GMT-10"
_MARKET_OFFSET_SECONDS = 36_000
# Retailers' portals omit the 100 record, so a file may start with a meter's 200 record.
_FIRST_RECORD = re.compile(
    rb'\W*(?:100"?(?P<delimiter>[,;\t])\W*NEM(?P<version>1[23])|200"?([,;\t]).*[\r\n]\W*300\b)',
    re.IGNORECASE,
)
_EXPECTED_FIELDS = {
    "200": "a meter, a unit and an interval length that divides a day",
    "300": "a date and one value per interval, after a 200 record",
    "400": "a range of intervals and a quality flag, after a 300 record",
}


def find_nem12_delimiter(export: Export) -> str | None:
    """Return None unless the file is NEM12. A spreadsheet may have changed its commas."""
    with export.path.open("rb") as file:
        match = _FIRST_RECORD.match(file.read(4096))
    if match and match["version"] == b"13":
        raise InputError(
            f"{export.display_name} is NEM13, which has no interval readings; request NEM12"
        )
    return (match["delimiter"] or match[3]).decode() if match else None


class Nem12Reader:
    def __init__(self, export: Export, options: ImportOptions, readings: RawReadings) -> None:
        self._export = export
        self._options = options
        self._has_clock_zone = bool(options.clock_zone)
        self._readings = readings
        self._key: SeriesKey | None = None
        # The last 300 record, which 400 records may still amend.
        self._day: RawSeries | None = None

    def read_records(self, delimiter: str) -> None:
        clock = "the --clock-zone" if self._has_clock_zone else "market time (UTC+10)"
        self._readings.add_note(f"Layout: NEM12, in {clock}.")
        self._readings.declared_zones.add(_MARKET_ZONE)
        handlers = {"200": self._read_meter, "300": self._read_day, "400": self._read_quality}
        with self._export.path.open(encoding="utf-8-sig", newline="") as file:
            records, kind = csv.reader(file, delimiter=delimiter, strict=True), "200"
            try:
                for record in records:
                    if record and record[0].strip() in handlers:
                        kind = record[0].strip()
                        handlers[kind]([cell.strip() for cell in record])
                    elif "".join(record).strip() and record[0].strip() not in ("100", "500", "900"):
                        self._readings.counts["NEM12 lines of an unknown record type, skipped"] += 1
            except (ValueError, IndexError, csv.Error) as error:
                raise InputError(
                    f"{self._export.display_name}, line {records.line_num}: expected a {kind} "
                    f"record with {_EXPECTED_FIELDS[kind]} ({error})"
                ) from None
        self._finish_day()

    def _read_meter(self, record: list[str]) -> None:
        self._finish_day()
        interval = int(record[8]) * 60
        if interval <= 0 or DAY_SECONDS % interval:
            raise ValueError(f"got {record[8]} minutes")
        entry, source = find_unit(record[7]), self._export.display_name
        unit = entry.unit if entry and entry.unit else MissingUnit.OTHER_QUANTITY
        channel, direction, is_decided = decide_channel((record[4],), self._options)
        is_skipped = unit == MissingUnit.OTHER_QUANTITY or channel.is_ignored(self._options)
        if not (is_decided or is_skipped):
            raise InputError(f"{source}: the suffix {record[4]!r} is unknown; {CHANNEL_ADVICE}")
        device_id, label = normalize_identifier(record[1]), IntervalLabel.START
        self._key = SeriesKey(
            source, device_id, channel, unit, label, interval, direction=direction
        )

    def _read_day(self, record: list[str]) -> None:
        self._finish_day()
        if self._key is None or not (interval := self._key.interval_seconds):
            raise ValueError("no 200 record precedes it")
        cells, count = record[2:], DAY_SECONDS // interval
        # The quality flag, which starts with a letter, follows the values.
        length = next((i for i, cell in enumerate(cells) if cell[:1].isalpha()), None)
        if length is None:
            length = len(cells) if any(cells[count:]) else min(count, len(cells))
        if length != count:
            raise ValueError(
                f"got {length} values for {count} intervals of {interval // 60} minutes"
            )
        values = np.array([float(cell or "nan") for cell in cells[:count]])
        if "".join(cells[count : count + 1]).upper().startswith("N"):
            values[:] = np.nan
        midnight = int(datetime.strptime(record[1], "%Y%m%d").replace(tzinfo=UTC).timestamp())
        clock = Clock.LOCAL if self._has_clock_zone else Clock.UTC
        start = midnight if self._has_clock_zone else midnight - _MARKET_OFFSET_SECONDS
        self._day = RawSeries(start + interval * np.arange(count), np.array(clock, np.int8), values)

    def _read_quality(self, record: list[str]) -> None:
        first, last = int(record[1]), int(record[2])
        if self._day is None or not 1 <= first <= last <= len(self._day.values):
            raise ValueError(f"no day has the intervals {first} to {last}")
        # Quality flag N marks null data, for which the 300 record holds zeros.
        if record[3].upper().startswith("N"):
            self._day.values[first - 1 : last] = np.nan

    def _finish_day(self) -> None:
        if self._key and self._day:
            self._readings.add_chunk([self._key], np.zeros(1, np.intp), self._day)
        self._day = None
