"""Writes the forecasts of a whole fleet to one CSV or Parquet file, with a row per step."""

import tempfile
from collections.abc import Sequence
from itertools import chain
from pathlib import Path
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet

from meshfl.client.fleet import MAX_EPOCH_REQUESTS, FleetClient
from meshfl.client.node import NodeClient, NodeError
from meshfl.client.schema import Forecast
from meshfl.errors import InputError

WRITERS = {".csv": pyarrow.csv.CSVWriter, ".parquet": pyarrow.parquet.ParquetWriter}
LOAD_COLUMNS = ("load_kw", "median_kw", "lower_kw", "upper_kw")
# Small nodes are written together, since each write is a row group of a Parquet file.
MIN_WRITE_DEVICE_COUNT = 10_000


class ExportResult(NamedTuple):
    device_count: int
    stale_count: int
    # The devices of the responding nodes, with or without readings.
    hosted_count: int
    # The voters of the newest epoch that a responding node knows.
    roster_size: int
    # By node name.
    errors: dict[str, NodeError]


def write_forecasts(client: FleetClient, path: Path) -> ExportResult:
    """Replace `path` atomically. If no node responds, raise its error and leave `path` as it is."""
    suffix = path.suffix.lower()
    if suffix not in WRITERS or path.is_dir():
        raise InputError(f"--output {path} must name a file that ends in .csv or .parquet")
    path.parent.mkdir(parents=True, exist_ok=True)
    is_text = suffix == ".csv"
    errors: dict[str, NodeError] = {}
    pending: list[Forecast] = []
    device_count = stale_count = hosted_count = 0
    responding_nodes = []
    with tempfile.TemporaryDirectory(prefix=".meshfl-", dir=path.parent) as directory:
        staging_path = Path(directory, path.name)
        with WRITERS[suffix](staging_path, build_table([], is_text).schema) as writer:
            for node, result in client.query_nodes(_query_node):
                if isinstance(result, NodeError):
                    errors[node.name] = result
                    continue
                responding_nodes.append(node)
                forecasts, node_device_count = result
                hosted_count += node_device_count
                device_count += len(forecasts)
                stale_count += sum(forecast.stale for forecast in forecasts)
                pending += forecasts
                if len(pending) >= MIN_WRITE_DEVICE_COUNT:
                    writer.write_table(build_table(pending, is_text))
                    pending = []
            writer.write_table(build_table(pending, is_text))
        if not responding_nodes:
            raise next(iter(errors.values()))
        fleet = FleetClient(responding_nodes[:MAX_EPOCH_REQUESTS]).get_fleet()
        staging_path.replace(path)
    return ExportResult(device_count, stale_count, hosted_count, fleet.roster_size, errors)


def _query_node(node: NodeClient) -> tuple[list[Forecast], int]:
    """Return the node's forecasts and the number of its devices."""
    device_count = sum(group.device_count for group in node.get_summary().groups)
    return node.list_forecasts(), device_count


def build_table(forecasts: Sequence[Forecast], is_text: bool) -> pa.Table:
    """With `is_text`, times are ISO 8601 strings."""
    step_counts = np.array([len(forecast.timestamps) for forecast in forecasts], int)
    rows = np.repeat(np.arange(len(forecasts)), step_counts)
    times = {time for forecast in forecasts for time in (forecast.origin, *forecast.timestamps)}
    cells = {time: time.isoformat() if is_text else int(time.timestamp()) for time in times}
    time_type = pa.string() if is_text else pa.timestamp("s", "UTC")

    def repeat_values(values: Sequence[object], value_type: pa.DataType) -> pa.Array:
        return pa.array(values, value_type).take(rows)

    def join_loads(name: str) -> pa.Array:
        return pa.array(
            np.fromiter(chain.from_iterable(getattr(f, name) for f in forecasts), float)
        )

    # A local fallback uses no version, although its device may hold one.
    versions = [f.serving if f.source == "cluster" else None for f in forecasts]
    return pa.table(
        {
            "device_id": repeat_values([f.device_id for f in forecasts], pa.string()),
            "origin": repeat_values([cells[f.origin] for f in forecasts], time_type),
            "timestamp": pa.array([cells[t] for f in forecasts for t in f.timestamps], time_type),
            **{name: join_loads(name) for name in LOAD_COLUMNS},
            "source": repeat_values([f.source for f in forecasts], pa.string()),
            "cluster_id": repeat_values([v and v.cluster_id for v in versions], pa.string()),
            "version": repeat_values([v and v.version for v in versions], pa.int64()),
            "stale": repeat_values([f.stale for f in forecasts], pa.bool_()),
            "stale_reason": repeat_values([f.stale_reason for f in forecasts], pa.string()),
        }
    )
