"""Measure the gaps between saved versions while one real node fails or is slow.

    python benchmarks/runtime/version_gaps.py
    python benchmarks/runtime/version_gaps.py --meshfl OLD/bin/meshfl --meshfl NEW/bin/meshfl \\
        --repeats 3

Rounds run back to back, with 5% churn and Zipf-distributed forecasts and readings. Each fault
starts at a random phase of a round. A ratio is the longest gap of any cluster that has a majority
without the faulty node, over the mean gap of the fault-free rounds just before. `dependent` is
that of the other clusters. Exits 1 if the histories violate a promise.
"""

import argparse
import json
import shutil
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from collections import Counter, defaultdict
from contextlib import closing, suppress
from itertools import pairwise
from pathlib import Path
from random import Random

sys.path.insert(0, str(Path(__file__).parents[2]))

from benchmarks.many_machines.load import LoadGenerator, call_api
from meshfl.checker.verify import verify_histories

FAULTS = ("none", "kill", "crash-loop", "slow", "slow-proposer", "kill-proposer")
CHURN_PER_HOUR = 0.05
REQUESTS_PER_SECOND = 40
# Even, since the default model alternates between a short and a long round.
NORMAL_EPOCH_COUNT = 4
# A trial includes this many epochs after the node's devices train again.
RECOVERY_EPOCH_COUNT = 2
# A slow node runs for SLOW_RUN_SECONDS of every second.
SLOW_RUN_SECONDS = 0.1
CRASH_INTERVAL_SECONDS = (2, 4)
# With churn, some devices of a node are always stopped or recovering.
READY_SHARE = 0.9
TIMEOUT_SECONDS = 120


class LocalNodes:
    """Uses only the command line, HTTP and the histories, so that it runs any release."""

    def __init__(self, meshfl, fleet_directory, state_directory, node_count):
        options = ["--state", state_directory, "--nodes", str(node_count), "--round-interval", "0"]
        subprocess.run([meshfl, "init", fleet_directory, *options], check=True, capture_output=True)
        entries = json.loads((state_directory / "nodes.json").read_text())
        self.api_urls = [entry["api_url"] for entry in entries]
        self.history_paths = [
            state_directory / f"node-{n}/history.jsonl" for n in range(node_count)
        ]
        self.processes = {}
        # By cluster and version.
        self.save_times = defaultdict(dict)
        self.epoch_times = {}
        self.proposer = 0
        self._meshfl = meshfl
        self._history_offsets = Counter()

    def start_node(self, node):
        path = self.history_paths[node]
        path.touch()
        command = [self._meshfl, "node", path.with_name("node.toml"), "--history", path]
        with path.with_name("log").open("ab") as log:
            command += ["--churn", str(CHURN_PER_HOUR)]
            self.processes[node] = subprocess.Popen(command, stdout=log, stderr=log)

    def kill_node(self, node):
        self.processes[node].kill()
        self.processes[node].wait()

    def close(self):
        for node in self.processes:
            self.kill_node(node)

    def get_groups(self, node):
        return json.loads(call_api("/v1/summary", api_url=self.api_urls[node]))["groups"]

    def list_independent_clusters(self, absent_node):
        """Return the clusters that keep a majority without `absent_node`, in spite of churn."""
        margins = Counter()
        for node in self.processes:
            for group in self.get_groups(node):
                weight = -1 if node == absent_node else 1 - 2 * CHURN_PER_HOUR
                margins[group["cluster_id"]] += weight * group["device_count"]
        return {cluster_id for cluster_id in +margins if cluster_id}

    def wait_for_epochs(self, count):
        self._read_histories()
        expected_count = len(self.epoch_times) + count
        self._wait_until(lambda: len(self.epoch_times) >= expected_count, 0.05)

    def wait_until_recovered(self, node):
        self._wait_until(lambda: self._is_ready(node), 0.5)
        self.wait_for_epochs(RECOVERY_EPOCH_COUNT)

    def _is_ready(self, node):
        counts = Counter()
        with suppress(OSError):
            for group in self.get_groups(node):
                is_current = (group["epoch"] or 0) >= sorted(self.epoch_times)[-2]
                counts[is_current and group["state"] == "training"] += group["device_count"]
        return counts[True] > READY_SHARE * counts.total()

    def _wait_until(self, condition, interval_seconds):
        deadline = time.time() + TIMEOUT_SECONDS
        while not condition():
            if time.time() > deadline:
                raise TimeoutError(f"the fleet made no progress for {TIMEOUT_SECONDS} s")
            time.sleep(interval_seconds)
            self._read_histories()

    def _read_histories(self):
        for node, path in enumerate(self.history_paths):
            with path.open("rb") as file:
                file.seek(self._history_offsets[node])
                text = file.read().rpartition(b"\n")[0]
            self._history_offsets[node] += len(text)
            for line in text.splitlines():
                if b'"type":"save"' in line and line.endswith(b"}}"):
                    self._add_save(node, json.loads(line))

    def _add_save(self, node, entry):
        version = entry["event"]["version"]
        self.save_times[entry["event"]["cluster_id"]].setdefault(version, entry["time"])
        self.epoch_times.setdefault(version, entry["time"])
        if version == max(self.epoch_times):
            self.proposer = node


