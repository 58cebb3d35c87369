"""`meshfl up`."""

from pathlib import Path
from typing import Annotated

import typer

from meshfl.admin.settings import parse_assignments
from meshfl.cli import options


def run_up(
    fleet_path: options.FleetArgument,
    state: Annotated[
        Path, typer.Option(metavar="DIR", help="State directory to create or resume.")
    ],
    nodes: Annotated[
        int | None,
        typer.Option(
            min=1,
            metavar="N",
            help="Node processes. Default: one per 500 devices up to one per core, and at least 3.",
        ),
    ] = None,
    rounds: options.RoundsOption = None,
    round_interval: options.RoundIntervalOption = None,
    train_fraction: options.TrainFractionOption = None,
    horizon: options.HorizonOption = None,
    model: options.ModelOption = None,
    seed: options.SeedOption = 0,
    assignments: options.SetOption = None,
    churn: options.ChurnOption = 0.0,
    faults: options.FaultsOption = None,
    random_faults: options.RandomFaultsOption = False,
    replay: options.ReplayOption = 0,
    report: options.ReportOption = None,
    predictions: options.PredictionsOption = None,
    html: options.HtmlOption = None,
    capture: options.CaptureOption = None,
) -> None:
    """Run a fleet's nodes on this machine, until --rounds or Ctrl-C. Resumes existing state."""
    from meshfl.api import run_fleet

    run_fleet(
        fleet_path,
        state,
        rounds=rounds,
        node_count=nodes,
        round_interval_seconds=round_interval,
        train_fraction=train_fraction,
        horizon=horizon,
        model=model,
        seed=seed,
        settings=parse_assignments(assignments),
        verbose=True,
        churn_per_hour=churn,
        faults_path=faults,
        random_faults=random_faults,
        replay_steps=replay,
        capture_directory=capture,
        report_path=report,
        predictions_path=predictions,
        html_path=html,
        evaluate=False,
    )
