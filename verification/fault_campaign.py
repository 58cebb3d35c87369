"""Run seeded fault schedules in the simulator, and check every promise and liveness in each.

python verification/fault_campaign.py --count 20000
python verification/fault_campaign.py --radio --min-devices 2000
python verification/fault_campaign.py --seed 17 --history case.jsonl
"""

import argparse
import logging
import os
import sys
import time
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from typing import get_args

import numpy as np
from msgspec import json
from threadpoolctl import threadpool_limits

from meshfl.faults.schedule import Outage, get_target_groups
from meshfl.protocol.settings import AggregationMode
from meshfl.simulator import region_campaign
from meshfl.simulator.campaign import draw_case, run_case, run_seed
from meshfl.simulator.light_fleet import compute_signature_pool

PROGRESS_INTERVAL = 1000


def get_case_options(arguments):
    return {
        "beyond_model": arguments.beyond_model,
        "min_device_count": arguments.min_devices,
        "on_radio": arguments.radio,
        "aggregation_mode": arguments.aggregation_mode,
        "partial_drift_share": arguments.partial_drift,
        "late_signature_share": arguments.late_signatures,
    }


def explain_seed(arguments):
    case = draw_case(arguments.seed, **get_case_options(arguments))
    simulation = case.build_simulation()
    result = run_case(simulation)
    print(case.fleet, case.options.profile, sep="\n")
    for start_time, fault in result.started_faults:
        print(f"{start_time:9.3f} s  {fault}")
    print(f"{result.faults_end_time:9.3f} s  faults end; the run ends at {simulation.time:.3f} s")
    if region_campaign.has_regions(arguments.seed) and not arguments.beyond_model:
        regions = region_campaign.build_region_simulation(case.fleet, case.options)
        result.failures += region_campaign.run_regions(regions)
        print("With regions:", *regions.injector.started_faults, sep="\n  ")
    for rule, description in result.failures:
        print(f"FAILED {rule}: {description}")
    if arguments.history:
        arguments.history.write_bytes(json.Encoder().encode_lines(simulation.entries))
    return not result.failures


def format_counts(counter):
    return ", ".join(f"{key} {count:,}" for key, count in counter.most_common())


def print_coverage(results):
    counts = defaultdict(Counter)
    for fault in (fault for result in results for _, fault in result.started_faults):
        counts["kind"][fault.__struct_config__.tag] += 1
        counts["phase"][fault.at_phase or "any"] += 1
        targets = {target for group in get_target_groups(fault) for target in group}
        counts["target"].update(target for target in targets if isinstance(target, str))
        if isinstance(fault, Outage):
            counts["disk"][fault.disk] += 1
    for name, counter in counts.items():
        print(f"Faults by {name}:", format_counts(counter))
    recovery = np.percentile([result.recovery_seconds for result in results], [50, 99, 100])
    print("Recovery (simulated): p50 {:.1f} s, p99 {:.1f} s, max {:.1f} s".format(*recovery))
    slowest = sorted(results, key=lambda result: -result.recovery_seconds)[:5]
    print("Slowest recoveries: seeds", *(result.seed for result in slowest))
    for name, field in (("proposers", "rival_count"), ("records", "rival_record_count")):
        counter = Counter(f"{getattr(result, field)}:" for result in results)
        print(f"Schedules by the most {name} for one epoch:", format_counts(counter))
    print(f"Saved versions checked: {sum(result.saved_version_count for result in results):,}")


def print_unpromised_outcomes(results):
    outcomes = defaultdict(Counter)
    for result in results:
        case = draw_case(result.seed, beyond_model=True)
        outages = (fault for fault in case.options.faults.faults if isinstance(fault, Outage))
        damaged_count = sum(isinstance(outage.targets[0], int) for outage in outages)
        if case.has_reachable_evidence():
            group = "An intact disk is always reachable"
        else:
            comparison = "at least" if 4 * damaged_count >= 3 * case.fleet.node_count else "under"
            group = f"Otherwise, {comparison} three quarters of the disks replaced at once"
        outcomes[group].update(["schedules", *result.unpromised_rules])
    for group, counter in sorted(outcomes.items()):
        print(f"{group}:", format_counts(counter))


def run_campaign(arguments):
    start_time = time.monotonic()
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.count)
    results, failed_seeds = [], defaultdict(list)
    # Device errors appear in the results; --seed prints their tracebacks.
    logging.disable()
    compute_signature_pool()
    with ProcessPoolExecutor(arguments.workers) as executor:
        for result in executor.map(partial(run_seed, **get_case_options(arguments)), seeds):
            results.append(result)
            for rule, description in result.failures:
                if rule not in failed_seeds:
                    print(f"seed {result.seed}: {rule}: {description}", flush=True)
                failed_seeds[rule].append(result.seed)
            if len(results) % PROGRESS_INTERVAL == 0:
                print(f"{len(results):,} of {len(seeds):,} schedules", file=sys.stderr)
    print_coverage(results)
    if arguments.beyond_model:
        print_unpromised_outcomes(results)
    for rule, rule_seeds in failed_seeds.items():
        print(f"{rule}: {len(rule_seeds)} failed, seeds", *rule_seeds[:50])
    failed_count = sum(bool(result.failures) for result in results)
    print(
        f"{len(results):,} schedules, {failed_count} failed, {time.monotonic() - start_time:.0f} s"
    )
    return not failed_count


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--count", type=int, default=200)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--workers", type=int, default=os.cpu_count())
    parser.add_argument("--beyond-model", action="store_true", help="add mass disk loss")
    parser.add_argument("--min-devices", type=int, default=0, help="enlarge smaller fleets")
    parser.add_argument(
        "--regions", action="store_true", help="add the run with regions to every seed"
    )
    parser.add_argument("--radio", action="store_true", help="use lossy field links")
    parser.add_argument(
        "--aggregation-mode", choices=get_args(AggregationMode), default="shared-tree"
    )
    parser.add_argument(
        "--partial-drift",
        type=float,
        default=0.0,
        help="put this share of the signatures between two groups; use --min-devices above 512",
    )
    parser.add_argument(
        "--late-signatures",
        type=float,
        default=0.0,
        help="give this share of the devices their signature only in a random epoch",
    )
    parser.add_argument("--seed", type=int, help="run and describe only this seed")
    parser.add_argument("--history", type=Path, help="with --seed: write the history here")
    arguments = parser.parse_args()
    threadpool_limits(1)
    if arguments.regions:
        region_campaign.SEED_STRIDE = 1
    passed = run_campaign(arguments) if arguments.seed is None else explain_seed(arguments)
    sys.exit(0 if passed else 1)


if __name__ == "__main__":
    main()
