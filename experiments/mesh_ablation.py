"""Run field cases with one rule of the mesh layer disabled. See journal/mesh-rules.md.

python -m experiments.mesh_ablation --seeds 4 none reversals
"""

import argparse
import multiprocessing
import sys
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack
from dataclasses import replace
from pathlib import Path
from statistics import mean
from unittest.mock import patch

sys.path.insert(0, str(Path(__file__).parents[1]))

from benchmarks.radio_field import run
from benchmarks.radio_field.cases import Case
from meshfl.mesh.link_quality import HOP_COST
from meshfl.protocol.history import Candidate, Propose

NEVER = 1 << 30


def ignore_call(*_):
    pass


# For each rule, the attributes under meshfl that disable it.
RULES = {
    "none": {},
    "link-costs": {"mesh.link_quality.LinkQuality.compute_cost": lambda *_: HOP_COST},
    "parent-samples": {"mesh.field_tree.FieldTree._sample_parent": ignore_call},
    "better-parents": {"mesh.reparenting.Reparenting.improve_parent": ignore_call},
    "parent-probes": {"mesh.monitor.LinkMonitor._probe_parent": ignore_call},
    "child-probes": {"mesh.monitor.LinkMonitor._probe_silent": ignore_call},
    "absent-search": {"mesh.contact.NeighborContact.search_absent": ignore_call},
    "orphan-probes": {"mesh.neighbors.Neighbors.list_down": lambda *_: []},
    "fan-out": {"mesh.repair.CANDIDATE_BATCH_SIZE": 1},
    "reversals": {"mesh.reparenting.REVERSAL_SIZE_FACTOR": NEVER},
    "load-limit": {"mesh.load.MAX_LOAD": NEVER},
    "holds": {"mesh.runner.AWAITED_UPDATE_SHARE": 1, "mesh.runner.AWAITED_VOTE_SHARE": 1},
    "early-retries": {"mesh.link._EARLY_RETRY_MARGIN": NEVER},
    "short-intervals": {"mesh.cadence.SHORT_INTERVAL_SHARE": 1},
}
CASES = {
    "feeders": Case("feeders", 200, intervals=3),
    # About 35 hops high.
    "line": Case("line", 200, conditions=("churn",), intervals=3),
    "flapping": Case("regional", 100, 1, ("churn",), 3, "wisun-150-flapping"),
    "storm": Case("streets", 120, 1, ("restarts", "storm"), intervals=6),
}
# Each is the mean over the seeds.
COLUMNS = {
    "lagging_device_count": "{:.1f} over 3 rounds behind",
    "saved_share": "saved {:.1%}",
    "update_share": "updates {:.1%}",
    "time_to_model_seconds": "model {:.0f} s",
    "median_round_seconds": "round {:.0f} s",
    "max_round_seconds": "longest {:.0f} s",
    "mean_kilobytes": "mean {:.1f} kB",
    "busiest_ratio": "busiest {:.1f} times",
}


def run_without_rule(rule, case):
    with ExitStack() as stack:
        for name, value in RULES[rule].items():
            stack.enter_context(patch(f"meshfl.{name}", value))
        verify = stack.enter_context(patch.object(run, "verify_entries", wraps=run.verify_entries))
        result = run.run_case(case)
    events = [entry.event for entry in verify.call_args.args[0] if entry.time > case.start_time]
    update_count = sum(event.update_count for event in events if isinstance(event, Candidate))
    proposal_count = sum(isinstance(event, Propose) for event in events)
    return result | {"update_share": update_count / max(1, proposal_count) / case.devices}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("rules", nargs="*", help=f"default: {' '.join(RULES)}")
    parser.add_argument("--cases", nargs="+", choices=CASES, default=CASES)
    parser.add_argument("--seeds", type=int, default=6)
    parser.add_argument("--jobs", type=int, default=4)
    arguments = parser.parse_args()
    with ProcessPoolExecutor(arguments.jobs, multiprocessing.get_context("spawn")) as executor:
        groups = {
            f"{name} without {rule}": [
                executor.submit(run_without_rule, rule, replace(CASES[name], seed=seed))
                for seed in range(1, arguments.seeds + 1)
            ]
            for name in arguments.cases
            for rule in arguments.rules or RULES
        }
        for name, futures in groups.items():
            results = [future.result() for future in futures]
            cells = [text.format(mean(r[key] for r in results)) for key, text in COLUMNS.items()]
            print(f"{name}: {', '.join(cells)}", flush=True)


if __name__ == "__main__":
    main()
