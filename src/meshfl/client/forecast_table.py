"""Writes the forecasts of a whole fleet to one CSV or Parquet file, with a row per step."""

import tempfile
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from meshfl.client.coverage import Coverage
from meshfl.client.fleet import FleetClient
from meshfl.client.forecast_files import write_forecast_csv, write_forecast_parquet
from meshfl.client.node import NodeClient
from meshfl.client.schema import Forecast
from meshfl.errors import InputError

WRITERS = {".csv": write_forecast_csv, ".parquet": write_forecast_parquet}
# Small nodes are written together, since each write is a row group of a Parquet file.
MIN_WRITE_DEVICE_COUNT = 10_000


@dataclass
class ExportResult:
    coverage: Coverage
    device_count: int = 0
    stale_count: int = 0


def write_forecasts(client: FleetClient, path: Path) -> ExportResult:
    """Replace `path` atomically. If no node responds, raise its error and leave `path` as it is."""
    suffix = path.suffix.lower()
    if suffix not in WRITERS or path.is_dir():
        raise InputError(f"--output {path} must name a file that ends in .csv or .parquet")
    path.parent.mkdir(parents=True, exist_ok=True)
    listings, coverage = client.query_hosts(NodeClient.list_forecasts)
    result = ExportResult(coverage)
    with tempfile.TemporaryDirectory(prefix=".meshfl-", dir=path.parent) as directory:
        staging_path = Path(directory, path.name)
        WRITERS[suffix](staging_path, _iterate_batches(listings, result))
        staging_path.replace(path)
    return result


def _iterate_batches(
    listings: Iterator[list[Forecast]], result: ExportResult
) -> Iterator[list[Forecast]]:
    """Join the `listings` of small nodes, and count their forecasts in `result`."""
    pending: list[Forecast] = []
    for forecasts in listings:
        result.device_count += len(forecasts)
        result.stale_count += sum(forecast.stale for forecast in forecasts)
        pending += forecasts
        if len(pending) >= MIN_WRITE_DEVICE_COUNT:
            yield pending
            pending = []
    yield pending
