"""The stable fields of a --report file."""

from pathlib import Path

import msgspec
from msgspec import Struct, field

from meshfl.errors import InputError


class ClusterResult(Struct, frozen=True):
    cluster_id: str
    member_count: int
    version: int
    round: int
    # Empty in the reports of releases up to 0.4.0.
    group_id: str = ""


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


class LoadScores(Struct, frozen=True):
    # Normalized per device, like ForecastErrors.
    rmse: float
    # Errors of the sum over all devices, as fractions of its mean magnitude.
    total_mae: float
    first_lead_total_mae: float
    total_bias: float


class LoadErrors(Struct, frozen=True):
    load_kw: LoadScores
    median_kw: LoadScores


class RegionResult(Struct, frozen=True):
    """The numbers are None for a region without a history."""

    region: str
    device_count: int | None
    epoch: int | None
    round: int | None
    stalled: bool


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
    # `round_seconds` includes these rounds, each with its age at the end of the run.
    unfinished_round_count: int = 0
    never_served_count: int = 0
    # None without a held-out range.
    load_error: LoadErrors | None = None
    # Empty for a fleet of one region.
    regions: list[RegionResult] = []


def read_report(path: Path | str) -> Report:
    """Read the --report file of `meshfl up`, `simulate` or `report`."""
    try:
        return msgspec.json.decode(Path(path).read_bytes(), type=Report)
    except (OSError, msgspec.DecodeError, UnicodeDecodeError) as error:
        raise InputError(f"cannot read {path}: {error}; pass a file written by --report") from error
