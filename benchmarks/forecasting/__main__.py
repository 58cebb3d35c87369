"""Scores served forecasts on the meters of any fleet, with and without injected events.

    python -m benchmarks.forecasting build SUITE FLEET --seed 1 [--sum-meters 3 100]
    python -m benchmarks.forecasting run SUITE... --name cluster --parts clean events oracle
    python -m benchmarks.forecasting run SUITE... --name fallback --rounds 0
    python -m benchmarks.forecasting run SUITE... --name new --parameters FILE --horizons day
    python -m benchmarks.forecasting report SUITE... --names cluster fallback new

The oracle knows each event, and has the first run's forecasts of the load without it. To compare
releases, run this package with each release's interpreter.
"""

import argparse
import time
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import product
from pathlib import Path

import numpy as np
from threadpoolctl import threadpool_limits

from benchmarks.forecasting.forecasters import create_network_forecaster, create_served_forecaster
from benchmarks.forecasting.meters import read_meters
from benchmarks.forecasting.scores import report_clean, report_events
from benchmarks.forecasting.suites import draw_suite, read_suite, write_forecasts, write_suite

BATCH_SIZE = 96


def parse_slice(text: str) -> slice:
    return slice(*(int(part) if part else None for part in text.split(":")))


def build_suite(arguments: argparse.Namespace) -> None:
    meters = read_meters(arguments.fleet, arguments.rows)
    if arguments.sum_meters:
        meters = meters.draw_sums(*arguments.sum_meters, np.random.default_rng(arguments.seed))
    suite = draw_suite(meters, arguments.episodes, arguments.clean_origins, arguments.seed)
    write_suite(arguments.suite, suite)


def run_suite(arguments: argparse.Namespace, job: tuple[str, Path]) -> None:
    threadpool_limits(1)
    horizon, directory = job
    suite = read_suite(directory)
    options = {"horizon": suite.count_leads(horizon)}
    if arguments.parameters:
        forecast = create_network_forecaster(suite.meters, arguments.parameters, **options)
    else:
        options |= {"model": arguments.model} if arguments.model else {}
        forecast = create_served_forecaster(suite.meters, arguments.rounds, **options)
    for part in arguments.parts:
        histories, start_time = suite.list_histories(part), time.process_time()
        starts = range(0, len(histories), BATCH_SIZE)
        forecasts = np.concatenate([forecast(histories[i : i + BATCH_SIZE]) for i in starts])
        write_forecasts(directory, arguments.name, part, horizon, forecasts)
        milliseconds = 1000 * (time.process_time() - start_time) / len(histories)
        print(f"{directory.name}, {part}, {horizon}: {milliseconds:.2f} ms per origin", flush=True)


def run_suites(arguments: argparse.Namespace) -> None:
    jobs = product(reversed(arguments.horizons), arguments.suites)
    with ProcessPoolExecutor(arguments.workers) as executor:
        list(executor.map(partial(run_suite, arguments), jobs))


def report_suites(arguments: argparse.Namespace) -> None:
    if "clean" in arguments.parts:
        report_clean(arguments.suites, arguments.names, arguments.horizons)
    if "events" in arguments.parts:
        report_events(arguments.suites, arguments.names, arguments.names[0], arguments.horizons)


def main() -> None:
    formatter = argparse.RawDescriptionHelpFormatter
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=formatter)
    commands = parser.add_subparsers(required=True)
    build, run, report = map(commands.add_parser, ("build", "run", "report"))
    build.set_defaults(command=build_suite)
    build.add_argument("suite", type=Path)
    build.add_argument("fleet", type=Path)
    build.add_argument("--rows", type=parse_slice, default=":", help="a slice, such as 1::2")
    build.add_argument("--sum-meters", type=int, nargs=2, metavar=("MIN", "MAX"))
    build.add_argument("--episodes", type=int, default=20, help="per kind of event")
    build.add_argument("--clean-origins", type=int, default=4000)
    build.add_argument("--seed", type=int, default=0)
    parts = ["clean", "events", "oracle"]
    for command in (run, report):
        command.add_argument("suites", type=Path, nargs="+")
        command.add_argument("--horizons", nargs="+", default=["4", "day"])
        command.add_argument("--parts", nargs="+", choices=parts, default=parts[:2])
    run.set_defaults(command=run_suites)
    run.add_argument("--name", required=True)
    run.add_argument("--model", help="default: the fleets' default model")
    run.add_argument("--rounds", type=int, default=40, help="0 gives the local fallback")
    run.add_argument("--parameters", type=Path, help="run the network with this file, untrained")
    run.add_argument("--workers", type=int, default=1)
    report.set_defaults(command=report_suites)
    report.add_argument("--names", nargs="+", required=True)
    arguments = parser.parse_args()
    arguments.command(arguments)


if __name__ == "__main__":
    main()
