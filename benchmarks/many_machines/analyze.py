"""Prints the rounds, recoveries and requests of one run of run_machine.py, then its report.

The report evaluates the accuracy gate and verifies the histories. Exits 1 if that fails, a node
failed or has no results, or a cluster saved nothing in the period after a fault's start or end.
"""

import argparse
import json
import subprocess
import sys
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

import numpy as np

from benchmarks.many_machines import gaps
from benchmarks.many_machines.schedule import Fault
from meshfl.checker.files import read_history


def read_archive(fault_times, path):
    entries = list(read_history(path))
    milestones = [entry for entry in entries if isinstance(entry.event, gaps.MILESTONE_TYPES)]
    return milestones, gaps.count_members(entries, fault_times)


def summarize_logs(logs):
    delays = [fault["delay_seconds"] for log in logs for fault in log["faults"]]
    return {
        "failed_node_count": sum(log["exit_code"] != 0 for log in logs),
        "max_start_delay_seconds": max(log["start_delay_seconds"] for log in logs),
        "max_fault_delay_seconds": max(delays, default=0),
        "link_failures_before_faults": sum(log["link_failure_count"] or 0 for log in logs),
        "request_counts": sum((Counter(log["request_counts"]) for log in logs), Counter()),
        "max_forecast_seconds": max(log["max_forecast_seconds"] for log in logs),
    }


def print_gaps(archive_paths, logs):
    """Return whether every cluster that could save after a fault did."""
    faults = [
        Fault(*rows[0]["period"], frozenset(n for n, row in enumerate(rows) if row["is_absent"]))
        for rows in zip(*(log["faults"] for log in logs), strict=True)
    ]
    with ProcessPoolExecutor() as pool:
        fault_times = [fault.start_time for fault in faults]
        parts = list(pool.map(partial(read_archive, fault_times), archive_paths.values()))
    timeline = gaps.Timeline(entry for milestones, _ in parts for entry in milestones)
    print(json.dumps(timeline.measure_rounds(logs[0]["churn_end_time"])), flush=True)
    rows = {node: row for row, node in enumerate(archive_paths)}
    node_links = np.array(
        [(row, rows[peer]) for row, log in enumerate(logs) for peer in log["peers"] if peer in rows]
    )
    has_recovered = True
    for index, fault in enumerate(faults):
        member_counts = [counts[index] for _, counts in parts]
        majority_ids = gaps.list_majority_clusters(member_counts, node_links, fault.nodes)
        result = timeline.measure_fault(fault, majority_ids)
        result["absent_node_count"] = len(fault.nodes)
        proposer_row = rows[int(result["proposers"][0].removeprefix("node-"))]
        result["is_proposer_absent"] = proposer_row in fault.nodes
        print(json.dumps(result), flush=True)
        for name in ("after_start", "after_end"):
            has_recovered &= bool(np.isfinite(result[name]["seconds"]))
    return has_recovered


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("run_directory", type=Path, help="as given to prepare.sh")
    parser.add_argument("results", type=Path, nargs="+", help="searched for the machines' outputs")
    arguments = parser.parse_args()
    run_directory = arguments.run_directory
    pattern = f"{run_directory.name}/node-*.xz"
    found = (path for directory in arguments.results for path in directory.rglob(pattern))
    paths = dict(sorted((int(path.stem.removeprefix("node-")), path) for path in found))
    if not paths:
        parser.error(f"no file matches {pattern}")
    logs = [json.loads(path.with_suffix(".json").read_text()) for path in paths.values()]
    summary = summarize_logs(logs) | {"missing_node_count": logs[0]["node_count"] - len(logs)}
    print(json.dumps(summary), flush=True)
    has_regions = bool(next(read_history(next(iter(paths.values())))).event.get_region().name)
    if has_regions and logs[0]["faults"]:
        parser.error("the analysis of faults needs one log; run regions with TRIALS of 0")
    has_recovered = has_regions or print_gaps(paths, logs)
    command = [sys.executable, "-m", "meshfl", "report", run_directory / "fleet", *paths.values()]
    command += ["--time-to-model", "--report", run_directory / "report.json"]
    has_failed = subprocess.run(command).returncode or not has_recovered
    sys.exit(int(bool(has_failed or summary["failed_node_count"] or summary["missing_node_count"])))


if __name__ == "__main__":
    main()
