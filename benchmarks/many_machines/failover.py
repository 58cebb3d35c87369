"""Time from each fault of `run_machine.py --faults` until every cluster has saved a version.

Only versions that were first proposed after the fault began count. Exits 1 if a cluster saves
nothing after the end of a fault.
"""

import argparse
import sys
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from benchmarks.many_machines.run_machine import FAULT_SECONDS, list_fault_times
from meshfl.checker.files import HISTORY_PATTERNS, find_files, read_history
from meshfl.protocol.history import Propose, Save


def read_milestones(path):
    return [entry for entry in read_history(path) if isinstance(entry.event, Propose | Save)]


def measure_recovery(entries, start_time):
    """Return a description, and whether every cluster that remains has saved a new version."""
    proposals = [entry for entry in entries if isinstance(entry.event, Propose)]
    earlier = [entry for entry in proposals if entry.time <= start_time]
    old_epochs, first_saves = {entry.event.epoch for entry in earlier}, {}
    for entry in (entry for entry in entries if entry.time > start_time):
        if isinstance(entry.event, Save) and entry.event.version not in old_epochs:
            first_saves.setdefault(entry.event.cluster_id, entry)
    if not (earlier and first_saves):
        return "never", False
    first = next(iter(first_saves.values()))
    text = f"{first.time - start_time:.1f} s"
    text += " (new proposer)" if first.node != earlier[-1].node else ""
    before, last = ({h.cluster_id for h in e.event.heads} for e in (earlier[-1], proposals[-1]))
    if stalled_ids := (before & last) - first_saves.keys():
        return f"{text}, never in {', '.join(sorted(stalled_ids))}", False
    end_time = max((first_saves[key].time for key in before & last), default=first.time)
    return f"{text}, {end_time - start_time:.1f} s in every cluster", True


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("results", type=Path, help="holds the archives of all machines")
    parser.add_argument("first_fault_time", type=float, help="--start-time plus --seconds")
    arguments = parser.parse_args()
    with ProcessPoolExecutor() as pool:
        parts = pool.map(read_milestones, find_files([arguments.results], *HISTORY_PATTERNS))
        entries = sorted((entry for part in parts for entry in part), key=lambda e: e.time)
    is_stalled = False
    for start_time, name in list_fault_times(arguments.first_fault_time):
        from_start, _ = measure_recovery(entries, start_time)
        from_end, has_recovered = measure_recovery(entries, start_time + FAULT_SECONDS)
        print(f"{name}: next saved version after {from_start}; after its end, {from_end}")
        is_stalled |= not has_recovered
    sys.exit(int(is_stalled))


if __name__ == "__main__":
    main()
