"""Replays a device's serving path on its own history, for the residual layer's training."""

from dataclasses import replace
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from meshfl.learning import correction, residual
from meshfl.learning.analogs import find_analogs
from meshfl.learning.arrays import Floats
from meshfl.learning.attention import Attention
from meshfl.learning.codec import RESIDUAL_TENSOR, Parameters
from meshfl.learning.correction import CorrectionInputs
from meshfl.learning.model import ForecastModel
from meshfl.learning.window import SECRET_WEIGHT_RANGE, LoadWindow, build_window, slice_batch
from meshfl.readings.series import SeriesBatch

# A replay covers this many runs of consecutive origins, and this many leads of each range. Twice
# the runs gain nothing (journal/attention.md).
RUN_COUNT = 3
_RUN_STEPS = 96
RUN_LEAD_COUNT = 4
# Per run: its position, the phase of its leads and a secret weight for each origin.
NOISE_COUNT = RUN_COUNT * (2 + _RUN_STEPS)
# This share of the history precedes any run, which then has a baseline and analogs.
MIN_PAST_FRACTION = 0.25


class Samples(NamedTuple):
    """Each array starts with [origin, lead]."""

    features: Floats
    # In the layer's units.
    errors: Floats
    weights: Floats
    # The result of Attention.compute_scores.
    scores: Floats


def replay_runs(
    model: ForecastModel, parameters: Parameters, window: LoadWindow, row: int, noise: Floats
) -> Samples | None:
    """Forecast from origins that the private `noise` selects. Return None for too few readings."""
    settings, horizon = model.settings, window.horizon
    (steps,) = window.observed[row, :-horizon].nonzero()
    past_count = max(int(MIN_PAST_FRACTION * len(steps)), residual.LAG_COUNT)
    if not len(stops := steps[past_count + _RUN_STEPS :]):
        return None
    noise = noise.reshape(RUN_COUNT, -1)
    positions, phases = (noise.T[:2] + 1) * (127.5 / 256)
    stops = stops[((np.arange(RUN_COUNT) + positions) / RUN_COUNT * len(stops)).astype(np.intp)]
    origins = stops[:, None] + np.arange(-_RUN_STEPS, 0)
    values = np.where(window.observed[row], window.typical_loads[row, None], np.nan)
    timing = window.calendar.first_step, settings.step_seconds, settings.time_zone
    batch = SeriesBatch(values, *timing, settings.holidays)
    fit = correction.fit_correction(_withhold_steps(batch, origins + horizon // 2, horizon), None)
    coefficients = residual.decode_layer(parameters[RESIDUAL_TENSOR])[1]
    runs = []
    for stop, run_origins, phase in zip(stops.tolist(), origins, phases, strict=True):
        past = build_window(slice_batch(batch, slice(1), 0, stop), horizon, is_training=False)
        forecasts = model.predict_newest_loads(parameters, past, _RUN_STEPS)
        own = correction.apply_correction(fit, CorrectionInputs(past, _RUN_STEPS), None)
        loads = correction.blend_forecasts(fit, own, forecasts, model.equivalent_history_days)
        attention = Attention(coefficients, past, slice(1), find_analogs(past, _RUN_STEPS))
        parts = []
        # One range of leads at a time, which limits the temporary memory.
        for leads in _sample_leads(horizon, phase):
            targets = values[:, run_origins[:, None] + leads]
            targets /= past.scales
            layer_inputs = residual.select_inputs(past, loads, forecasts, slice(1), leads)
            parts.append(_build_samples(attention, past, layer_inputs, leads, targets))
        runs.append([np.concatenate(arrays, axis=1) for arrays in zip(*parts, strict=True)])
        del attention, parts
    samples = Samples(*map(np.concatenate, zip(*runs, strict=True)))
    samples.weights[:] *= 1 + SECRET_WEIGHT_RANGE * noise[:, 2:].reshape(-1, 1)
    return samples


def _withhold_steps(batch: SeriesBatch, steps: NDArray[np.intp], horizon: int) -> LoadWindow:
    """Return a training window without `steps`, unless those hold over half of the readings.

    The layer would rely too much on a correction that has seen the targets.
    """
    values = batch.values.copy()
    values[:, steps] = np.nan
    if 2 * np.isfinite(values).sum() >= np.isfinite(batch.values).sum():
        batch = replace(batch, values=values)
    return build_window(batch, horizon, is_training=True)


def _sample_leads(horizon: int, phase: float) -> list[NDArray[np.intp]]:
    """Return RUN_LEAD_COUNT evenly spaced leads of each range. `phase` is in [0, 1)."""
    fractions = (np.arange(RUN_LEAD_COUNT) + phase) / RUN_LEAD_COUNT
    return [
        leads[(fractions * len(leads)).astype(np.intp)] for leads in residual.split_leads(horizon)
    ]


def _build_samples(
    attention: Attention,
    window: LoadWindow,
    inputs: residual.LayerInputs,
    leads: NDArray[np.intp],
    targets: Floats,
) -> Samples:
    candidates = attention.collect_candidates(leads)
    is_scored = (targets == targets) * window.observed[:, -_RUN_STEPS:, None]
    targets = np.where(is_scored, targets, inputs.medians)
    return Samples(
        features=residual.build_features(attention, candidates, inputs)[0],
        errors=((targets - inputs.medians) / inputs.units)[0],
        weights=(inputs.units * is_scored)[0],
        scores=attention.compute_scores(candidates, targets, inputs.units)[0],
    )
