"""One worker of pfl_throughput.py. Arguments: the device, worker and round counts."""

import os
import sys
import time
from functools import cache

import numpy as np
import torch
from pfl.aggregate.base import SumAggregator
from pfl.aggregate.simulate import SimulatedBackend
from pfl.algorithm import FederatedAveraging, NNAlgorithmParams
from pfl.callback.base import TrainingProcessCallback
from pfl.data.dataset import Dataset
from pfl.data.federated_dataset import FederatedDataset
from pfl.data.sampling import get_user_sampler
from pfl.hyperparam import NNEvalHyperParams, NNTrainHyperParams
from pfl.internal.ops import pytorch_ops
from pfl.internal.ops.selector import set_framework_module
from pfl.metrics import Metrics
from pfl.model.base import StatefulModel
from pfl.stats import MappedVectorStatistics

from benchmarks.peers import peer_workload as workload
from benchmarks.peers.peer_throughput import WARM_UP_ROUND_COUNT
from meshfl.protocol.settings import FleetSettings

DEVICE_COUNT, WORKER_COUNT, ROUND_COUNT = map(int, sys.argv[1:])
RANK = int(os.environ["PFL_WORKER_RANK"])


@cache
def load_dataset(device):
    return Dataset(workload.create_samples(device))


def compute_errors(layers, samples):
    """Return the inputs, the hidden activations and the output errors of one minibatch."""
    inputs, targets = samples[: -workload.OUTPUT_COUNT], samples[-workload.OUTPUT_COUNT :]
    activations = np.maximum(layers["hidden"] @ inputs, 0)
    return inputs, activations, layers["output"] @ activations + layers["skip"] - targets


class Perceptron(StatefulModel):
    def __init__(self):
        self.layers = workload.PeerModel(FleetSettings(fleet_id="peer")).create_parameters()

    def get_parameters(self, placeholders=None):
        return MappedVectorStatistics(self.layers)

    def set_parameters(self, statistics):
        self.layers = {name: statistics[name] for name in self.layers}

    def get_model_difference(self, other_parameters, clone=False):
        return MappedVectorStatistics(
            {
                name: torch.from_numpy(layer - other_parameters[name])
                for name, layer in self.layers.items()
            }
        )

    def apply_model_update(self, statistics):
        self.layers = {
            name: layer + np.asarray(statistics[name], np.float32)
            for name, layer in self.layers.items()
        }
        return self, Metrics()

    def evaluate(self, dataset, name_formatting_fn, eval_params=None):
        return Metrics()

    def save(self, dir_path):
        np.savez(f"{dir_path}/layers.npz", **self.layers)

    def load(self, dir_path):
        self.layers = dict(np.load(f"{dir_path}/layers.npz"))


class LocalSgd(FederatedAveraging):
    def train_one_user(self, initial_model_state, model, user_dataset, central_context):
        first = central_context.current_central_iteration * workload.STEP_COUNT
        first %= workload.MINIBATCH_COUNT
        layers = model.layers = {name: layer.copy() for name, layer in model.layers.items()}
        for samples in user_dataset.raw_data[first : first + workload.STEP_COUNT]:
            inputs, activations, gradient = compute_errors(layers, samples)
            gradient *= 2 * workload.LEARNING_RATE / gradient.size
            layers["hidden"] -= (layers["output"].T @ gradient * (activations > 0)) @ inputs.T
            layers["output"] -= gradient @ activations.T
            layers["skip"] -= gradient.sum(axis=1, keepdims=True)
        return model.get_model_difference(initial_model_state), Metrics()


class StaticCohorts(FederatedDataset):
    """pfl's own sampler seeds NumPy once per client on every worker."""

    def get_cohort(self, cohort_size):
        return ((load_dataset(i), i) for i in range(RANK, cohort_size, WORKER_COUNT))


class RoundTimer(TrainingProcessCallback):
    def __init__(self):
        self.end_times = []

    def after_central_iteration(self, aggregate_metrics, model, *, central_iteration):
        self.end_times.append(time.monotonic())
        return False, Metrics()


def main():
    set_framework_module(pytorch_ops)
    model, timer = Perceptron(), RoundTimer()
    iteration_count = WARM_UP_ROUND_COUNT + ROUND_COUNT
    cohorts = StaticCohorts(load_dataset, get_user_sampler("minimize_reuse", [0]))
    LocalSgd().run(
        algorithm_params=NNAlgorithmParams(iteration_count, iteration_count, DEVICE_COUNT, 0),
        backend=SimulatedBackend(cohorts, None, aggregator=SumAggregator()),
        model=model,
        model_train_params=NNTrainHyperParams(
            local_num_epochs=None,
            local_num_steps=workload.STEP_COUNT,
            local_learning_rate=workload.LEARNING_RATE,
            local_batch_size=workload.MINIBATCH_SIZE,
        ),
        model_eval_params=NNEvalHyperParams(local_batch_size=None),
        callbacks=[timer],
        send_metrics_to_platform=False,
    )
    if RANK == 0:
        errors = compute_errors(model.layers, workload.create_samples(DEVICE_COUNT)[0])[2]
        rate = DEVICE_COUNT * ROUND_COUNT / (timer.end_times[-1] - timer.end_times[~ROUND_COUNT])
        print(f"pfl: loss {np.square(errors).mean():.4f}, {rate:.0f} device-rounds/s")
    # End the process group in step, and not while the interpreter exits.
    torch.distributed.barrier()
    torch.distributed.destroy_process_group()


if __name__ == "__main__":
    main()
