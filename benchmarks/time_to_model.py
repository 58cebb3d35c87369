"""Time to model of a generated fleet on real nodes of this machine, with default settings.

The time runs from the first node's start until 99% of connected devices serve a saved model whose
own held-out error is within 3% of the central per-group reference for the
fleet and within 10% for every true group. Accuracy is evaluated after the run.
Exits 1 if that accuracy is not reached, the run stalls, or the histories do not prove the promises.
"""

import argparse
import math
import sys
import tempfile
from contextlib import nullcontext
from pathlib import Path
from typing import Any
from unittest import mock

import numpy as np

sys.path.insert(0, str(Path(__file__).parents[1]))

from benchmarks.runtime.node_probes import ForecastProbe, ResourceSampler, draw_uniform_targets
from benchmarks.time_breakdown import phases, traced_node
from meshfl.admin.settings import get_run_defaults, parse_assignments
from meshfl.checker.files import read_history
from meshfl.checker.verify import verify_histories
from meshfl.errors import MeshflError
from meshfl.faults.schedule import Crash, FaultSchedule, Pause
from meshfl.launcher.local_fleet import LocalFleet
from meshfl.launcher.state import count_available_cores, plan_state
from meshfl.launcher.supervisor import RunOptions, check_outcome, run_fleet
from meshfl.node.config import read_node_list
from meshfl.report.regional_observer import Observer
from meshfl.report.summary import build_summary, format_summary, write_json_report
from meshfl.report.time_to_model import DEFAULT_SAMPLE_SIZE, measure_time_to_model
from meshfl.synthetic.generator import generate_fleet

FAULT_TYPES = {"kill": Crash, "freeze": Pause}
# From the previous round's decision to the fault: about a third of a round, while devices train.
FAULT_DELAY_SECONDS_PER_HOSTED_DEVICE = 0.00016
# The node then returns, or a cluster with most of its members there would never finish the round.
FAULT_DURATION_SECONDS = 30.0


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--devices", type=int, required=True)
    parser.add_argument("--nodes", type=int, required=True)
    parser.add_argument("--region-size", type=int, help="default: one log")
    parser.add_argument("--days", type=int, default=28)
    parser.add_argument("--scenario", default="regional")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--parquet", action="store_true", help="start from readings.parquet")
    parser.add_argument("--churn", type=float, default=0.05, help="fraction per hour")
    parser.add_argument("--rounds", type=int, default=6, help="rounds to run and to time")
    parser.add_argument("--set", action="append", metavar="NAME=VALUE", help="a fleet setting")
    parser.add_argument("--fault", choices=FAULT_TYPES, help="ends one node in the last round")
    parser.add_argument("--fault-target", choices=("random", "proposer"), default="random")
    parser.add_argument("--sample", type=int, default=DEFAULT_SAMPLE_SIZE, help="evaluated devices")
    parser.add_argument("--output", type=Path, help="new directory that keeps the run's files")
    parser.add_argument("--trace", action="store_true", help="print where the nodes' time goes")
    arguments = parser.parse_args()
    if arguments.trace and (arguments.region_size or arguments.rounds < 2):
        parser.error("--trace needs one log, and --rounds of at least 2")
    if min(arguments.devices, arguments.nodes, arguments.rounds, arguments.sample) < 1:
        parser.error("--devices, --nodes, --rounds and --sample must be at least 1")
    if arguments.fault and arguments.rounds < 2:
        parser.error("--fault needs --rounds of at least 2")
    if arguments.output is not None and (arguments.output / "state").exists():
        parser.error(f"{arguments.output} holds an earlier run; choose another --output")
    return arguments


def log_step(text: str) -> None:
    print(text, file=sys.stderr, flush=True)


def plan_fault(arguments: argparse.Namespace) -> FaultSchedule | None:
    if arguments.fault is None:
        return None
    fault = FAULT_TYPES[arguments.fault](
        targets=(arguments.fault_target,),
        at_round=arguments.rounds - 1,
        delay_seconds=FAULT_DELAY_SECONDS_PER_HOSTED_DEVICE * arguments.devices / arguments.nodes,
        duration_seconds=FAULT_DURATION_SECONDS,
    )
    return FaultSchedule((fault,))


def build_traced_command(arguments: list[str], fault_control: bool) -> list[str]:
    options = ["--fault-control"] * fault_control
    return [sys.executable, "-P", traced_node.__file__, *arguments, *options]


def format_breakdown(local_fleet: LocalFleet) -> str:
    traces = [
        phases.NodeTrace(path.with_name(traced_node.TRACE_FILE).read_text(), read_history(path))
        for path in local_fleet.history_paths
    ]
    return phases.format_table(traces, min(trace.end_time for trace in traces))


