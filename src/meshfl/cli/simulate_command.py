"""`meshfl simulate`."""

from pathlib import Path
from typing import Annotated

import typer

from meshfl.admin.settings import parse_assignments
from meshfl.cli import options


def run_simulate(
    fleet_path: options.FleetArgument,
    seed: options.SeedOption = 0,
    link_profile: Annotated[
        str,
        typer.Option(metavar="NAME", help="lan, wisun-150, wisun-50 or wisun-150-interference."),
    ] = "lan",
    nodes: Annotated[
        int | None,
        typer.Option(min=1, metavar="N", help="Default: one per 400 devices, and at least 5."),
    ] = None,
    rounds: options.RoundsOption = None,
    round_interval: options.RoundIntervalOption = None,
    train_fraction: options.TrainFractionOption = None,
    horizon: options.HorizonOption = None,
    model: options.ModelOption = None,
    assignments: options.SetOption = None,
    churn: options.ChurnOption = 0.0,
    faults: options.FaultsOption = None,
    random_faults: options.RandomFaultsOption = False,
    replay: options.ReplayOption = 0,
    report: options.ReportOption = None,
    predictions: options.PredictionsOption = None,
    html: options.HtmlOption = None,
    history: Annotated[
        Path | None,
        typer.Option(metavar="FILE", help="Write the history of all nodes, for `meshfl verify`."),
    ] = None,
    capture: options.CaptureOption = None,
    workers: Annotated[
        int | None,
        typer.Option(
            min=1,
            metavar="N",
            help="Worker processes; the result does not depend on it. "
            "Default: one per 1,000 devices, at most one per core.",
        ),
    ] = None,
) -> None:
    """Run the protocol on a seeded virtual clock, until --rounds or Ctrl-C."""
    from meshfl.api import simulate_fleet

    simulate_fleet(
        fleet_path,
        link_profile=link_profile,
        history_path=history,
        worker_count=workers,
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
