"""The workload on which other federated learning systems are compared, as a meshfl Workload.

Federated averaging of a float32 perceptron 32-32-4 (ReLU, mean squared error). Each device has
2,048 samples of one linear function, and takes 16 SGD steps of 64 samples per round. Training and
encoding use the product's kernel and update codec. Run this file to time those two alone.
"""

import argparse
import time
from collections.abc import Sequence
from functools import partial

import numpy as np
from threadpoolctl import threadpool_limits

from meshfl.learning import network
from meshfl.learning.aggregation import ModelAggregation
from meshfl.learning.model import FederatedModel, flatten_parameters
from meshfl.learning.optimizers import Sgd
from meshfl.learning.signature import compute_signatures
from meshfl.learning.training import retain_heap
from meshfl.protocol.settings import DeviceSpec, FleetSettings
from meshfl.readings.series import SeriesBatch

INPUT_COUNT, UNIT_COUNT, OUTPUT_COUNT = 32, 32, 4
MINIBATCH_SIZE = 64
MINIBATCH_COUNT = 2048 // MINIBATCH_SIZE
STEP_COUNT = 16
LEARNING_RATE = 0.01
TARGET_WEIGHTS = (
    np.random.default_rng(2**32)
    .normal(0, INPUT_COUNT**-0.5, (OUTPUT_COUNT, INPUT_COUNT))
    .astype(np.float32)
)


class PeerModel(FederatedModel):
    max_update_norm = 100.0

    def create_parameters(self):
        generator = np.random.default_rng(2**32 + 1)
        hidden = 0.18 * generator.standard_normal((UNIT_COUNT, INPUT_COUNT), np.float32)
        return {
            # The padding is the column of biases.
            "hidden": np.pad(hidden, [(0, 0), (0, 1)]),
            "output": 0.18 * generator.standard_normal((OUTPUT_COUNT, UNIT_COUNT), np.float32),
            "skip": np.zeros((OUTPUT_COUNT, 1), np.float32),
        }


def create_samples(device: int) -> np.ndarray:
    """Return [minibatch, row, sample]. The rows are the inputs, the constant 1 and the targets."""
    shape = (MINIBATCH_COUNT, INPUT_COUNT, MINIBATCH_SIZE)
    inputs = np.random.default_rng(device).standard_normal(shape, np.float32)
    return np.concatenate([inputs, np.ones_like(inputs[:, :1]), TARGET_WEIGHTS @ inputs], axis=1)


class PeerWorkload:
    """Pass this class as a node's `workload_factory`. All devices form one cluster."""

    batch_size = 128
    # Devices per kernel call: half as many take 5% longer, for NumPy's overhead.
    kernel_batch_size = 64

    def __init__(self, settings: FleetSettings, specs: Sequence[DeviceSpec]) -> None:
        self.aggregation = ModelAggregation(PeerModel(settings))
        self._positions = {spec.index: position for position, spec in enumerate(specs)}
        self._samples = np.empty((len(specs), *create_samples(0).shape), np.float32)
        for device, position in self._positions.items():
            self._samples[position] = create_samples(device)
        retain_heap(len(specs))
        constant_load = SeriesBatch(np.ones((1, 672), np.float32), 0, 900, "UTC")
        (self._signature,) = compute_signatures(constant_load, settings.seed)

    def compute_signatures(self, devices):
        return [self._signature] * len(devices)

    def compute_updates(self, devices, model, round_number, member_count=1):
        parameters = self.aggregation.decode_model(model)
        size = len(flatten_parameters(parameters))
        first = (round_number - 1) * STEP_COUNT % MINIBATCH_COUNT
        updates = []
        for start in range(0, len(devices), self.kernel_batch_size):
            members = devices[start : start + self.kernel_batch_size]
            deltas = network.train_deltas(
                parameters,
                np.zeros((len(members), size), np.float32),
                self._iterate_minibatches(members, range(first, first + STEP_COUNT)),
                lambda errors: errors + errors,
                partial(Sgd, LEARNING_RATE),
            )
            updates += self.aggregation.encode_updates(deltas)
        return updates

    def refine_updates(self, devices, model, round_number, gossip_step, updates):
        return updates

    def score_models(self, devices, models):
        inputs, targets = next(self._iterate_minibatches(devices, range(1)))
        losses = []
        for parameters in map(self.aggregation.decode_model, models):
            outputs = network.compute_outputs(parameters, inputs)
            losses.append(np.square(outputs - targets).mean(axis=(1, 2)).tolist())
        return list(zip(*losses, strict=True)) or [()] * len(devices)

    def take_changed_devices(self):
        return ()

    def _iterate_minibatches(self, devices, minibatch_indexes):
        rows = MINIBATCH_COUNT * np.array([self._positions[device] for device in devices])
        minibatches = self._samples.reshape(-1, *self._samples.shape[2:])
        samples = None
        for index in minibatch_indexes:
            # In its default mode, `take` would copy through a temporary array.
            samples = minibatches.take(rows + index, axis=0, out=samples, mode="clip")
            yield samples[:, :-OUTPUT_COUNT], samples[:, -OUTPUT_COUNT:]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--devices", type=int, default=1250)
    parser.add_argument("--rounds", type=int, default=10)
    arguments = parser.parse_args()
    devices = np.random.default_rng(0).permutation(arguments.devices).tolist()
    specs = [DeviceSpec(index, str(index), (), index) for index in sorted(devices)]
    workload = PeerWorkload(FleetSettings(fleet_id="peer"), specs)
    model = None
    threadpool_limits(1)
    for round_number in range(1, arguments.rounds + 1):
        start = time.process_time()
        updates = workload.compute_updates(devices, model, round_number)
        trained = time.process_time()
        total = workload.aggregation.merge_updates(updates)
        merged = time.process_time()
        model = workload.aggregation.build_candidate(model, total)
        loss = np.mean(workload.score_models(devices[:32], [model]))
        print(
            f"round {round_number}: loss {loss:.4f}, "
            f"update {len(updates[0])} bytes, microseconds per device: "
            f"train and encode {(trained - start) / len(devices) * 1e6:.1f}, "
            f"decode and add {(merged - trained) / len(devices) * 1e6:.1f}"
        )


if __name__ == "__main__":
    main()