def run_nodes(arguments: argparse.Namespace, directory: Path) -> tuple[LocalFleet, dict[str, Any]]:
    """Return the stopped nodes, and the figures measured on their processes."""
    log_step(f"Generating and provisioning {arguments.devices:,} devices (not timed)")
    fleet = generate_fleet(
        directory / "fleet",
        arguments.devices,
        days=arguments.days,
        seed=arguments.seed,
        scenario=arguments.scenario,
        write_readings=arguments.parquet,
    )
    state_directory = directory / "state"
    given = parse_assignments(arguments.set)
    defaults = get_run_defaults(arguments.rounds, needs_held_out_range=True)
    plan_state(
        fleet, state_directory, arguments.nodes, given, defaults, arguments.region_size
    ).create_state()
    sampler = ResourceSampler()
    probe = ForecastProbe(draw_uniform_targets(read_node_list(state_directory)))

    def measure_nodes(local_fleet: LocalFleet) -> None:
        sampler.sample_nodes(local_fleet)
        if local_fleet.observer.bootstrap_seconds is not None:
            probe.start_requests()
        if local_fleet.observer.has_finished_round(arguments.rounds):
            probe.stop_requests()

    options = RunOptions(
        arguments.rounds, arguments.churn, faults=plan_fault(arguments), seed=arguments.seed
    )
    tracing = mock.patch("meshfl.launcher.node_process.build_command", build_traced_command)
    with tracing if arguments.trace else nullcontext():
        local_fleet = run_fleet(fleet, state_directory, options, measure_nodes)
    latencies = probe.collect_latencies()
    percentiles = np.percentile(latencies or [math.nan], [50, 99, 100], method="higher")
    return local_fleet, {
        "core_count": count_available_cores(),
        "memory_bytes_per_device": sampler.peak_resident_bytes / arguments.devices,
        "cpu_seconds_per_device_round": sampler.get_cpu_seconds_per_round() / arguments.devices,
        "forecast_milliseconds": dict(
            zip(("p50", "p99", "max"), (1000 * percentiles).tolist(), strict=True)
        )
        | {"count": len(latencies), "failure_count": latencies.count(math.inf)},
    }


def format_measurements(summary: dict[str, Any]) -> str:
    wave_format = (
        "Wave {}: p50 {p50:.3f} s, p99 {p99:.3f} s, {count} waves, {timeout_count} timed out"
    )
    forecast_format = (
        "Forecast during training: p50 {p50:.1f} ms, p99 {p99:.1f} ms, max {max:.1f} ms, "
        "{count:,} requests, {failure_count} failed"
    )
    return "\n".join(
        [
            *(wave_format.format(kind, **wave) for kind, wave in summary["wave_seconds"].items()),
            f"Nodes: {summary['node_count']} on {summary['core_count']} cores",
            f"Memory per device: {summary['memory_bytes_per_device'] / 1000:.1f} kB (peak RSS)",
            f"CPU per device-round: {summary['cpu_seconds_per_device_round'] * 1e6:.0f} us",
            forecast_format.format(**summary["forecast_milliseconds"]),
        ]
    )


def format_timeline(observer: Observer) -> str:
    """Return the start and the end of each wave of most devices, and each round's duration."""
    waves = ", ".join(
        f"{wave.kind} {seconds - wave.duration_seconds:.2f}-{seconds:.2f}"
        for seconds, wave in observer.waves
        if 2 * wave.tree_size > observer.device_count and len(observer.list_regions()) == 1
    )
    rounds = ", ".join(f"{r.duration_seconds:.2f}" for r in observer.rounds)
    return f"Timeline (s): {waves}\nRounds (s): {rounds}"


def run_benchmark(arguments: argparse.Namespace, directory: Path) -> int:
    local_fleet, measurements = run_nodes(arguments, directory)
    check_outcome(local_fleet)
    observer, fleet = local_fleet.observer, local_fleet.fleet
    summary = build_summary(observer, fleet, local_fleet.settings) | measurements
    print(format_summary(summary), format_measurements(summary), sep="\n", flush=True)
    print(format_timeline(observer), flush=True)
    verdict = verify_histories(local_fleet.history_paths)
    print(verdict.format_text(), flush=True)
    log_step("Training the reference and evaluating each round (not timed)")
    result = measure_time_to_model(
        observer,
        fleet,
        local_fleet.settings,
        local_fleet.build_model_reader(),
        max_devices=arguments.sample,
    )
    summary |= {"verdict": verdict, "time_to_model": result}
    write_json_report(directory / "report.json", summary)
    print(result.format_text())
    if arguments.trace:
        print(format_breakdown(local_fleet))
    is_stalled = summary["unfinished_round_count"] > 0
    return 0 if verdict.is_mostly_proven and result.seconds is not None and not is_stalled else 1


def main() -> None:
    arguments = parse_arguments()
    with tempfile.TemporaryDirectory(prefix="meshfl-benchmark-") as temporary_directory:
        try:
            sys.exit(run_benchmark(arguments, arguments.output or Path(temporary_directory)))
        except MeshflError as error:
            sys.exit(f"error: {error}")


if __name__ == "__main__":
    main()
