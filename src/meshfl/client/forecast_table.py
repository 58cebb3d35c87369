"""Writes the forecasts of a whole fleet to one CSV or Parquet file, with a row per step."""

import tempfile
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from meshfl.client.fleet import MAX_EPOCH_REQUESTS, FleetClient, sort_by_epoch
from meshfl.client.forecast_files import write_forecast_csv, write_forecast_parquet
from meshfl.client.node import NodeClient, NodeError
from meshfl.client.schema import Forecast, NodeSummary
from meshfl.client.status import count_voters
from meshfl.errors import InputError

WRITERS = {".csv": write_forecast_csv, ".parquet": write_forecast_parquet}
# Small nodes are written together, since each write is a row group of a Parquet file.
MIN_WRITE_DEVICE_COUNT = 10_000


@dataclass
class ExportResult:
    # The voters of the newest epoch that a responding node knows, without the revoked ones.
    roster_size: int
    # By node name.
    errors: dict[str, NodeError]
    device_count: int = 0
    stale_count: int = 0
    # The devices of the responding nodes, with or without readings, and the voters among them.
    hosted_count: int = 0
    voter_count: int = 0


def write_forecasts(client: FleetClient, path: Path) -> ExportResult:
    """Replace `path` atomically. If no node responds, raise its error and leave `path` as it is."""
    suffix = path.suffix.lower()
    if suffix not in WRITERS or path.is_dir():
        raise InputError(f"--output {path} must name a file that ends in .csv or .parquet")
    path.parent.mkdir(parents=True, exist_ok=True)
    results = client.get_fleet_summaries()
    errors = {node.name: error for node, error in results.items() if isinstance(error, NodeError)}
    if not (nodes := sort_by_epoch(results)):
        raise next(iter(errors.values()))
    fleet = FleetClient(nodes[:MAX_EPOCH_REQUESTS]).get_fleet()
    result = ExportResult(fleet.roster_size - fleet.revoked_voter_count, errors)
    summaries = {node: s for node, s in results.items() if isinstance(s, NodeSummary)}
    with tempfile.TemporaryDirectory(prefix=".meshfl-", dir=path.parent) as directory:
        staging_path = Path(directory, path.name)
        WRITERS[suffix](staging_path, _iterate_batches(summaries, result))
        if all(node.name in errors for node in nodes):
            raise errors[nodes[0].name]
        staging_path.replace(path)
    return result


def _iterate_batches(
    summaries: dict[NodeClient, NodeSummary], result: ExportResult
) -> Iterator[list[Forecast]]:
    """Yield the forecasts of the nodes of `summaries`, and count them and errors in `result`."""
    pending: list[Forecast] = []
    for node, forecasts in FleetClient(list(summaries)).query_nodes(NodeClient.list_forecasts):
        if isinstance(forecasts, NodeError):
            result.errors[node.name] = forecasts
            continue
        result.hosted_count += sum(group.device_count for group in summaries[node].groups)
        result.voter_count += count_voters(summaries[node])
        result.device_count += len(forecasts)
        result.stale_count += sum(forecast.stale for forecast in forecasts)
        pending += forecasts
        if len(pending) >= MIN_WRITE_DEVICE_COUNT:
            yield pending
            pending = []
    yield pending
