"""Run fleet_rounds.py with one mechanism of the tree changed. See journal/radio-rounds.md.

python experiments/radio_variants.py flat-tree --devices 2000 --degree 200 --intervals 0
"""

import argparse
import sys
from contextlib import ExitStack
from pathlib import Path
from unittest.mock import patch

sys.path.insert(0, str(Path(__file__).parents[1]))


from benchmarks.radio import fleet_rounds as radio
from benchmarks.radio_field.run import plan_without_uplinks

# The values of attributes under meshfl.
VARIANTS = {
    "no-uplinks": {"simulator.fleet_run.plan_placement": plan_without_uplinks},
    "flat-tree": {
        "admin.uplinks.MAX_LOAD": 50,
        "admin.uplinks.MAX_LEVEL_GROWTH": 5,
        "mesh.load.MAX_LOAD": 53,
    },
    "narrow-tree": {"admin.uplinks.MAX_LOAD": 16, "mesh.load.MAX_LOAD": 20},
    "unlimited-late-replies": {
        "mesh.waves.FORWARDED_LATE_RATIO": 1 << 30,
        "mesh.late_subtrees.FORWARDED_LATE_RATIO": 1 << 30,
    },
    "whole-surveys": {"device.tasks.collect.SURVEY_BATCH_COUNT": 1},
    "no-distances": {"rounds.member_distances.MIN_REPORTING_HEIGHT": 1 << 30},
    "unlimited-early-rounds": {"mesh.cadence.ROUND_DUTY_CYCLE": 1},
    "few-candidates": {"mesh.reparenting.CANDIDATE_BATCH_SIZE": 1},
    # See journal/large-radio-fleets.md.
    "immediate-pushes": {"rounds.models.MAX_DEFERRED_HEIGHT": -1},
    "no-commit-notices": {
        "device.wave_participant.WaveParticipant.spread_commit": lambda participant: None
    },
}


def main():
    parser = argparse.ArgumentParser(usage=__doc__)
    parser.add_argument("variant", choices=VARIANTS)
    arguments, sys.argv[1:] = parser.parse_known_args()
    with ExitStack() as stack:
        for name, value in VARIANTS[arguments.variant].items():
            stack.enter_context(patch(f"meshfl.{name}", value))
        # A worker process would import the unchanged constants.
        sys.argv += ["--workers", "1"]
        radio.main()


if __name__ == "__main__":
    main()
