"""Runs `meshfl simulate` with a rejected variant of the residual layer (journal/attention.md).

python experiments/layer_variants.py shared FLEET --rounds 40 --predictions predictions.parquet
python benchmarks/central_lightgbm.py FLEET predictions.parquet
"""

import argparse
import os
import sys
from contextlib import ExitStack
from unittest.mock import patch

import numpy as np

from meshfl.cli.main import main as run_command
from meshfl.learning.aggregation import ModelAggregation
from meshfl.learning.codec import RESIDUAL_TENSOR, encode_model
from meshfl.learning.shifts import Shift
from meshfl.rounds.selection import CandidateSet

# The share of the other clusters' mean layer that a cluster adopts in each exchange.
SHARED_FRACTION = 0.5


def blend_layers(aggregation, candidate, _update, donors):
    own, *others = map(aggregation.decode_model, [candidate, *donors])
    mean = np.mean([other[RESIDUAL_TENSOR] for other in others], axis=0)
    layer = own[RESIDUAL_TENSOR] + SHARED_FRACTION * (mean - own[RESIDUAL_TENSOR])
    return [encode_model({**own, RESIDUAL_TENSOR: layer})]


def build_blend_group(candidate_set, *arguments, build_group=CandidateSet.build_group):
    """Validation does not score the layer, so the blend replaces the candidate outright."""
    del candidate_set.candidates[:-1]
    return build_group(candidate_set, *arguments)


VARIANTS = {
    "shared": [
        patch.object(ModelAggregation, "build_blends", blend_layers),
        patch.object(CandidateSet, "build_group", build_blend_group),
    ],
    "untrained-attention": [patch("meshfl.learning.refined.HEAD_RELAXATION", 0)],
    "no-attention": [
        patch("meshfl.learning.refined.HEAD_RELAXATION", 0),
        patch("meshfl.learning.attention._DEFAULT_COEFFICIENT", 0),
    ],
    "unlimited-shifts": [patch.object(Shift, "limit_medians", lambda _, __, shifted: shifted)],
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("variant", choices=VARIANTS)
    parser.add_argument("options", nargs=argparse.REMAINDER, help="for meshfl simulate")
    arguments = parser.parse_args()
    # The patches apply to this process only.
    os.environ["LOKY_MAX_CPU_COUNT"] = "1"
    sys.argv[1:] = ["simulate", *arguments.options, "--workers", "1"]
    with ExitStack() as stack:
        for change in VARIANTS[arguments.variant]:
            stack.enter_context(change)
        run_command()


if __name__ == "__main__":
    main()
