"""Held-out error of served models, of baselines and of the time-to-model reference.

Error is normalized MAE: a device's mean absolute error over all held-out origins and leads,
divided by its mean absolute load in the training range, averaged over the devices where that is
not zero. This is an offline tool for stand-in data: it reads every device's readings and labels.
"""

import math
from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from contextlib import ExitStack, closing
from dataclasses import dataclass
from pathlib import Path

import numpy as np
from joblib import Parallel, cpu_count, delayed
from threadpoolctl import threadpool_limits

from meshfl.protocol.settings import FleetSettings
from meshfl.readings.fleet import Fleet
from meshfl.report.batch_evaluation import BatchEvaluator, load_forecaster
from meshfl.report.central import CentralModels, evaluate_central_models, train_central_models
from meshfl.report.held_out import DeviceErrors, count_training_steps, load_batches
from meshfl.report.load_scores import LoadScorer
from meshfl.report.predictions import PredictionWriter

# The global baselines train on a uniform sample of this size.
GLOBAL_TRAINING_DEVICE_COUNT = 600
# Work is counted in forecast leads. A reading costs its horizon, and about this many more.
OVERHEAD_LEAD_COUNT = 12
MIN_PARALLEL_LEAD_COUNT = 19_200_000
MAX_WORKER_COUNT = 12
# A row of the predictions file costs as much as this many leads, for its served forecast.
PREDICTION_LEAD_COUNT = 2000
# Without that file, the serving path is therefore replayed at this many origins per device, or at
# more if that gives fewer forecasts than MIN_SERVED_FORECAST_COUNT.
SERVED_ORIGIN_COUNT = 32
MIN_SERVED_FORECAST_COUNT = 2048


@dataclass(frozen=True)
class DeviceSample:
    # Number of devices that each sampled row stands for, in row order.
    weights: dict[int, float]
    # Sampled rows by true group; "" holds the rows without a label.
    groups: dict[str, list[int]]

    def average_errors(self, errors: DeviceErrors, rows: Iterable[int]) -> float:
        """Return the weighted mean over those `rows` that have an error, or NaN if none has."""
        scored = [row for row in rows if row in errors]
        total = sum(self.weights[row] * errors[row] for row in scored)
        return total / sum(self.weights[row] for row in scored) if scored else math.nan

    def average_methods(
        self, errors: Mapping[str, DeviceErrors], rows: Sequence[int]
    ) -> dict[str, float]:
        means = {method: self.average_errors(values, rows) for method, values in errors.items()}
        return {method: mean for method, mean in means.items() if not math.isnan(mean)}


@dataclass(frozen=True)
class Evaluation:
    """Errors by method. A method is absent where no device has a defined error.

    "served" and "cluster" are the served forecast and the cluster's model alone. "local" is
    a ridge model per device, "global" the fleet's model trained centrally without clusters, and
    "global_ridge" one ridge model for all devices. "persistence" repeats the last reading.
    """

    error: dict[str, float]
    error_by_cluster: dict[str, dict[str, float]]
    error_by_group: dict[str, dict[str, float]]
    device_errors: dict[str, DeviceErrors]
    # The result of LoadScorer.compute_scores. None without "served".
    load_error: dict[str, dict[str, float]] | None = None


@dataclass(frozen=True)
class Reference:
    """Per true group, the better of the fleet's model and ridge, both trained centrally."""

    error: float
    error_by_group: dict[str, float]
    device_errors: DeviceErrors
    sample: DeviceSample

    def compute_ratios(self, evaluation: Evaluation) -> tuple[float, dict[str, float]]:
        """Return the model's error over the reference, for the fleet and by true group.

        Both sides average the same devices. A group without an evaluated device gives NaN.
        """
        errors = evaluation.device_errors.get("cluster", {})

        def compute_ratio(rows: Iterable[int]) -> float:
            shared = [row for row in rows if row in errors and row in self.device_errors]
            actual = self.sample.average_errors(errors, shared)
            expected = self.sample.average_errors(self.device_errors, shared)
            # The offset keeps the ratio defined for constant loads.
            return (actual + 1e-6) / (expected + 1e-6)

        by_group = {name: compute_ratio(self.sample.groups[name]) for name in self.error_by_group}
        return compute_ratio(self.sample.weights), by_group

    def is_met_by(self, evaluation: Evaluation) -> bool:
        """Return whether the fleet is within 3% of the reference, and every group within 10%."""
        fleet_ratio, group_ratios = self.compute_ratios(evaluation)
        return fleet_ratio <= 1.03 and all(ratio <= 1.10 for ratio in group_ratios.values())


def sample_devices(fleet: Fleet, max_devices: int | None) -> DeviceSample:
    """Return a fixed sample of about `max_devices` rows, in which small groups are oversampled."""
    device_count = len(fleet.device_ids)
    members: defaultdict[str, list[int]] = defaultdict(list)
    for row, label in enumerate(fleet.load_labels() or [None] * device_count):
        members[label or ""].append(row)
    weights, groups = {}, {}
    generator = np.random.default_rng(0)
    for label, rows in sorted(members.items()):
        size = len(rows)
        if max_devices is not None and max_devices < device_count:
            share = (len(rows) / device_count + 1 / len(members)) / 2
            size = min(size, math.ceil(max_devices * share))
        groups[label] = sorted(generator.choice(rows, size, replace=False).tolist())
        weights.update(dict.fromkeys(groups[label], len(rows) / size))
    return DeviceSample(dict(sorted(weights.items())), groups)


