"""Options that `init`, `up` and `simulate` share, and the fleet settings that they describe."""

from collections.abc import Sequence
from dataclasses import dataclass
from math import isfinite
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any

import msgspec
import typer

from meshfl.errors import InputError
from meshfl.protocol.settings import FleetSettings

if TYPE_CHECKING:
    from meshfl.readings.fleet import Fleet

# Defaults of `up` and `simulate`. Those of `init` are the defaults of FleetSettings.
OPEN_ENDED_ROUND_INTERVAL_SECONDS = 10.0
EVALUATION_TRAIN_FRACTION = 0.8

_DERIVED_SETTINGS = ("fleet_id", "step_seconds", "time_zone")

FleetArgument = Annotated[Path, typer.Argument(metavar="FLEET", help="Fleet directory.")]
RoundIntervalOption = Annotated[
    float | None,
    typer.Option(
        "--round-interval",
        min=0,
        metavar="SECONDS",
        help="Time between the starts of two rounds; 0 means back to back. "
        "Default: 900 for init; for up and simulate, 0 with --rounds and 10 without.",
    ),
]
TrainFractionOption = Annotated[
    float | None,
    typer.Option(
        "--train-fraction",
        metavar="F",
        help="Devices see only the first F of the time range. "
        "Default: 1, or 0.8 when another option needs the rest of the range.",
    ),
]
HorizonOption = Annotated[
    int | None,
    typer.Option("--horizon", min=1, metavar="STEPS", help="Steps to forecast. Default: 4."),
]
ModelOption = Annotated[
    str | None,
    typer.Option("--model", metavar="NAME", help="linear (default), mlp or module:Class."),
]
SeedOption = Annotated[
    int, typer.Option("--seed", min=0, metavar="S", help="Seed of all random choices.")
]
SetOption = Annotated[
    list[str] | None,
    typer.Option(
        "--set",
        metavar="NAME=VALUE",
        help="Any other fleet setting, such as gossip_steps=2. May be repeated.",
    ),
]
RoundsOption = Annotated[
    int | None,
    typer.Option(
        "--rounds",
        min=1,
        metavar="R",
        help="Stop when 99% of connected devices serve round R or later, and it is saved.",
    ),
]
ChurnOption = Annotated[
    float,
    typer.Option(
        "--churn",
        min=0,
        max=1,
        metavar="FRACTION_PER_HOUR",
        help="Fraction of devices that leave per hour. One round stands for 15 minutes.",
    ),
]
FaultsOption = Annotated[
    Path | None, typer.Option("--faults", metavar="FILE", help="Fault schedule to apply.")
]
RandomFaultsOption = Annotated[
    bool, typer.Option("--random-faults", help="Apply a fault schedule drawn from --seed.")
]
CaptureOption = Annotated[
    Path | None, typer.Option(metavar="DIR", help="Record every message, for `meshfl audit`.")
]
ReportOption = Annotated[
    Path | None, typer.Option("--report", metavar="FILE", help="Write the run's report as JSON.")
]
HtmlOption = Annotated[
    Path | None, typer.Option("--html", metavar="FILE", help="Write the run's report as HTML.")
]
PredictionsOption = Annotated[
    Path | None,
    typer.Option("--predictions", metavar="FILE", help="Write held-out forecasts as Parquet."),
]
ReplayOption = Annotated[
    int,
    typer.Option(
        "--replay",
        min=0,
        metavar="STEPS",
        help="In each round, reveal this many steps of the readings beyond --train-fraction.",
    ),
]


@dataclass(frozen=True)
class SettingsOptions:
    """The settings given on the command line. None stands for an omitted option."""

    round_interval: float | None = None
    train_fraction: float | None = None
    horizon: int | None = None
    model: str | None = None
    assignments: Sequence[str] | None = None

    def get_explicit_values(self) -> dict[str, Any]:
        """Return the given values by the name of their FleetSettings field."""
        values = {
            "round_interval_seconds": self.round_interval,
            "train_fraction": self.train_fraction,
            "horizon": self.horizon,
            "model": self.model,
        }
        given = {name: value for name, value in values.items() if value is not None}
        given.update(_parse_assignment(assignment) for assignment in self.assignments or ())
        settings = _convert_settings({"fleet_id": "", **given})
        return {name: getattr(settings, name) for name in given}

    def build_settings(
        self, fleet_id: str, step_seconds: int, time_zone: str, **defaults: Any
    ) -> FleetSettings:
        """Return the settings of a new fleet. `defaults` replaces FleetSettings' own defaults."""
        derived = {"fleet_id": fleet_id, "step_seconds": step_seconds, "time_zone": time_zone}
        return _convert_settings(defaults | self.get_explicit_values() | derived)


def get_run_defaults(rounds: int | None, *, needs_held_out_range: bool) -> dict[str, Any]:
    """Return the `defaults` of `up` and `simulate` for SettingsOptions.build_settings."""
    return {
        "round_interval_seconds": 0.0 if rounds else OPEN_ENDED_ROUND_INTERVAL_SECONDS,
        "train_fraction": EVALUATION_TRAIN_FRACTION if needs_held_out_range else 1.0,
    }


def check_outputs(
    settings: FleetSettings, report: Path | None, predictions: Path | None, html: Path | None = None
) -> None:
    """Refuse, before a run starts, outputs that could not be written after it."""
    if predictions is not None and settings.train_fraction == 1:
        raise InputError(
            "--predictions needs a held-out range, but the fleet trains on all of its readings: "
            "use a --train-fraction below 1"
        )
    for option, path in (("--report", report), ("--predictions", predictions), ("--html", html)):
        if path is None:
            continue
        if path.is_dir():
            raise InputError(f"{option} {path} is a directory: give a file name")
        path.parent.mkdir(parents=True, exist_ok=True)


def check_held_out_range(
    fleet: "Fleet", settings: FleetSettings, *, is_evaluated: bool, replay_steps: int
) -> None:
    """Refuse, before a run starts, a --train-fraction that leaves too little for other options."""
    from meshfl.report.held_out import count_training_steps

    if settings.train_fraction == 1 and replay_steps:
        raise InputError("--replay needs readings to reveal: use a --train-fraction below 1")
    if settings.train_fraction < 1 and is_evaluated:
        count_training_steps(fleet, settings)


def _parse_assignment(assignment: str) -> tuple[str, str]:
    name, separator, value = assignment.partition("=")
    names = [field for field in FleetSettings.__struct_fields__ if field not in _DERIVED_SETTINGS]
    if not separator or name not in names:
        raise InputError(f"--set {assignment}: expected NAME=VALUE with one of {', '.join(names)}")
    return name, value


def _convert_settings(values: dict[str, Any]) -> FleetSettings:
    try:
        settings = msgspec.convert(values, FleetSettings, strict=False)
    except msgspec.ValidationError as error:
        raise InputError(f"invalid fleet setting: {error}") from error
    for name, value in msgspec.structs.asdict(settings).items():
        if isinstance(value, float) and not isfinite(value):
            raise InputError(f"invalid fleet setting: {name} is {value}, expected a finite number")
    return settings
