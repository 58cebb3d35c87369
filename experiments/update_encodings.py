"""Trains with each encoding of updates. Every hop of a chain re-encodes its partial sum.

With error feedback, a device adds its rounding error of one round to its message of the next.
"""

import argparse
import sys
import timeit
from functools import partial
from pathlib import Path

import numpy as np

sys.path.insert(0, str(Path(__file__).parents[1]))

from benchmarks.forecasting.forecast_accuracy import list_served, load_workload
from meshfl.learning.codec import compact_update, decode_update, encode_updates
from meshfl.learning.mlp import MlpModel
from meshfl.readings.fleet import open_fleet
from meshfl.report.evaluation import evaluate_models, sample_devices


class Float32Mlp(MlpModel):
    quantize_updates = False


def round_to_integers(dtype, vector):
    unit = np.abs(vector).max() / np.iinfo(dtype).max
    return np.rint(vector / unit).astype(dtype) * unit


def round_to_24_bits(vector):
    (update,) = encode_updates(vector[None], quantize=False)
    return decode_update(compact_update(update))[1:]


# Bytes per value, round trip, and whether error feedback is used.
ENCODINGS = {
    "float32": (4, np.copy, False),
    "float24": (3, round_to_24_bits, False),
    "float16": (2, lambda vector: vector.astype(np.float16).astype(np.float32), False),
    "int16": (2, partial(round_to_integers, np.int16), False),
    "int8": (1, partial(round_to_integers, np.int8), False),
    "int8 with feedback": (1, partial(round_to_integers, np.int8), True),
}


def train_cluster(workload, rows, round_trip, has_feedback, round_count):
    model, residuals = None, {}
    for round_number in range(1, round_count + 1):
        total = 0
        updates = list(filter(None, workload.compute_updates(rows, model, round_number)))
        for hop, update in enumerate(updates):
            exact = total + decode_update(update)[1:] + residuals.get((hop, len(update)), 0)
            total = round_trip(exact)
            if has_feedback:
                residuals[hop, len(update)] = exact - total
        (encoded,) = encode_updates(total[None], quantize=False, weight=len(updates))
        model = workload.aggregation.build_candidate(model, encoded) or model
    return model, decode_update(updates[0])[1:]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("fleet", metavar="FLEET")
    fleet = open_fleet(parser.parse_args().fleet)
    groups = sample_devices(fleet, None).groups
    for model, round_count in [("experiments.update_encodings:Float32Mlp", 10), ("linear", 1)]:
        settings, workload = load_workload(fleet, model=model, gossip_steps=0)
        for name, (value_bytes, round_trip, has_feedback) in ENCODINGS.items():
            models = {}
            for group, rows in groups.items():
                models[group], vector = train_cluster(
                    workload, rows, round_trip, has_feedback, round_count
                )
            served = list_served(groups, models)
            error = evaluate_models(fleet, settings, served, baselines=False, serving=False).error
            microseconds = min(timeit.repeat(partial(round_trip, vector), number=100)) * 1e4
            print(
                f"{model}, {name}: error {error['cluster']:.5f}, "
                f"{value_bytes * len(vector)} bytes, round trip {microseconds:.1f} microseconds"
            )


if __name__ == "__main__":
    main()
