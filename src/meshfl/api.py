"""The supported Python interface: generate a fleet, simulate it, read a report, query nodes."""

from pathlib import Path
from tempfile import TemporaryDirectory

import msgspec
from msgspec import Struct, field

from meshfl.admin.discovery import connect_fleet
from meshfl.client.fleet import FleetClient
from meshfl.client.node import NodeClient, NodeError
from meshfl.client.schema import DeviceInfo, FleetInfo, Forecast, Reading, SavedVersion
from meshfl.client.status import FleetStatus
from meshfl.errors import InputError, MeshflError
from meshfl.readings.fleet import Fleet, open_fleet
from meshfl.synthetic.generator import generate_fleet

__all__ = [
    "DeviceInfo",
    "Fleet",
    "FleetClient",
    "FleetInfo",
    "FleetStatus",
    "Forecast",
    "InputError",
    "MeshflError",
    "NodeClient",
    "NodeError",
    "Reading",
    "Report",
    "SavedVersion",
    "connect_fleet",
    "generate_fleet",
    "open_fleet",
    "read_report",
    "simulate_fleet",
]


class ClusterResult(Struct, frozen=True):
    cluster_id: str
    member_count: int
    version: int
    round: int


class RoundResult(Struct, frozen=True):
    round: int
    elapsed_seconds: float


class Percentiles(Struct, frozen=True):
    p50: float | None
    p99: float | None


class ByteCounts(Struct, frozen=True):
    mean: float
    max: float


class ForecastErrors(Struct, frozen=True):
    """Normalized MAE on the held-out range; None if the run had no such range."""

    served: float | None
    cluster: float | None
    local: float | None
    persistence: float | None
    global_model: float | None = field(name="global")


class Report(Struct, frozen=True):
    """The stable fields of a --report file."""

    device_count: int
    clusters: list[ClusterResult]
    bootstrap_seconds: float | None
    rounds: list[RoundResult]
    round_seconds: Percentiles
    bytes_per_device_round: ByteCounts
    error: ForecastErrors
    # None for a fleet without labels.csv.
    adjusted_rand_index: float | None = None


def read_report(path: Path | str) -> Report:
    """Read the --report file of `meshfl up`, `simulate` or `report`."""
    try:
        return msgspec.json.decode(Path(path).read_bytes(), type=Report)
    except (OSError, msgspec.DecodeError, UnicodeDecodeError) as error:
        raise InputError(f"cannot read {path}: {error}; pass a file written by --report") from error


def simulate_fleet(
    fleet: Fleet | Path | str,
    *,
    rounds: int = 3,
    seed: int = 0,
    link_profile: str = "lan",
    train_fraction: float | None = None,
    horizon: int | None = None,
    model: str | None = None,
    churn_per_hour: float = 0.0,
    faults_path: Path | str | None = None,
    report_path: Path | str | None = None,
    predictions_path: Path | str | None = None,
) -> Report:
    """Run `meshfl simulate` in this process. The parameters are that command's options."""
    from meshfl.cli import options
    from meshfl.faults.schedule import FaultSchedule, load_schedule
    from meshfl.report.summary import write_outputs
    from meshfl.simulator.fleet_run import FleetSimulation
    from meshfl.simulator.plan import SimulationOptions
    from meshfl.simulator.profiles import get_link_profile

    if rounds < 1 or seed < 0 or not 0 <= churn_per_hour <= 1:
        raise InputError(
            "expected rounds >= 1, seed >= 0 and 0 <= churn_per_hour <= 1; "
            f"got {rounds=}, {seed=}, {churn_per_hour=}"
        )
    if not isinstance(fleet, Fleet):
        fleet = open_fleet(fleet)
    given = options.SettingsOptions(None, train_fraction, horizon, model)
    defaults = options.get_run_defaults(rounds, needs_held_out_range=True)
    settings = given.build_settings(
        f"simulation-{seed}", fleet.step_seconds, fleet.time_zone, seed=seed, **defaults
    )
    faults = load_schedule(Path(faults_path)) if faults_path else FaultSchedule()
    run_options = SimulationOptions(seed, get_link_profile(link_profile), faults, churn_per_hour)
    with TemporaryDirectory(prefix="meshfl-") as directory:
        report_file = Path(report_path or Path(directory, "report.json"))
        predictions_file = Path(predictions_path) if predictions_path else None
        options.check_outputs(settings, report_file, predictions_file)
        simulation = FleetSimulation(fleet, settings, run_options, keep_history=False)
        with simulation:
            simulation.run_rounds(rounds)
        inputs = simulation.observer, fleet, settings, simulation.read_model
        write_outputs(*inputs, report_path=report_file, predictions_path=predictions_file)
        return read_report(report_file)
