"""The default model: the linear stages, and a residual layer after the device's correction.

The layer trains by Newton steps on summed statistics. A contribution replays the device's serving
path, which costs about 30 ordinary updates. So only a few rounds train the layer, and in each only
a sample of the cluster contributes to it. Its statistics replace those of the output layer, so
every member still trains the blend and the autoregression:

    blend, autocovariances | 1 if the device is in the sample | the layer's statistics
"""

import numpy as np
from numpy.typing import NDArray

from meshfl.learning import baseline, correction, regression, residual
from meshfl.learning.arrays import Floats, stack_shifts
from meshfl.learning.codec import RESIDUAL_TENSOR, Parameters
from meshfl.learning.correction import CorrectionInputs, LoadDistribution
from meshfl.learning.linear import LinearModel
from meshfl.learning.window import (
    SECRET_WEIGHT_RANGE,
    LoadWindow,
    build_window,
    draw_private_noise,
    slice_batch,
)
from meshfl.protocol.records import WITNESS_COUNT
from meshfl.readings.series import SeriesBatch

# The layer waits for the linear stages, which settle in a cluster's first three rounds. After
# these rounds it trains in 54, 70 and so on. None of them carries a profile.
FIRST_ROUNDS = (4, 5, *range(6, 39, 4))
INTERVAL_ROUNDS = 16
# The expected share of contributors, which keeps a node's round within about three times its usual
# duration, and the bounds on their number.
CONTRIBUTOR_FRACTION = 1 / 8
MIN_CONTRIBUTOR_COUNT = 6
MAX_CONTRIBUTOR_COUNT = 128
# A contribution covers this many runs of consecutive origins, at secret positions.
RUN_COUNT = 3
_RUN_STEPS = 96
# Bound on one device's statistics for a range of leads.
MAX_LAYER_NORM = 4.0
# Ridge penalty, relative to the curvature. The features of one set are strongly correlated.
LAYER_PENALTY = 0.01
# This many contributors take half a step, which averages their noise over several rounds.
HALF_STEP_CONTRIBUTOR_COUNT = 20


