"""`meshfl simulate`."""

import signal
import threading
from contextlib import ExitStack
from pathlib import Path
from typing import Annotated

import typer
from msgspec import json

from meshfl.cli import options

EXIT_INTERRUPTED = 130
# Rough duration of a back-to-back round, which scales the durations of random faults.
ROUND_HOP_COUNT = 300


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
    from meshfl.faults.random_schedule import select_schedule
    from meshfl.launcher.topology_check import check_topology
    from meshfl.readings.fleet import open_fleet
    from meshfl.report.progress import ProgressDisplay
    from meshfl.report.summary import format_summary, write_outputs
    from meshfl.simulator.fleet_run import FleetSimulation, choose_node_count, choose_worker_count
    from meshfl.simulator.plan import SimulationOptions
    from meshfl.simulator.profiles import get_link_profile

    fleet = open_fleet(fleet_path)
    check_topology(fleet)
    is_evaluated = bool(report or predictions or html)
    defaults = options.get_run_defaults(rounds, needs_held_out_range=is_evaluated or replay > 0)
    settings = options.SettingsOptions(
        round_interval, train_fraction, horizon, model, assignments
    ).build_settings(
        f"simulation-{seed}", fleet.step_seconds, fleet.time_zone, seed=seed, **defaults
    )
    options.check_outputs(settings, report, predictions, html)
    options.check_held_out_range(fleet, settings, is_evaluated=is_evaluated, replay_steps=replay)
    device_count = len(fleet.device_ids)
    nodes = nodes or choose_node_count(device_count)
    random_seed = seed if random_faults else None
    profile = get_link_profile(link_profile)
    interval_seconds = max(settings.round_interval_seconds, ROUND_HOP_COUNT * profile.hop_seconds)
    simulation_options = SimulationOptions(
        seed,
        profile,
        select_schedule(faults, random_seed, device_count, nodes, interval_seconds, rounds),
        churn,
        workers or choose_worker_count(device_count),
        capture,
    )
    simulation = FleetSimulation(
        fleet,
        settings,
        simulation_options,
        node_count=nodes,
        replay_steps=replay,
        keep_history=False,
    )
    interrupted = threading.Event()
    with ExitStack() as stack, simulation:
        if history is not None:
            history.parent.mkdir(parents=True, exist_ok=True)
            file = stack.enter_context(history.open("wb"))
            simulation.entry_listeners.append(lambda entry: file.write(json.encode(entry) + b"\n"))
        previous_handler = signal.signal(signal.SIGINT, lambda *_: interrupted.set())
        stack.callback(signal.signal, signal.SIGINT, previous_handler)
        display = stack.enter_context(ProgressDisplay(simulation.observer, rounds))

        def should_stop() -> bool:
            display.refresh(simulation.time)
            return interrupted.is_set()

        simulation.run_rounds(rounds, should_stop)
    summary = write_outputs(
        simulation.observer,
        fleet,
        settings,
        simulation.read_model,
        report_path=report,
        predictions_path=predictions,
        html_path=html,
        replay_steps=replay,
        extra_fields={"link_profile": link_profile} | simulation.get_report_fields(),
    )
    print(format_summary(summary))
    if rounds and interrupted.is_set():
        raise typer.Exit(EXIT_INTERRUPTED)
