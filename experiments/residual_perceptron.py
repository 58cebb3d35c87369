"""Compares the linear residual layer with a perceptron on the same features.

The layer takes Newton steps, and the perceptron one Adam step per round on the summed gradient.
Both are shared by the whole fleet. The output is the held-out error over that without either.
"""

import argparse
import sys
from pathlib import Path
from unittest.mock import patch

import numpy as np
from threadpoolctl import threadpool_limits

sys.path.insert(0, str(Path(__file__).parents[1]))

from benchmarks.forecast_accuracy import TRAIN_FRACTION, load_workload, train_round
from meshfl.learning import layer_samples, network, regression
from meshfl.learning.model import flatten_parameters, unflatten_parameters
from meshfl.learning.optimizers import Adam
from meshfl.learning.window import WINDOW_STEPS, build_window, draw_private_noise, slice_batch
from meshfl.readings.fleet import open_fleet
from meshfl.report.batch_evaluation import load_forecaster

UNIT_COUNT = 16
# The runs of origins lie after this share of their window, so that the later ones are held out.
MIN_PAST_FRACTION = 0.7


def collect_samples(forecaster, series, stop: int):
    """Return features [1, feature, sample], errors in units [1, 1, sample] and their weights."""
    model, batch = forecaster.model, slice_batch(series, slice(None), stop - WINDOW_STEPS, stop)
    window = build_window(batch, model.settings.horizon, is_training=True)
    noise = draw_private_noise(window.loads, layer_samples.NOISE_COUNT)
    with patch.object(layer_samples, "MIN_PAST_FRACTION", MIN_PAST_FRACTION):
        runs = [
            layer_samples.replay_runs(model, forecaster.parameters, window, row, noise[row])
            for row in np.flatnonzero(window.loads.any(axis=1))
        ]
    features, errors, shares, _ = map(np.concatenate, zip(*filter(None, runs), strict=True))
    return features.reshape(1, errors.size, -1).mT, errors.reshape(1, 1, -1), shares.reshape(1, -1)


def train_layer(features, errors, shares, round_count: int):
    weights = np.zeros((1, 1, features.shape[1]), np.float32)
    for _ in range(round_count):
        sums = regression.compute_newton_statistics(features, errors - weights @ features, shares)
        weights += regression.RELAXATION * regression.solve_step(*sums, 0.01)
    return lambda inputs: weights @ inputs


def train_perceptron(features, errors, shares, round_count: int):
    def append_constant(inputs):
        return np.concatenate([inputs, np.ones_like(inputs[:, :1])], axis=1)

    size, random = features.shape[1] + 1, np.random.default_rng(0)
    initial = {
        "hidden": np.float32(random.normal(0, size**-0.5, (UNIT_COUNT, size))),
        "output": np.zeros((1, UNIT_COUNT), np.float32),
        "skip": np.zeros((1, size), np.float32),
    }
    start = flatten_parameters(initial)
    (deltas,) = network.train_deltas(
        initial,
        0 * start[None],
        [(append_constant(features), errors)] * round_count,
        lambda remaining: np.sign(remaining) * shares,
        lambda: Adam(0.03),
    )
    parameters = unflatten_parameters(start + deltas, initial)
    return lambda inputs: network.compute_outputs(parameters, append_constant(inputs))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("fleet", metavar="FLEET")
    fleet = open_fleet(parser.parse_args().fleet)
    threadpool_limits(1)
    (settings, workload), rows = load_workload(fleet), range(len(fleet.device_ids))
    model = train_round(workload, rows, train_round(workload, rows, None, 1), 2)
    forecaster, series = load_forecaster(settings, "c1", model), fleet.load_series(rows)
    training = collect_samples(forecaster, series, fleet.get_train_step_count(TRAIN_FRACTION))
    features, errors, shares = collect_samples(forecaster, series, fleet.step_count)
    for train, round_count in [(train_layer, 3), (train_perceptron, 12), (train_perceptron, 40)]:
        remaining = errors - train(*training, round_count)(features)
        ratio = (np.abs(remaining) * shares).sum() / (np.abs(errors) * shares).sum()
        print(f"{train.__name__}, {round_count} rounds: {ratio:.3f}")


if __name__ == "__main__":
    main()
