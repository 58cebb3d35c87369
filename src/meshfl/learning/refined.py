"""The default model: the linear stages, and a residual layer after the device's correction.

The layer trains by Newton steps on summed statistics. A contribution replays the device's serving
path, which costs about 60 ordinary updates. So only some rounds train the layer, and in each only
a sample of the cluster contributes to it. Its statistics replace those of the output layer, so
every member still trains the blend and the autoregression:

    blend, autocovariances | 1 if the device is in the sample | the layer's statistics
"""

import numpy as np

from meshfl.learning import baseline, regression, residual
from meshfl.learning.arrays import Floats
from meshfl.learning.attention import ATTRIBUTE_COUNT, HEAD_COUNT
from meshfl.learning.codec import RESIDUAL_TENSOR, Parameters
from meshfl.learning.correction import LoadDistribution
from meshfl.learning.layer_samples import NOISE_COUNT, RUN_LEAD_COUNT, Samples, replay_runs
from meshfl.learning.linear import LinearModel
from meshfl.learning.residual import decode_layer
from meshfl.learning.stages import Stages
from meshfl.learning.window import (
    LoadWindow,
    draw_private_noise,
)
from meshfl.protocol.records import WITNESS_COUNT

# The layer waits for the linear stages, which settle in a cluster's first three rounds. After
# these rounds it trains in 54, 70 and so on. None of them carries a profile.
FIRST_ROUNDS = (4, 5, *range(6, 39, 2))
INTERVAL_ROUNDS = 16
# The expected share of contributors, which cost a node with 400 members about 0.1 s a round, and
# the bounds on their number.
CONTRIBUTOR_FRACTION = 1 / 64
MIN_CONTRIBUTOR_COUNT = 6
MAX_CONTRIBUTOR_COUNT = 32
# Bounds on one device's statistics for a range of leads, and for a head.
MAX_LAYER_NORM = 8.0
MAX_HEAD_NORM = 1.0
# Ridge penalties, relative to the curvature. The features of one head are strongly correlated.
LAYER_PENALTY = 0.002
HEAD_PENALTY = 0.02
# The empirical Fisher matrix is only right near the optimum, so a head takes shortened steps.
HEAD_RELAXATION = 0.7
MAX_HEAD_STEP = 1.0
# Keeps the exponentials of the attention finite.
MAX_COEFFICIENT = 8.0
# This many contributors take half a step, which averages their noise over several rounds.
HALF_STEP_CONTRIBUTOR_COUNT = 12
_HEAD_VALUE_COUNT = HEAD_COUNT * regression.count_statistics(ATTRIBUTE_COUNT, 1)


class RefinedLinearModel(LinearModel):
    def create_parameters(self) -> Parameters:
        weight_count = len(residual.split_leads(self.settings.horizon)) * residual.FEATURE_COUNT
        layer = np.zeros(weight_count + HEAD_COUNT * ATTRIBUTE_COUNT, np.float16)
        return {**super().create_parameters(), RESIDUAL_TENSOR: layer}

    def refine_medians(
        self, parameters: Parameters, window: LoadWindow, loads: LoadDistribution, forecasts: Floats
    ) -> Stages[Floats]:
        if not parameters[RESIDUAL_TENSOR].any():
            return loads.median
        weights, coefficients = decode_layer(parameters[RESIDUAL_TENSOR])
        return (yield from residual.apply_layer(weights, coefficients, window, loads, forecasts))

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
            noise = draw_private_noise(secrets[row, None], 3 + NOISE_COUNT)[0, 3:]
            if samples := replay_runs(self, parameters, window, row, noise):
                statistics[row] = _compute_statistics(parameters, samples)
                statistics[row] *= window.signal_weights[row]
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
        step_size = count / (count + HALF_STEP_CONTRIBUTOR_COUNT)
        return {**parameters, **_step_layer(parameters, statistics / fraction, step_size)}

    def _count_layer_update_values(self, parameters: Parameters) -> int:
        """Return the size that identifies the update of a round that trains the layer."""
        sizes = self._list_stage_sizes(parameters)
        count = sum(sizes[:2]) + 1 + _count_statistics(parameters)
        profile_size = baseline.count_profile_statistics(self._slot_count)
        return count + (count - sum(sizes) in (0, profile_size))

    def _split_layer_update(self, parameters: Parameters, updates: Floats) -> list[Floats]:
        sizes = sum(self._list_stage_sizes(parameters)[:2]), 1, _count_statistics(parameters)
        return np.split(updates, np.cumsum(sizes), axis=-1)[:-1]


def _count_contributors(member_count: float) -> float:
    count = max(CONTRIBUTOR_FRACTION * member_count, MIN_CONTRIBUTOR_COUNT)
    return min(count, MAX_CONTRIBUTOR_COUNT, member_count)


def _count_statistics(parameters: Parameters) -> int:
    layer_count = regression.count_statistics(residual.FEATURE_COUNT, 1)
    return _HEAD_VALUE_COUNT + len(decode_layer(parameters[RESIDUAL_TENSOR])[0]) * layer_count


def _compute_statistics(parameters: Parameters, samples: Samples) -> Floats:
    """Return each head's Fisher matrix and gradient, then the Newton statistics of each range."""
    weights = decode_layer(parameters[RESIDUAL_TENSOR])[0]

    def group_ranges(values: Floats) -> Floats:
        """Convert [origin, lead, ...] to [range of leads, value, sample]."""
        grouped = values.reshape(len(values), len(weights), RUN_LEAD_COUNT, -1)
        return grouped.transpose(1, 3, 0, 2).reshape(len(weights), grouped.shape[3], -1)

    features, errors, shares = map(group_ranges, samples[:3])
    layer = regression.compute_newton_statistics(
        features, errors - weights[:, None] @ features, shares[:, 0]
    )
    scores = samples.scores.reshape(-1, HEAD_COUNT, ATTRIBUTE_COUNT).swapaxes(0, 1)
    weighted = scores * (samples.weights.reshape(-1, 1) / max(samples.weights.sum(), 1))
    heads = weighted.mT @ scores, weighted.sum(axis=1)
    parts = [
        regression.clip_rows(regression.pack_statistics(*sums), max_norm)
        for sums, max_norm in [(heads, MAX_HEAD_NORM), (layer, MAX_LAYER_NORM)]
    ]
    return np.concatenate(parts, axis=None)


def _step_layer(parameters: Parameters, statistics: Floats, step_size: float) -> Parameters:
    weights, coefficients = decode_layer(parameters[RESIDUAL_TENSOR])
    heads, layer = np.split(statistics, [_HEAD_VALUE_COUNT])
    weights += step_size * regression.RELAXATION * _solve_steps(layer, weights, LAYER_PENALTY)
    steps = step_size * HEAD_RELAXATION * _solve_steps(heads, coefficients, HEAD_PENALTY)
    coefficients += steps.clip(-MAX_HEAD_STEP, MAX_HEAD_STEP)
    coefficients = coefficients.clip(-MAX_COEFFICIENT, MAX_COEFFICIENT)
    return {RESIDUAL_TENSOR: np.concatenate([weights, coefficients], axis=None)}


def _solve_steps(statistics: Floats, weights: Floats, penalty: float) -> Floats:
    steps = []
    for row, values in zip(weights, statistics.reshape(len(weights), -1), strict=True):
        curvature, descent = regression.unpack_statistics(values, len(row))
        descent = descent - penalty * curvature.diagonal() * row
        steps.append(regression.solve_step(curvature, descent, penalty)[0])
    return np.array(steps)
