"""`meshfl up`."""

import shlex
from pathlib import Path
from typing import Annotated

import typer
from rich.console import Console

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
    from meshfl.faults.random_schedule import select_schedule
    from meshfl.launcher.state import plan_state
    from meshfl.launcher.supervisor import RunOptions, check_outcome, run_fleet
    from meshfl.launcher.topology_check import check_topology
    from meshfl.readings.fleet import open_fleet
    from meshfl.report.summary import format_summary, write_outputs

    console = Console(stderr=True)
    is_evaluated = bool(report or predictions or html)
    with console.status("Preparing the nodes"):
        fleet = open_fleet(fleet_path)
        device_count = len(fleet.device_ids)
        given = options.SettingsOptions(round_interval, train_fraction, horizon, model, assignments)
        defaults = options.get_run_defaults(rounds, needs_held_out_range=is_evaluated or replay > 0)
        plan = plan_state(
            fleet, state, nodes, given.get_explicit_values(), defaults | {"seed": seed}
        )
        if plan.is_new:
            check_topology(fleet, requires_quorum=rounds is not None)
        settings = plan.settings
        options.check_outputs(settings, report, predictions, html)
        options.check_held_out_range(
            fleet, settings, is_evaluated=is_evaluated, replay_steps=replay
        )
        schedule = select_schedule(
            faults,
            seed if random_faults else None,
            device_count,
            plan.node_count,
            settings.round_interval_seconds,
            rounds,
        )
        plan.create_state()
    console.out(
        f"{'Starting' if plan.is_new else 'Resuming'} {device_count:,} devices on "
        f"{plan.node_count} nodes. See also: meshfl status --state {shlex.quote(str(state))}",
        highlight=False,
    )
    if is_evaluated and settings.train_fraction == 1:
        console.out("The report will omit accuracy, which needs a --train-fraction below 1.")
    run_options = RunOptions(
        rounds, churn, replay, capture, schedule if schedule.faults else None, seed
    )
    local_fleet = run_fleet(fleet, state, run_options)
    with console.status("Evaluating the models on held-out readings"):
        summary = write_outputs(
            local_fleet.observer,
            fleet,
            settings,
            local_fleet.build_model_reader(),
            report_path=report,
            predictions_path=predictions,
            html_path=html,
            replay_steps=replay,
        )
    print(format_summary(summary))
    check_outcome(local_fleet)
