"""Runs a local fleet until a round is saved or a signal arrives, with progress and faults."""

import signal
import sys
import time
from collections.abc import Callable, Sequence
from contextlib import AbstractContextManager, ExitStack, suppress
from dataclasses import dataclass
from pathlib import Path

from rich.console import Console

from meshfl.errors import MeshflError
from meshfl.faults.schedule import FaultSchedule
from meshfl.launcher.fault_driver import FaultDriver
from meshfl.launcher.local_fleet import LocalFleet, build_fleet_arguments
from meshfl.launcher.node_process import build_arguments, build_command
from meshfl.launcher.preloading import PreloadedProcesses, preload_processes
from meshfl.launcher.stalls import StallReporter
from meshfl.launcher.state import StatePlan, count_available_cores
from meshfl.node.changes import format_node_name
from meshfl.node.config import CONFIG_FILE
from meshfl.node.preparation import ReadingRequest
from meshfl.readings.fleet import Fleet
from meshfl.report.progress import ProgressDisplay
from meshfl.stop_signals import catch_stop_signals, handle_stop_signals

POLL_INTERVAL_SECONDS = 0.05
# Faults that are aimed at a phase need a quicker reaction.
FAULT_POLL_INTERVAL_SECONDS = 0.005


@dataclass(frozen=True)
class RunOptions:
    # None runs until SIGINT or SIGTERM.
    rounds: int | None = None
    churn_per_hour: float = 0.0
    replay_steps: int = 0
    capture_directory: Path | None = None
    faults: FaultSchedule | None = None
    # Resolves the random targets of `faults`.
    seed: int = 0

    def build_node_arguments(self) -> Sequence[str]:
        values = {
            "--churn": self.churn_per_hour,
            "--replay": self.replay_steps,
            "--capture": self.capture_directory and self.capture_directory.resolve(),
        }
        return [f"{option}={value}" for option, value in values.items() if value]


def preload_nodes(
    plan: StatePlan, options: RunOptions
) -> AbstractContextManager[PreloadedProcesses]:
    """Preload the nodes of a new state directory, at most one per core."""
    node_options = [
        *build_fleet_arguments(plan.fleet, plan.settings),
        *options.build_node_arguments(),
    ]
    commands = {}
    process_count = min(plan.node_count, count_available_cores()) if plan.is_new else 0
    for name in map(format_node_name, range(process_count)):
        config_path = str(plan.state_directory.absolute() / name / CONFIG_FILE)
        arguments = build_arguments(config_path, node_options)
        commands[name] = build_command(arguments, fault_control=options.faults is not None)
    return preload_processes(commands)


def provision_nodes(plan: StatePlan, preloaded: PreloadedProcesses) -> None:
    """Create the state. Meanwhile the `preloaded` nodes prepare the readings of their devices."""
    fleet_directory = str(plan.fleet.path.resolve())

    def request_preparations(device_ids: list[str], node_ranges: dict[int, range]) -> None:
        for node, indexes in node_ranges.items():
            if node >= len(preloaded.processes):
                break
            devices = dict(zip(indexes, device_ids[indexes.start : indexes.stop], strict=True))
            request = ReadingRequest(fleet_directory, plan.settings, devices)
            preloaded.request_preparation(format_node_name(node), request)

    # As an exception, a signal removes the partial state and ends the preloaded processes.
    with handle_stop_signals(lambda _: sys.exit(128 + signal.SIGINT)):
        plan.create_state(request_preparations)


def run_fleet(
    fleet: Fleet,
    state_directory: Path,
    options: RunOptions,
    on_poll: Callable[[LocalFleet], None] = lambda local_fleet: None,
    console: Console | None = None,
    preloaded_processes: PreloadedProcesses | None = None,
) -> LocalFleet:
    """Run the nodes of a provisioned state directory, and return them stopped."""
    has_faults = options.faults is not None
    arguments = options.build_node_arguments()
    local_fleet = LocalFleet(
        fleet,
        state_directory,
        arguments,
        fault_control=has_faults,
        preloaded_processes=preloaded_processes,
    )
    observer = local_fleet.observer
    with ExitStack() as stack:
        driver = None
        if options.faults is not None:
            driver = FaultDriver(local_fleet, options.faults, options.seed)
            stack.callback(driver.close)
        stop_signals = stack.enter_context(catch_stop_signals())
        display = stack.enter_context(ProgressDisplay(observer, options.rounds, console))
        stack.enter_context(local_fleet)
        stall_reporter = StallReporter(
            local_fleet, display, awaits_readings=not options.rounds or options.replay_steps > 0
        )
        while not stop_signals:
            try:
                local_fleet.poll_nodes()
            except MeshflError:
                # Ctrl-C also reaches the nodes, and ends those that are still starting.
                if not stop_signals:
                    raise
            on_poll(local_fleet)
            if options.rounds is not None and observer.has_finished_round(options.rounds):
                break
            if driver is not None:
                driver.apply_due_actions()
            has_pending_faults = driver is not None and not driver.injector.is_finished
            if not (has_pending_faults or local_fleet.has_running_nodes() or stop_signals):
                raise MeshflError("all nodes have ended; run the same command again to resume")
            display.refresh(local_fleet.elapsed_seconds)
            stall_reporter.report_stall()
            time.sleep(FAULT_POLL_INTERVAL_SECONDS if has_pending_faults else POLL_INTERVAL_SECONDS)
        local_fleet.request_stop()
        # While the nodes stop, cache the labels for the summary, which reports an invalid file.
        with suppress(MeshflError, OSError):
            fleet.load_labels()
    return local_fleet


def run_to_last_round(fleet: Fleet, state_directory: Path, options: RunOptions) -> LocalFleet:
    """Like `run_fleet`, but raise KeyboardInterrupt if a signal precedes `options.rounds`."""
    local_fleet = run_fleet(fleet, state_directory, options)
    if options.rounds and not local_fleet.observer.has_finished_round(options.rounds):
        raise KeyboardInterrupt
    return local_fleet


def check_outcome(local_fleet: LocalFleet) -> None:
    """Raise MeshflError if a node failed or a device halted during the run."""
    halts = [f"devices halted on {reason}" for reason in local_fleet.observer.halt_reasons]
    if problems := [*local_fleet.failures, *halts]:
        raise MeshflError("\n".join(dict.fromkeys(problems)))
