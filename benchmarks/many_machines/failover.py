"""Time from each fault of `run_machine.py --faults` to the next saved version.

Only versions that were first proposed after the fault began count.
"""

import argparse
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from benchmarks.many_machines.run_machine import FAULT_SECONDS, list_fault_times
from meshfl.checker.files import HISTORY_PATTERNS, find_files, read_history
from meshfl.protocol.history import Propose, Save


def read_milestones(path):
    return [entry for entry in read_history(path) if isinstance(entry.event, Propose | Save)]


def describe_recovery(entries, start_time):
    proposals = [e for e in entries if isinstance(e.event, Propose) and e.time <= start_time]
    old_epochs = {entry.event.epoch for entry in proposals}
    for entry in entries:
        if isinstance(entry.event, Save) and entry.event.version not in old_epochs:
            is_new = not proposals or entry.node != proposals[-1].node
            return f"{entry.time - start_time:.1f} s" + (" (new proposer)" if is_new else "")
    return "never"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("results", type=Path, help="holds the archives of all machines")
    parser.add_argument("first_fault_time", type=float, help="--start-time plus --seconds")
    arguments = parser.parse_args()
    with ProcessPoolExecutor() as pool:
        parts = pool.map(read_milestones, find_files([arguments.results], *HISTORY_PATTERNS))
        entries = sorted((entry for part in parts for entry in part), key=lambda e: e.time)
    for start_time, name in list_fault_times(arguments.first_fault_time):
        print(
            f"{name}: next saved version after {describe_recovery(entries, start_time)}; "
            f"after its end, {describe_recovery(entries, start_time + FAULT_SECONDS)}"
        )


if __name__ == "__main__":
    main()
