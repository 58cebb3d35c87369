"""Prints the rounds, recoveries and requests of one run of run_machine.py, then its report.

The report evaluates the accuracy gate and verifies the histories. Exits 1 if that fails, a node
failed or has no results, an audit fails, or a cluster saved nothing in the period after a fault's
start or end.
Each region is measured by itself. Times are those of the worst region; counts are sums.
"""

import argparse
import json
import lzma
import os
import subprocess
import sys
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np

from benchmarks.many_machines import audits, gaps
from benchmarks.many_machines.schedule import POWER_LOSS_SHARES, RECOVERY_SECONDS, Fault
from benchmarks.time_breakdown import phases
from meshfl.checker.files import read_history
from meshfl.protocol.history import Entry, Provision
from meshfl.protocol.records import HOLDER_COUNT


class NodeHistory(NamedTuple):
    region_name: str
    milestones: list
    # For each fault, the node's members by cluster at its start.
    member_counts: list[Counter]
    trace: phases.NodeTrace
    device_ids: set[str]
    commit_counts: Counter


def read_side_file(archive_path, suffix):
    return lzma.decompress(archive_path.with_suffix(suffix).read_bytes())


def read_archive(fault_times, path):
    entries = msgspec.json.Decoder(Entry).decode_lines(read_side_file(path, ".milestones"))
    history = list(read_history(path))
    return NodeHistory(
        entries[0].event.get_region().name,
        [entry for entry in entries if isinstance(entry.event, gaps.MILESTONE_TYPES)],
        gaps.count_members(history, fault_times),
        phases.NodeTrace(read_side_file(path, ".trace").decode(), entries),
        {name for e in history if isinstance(e.event, Provision) for name in e.event.device_ids},
        audits.count_commits(history),
    )


def summarize_logs(logs):
    delays = [fault["delay_seconds"] for log in logs for fault in log["faults"]]
    return {
        "failed_node_count": sum(log["exit_code"] != 0 for log in logs),
        "missing_node_count": logs[0]["node_count"] - len(logs),
        "max_start_delay_seconds": max(log["start_delay_seconds"] for log in logs),
        "max_fault_delay_seconds": max(delays, default=0),
        "link_failures_before_faults": sum(log["link_failure_count"] or 0 for log in logs),
        "request_counts": sum((Counter(log["request_counts"]) for log in logs), Counter()),
        "max_forecast_seconds": max(log["max_forecast_seconds"] for log in logs),
    }


def merge_regions(results):
    """Merge the regions' dicts: the fewest rounds, the sums of counts, and otherwise maximums."""
    merged = {}
    for key in dict.fromkeys(key for result in results for key in result):
        values = [result[key] for result in results if key in result]
        if isinstance(values[0], dict):
            merged[key] = merge_regions(values)
        elif key == "round_count":
            merged[key] = min(values)
        else:
            merged[key] = sum(values) if key.endswith("_count") else max(values)
    return merged


class RegionRun:
    def __init__(self, histories, logs):
        """Both arguments are dicts by node index. `histories` holds only the region's nodes."""
        self.timeline = gaps.Timeline(e for h in histories.values() for e in h.milestones)
        self._histories = list(histories.values())
        self._logs = [logs[node] for node in histories]
        self._rows = rows = {node: row for row, node in enumerate(histories)}
        pairs = [(rows[n], rows[peer]) for n in rows for peer in logs[n]["peers"] if peer in rows]
        self._node_links = np.array(pairs, int).reshape(-1, 2)

    def measure_fault(self, index):
        entries = [log["faults"][index] for log in self._logs]
        absent_rows = {row for row, entry in enumerate(entries) if entry["is_absent"]}
        if entries[0]["period"][0] == "cut" and 2 * len(absent_rows) > len(entries):
            # Both sides of a cut run, and this region's majority is on the fleet's smaller one.
            absent_rows = set(range(len(entries))) - absent_rows
        fault = Fault(*entries[0]["period"], frozenset(absent_rows))
        member_counts = [history.member_counts[index] for history in self._histories]
        majority_ids = gaps.list_majority_clusters(
            member_counts, self._node_links, fault.nodes, HOLDER_COUNT
        )
        is_power_loss = fault.kind in POWER_LOSS_SHARES
        recovery_seconds = self._logs[0]["restart_seconds"] if is_power_loss else RECOVERY_SECONDS
        result = self.timeline.measure_fault(fault, majority_ids, recovery_seconds)
        proposer_row = self._rows[int(result.pop("proposers")[0].removeprefix("node-"))]
        if not majority_ids:
            del result["after_start"]
        return result | {
            "absent_node_count": len(absent_rows),
            "absent_proposer_count": int(proposer_row in absent_rows),
            "paused_region_count": int(not majority_ids),
        }