def inject_fault(nodes, fault, node, duration_seconds, random):
    """Return the name and the start time of each phase."""
    phases = [(fault, time.time())]
    end_time = time.time() + duration_seconds
    if fault.startswith("kill"):
        nodes.kill_node(node)
        nodes.wait_for_epochs(3)
        phases.append((fault.replace("kill", "return"), time.time()))
        nodes.start_node(node)
    while fault == "crash-loop" and time.time() < end_time:
        nodes.kill_node(node)
        nodes.start_node(node)
        time.sleep(random.uniform(*CRASH_INTERVAL_SECONDS))
    while fault.startswith("slow") and time.time() < end_time:
        nodes.processes[node].send_signal(signal.SIGSTOP)
        time.sleep(1 - SLOW_RUN_SECONDS)
        nodes.processes[node].send_signal(signal.SIGCONT)
        time.sleep(SLOW_RUN_SECONDS)
    return phases


def find_longest_gap(nodes, cluster_ids, start_time, end_time):
    """Return the longest gap that ends in the interval. A gap that is open at its end counts."""
    gaps = [0.0]
    for cluster_id in cluster_ids:
        times = sorted(t for t in nodes.save_times[cluster_id].values() if t < end_time)
        gaps += [end - start for start, end in pairwise([*times, end_time]) if end > start_time]
    return max(gaps)


def run_trial(nodes, fault, duration_seconds, random):
    nodes.wait_for_epochs(NORMAL_EPOCH_COUNT - RECOVERY_EPOCH_COUNT)
    times = sorted(nodes.epoch_times.values())
    normal_seconds = (times[-1] - times[-1 - NORMAL_EPOCH_COUNT]) / NORMAL_EPOCH_COUNT
    others = [node for node in nodes.processes if node != nodes.proposer]
    node = nodes.proposer if fault.endswith("proposer") else random.choice(others)
    cluster_ids = nodes.list_independent_clusters(None)
    independent_ids = nodes.list_independent_clusters(node)
    time.sleep(random.random() * normal_seconds)
    phases = inject_fault(nodes, fault, node, duration_seconds, random)
    nodes.wait_until_recovered(node)
    phases.append(("end", time.time()))
    # A repartition may have ended a chain.
    cluster_ids &= nodes.list_independent_clusters(None)
    for (name, start_time), (_, end_time) in pairwise(phases):
        gap_seconds, dependent_seconds = (
            find_longest_gap(nodes, selected_ids, start_time, end_time)
            for selected_ids in (cluster_ids & independent_ids, cluster_ids - independent_ids)
        )
        yield {
            "fault": name,
            "node": node,
            "start_time": round(start_time, 2),
            "normal_seconds": round(normal_seconds, 2),
            "gap_seconds": round(gap_seconds, 2),
            "ratio": round(gap_seconds / normal_seconds, 2),
            "dependent": round(dependent_seconds / normal_seconds, 2),
        }


