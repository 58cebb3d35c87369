"""Options of `meshfl import`. None means that the files decide, where they are unambiguous."""

from dataclasses import dataclass
from enum import StrEnum
from pathlib import Path


class Unit(StrEnum):
    """Mean power, or energy per interval."""

    W = "W"
    KW = "kW"
    MW = "MW"
    WH = "Wh"
    KWH = "kWh"
    MWH = "MWh"


class Direction(StrEnum):
    """What a positive value measures."""

    IMPORT = "import"
    EXPORT = "export"


class IntervalLabel(StrEnum):
    START = "start"
    END = "end"


class DecimalMark(StrEnum):
    POINT = "point"
    COMMA = "comma"


class DuplicatePolicy(StrEnum):
    """What to do with different values for one meter and timestamp."""

    ERROR = "error"
    FIRST = "first"
    LAST = "last"
    MEAN = "mean"


class MissingChannelPolicy(StrEnum):
    """What an interval becomes in which only some of a meter's channels have a value."""

    GAP = "gap"
    ZERO = "zero"


@dataclass(frozen=True, kw_only=True)
class ImportOptions:
    device_column: str | None = None
    timestamp_column: str | None = None
    # The time of day, where `timestamp_column` holds only the date.
    time_column: str | None = None
    # Net load is the sum of `value_columns` minus the sum of `subtract_columns`.
    value_columns: tuple[str, ...] = ()
    subtract_columns: tuple[str, ...] = ()
    has_meter_columns: bool = False
    direction: Direction | None = None
    # A channel in none of the three lists is added or subtracted by its known name.
    channel_columns: tuple[str, ...] = ()
    add_channels: tuple[str, ...] = ()
    subtract_channels: tuple[str, ...] = ()
    ignore_channels: tuple[str, ...] = ()
    missing_channel: MissingChannelPolicy | None = None
    ignore_columns: tuple[str, ...] = ()
    # A column and the cell with which it marks a row as missing.
    missing_marks: tuple[tuple[str, str], ...] = ()
    unit: Unit | None = None
    # The values are multiplied by both.
    scale: float | None = None
    scale_column: str | None = None
    has_register_totals: bool | None = None
    # A register's change above this load is a jump. None refuses a possible jump.
    max_load_kw: float | None = None
    # The fleet's zone, and the zone of timestamps without an offset where that differs.
    time_zone: str | None = None
    clock_zone: str | None = None
    encoding: str | None = None
    # Of the member names that a zip archive does not mark as UTF-8.
    archive_encoding: str = "utf-8"
    sheets: tuple[str, ...] = ()
    has_meter_sheets: bool = False
    day_first: bool | None = None
    # A date such as 25-01-13 starts with its year.
    year_first: bool = False
    decimal_mark: DecimalMark | None = None
    interval_label: IntervalLabel | None = None
    interval_minutes: int | None = None
    # Whether the intervals of a day of 23 or 25 hours count from midnight, or follow the clock.
    counts_elapsed_time: bool | None = None
    duplicates: DuplicatePolicy = DuplicatePolicy.ERROR
    devices_path: Path | None = None
    links_path: Path | None = None
    labels_path: Path | None = None
    # Fixes the synthesized mesh.
    seed: int = 0
    overwrite: bool = False

    @property
    def has_scale(self) -> bool:
        return self.scale is not None or self.scale_column is not None
