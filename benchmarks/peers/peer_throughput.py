"""Device-rounds per second on the peer workload, on real nodes with TLS and fsync.

    taskset -c 0-7 python benchmarks/peers/peer_throughput.py --devices 10000 --nodes 8

A round counts once 99% of the devices serve it. The run fails unless every device trained in
every timed round and the histories prove the promises.
"""

import argparse
import multiprocessing
import os
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[2]))

from benchmarks.peers.peer_workload import PeerWorkload
from meshfl.admin.settings import parse_assignments
from meshfl.checker.verify import verify_histories
from meshfl.launcher.history_tail import HistoryTail
from meshfl.launcher.state import plan_state
from meshfl.node.config import read_node_list
from meshfl.node.process import NodeOptions, WorkloadFactory, run_node
from meshfl.protocol.history import Train
from meshfl.report.observer import RunObserver
from meshfl.synthetic.generator import generate_fleet

WARM_UP_ROUND_COUNT = 3


def run_benchmark(
    arguments: argparse.Namespace, directory: Path, workload_factory: WorkloadFactory
) -> int:
    fleet = generate_fleet(directory / "fleet", arguments.devices, seed=arguments.seed)
    given = parse_assignments(arguments.set)
    values = {"round_interval_seconds": 0, "training_sample_size": 0} | given
    plan_state(fleet, directory / "state", arguments.nodes, values).create_state()
    entries = read_node_list(directory / "state")
    paths = [directory / f"{entry.name}.jsonl" for entry in entries]
    tails = list(map(HistoryTail, paths))
    processes = [
        multiprocessing.get_context("spawn").Process(
            target=run_node,
            args=(NodeOptions(Path(entry.config), history_path=path), workload_factory),
            daemon=True,
        )
        for entry, path in zip(entries, paths, strict=True)
    ]
    observer = RunObserver(fleet.device_ids, fleet.links, start_time=time.time())
    trained_counts: Counter[int] = Counter()
    for process in processes:
        process.start()
    last_round = WARM_UP_ROUND_COUNT + arguments.rounds
    while not observer.has_finished_round(last_round):
        if not all(process.is_alive() for process in processes):
            sys.exit("error: a node ended early")
        time.sleep(0.5)
        new_entries = [entry for tail in tails for entry in tail.read_entries()]
        for entry in sorted(new_entries, key=lambda entry: entry.time):
            observer.add_entry(entry)
            if isinstance(entry.event, Train):
                trained_counts[entry.event.epoch] += len(entry.devices)
    for process in processes:
        process.terminate()
    for process in processes:
        process.join()
    verdict = verify_histories(paths)
    print(verdict.format_text())
    times = {served.round: served.elapsed_seconds for served in observer.rounds}
    seconds = times[last_round] - times[WARM_UP_ROUND_COUNT]
    count = sum(trained_counts[epoch] for epoch in range(WARM_UP_ROUND_COUNT + 1, last_round + 1))
    print(f"{count:,} device-rounds in {seconds:.2f} s: {count / seconds:.0f} device-rounds/s")
    return 0 if verdict.passed and count == arguments.devices * arguments.rounds else 1


def main(workload_factory: WorkloadFactory = PeerWorkload) -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--devices", type=int, default=10_000)
    parser.add_argument("--nodes", type=int, default=8)
    parser.add_argument("--rounds", type=int, default=20, help="timed rounds")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--set", action="append", metavar="NAME=VALUE", help="a fleet setting")
    arguments = parser.parse_args()
    os.environ["OPENBLAS_NUM_THREADS"] = "1"
    with tempfile.TemporaryDirectory(prefix="meshfl-benchmark-") as directory:
        sys.exit(run_benchmark(arguments, Path(directory), workload_factory))


if __name__ == "__main__":
    main()
