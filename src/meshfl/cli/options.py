"""Options that `init`, `up` and `simulate` share."""

from collections.abc import Callable, Mapping
from functools import wraps
from inspect import Parameter, signature
from pathlib import Path
from typing import Annotated, Any

import typer

from meshfl.admin.settings import parse_assignments
from meshfl.cli.node_command import CHURN_HELP, REPLAY_HELP
from meshfl.cli.shared_options import Command, declare_parameters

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
    typer.Option(
        "--horizon", min=1, metavar="STEPS", help="Steps to forecast, up to 48 hours. Default: 4."
    ),
]
ModelOption = Annotated[
    str | None,
    typer.Option("--model", metavar="NAME", help="analog (default), linear, mlp or module:Class."),
]
SeedOption = Annotated[
    int, typer.Option("--seed", min=0, metavar="S", help="Seed of all random choices.")
]
RegionSizeOption = Annotated[
    int | None,
    typer.Option(
        "--region-size",
        min=3,
        metavar="N",
        help="Divide each island into connected regions of about N devices, each with its own "
        "log and models. Default: one region per island, or per value of the column region.",
    ),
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
        help=CHURN_HELP,
    ),
]
FaultsOption = Annotated[
    Path | None, typer.Option("--faults", metavar="FILE", help="Fault schedule to apply.")
]
RandomFaultsOption = Annotated[
    bool, typer.Option("--random-faults", help="Apply a fault schedule drawn from --seed.")
]
CaptureOption = Annotated[
    Path | None,
    typer.Option("--capture", metavar="DIR", help="Record every message, for `meshfl audit`."),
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
        help=REPLAY_HELP,
    ),
]

# By the keyword of meshfl.api: the annotation and the default.
OptionTable = Mapping[str, tuple[Any, Any]]

SETTING_OPTIONS: OptionTable = {
    "round_interval_seconds": (RoundIntervalOption, None),
    "train_fraction": (TrainFractionOption, None),
    "horizon": (HorizonOption, None),
    "model": (ModelOption, None),
    "seed": (SeedOption, 0),
    "region_size": (RegionSizeOption, None),
    "settings": (SetOption, None),
}
RUN_OPTIONS: OptionTable = {
    "rounds": (RoundsOption, None),
    **SETTING_OPTIONS,
    "churn_per_hour": (ChurnOption, 0.0),
    "faults_path": (FaultsOption, None),
    "random_faults": (RandomFaultsOption, False),
    "replay_steps": (ReplayOption, 0),
    "report_path": (ReportOption, None),
    "predictions_path": (PredictionsOption, None),
    "html_path": (HtmlOption, None),
    "capture_directory": (CaptureOption, None),
}


def add_options(table: OptionTable) -> Callable[[Command], Command]:
    """Give a command these options. Its last parameter, `**arguments`, gets them for meshfl.api."""

    def decorate_command(command: Command) -> Command:
        @wraps(command)
        def run_command(settings: list[str] | None, **arguments: Any) -> None:
            command(settings=parse_assignments(settings), verbose=True, **arguments)

        *parameters, _ = signature(command).parameters.values()
        parameters += [
            Parameter(name, Parameter.KEYWORD_ONLY, default=default, annotation=annotation)
            for name, (annotation, default) in table.items()
        ]
        return declare_parameters(run_command, parameters)

    return decorate_command
