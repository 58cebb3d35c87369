"""The CSV and Parquet formats of a table of forecasts. CSV needs no PyArrow."""

import csv
from collections.abc import Callable, Iterable, Sequence
from datetime import datetime
from functools import cache
from pathlib import Path
from typing import Any

from meshfl.client.schema import Forecast
from meshfl.errors import InputError
from meshfl.spreadsheet_text import escape_formula

LOAD_COLUMNS = ("load_kw", "median_kw", "lower_kw", "upper_kw")
# Each describes a whole horizon, and is repeated in its rows.
PEAK_COLUMNS = ("peak_kw", "peak_upper_kw", "rating_kw", "overload_probability")


def write_forecast_csv(path: Path, batches: Iterable[Sequence[Forecast]]) -> None:
    with path.open("w", encoding="utf-8", newline="") as file:
        writer = csv.writer(file, quoting=csv.QUOTE_NONNUMERIC, lineterminator="\n")
        writer.writerow(_build_columns([], datetime.isoformat))
        for forecasts in batches:
            columns = _build_columns(forecasts, datetime.isoformat)
            columns["device_id"] = list(map(escape_formula, columns["device_id"]))
            columns["stale"] = ["true" if is_stale else "false" for is_stale in columns["stale"]]
            writer.writerows(zip(*columns.values(), strict=True))


def write_forecast_parquet(path: Path, batches: Iterable[Sequence[Forecast]]) -> None:
    try:
        import pyarrow as pa
        import pyarrow.parquet
    except ImportError:
        raise InputError("this bundle has no PyArrow; pass an --output that ends in .csv") from None

    types = {
        **dict.fromkeys(("origin", "timestamp", "weather_issue_time"), pa.timestamp("s", "UTC")),
        **dict.fromkeys(LOAD_COLUMNS + PEAK_COLUMNS, pa.float64()),
        "version": pa.int64(),
        "stale": pa.bool_(),
    }
    schema = pa.schema((name, types.get(name, pa.string())) for name in _build_columns([], str))
    with pyarrow.parquet.ParquetWriter(path, schema) as writer:
        for forecasts in batches:
            columns = _build_columns(forecasts, lambda time: int(time.timestamp()))
            writer.write_table(pa.table(columns, schema=schema))


def _build_columns(
    forecasts: Sequence[Forecast], convert_time: Callable[[datetime], object]
) -> dict[str, list[Any]]:
    def repeat_values(values: Iterable[object]) -> list[object]:
        return [value for value, f in zip(values, forecasts, strict=True) for _ in f.timestamps]

    convert_time = cache(convert_time)
    # A local fallback uses no version, although its device may hold one.
    versions = [f.serving if f.source == "cluster" else None for f in forecasts]
    return {
        "device_id": repeat_values(f.device_id for f in forecasts),
        "origin": repeat_values(convert_time(f.origin) for f in forecasts),
        "timestamp": [convert_time(time) for f in forecasts for time in f.timestamps],
        **{name: [load for f in forecasts for load in getattr(f, name)] for name in LOAD_COLUMNS},
        "source": repeat_values(f.source for f in forecasts),
        "cluster_id": repeat_values(v and v.cluster_id for v in versions),
        "version": repeat_values(v and v.version for v in versions),
        "stale": repeat_values(f.stale for f in forecasts),
        "stale_reason": repeat_values(f.stale_reason for f in forecasts),
        **{name: repeat_values(getattr(f, name) for f in forecasts) for name in PEAK_COLUMNS},
        "weather_issue_time": repeat_values(
            f.weather_issue_time and convert_time(f.weather_issue_time) for f in forecasts
        ),
        "weather_ignored_reason": repeat_values(f.weather_ignored_reason for f in forecasts),
    }