def audit_region(histories, logs):
    milestones = [entry for history in histories.values() for entry in history.milestones]
    device_nodes = {name: node for node, h in histories.items() for name in h.device_ids}
    commit_counts = Counter()
    for history in histories.values():
        commit_counts.update(history.commit_counts)
    return [
        audits.audit_member_counts(milestones, commit_counts, len(device_nodes)),
        audits.audit_disks(milestones, device_nodes, {node: logs[node] for node in histories}),
    ]


def print_gaps(archive_paths, logs):
    """Return whether the audits passed, and every cluster that could save after a fault did."""
    first_log = next(iter(logs.values()))
    fault_times = [fault["period"][1] for fault in first_log["faults"]]
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        histories = pool.map(partial(read_archive, fault_times), archive_paths.values())
        groups = defaultdict(dict)
        for node, history in zip(archive_paths, histories, strict=True):
            groups[history.region_name][node] = history
    regions = [RegionRun(group, logs) for group in groups.values()]
    rounds = [region.timeline.measure_rounds(first_log["churn_end_time"]) for region in regions]
    print(json.dumps({"region_count": len(regions)} | merge_regions(rounds)), flush=True)
    # With regions, the table is that of the one whose devices served last.
    trace_groups = ([history.trace for history in group.values()] for group in groups.values())
    traces = max(trace_groups, key=phases.get_serve_time)
    serve_seconds = phases.get_serve_time(traces) - min(trace.start_time for trace in traces)
    print(json.dumps({"first_serve_seconds": round(serve_seconds, 2)}))
    print(phases.format_table(traces, first_log["churn_end_time"]), flush=True)
    has_recovered = True
    for result in (result for group in groups.values() for result in audit_region(group, logs)):
        print(json.dumps(result), flush=True)
        has_recovered &= not result["error_count"]
    for index in range(len(fault_times)):
        result = merge_regions([region.measure_fault(index) for region in regions])
        print(json.dumps(result), flush=True)
        # Every other fault leaves most of the fleet connected.
        is_blackout = first_log["faults"][index]["period"][0] == "blackout"
        has_recovered &= is_blackout or result["paused_region_count"] < len(regions)
        for name in result.keys() & {"after_start", "after_end"}:
            has_recovered &= bool(np.isfinite(result[name]["seconds"]))
    return has_recovered


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("run_directory", type=Path, help="as given to prepare.sh")
    parser.add_argument("results", type=Path, nargs="+", help="searched for the machines' outputs")
    parser.add_argument("--no-report", action="store_true", help="omit it and its checks")
    arguments = parser.parse_args()
    run_directory = arguments.run_directory
    pattern = f"{run_directory.name}/node-*.xz"
    found = (path for directory in arguments.results for path in directory.rglob(pattern))
    paths = dict(sorted((int(path.stem.removeprefix("node-")), path) for path in found))
    if not paths:
        parser.error(f"no file matches {pattern}")
    logs = {node: json.loads(read_side_file(path, ".log")) for node, path in paths.items()}
    summary = summarize_logs(list(logs.values()))
    summary["max_archive_bytes"] = max(path.stat().st_size for path in paths.values())
    print(json.dumps(summary), flush=True)
    has_recovered = print_gaps(paths, logs)
    command = [sys.executable, "-m", "meshfl", "report", run_directory / "fleet", *paths.values()]
    command += ["--time-to-model", "--report", run_directory / "report.json"]
    has_failed = not arguments.no_report and subprocess.run(command).returncode
    has_failed = has_failed or not has_recovered
    sys.exit(int(bool(has_failed or summary["failed_node_count"] or summary["missing_node_count"])))


if __name__ == "__main__":
    main()
