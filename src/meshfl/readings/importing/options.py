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


@dataclass(frozen=True, kw_only=True)
class ImportOptions:
    device_column: str | None = None
    timestamp_column: str | None = None
    # The time of day, where `timestamp_column` holds only the date.
    time_column: str | None = None
    value_column: str | None = None
    # A meter's channels are added, except that `subtract_channels` are subtracted.
    channel_column: str | None = None
    subtract_channels: tuple[str, ...] = ()
    ignore_columns: tuple[str, ...] = ()
    unit: Unit | None = None
    time_zone: str | None = None
    day_first: bool | None = None
    decimal_mark: DecimalMark | None = None
    interval_label: IntervalLabel | None = None
    interval_minutes: int | None = None
    duplicates: DuplicatePolicy = DuplicatePolicy.ERROR
    devices_path: Path | None = None
    links_path: Path | None = None
    labels_path: Path | None = None
    # Fixes the synthesized mesh.
    seed: int = 0
    overwrite: bool = False
