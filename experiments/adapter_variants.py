"""Compares ways to train the analog network in a cluster (journal/cluster-training.md).

    python experiments/adapter_variants.py FLEET --horizon 4

The devices with an even index form one cluster. All designs take their steps on the same examples,
without the protocol. Held-out errors are relative to those of the shipped parameters.
"""

import argparse
import sys
from functools import partial
from itertools import cycle, islice
from pathlib import Path

import numpy as np
from threadpoolctl import threadpool_limits

sys.path.insert(0, str(Path(__file__).parents[1]))

from benchmarks.forecasting.forecast_accuracy import (
    TRAIN_FRACTION,
    find_grown_rows,
    load_workload,
    train_round,
)
from meshfl.learning.adaptation import basis, objectives
from meshfl.learning.adaptation.adapter import LAYER_NAMES, LayerBasis, join_bias
from meshfl.learning.adaptation.examples import ExampleSampler
from meshfl.learning.analog.examples import concatenate_examples, select_examples
from meshfl.learning.analog.loss import compute_gradients, compute_losses
from meshfl.learning.analog.network import LOWER, MEAN, MEDIAN, UPPER, apply_network
from meshfl.learning.analog.optimizer import orthogonalize_matrix
from meshfl.learning.analog.parameters import OUTPUT_LAYER, load_pretrained_parameters
from meshfl.learning.training import retain_heap
from meshfl.learning.window import WINDOW_STEPS, build_window, slice_batch
from meshfl.readings.fleet import open_fleet
from meshfl.report.batch_evaluation import load_forecaster

STEP_COUNT, CONTRIBUTOR_COUNT, TEST_COUNT = 13, 16, 250
SHIPPED = load_pretrained_parameters()


def draw_pools(fleet, horizon):
    """Return pairs of clean and event examples for training, and such pairs from held-out steps."""
    settings, workload = load_workload(fleet, horizon=horizon)
    split, model = fleet.get_train_step_count(TRAIN_FRACTION), None
    rows = sorted(set(range(0, len(fleet.device_ids), 2)) - find_grown_rows(fleet))
    for round_number in (1, 2, 3):
        model = train_round(workload, rows, model, round_number, len(rows))
    expert, series = load_forecaster(settings, "", model), fleet.load_series(rows)

    def draw_pair(seed, is_held_out):
        row, stop = seed % len(rows), fleet.step_count if is_held_out else split
        batch = slice_batch(series, slice(row, row + 1), split - WINDOW_STEPS, stop)
        window = build_window(batch, horizon, is_training=True)
        is_allowed = (np.arange(batch.values.shape[1]) >= min(split, WINDOW_STEPS)) == is_held_out
        sampler = ExampleSampler(expert, window, 0, seed)
        origins = sampler.draw_origins(is_allowed, objectives.CLEAN_EXAMPLE_COUNT)
        event_origins = sampler.draw_origins(is_allowed, 1).repeat(objectives.EVENT_EXAMPLE_COUNT)
        if len(origins) and window.loads.any():
            examples = concatenate_examples(list(sampler.iterate_clean_examples(origins)))
            yield examples, sampler.draw_event_examples(event_origins)

    counts = {False: 2 * STEP_COUNT * CONTRIBUTOR_COUNT, True: TEST_COUNT}
    return [[p for s in range(n) for p in draw_pair(s, is_test)] for is_test, n in counts.items()]


def add_changes(changes):
    """`changes` holds a matrix for some layers, with the bias as its last row."""
    parameters = dict(SHIPPED)
    for name, change in changes.items():
        parameters[name], bias = np.split(
            np.float32(join_bias(SHIPPED, name) + change), [len(SHIPPED[name])]
        )
        parameters |= {f"{name}_bias": row for row in bias}
    return parameters


def iterate_samples(pool, step_count, contributor_count, seed):
    order = cycle(np.random.default_rng(seed).permutation(len(pool)))
    for step in range(step_count):
        yield (1 + step / 8) ** -0.5, [pool[i] for i in islice(order, contributor_count)]


def train_subspace(layers, rate, samples, event_weight=objectives.EVENT_WEIGHT, transform=None):
    """Take normalized gradient steps on the coordinates of `layers`, as the product does."""
    changes = dict.fromkeys(layers, 0)
    for decay, pairs in samples:
        parameters, means = add_changes(changes), dict.fromkeys(layers, 0)
        for pair in pairs:
            for weight, examples in zip((1 - event_weight, event_weight), pair, strict=True):
                gradients = compute_gradients(parameters, examples)[1]
                cores = {
                    name: scales * (inputs.T @ join_bias(gradients, name) @ outputs)
                    for name, (inputs, outputs, scales) in layers.items()
                }
                norm = np.linalg.norm(np.concatenate(list(cores.values()), axis=None))
                norm = max(norm, objectives.CLIP_NORM)
                for name, core in cores.items():
                    means[name] += weight / norm / len(pairs) * core
        for name, (inputs, outputs, scales) in layers.items():
            step = transform(np.float32(means[name])) if transform else means[name]
            changes[name] -= rate * decay * inputs @ (scales * step) @ outputs.T
    return add_changes(changes)