def run_fleet(meshfl, directory, arguments, seed):
    """Return the rows of all trials, and whether the histories keep the promises."""
    random, rows, state_directory = Random(seed), [], directory / "state"
    shutil.rmtree(state_directory, ignore_errors=True)
    with closing(
        LocalNodes(meshfl, directory / "fleet", state_directory, arguments.nodes)
    ) as nodes:
        for node in range(arguments.nodes):
            nodes.start_node(node)
        generators = [
            LoadGenerator(node, arguments.nodes, seed, url, REQUESTS_PER_SECOND / arguments.nodes)
            for node, url in enumerate(nodes.api_urls)
        ]
        for generator in generators:
            generator.start()
        nodes.wait_for_epochs(arguments.warm_up_epochs)
        for fault in arguments.faults * arguments.trials:
            for row in run_trial(nodes, fault, arguments.fault_seconds, random):
                print(json.dumps(row), flush=True)
                rows.append(row)
        for generator in generators:
            generator.should_stop.set()
    counts = sum((g.summarize_requests()["request_counts"] for g in generators), Counter())
    verdict = verify_histories(nodes.history_paths)
    print(json.dumps(counts), verdict.format_text(), sep="\n", flush=True)
    return rows, verdict.is_mostly_proven


def print_summary(meshfl, rows):
    print(meshfl)
    for fault in dict.fromkeys(row["fault"] for row in rows):
        ratios, gaps, normals = (
            [row[key] for row in rows if row["fault"] == fault]
            for key in ("ratio", "gap_seconds", "normal_seconds")
        )
        print(
            f"  {fault}: ratio {statistics.median(ratios):.1f} at the median and {max(ratios):.1f} "
            f"at worst of {len(ratios)}; gap {statistics.median(gaps):.1f} and {max(gaps):.1f} s; "
            f"normal gap {statistics.median(normals):.1f} s"
        )


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--meshfl", action="append", help="executables to run alternately")
    parser.add_argument("--devices", type=int, default=20_000)
    parser.add_argument("--nodes", type=int, default=5)
    parser.add_argument("--scenario", default="regional")
    parser.add_argument("--faults", nargs="+", choices=FAULTS, default=list(FAULTS))
    parser.add_argument("--trials", type=int, default=20, help="of each fault, in each fleet")
    parser.add_argument("--repeats", type=int, default=1, help="fleets per executable")
    parser.add_argument("--fault-seconds", type=float, default=12)
    parser.add_argument("--warm-up-epochs", type=int, default=10)
    parser.add_argument("--seed", type=int, default=3)
    parser.add_argument("--output-directory", type=Path, help="new; keeps the last fleet's files")
    arguments = parser.parse_args()
    executables = arguments.meshfl or [str(Path(sys.executable).with_name("meshfl"))]
    results, has_passed = defaultdict(list), True
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with tempfile.TemporaryDirectory() as temporary_directory:
        directory = arguments.output_directory or Path(temporary_directory, "run")
        directory.mkdir(parents=True)
        options = [f"--{key}={vars(arguments)[key]}" for key in ("devices", "scenario", "seed")]
        subprocess.run([executables[0], "generate", directory / "fleet", *options], check=True)
        for seed in range(arguments.seed, arguments.seed + arguments.repeats):
            for meshfl in executables:
                rows, is_verified = run_fleet(meshfl, directory, arguments, seed)
                results[meshfl] += rows
                has_passed &= is_verified
    for meshfl, rows in results.items():
        print_summary(meshfl, rows)
    sys.exit(0 if has_passed else 1)


if __name__ == "__main__":
    main()
