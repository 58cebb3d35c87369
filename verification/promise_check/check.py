"""Checks a load client's record against each promise. Exits 0, 1 (violated) or 2 (incomplete).

python -m verification.promise_check.check RECORD LOG_DIRECTORY [--settling-seconds S]
"""

import argparse
import sys
from collections import Counter
from itertools import chain
from pathlib import Path

from verification.promise_check.availability import SETTLING_SECONDS, AvailabilityChecker
from verification.promise_check.durability import DurabilityChecker
from verification.promise_check.fault_log import read_events
from verification.promise_check.record import read_record
from verification.promise_check.results import Results
from verification.promise_check.safety import SafetyChecker


def check_record(exchanges, fault_events, settling_seconds=SETTLING_SECONDS):
    """Print the results and return them."""
    results = Results()
    safety = SafetyChecker(results)
    durability = DurabilityChecker(results, fault_events, safety)
    availability = AvailabilityChecker(results, fault_events, safety, settling_seconds)
    checkers = safety, durability, availability
    status_counts = Counter()
    for exchange in exchanges:
        status_counts[exchange.operation, exchange.status] += 1
        for checker in checkers:
            checker.add_exchange(exchange)
    for checker in checkers:
        checker.finish_checks()

    mover_count = sum(len(set(clusters.values())) > 1 for clusters in safety.memberships.values())
    saved_count = len({saved[:2] for saved in durability.saved_versions})
    print(f"{status_counts.total():,} requests, by status: {dict(sorted(status_counts.items()))}")
    print(f"Logged starts and phases: {dict(Counter(event.kind for event in fault_events))}")
    print(f"{len(safety.epochs):,} epochs, {saved_count:,} saved versions, {mover_count} movers")
    print("Seconds to catch up:", *(f"{s:.1f}" for s in availability.catch_up_seconds.values()))
    print(results.format_text())
    return results


def check_files(record_path, log_directory, settling_seconds=SETTLING_SECONDS):
    paths = [record_path, *log_directory.rglob("*.stored")]
    exchanges = chain.from_iterable(map(read_record, paths))
    return check_record(exchanges, read_events(log_directory), settling_seconds)


def main():
    parser = argparse.ArgumentParser(usage=__doc__)
    parser.add_argument("record_path", type=Path)
    parser.add_argument("log_directory", type=Path, help="holds fault logs and stored readings")
    parser.add_argument(
        "--settling-seconds", type=float, default=SETTLING_SECONDS, help="90 for field links"
    )
    sys.exit(check_files(**vars(parser.parse_args())).get_exit_code())


if __name__ == "__main__":
    main()
