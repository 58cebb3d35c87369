"""`meshfl report`."""

from pathlib import Path
from typing import Annotated

import typer
from rich.console import Console

from meshfl.cli import options
from meshfl.errors import InputError


def run_report(
    fleet_path: options.FleetArgument,
    paths: Annotated[
        list[Path],
        typer.Argument(
            metavar="PATH...",
            help="Archives of `meshfl collect`; or histories, data directories and a node.toml. "
            "Directories are searched for all of these.",
        ),
    ],
    report: options.ReportOption = None,
    predictions: options.PredictionsOption = None,
    html: options.HtmlOption = None,
    replay: Annotated[
        int, typer.Option(min=0, metavar="STEPS", help="The --replay that the nodes ran with.")
    ] = 0,
    time_to_model: Annotated[
        bool,
        typer.Option(
            "--time-to-model", help="Also find the first round as accurate as central training."
        ),
    ] = False,
) -> None:
    """Build the report of a finished run, from files collected on any number of machines.

    Exits 1 if the histories violate a promise.
    """
    from meshfl.launcher.collected_run import load_run
    from meshfl.readings.fleet import open_fleet
    from meshfl.report.output_checks import check_outputs
    from meshfl.report.summary import format_summary, write_outputs
    from meshfl.report.time_to_model import measure_time_to_model

    if replay and time_to_model:
        raise InputError("--time-to-model needs a fixed training range: use a run without --replay")
    with Console(stderr=True).status("Reading the histories") as status:
        fleet = open_fleet(fleet_path)
        run = load_run(fleet, paths)
        check_outputs(run.settings, report, predictions, html)
        status.update("Evaluating the models on held-out readings")
        inputs = run.observer, fleet, run.settings, run.read_model
        result = measure_time_to_model(*inputs) if time_to_model else None
        summary = write_outputs(
            *inputs,
            report_path=report,
            predictions_path=predictions,
            html_path=html,
            replay_steps=replay,
            verdict=run.verdict,
            extra_fields={"time_to_model": result} if result else {},
        )
    print(format_summary(summary), run.verdict.format_text(), sep="\n")
    if result is not None:
        print(result.format_text())
    if run.verdict.violations:
        raise typer.Exit(run.verdict.exit_code)