class RefinedLinearModel(LinearModel):
    def create_parameters(self) -> Parameters:
        shape = len(residual.split_leads(self.settings.horizon)), residual.FEATURE_COUNT
        return {**super().create_parameters(), RESIDUAL_TENSOR: np.zeros(shape, np.float16)}

    def refine_medians(
        self, parameters: Parameters, window: LoadWindow, loads: LoadDistribution, forecasts: Floats
    ) -> Floats:
        weights = parameters[RESIDUAL_TENSOR].astype(np.float32)
        if not weights.any():
            return loads.median
        return residual.apply_layer(weights, window, loads, forecasts)

    def compute_updates(
        self, parameters: Parameters, window: LoadWindow, round_number: int
    ) -> Floats:
        """Train the linear stages only, which is all that an uncorrected forecast uses."""
        return super().compute_minibatch_updates(parameters, window, round_number, 1)

    def compute_minibatch_updates(
        self, parameters: Parameters, window: LoadWindow, round_number: int, member_count: int
    ) -> Floats:
        if round_number not in FIRST_ROUNDS and (round_number - FIRST_ROUNDS[-1]) % INTERVAL_ROUNDS:
            return super().compute_minibatch_updates(parameters, window, round_number, member_count)
        device_count = len(window.loads)
        moments = self._compute_moment_statistics(parameters, window, round_number, member_count)
        updates = np.zeros((device_count, self._count_layer_update_values(parameters)), np.float32)
        updates[:, : moments.shape[1]] = moments
        _, is_contributor, statistics = self._split_layer_update(parameters, updates)
        secrets = np.column_stack([window.loads, np.full(device_count, round_number, np.float32)])
        # Three bytes give a uniform number below 1.
        draws = (draw_private_noise(secrets, 3) + 1) * 127.5 @ 256.0 ** np.arange(-3, 0)
        for row in np.flatnonzero(
            draws * member_count < _count_contributors(member_count)
        ).tolist():
            noise = draw_private_noise(secrets[row, None], 3 + RUN_COUNT * (1 + _RUN_STEPS))[0, 3:]
            (steps,) = window.observed[row, : -window.horizon].nonzero()
            # At least a quarter of the history precedes a run.
            if len(stops := steps[len(steps) // 4 + _RUN_STEPS :]):
                stops = stops[((noise[:RUN_COUNT] + 1) / 2 * (len(stops) - 1)).astype(np.intp)]
                features, errors, shares = self._replay_runs(parameters, window, row, stops)
                shares *= 1 + SECRET_WEIGHT_RANGE * noise[RUN_COUNT:]
                statistics[row] = _compute_statistics(parameters, features, errors, shares)
                is_contributor[row] = 1
        return updates

    def apply_update(
        self, parameters: Parameters, mean_update: Floats, device_count: float
    ) -> Parameters:
        if len(mean_update) != self._count_layer_update_values(parameters):
            return {**parameters, **super().apply_update(parameters, mean_update, device_count)}
        moments, fraction, statistics = self._split_layer_update(parameters, mean_update)
        # Statistics of zero leave the output layer as it is.
        padded = np.pad(moments, (0, sum(self._list_stage_sizes(parameters)) - len(moments)))
        parameters = {**parameters, **super().apply_update(parameters, padded, device_count)}
        count = round(fraction.item() * device_count)
        if count < min(WITNESS_COUNT, device_count):
            return parameters
        weights = parameters[RESIDUAL_TENSOR].astype(np.float32)
        size = regression.RELAXATION * count / (count + HALF_STEP_CONTRIBUTOR_COUNT)
        for lead_weights, means in zip(weights, statistics.reshape(len(weights), -1), strict=True):
            lead_weights += size * _solve_layer_step(means * device_count, lead_weights)
        return {**parameters, RESIDUAL_TENSOR: weights}

    def _count_layer_update_values(self, parameters: Parameters) -> int:
        """Return the size that identifies the update of a round that trains the layer."""
        sizes = self._list_stage_sizes(parameters)
        count = sum(sizes[:2]) + 1 + _count_statistics(parameters)
        profile_size = baseline.count_profile_statistics(self._slot_count)
        return count + (count - sum(sizes) in (0, profile_size))

    def _split_layer_update(self, parameters: Parameters, updates: Floats) -> list[Floats]:
        sizes = sum(self._list_stage_sizes(parameters)[:2]), 1, _count_statistics(parameters)
        return np.split(updates, np.cumsum(sizes), axis=-1)[:-1]

    def _replay_runs(
        self, parameters: Parameters, window: LoadWindow, row: int, stops: NDArray[np.intp]
    ) -> list[Floats]:
        """Return the features, the errors in units and their weights, as [..., horizon, origin]."""
        settings, horizon = self.settings, window.horizon
        values = np.where(window.observed[row], window.typical_loads[row, None], np.nan)
        timing = window.calendar.first_step, settings.step_seconds, settings.time_zone
        batch = SeriesBatch(values, *timing, settings.holidays)
        fit = correction.fit_correction(build_window(batch, horizon, is_training=True), None)
        runs = []
        for stop in stops.tolist():
            past = build_window(slice_batch(batch, slice(1), 0, stop), horizon, is_training=False)
            forecasts = self.predict_newest_loads(parameters, past, _RUN_STEPS)
            inputs = CorrectionInputs(past, _RUN_STEPS)
            loads = correction.blend_forecasts(fit, inputs, forecasts, self.equivalent_history_days)
            targets = stack_shifts(values[:, stop - _RUN_STEPS + 1 : stop + horizon], horizon)
            units = residual.compute_units(loads)
            errors = np.nan_to_num((targets / past.scales - loads.median) / units)
            shares = units * (targets == targets) * past.observed[:, None, -_RUN_STEPS:]
            runs.append((residual.build_features(past, loads, forecasts)[0], errors[0], shares[0]))
        return [np.concatenate(arrays, axis=-1) for arrays in zip(*runs, strict=True)]


def _count_contributors(member_count: float) -> float:
    count = max(CONTRIBUTOR_FRACTION * member_count, MIN_CONTRIBUTOR_COUNT)
    return min(count, MAX_CONTRIBUTOR_COUNT, member_count)


def _count_statistics(parameters: Parameters) -> int:
    return len(parameters[RESIDUAL_TENSOR]) * regression.count_statistics(residual.FEATURE_COUNT, 1)


def _solve_layer_step(statistics: Floats, weights: Floats) -> Floats:
    curvature, descent = regression.unpack_statistics(statistics, len(weights))
    descent = descent - LAYER_PENALTY * curvature.diagonal() * weights
    return np.asarray(regression.solve_step(curvature, descent, LAYER_PENALTY)[0])


def _compute_statistics(
    parameters: Parameters, features: Floats, errors: Floats, shares: Floats
) -> Floats:
    parts = []
    lead_ranges = residual.split_leads(len(errors))
    for leads, weights in zip(lead_ranges, parameters[RESIDUAL_TENSOR], strict=True):
        inputs = features[:, leads].reshape(1, len(features), -1)
        remaining = errors[leads].ravel() - weights[None].astype(np.float32) @ inputs
        sums = regression.compute_newton_statistics(inputs, remaining, shares[leads].reshape(1, -1))
        parts.append(regression.clip_rows(regression.pack_statistics(*sums), MAX_LAYER_NORM)[0])
    return np.concatenate(parts)
