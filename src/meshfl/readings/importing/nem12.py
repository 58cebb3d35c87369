"""Reads NEM12, the interval meter format of the Australian electricity market."""

import csv
import re
from datetime import UTC, datetime
from pathlib import Path

import numpy as np

from meshfl.errors import InputError
from meshfl.readings.importing.options import IntervalLabel
from meshfl.readings.importing.records import Clock, RawReadings, RawSeries, SeriesKey
from meshfl.readings.importing.units import find_unit
from meshfl.readings.series import DAY_SECONDS, MAX_TIMESTAMP

# Market time is UTC+10 throughout the year.
_MARKET_ZONE = "Etc/GMT-10"
_MARKET_OFFSET_SECONDS = 36_000


def is_nem12(path: Path) -> bool:
    with path.open("rb") as file:
        return re.match(rb'\W*100"?,"?NEM12', file.read(32)) is not None


def read_nem12(path: Path, readings: RawReadings) -> None:
    readings.add_note("Layout: NEM12, in market time (UTC+10).")
    readings.declared_zones.add(_MARKET_ZONE)
    meter_record: list[str] = []
    with path.open(encoding="utf-8-sig", newline="") as file:
        records = csv.reader(file)
        try:
            for record in records:
                if record[:1] == ["200"]:
                    meter_record = record
                elif record[:1] == ["300"]:
                    _read_day(path, meter_record, record, readings)
        except (ValueError, IndexError, ZeroDivisionError, csv.Error) as error:
            raise InputError(
                f"{path}, line {records.line_num}: expected a 300 record with a date and one value "
                f"per interval, after a 200 record with meter, unit and interval length ({error})"
            ) from None


def _read_day(path: Path, meter: list[str], day: list[str], readings: RawReadings) -> None:
    unit, interval = find_unit(meter[7]), int(meter[8]) * 60
    count = DAY_SECONDS // interval
    if unit is None:
        readings.counts["values skipped because they are not active energy"] += count
        return
    midnight = int(datetime.strptime(day[1], "%Y%m%d").replace(tzinfo=UTC).timestamp())
    if not 0 < midnight < MAX_TIMESTAMP:
        raise ValueError(f"date {day[1]} is outside the years 1970 to 2099")
    values = np.array([float(day[2 + index] or "nan") for index in range(count)])
    # Quality flag N marks a day without data.
    if day[2 + count : 3 + count] == ["N"]:
        values[:] = np.nan
    seconds = midnight - _MARKET_OFFSET_SECONDS + interval * np.arange(count)
    key = SeriesKey(path, meter[1], meter[4], unit, IntervalLabel.START, interval)
    clocks = np.array(Clock.UTC, np.int8)
    readings.add_chunk([key], np.zeros(1, np.intp), RawSeries(seconds, clocks, values))