def train_output_layer(rate, samples):
    """Take Newton steps, with the curvature from the two summed Kronecker factors."""
    change = 0
    for decay, pairs in samples:
        parameters, gradients = add_changes({"output": change}), []
        for examples in (examples for pair in pairs for examples in pair):
            for start in range(0, len(examples.targets), 4):
                minibatch = select_examples(examples, slice(start, start + 4))
                tensors = compute_gradients(parameters, minibatch, names=OUTPUT_LAYER)[1]
                gradient = join_bias(tensors, "output")
                gradients.append(gradient / (np.linalg.norm(gradient) + 1e-9))
        gradients = np.array(gradients)
        left, right = (
            np.linalg.inv(factor + 0.1 * np.eye(len(factor)) / len(factor))
            for factor in ((gradients @ gradients.mT).mean(0), (gradients.mT @ gradients).mean(0))
        )
        change -= rate * decay * left @ gradients.mean(0) @ right
    return add_changes({"output": change})


def build_singular_basis(rank):
    """Return the leading singular vectors of each shipped layer; all directions without `rank`."""
    layers = {}
    for name in LAYER_NAMES:
        inputs, _, outputs = np.linalg.svd(join_bias(SHIPPED, name))
        inputs, outputs = inputs[:, :rank], outputs[:rank].T
        layers[name] = LayerBasis(inputs, outputs, np.ones((inputs.shape[1], outputs.shape[1])))
    return layers


def measure_errors(parameters, pool):
    """Return the median's error, the loss on events, the mean's bias and the coverage."""
    forecasts = np.concatenate(
        [apply_network(parameters, c.inputs)[0] * c.inputs.scales[:, None, None] for c, _ in pool]
    )
    targets = np.concatenate([c.targets * c.inputs.scales[:, None] for c, _ in pool])
    forecasts, targets = forecasts[np.isfinite(targets)].T, targets[np.isfinite(targets)]
    return [
        np.abs(forecasts[MEDIAN] - targets).mean(),
        np.mean([compute_losses(parameters, events).mean() for _, events in pool]),
        forecasts[MEAN].sum() / targets.sum() - 1,
        np.mean((forecasts[LOWER] <= targets) & (targets <= forecasts[UPPER])),
    ]


def list_variants():
    """Return each design's training function, number of steps and contributors per step."""
    gradients = basis.sample_gradients(40)
    adapters = {
        size: partial(train_subspace, basis.compute_basis(gradients, size), 1)
        for size in (256, 1024, 4096)
    }
    whole_network = partial(
        train_subspace, build_singular_basis(None), 0.03, transform=orthogonalize_matrix
    )
    usual = STEP_COUNT, CONTRIBUTOR_COUNT
    return {
        "output layer, Newton steps": (partial(train_output_layer, 0.03), *usual),
        "rank 11 in the weights' singular vectors": (
            partial(train_subspace, build_singular_basis(11), 1),
            *usual,
        ),
        "whole network": (whole_network, *usual),
        "whole network, in the adapter's bytes": (whole_network, 1, CONTRIBUTOR_COUNT),
        **{f"adapter of {size}": (train, *usual) for size, train in adapters.items()},
        "adapter, no events": (partial(adapters[1024], event_weight=0), *usual),
        "adapter, twice the steps": (adapters[1024], 2 * STEP_COUNT, CONTRIBUTOR_COUNT),
        "adapter, twice the contributors": (adapters[1024], STEP_COUNT, 2 * CONTRIBUTOR_COUNT),
    }


def print_result(name, train, step_count, contributor_count, pools, base_errors):
    samples = (iterate_samples(pools[0], step_count, contributor_count, seed) for seed in (0, 1))
    error, loss, bias, coverage = np.mean([measure_errors(train(s), pools[1]) for s in samples], 0)
    print(
        f"  {name}: error {error / base_errors[0]:.3f}, loss on events "
        f"{loss / base_errors[1]:.3f}, bias {bias:+.1%}, coverage {coverage:.1%}",
        flush=True,
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("fleets", nargs="+", type=open_fleet, metavar="FLEET")
    parser.add_argument("--horizon", type=int, default=4)
    arguments = parser.parse_args()
    retain_heap(24)
    with threadpool_limits(1):
        variants = list_variants()
        for fleet in arguments.fleets:
            pools = draw_pools(fleet, arguments.horizon)
            base_errors = measure_errors(SHIPPED, pools[1])
            print(f"{fleet.path.name}: shipped bias {base_errors[2]:+.1%}")
            for name, variant in variants.items():
                print_result(name, *variant, pools, base_errors)


if __name__ == "__main__":
    main()