def evaluate_models(
    fleet: Fleet,
    settings: FleetSettings,
    served: Mapping[int, tuple[str, bytes]],
    *,
    predictions_path: Path | None = None,
    baselines: bool = True,
    serving: bool = True,
    max_devices: int | None = None,
) -> Evaluation:
    """Evaluate `served`, which maps a row of the fleet to its cluster and model.

    `baselines=False` omits "local", "global" and "global_ridge"; `serving=False` omits "served".
    `predictions_path` overrides `serving` and `max_devices`: the file covers every row and origin.
    """
    held_out_count = fleet.step_count - count_training_steps(fleet, settings)
    sample = sample_devices(fleet, None if predictions_path else max_devices)
    rows = [row for row in sample.weights if row in served]
    heads = list(dict.fromkeys(served[row] for row in rows))
    keys = [heads.index(served[row]) for row in rows]
    for cluster_id, encoded_model in heads:
        load_forecaster(settings, cluster_id, encoded_model)
    errors: defaultdict[str, DeviceErrors] = defaultdict(dict)
    clusters: defaultdict[str, list[int]] = defaultdict(list)
    load_scorer = LoadScorer(sample.weights)
    with threadpool_limits(1), ExitStack() as stack:
        writer = predictions_path and stack.enter_context(
            closing(PredictionWriter(predictions_path))
        )
        global_models = _train_global_models(fleet, settings) if baselines and rows else None
        origin_count = held_out_count if writer else serving * count_served_origins(len(rows))
        evaluator = BatchEvaluator(settings, global_models, origin_count, writer is not None)
        tasks = (
            delayed(evaluator.evaluate_batch)(batch, *served[batch.rows[0]])
            for batch in load_batches(fleet, settings, rows, keys)
        )
        prediction_count = len(rows) * held_out_count if writer else 0
        workers = create_workers(len(rows) * fleet.step_count, settings.horizon, prediction_count)
        for result in workers(tasks):
            for method, batch_errors in result.errors.items():
                errors[method] |= batch_errors
            if result.scored_loads:
                load_scorer.add_loads(result.scored_loads)
            if writer:
                writer.add_rows(result.predictions)
    for row in rows:
        clusters[served[row][0]].append(row)
    return Evaluation(
        sample.average_methods(errors, rows),
        {name: sample.average_methods(errors, part) for name, part in sorted(clusters.items())},
        {
            name: sample.average_methods(errors, part)
            for name, part in sample.groups.items()
            if name
        },
        dict(errors),
        load_scorer.compute_scores(),
    )


def compute_reference(
    fleet: Fleet, settings: FleetSettings, *, max_devices: int | None = None
) -> Reference:
    """Train and evaluate the reference on the sample that evaluate_models uses."""
    sample = sample_devices(fleet, max_devices)
    best_errors: DeviceErrors = {}
    error_by_group = {}
    tasks = (
        delayed(evaluate_central_models)(settings, list(load_batches(fleet, settings, rows)))
        for rows in sample.groups.values()
    )
    with threadpool_limits(1):
        results = list(
            create_workers(len(sample.weights) * fleet.step_count, settings.horizon)(tasks)
        )
    for (name, rows), errors in zip(sample.groups.items(), results, strict=True):
        if means := sample.average_methods(errors, rows):
            error_by_group[name] = min(means.values())
            best_errors |= errors[min(means, key=means.__getitem__)]
    error = sample.average_errors(best_errors, sample.weights)
    return Reference(error, error_by_group, best_errors, sample)


def count_served_origins(device_count: int) -> int:
    return max(SERVED_ORIGIN_COUNT, MIN_SERVED_FORECAST_COUNT // max(device_count, 1))


def create_workers(reading_count: int, horizon: int, prediction_count: int = 0) -> Parallel:
    """Return a process pool, or for little work a loop in this process."""
    worker_count = min(cpu_count(), MAX_WORKER_COUNT)
    lead_count = reading_count * (horizon + OVERHEAD_LEAD_COUNT)
    is_parallel = lead_count + prediction_count * PREDICTION_LEAD_COUNT >= MIN_PARALLEL_LEAD_COUNT
    return Parallel(worker_count if is_parallel else 1, return_as="generator", max_nbytes=None)


def _train_global_models(fleet: Fleet, settings: FleetSettings) -> CentralModels:
    shuffled_rows = np.random.default_rng(0).permutation(len(fleet.device_ids))
    rows = sorted(shuffled_rows[:GLOBAL_TRAINING_DEVICE_COUNT].tolist())
    return train_central_models(settings, list(load_batches(fleet, settings, rows)))
