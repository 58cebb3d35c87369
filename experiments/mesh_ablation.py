"""Run field cases with one rule of the mesh layer disabled. See journal/imperfect-radio.md.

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
from meshfl.protocol.history import Candidate, Propose

NEVER = 1 << 30


def ignore_call(*_):
    pass


# For each rule, the attributes under meshfl that disable it.
RULES = {
    "none": {},
    "link-costs": {"mesh.link_quality.RETRY_COST": 0, "mesh.link_quality.STALL_COST": 0},
    "wave-deadline": {"mesh.monitor.LinkMonitor._expect_wave": ignore_call},
    "reversals": {"mesh.reparenting.MAX_REVERSAL_COUNT": 0},
    "load-limit": {"mesh.load.MAX_LOAD": NEVER},
    "holds": {"mesh.runner.AWAITED_UPDATE_SHARE": 1, "mesh.runner.AWAITED_VOTE_SHARE": 1},
    "early-retries": {"mesh.link._LOSSY_TRANSMISSION_COUNT": 0},
    "hop-growth": {"mesh.runner.FIELD_HOP_GROWTH": 2},
}
CASES = {
    "feeders": Case("feeders", 300, conditions=("churn",), intervals=3),
    "line": Case("line", 300, conditions=("churn",), intervals=3),
    "storm": Case("regional", 300, 1, ("restarts", "storm"), intervals=5, link_profile="wisun-150"),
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
