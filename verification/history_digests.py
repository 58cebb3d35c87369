"""Prints a digest of the history of each of a fixed set of fault campaign cases.

A refactoring changes no digest: run this on both commits, and compare the outputs with diff.
"""

import argparse
import hashlib
import os
from concurrent.futures import ProcessPoolExecutor

from msgspec import json

from meshfl.simulator.campaign import draw_case, run_case

# By aggregation mode and whether the links are radio links, the share of --count that is run.
CASE_SHARES = {
    ("shared-tree", False): 1.0,
    ("shared-tree", True): 0.25,
    ("cluster-parents", False): 0.125,
    ("cluster-parents", True): 0.05,
    ("cluster-aggregators", False): 0.25,
    ("cluster-aggregators", True): 0.1,
}


def describe_case(mode, on_radio, seed):
    simulation = draw_case(seed, on_radio=on_radio, aggregation_mode=mode).build_simulation()
    result = run_case(simulation)
    digest = hashlib.sha256(json.Encoder().encode_lines(simulation.entries)).hexdigest()[:16]
    links = "radio" if on_radio else "stream"
    rules = [rule for rule, _ in result.failures]
    return f"{mode} {links} {seed}: {len(simulation.entries)} entries, {digest}, failures {rules}"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--count", type=int, default=80)
    parser.add_argument("--workers", type=int, default=os.cpu_count())
    arguments = parser.parse_args()
    cases = [
        (*variant, seed)
        for variant, share in CASE_SHARES.items()
        for seed in range(round(share * arguments.count))
    ]
    with ProcessPoolExecutor(arguments.workers) as executor:
        print(*executor.map(describe_case, *zip(*cases, strict=True)), sep="\n")


if __name__ == "__main__":
    main()
