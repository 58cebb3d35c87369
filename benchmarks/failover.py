"""Time from the death of machines to the next saved version, from a run's histories.

    python benchmarks/failover.py results

A node died if its history ends with devices still running; its last entry gives the time, which can
only overstate the delay. Only versions that were proposed after that time count.
"""

import argparse
from concurrent.futures import ProcessPoolExecutor
from itertools import pairwise
from pathlib import Path

from meshfl.checker.files import HISTORY_PATTERNS, find_files, read_history
from meshfl.protocol.history import Entry, Propose, Save, Start, Stop, Traffic

# Deaths closer together than this are one event.
EVENT_SECONDS = 5.0


def read_milestones(path: Path) -> tuple[list[Entry], Entry | None]:
    """Return a history's proposals and saves, and its last entry if the node died."""
    milestones, last_entry, running = [], None, set()
    for entry in read_history(path):
        if isinstance(entry.event, Propose | Save):
            milestones.append(entry)
        elif isinstance(entry.event, Start):
            running.update(entry.devices)
        elif isinstance(entry.event, Stop):
            running.difference_update(entry.devices)
        if not isinstance(entry.event, Traffic):
            last_entry = entry
    return milestones, last_entry if running else None


def group_deaths(last_entries: list[Entry]) -> list[list[Entry]]:
    groups: list[list[Entry]] = []
    for entry in sorted(last_entries, key=lambda entry: entry.time):
        if not groups or entry.time - groups[-1][-1].time > EVENT_SECONDS:
            groups.append([])
        groups[-1].append(entry)
    return groups


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("paths", type=Path, nargs="+", help="histories, archives or directories")
    paths = find_files(parser.parse_args().paths, *HISTORY_PATTERNS)
    with ProcessPoolExecutor() as pool:
        results = list(pool.map(read_milestones, paths))
    entries = sorted((entry for part, _ in results for entry in part), key=lambda e: e.time)
    saves = [entry for entry in entries if isinstance(entry.event, Save)]
    proposal_times = {e.event.epoch: e.time for e in entries[::-1] if isinstance(e.event, Propose)}
    for deaths in group_deaths([last_entry for _, last_entry in results if last_entry]):
        start_time, end_time = deaths[0].time, deaths[-1].time
        proposers = [entry.node for entry in entries if entry.time <= start_time][-1:]
        role = ", the proposer's included" if {d.node for d in deaths} & set(proposers) else ""
        later = [
            save.time for save in saves if proposal_times.get(save.event.version, 0) > end_time
        ]
        delay = f"{later[0] - start_time:.1f} s" if later else "never"
        print(f"{len(deaths)} of {len(results)} nodes died{role}. Next saved version: {delay}")
    gaps = [later.time - earlier.time for earlier, later in pairwise(saves)]
    print(f"Longest time between two saved versions: {max(gaps, default=0):.1f} s")


if __name__ == "__main__":
    main()
