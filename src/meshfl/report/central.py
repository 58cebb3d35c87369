"""Central training of the fleet's model, for baselines and for the time-to-model reference."""

from collections.abc import Iterator, Sequence
from functools import partial

import numpy as np

from meshfl.learning.aggregation import ModelAggregation
from meshfl.learning.forecaster import Forecaster
from meshfl.learning.model import ForecastModel
from meshfl.learning.registry import load_model
from meshfl.learning.training import (
    clip_losses,
    has_enough_history,
    measure_losses,
    split_training_windows,
)
from meshfl.learning.window import LoadWindow
from meshfl.protocol.settings import FleetSettings
from meshfl.readings.series import SeriesBatch
from meshfl.report.held_out import DeviceErrors, HeldOutBatch
from meshfl.report.ridge import Ridge, fit_pooled_ridge

MAX_ROUND_COUNT = 128
# Training has converged when doubling the number of rounds gains less than this fraction.
CONVERGENCE_TOLERANCE = 0.002

# "model" is the fleet's model, and "ridge" the pooled ridge model.
CentralModels = dict[str, Forecaster | Ridge]


def iterate_rounds(
    model: ForecastModel, windows: Sequence[LoadWindow], member_count: int | None = None
) -> Iterator[Forecaster]:
    """Yield the model after each round in which every eligible device takes part.

    With `member_count`, devices train as they do in a cluster of that size.
    """
    compute_updates = model.compute_updates
    if member_count is not None:
        compute_updates = partial(model.compute_minibatch_updates, member_count=member_count)
    aggregation = ModelAggregation(model)
    head = None
    for round_number in range(1, MAX_ROUND_COUNT + 1):
        updates: list[bytes] = []
        for window in windows:
            vectors = compute_updates(aggregation.decode_model(head), window, round_number)
            updates += filter(None, aggregation.encode_updates(vectors[has_enough_history(window)]))
        if updates:
            head = aggregation.build_candidate(head, aggregation.merge_updates(updates)) or head
        yield Forecaster(model, aggregation.decode_model(head))


def build_windows(batches: Sequence[SeriesBatch], horizon: int) -> list[LoadWindow]:
    return [window for batch in batches for _, window in split_training_windows(batch, horizon)]


def train_to_convergence(model: ForecastModel, batches: Sequence[SeriesBatch]) -> Forecaster:
    windows = build_windows(batches, model.settings.horizon)
    previous_loss = np.inf
    for round_number, forecaster in enumerate(iterate_rounds(model, windows), start=1):
        if round_number > 1 and round_number.bit_count() == 1:
            losses = [
                clip_losses(measure_losses(forecaster.predict_scaled_loads(w), w)) for w in windows
            ]
            loss = float(np.concatenate(losses).mean())
            if loss >= previous_loss * (1 - CONVERGENCE_TOLERANCE):
                break
            previous_loss = loss
    return forecaster


def train_central_models(settings: FleetSettings, batches: Sequence[HeldOutBatch]) -> CentralModels:
    return {
        "model": train_to_convergence(load_model(settings), [batch.training for batch in batches]),
        "ridge": fit_pooled_ridge(batch.build_training_window() for batch in batches),
    }


def evaluate_central_models(
    settings: FleetSettings, batches: list[HeldOutBatch]
) -> dict[str, DeviceErrors]:
    """Train on `batches`, then empty that list while measuring each model's held-out errors."""
    models = train_central_models(settings, batches)
    errors: dict[str, DeviceErrors] = {name: {} for name in models}
    while batches:
        batch = batches.pop()
        for name, model in models.items():
            errors[name] |= batch.measure_errors(batch.forecast_loads(model.predict_scaled_loads))
    return errors
