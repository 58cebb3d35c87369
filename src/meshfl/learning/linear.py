"""Four linear stages, each solved in closed form from summed statistics.

1. The cluster's profile of a working day and of a weekend day (baseline.py).
2. The blend of other days and adjacent slots in the baseline.
3. An autoregression of the anomaly, which is the load minus the baseline (autoregression.py).
4. An output layer that minimizes the absolute error (features.py, regression.py).

Each stage needs the results of the earlier ones. The initial model has none, so in the first round
a device substitutes the solution of its own statistics. One round therefore fits all four stages.
"""

from dataclasses import dataclass
from statistics import median

import numpy as np

from meshfl.learning import autoregression, baseline, regression
from meshfl.learning.arrays import Floats
from meshfl.learning.baseline import BLEND_SIZE
from meshfl.learning.calendar import DAY_TYPE_COUNT, count_slots
from meshfl.learning.codec import Parameters
from meshfl.learning.features import (
    BLOCK_SIZE,
    FeatureBuilder,
    create_default_weights,
    group_blocks,
    select_leads,
)
from meshfl.learning.model import ForecastModel
from meshfl.learning.regression import clip_rows, pack_statistics, solve_step, unpack_statistics
from meshfl.learning.segment import Segment, draw_segment, select_tail
from meshfl.learning.window import LoadWindow
from meshfl.protocol.settings import FleetSettings

# Profile statistics change once a day, so only rounds 1, 17, 33 and so on carry them.
PROFILE_INTERVAL_ROUNDS = 16
# Bounds on one device's statistics for each stage.
MAX_BLEND_NORM = 0.1
MAX_AUTOCOVARIANCE_NORM = 0.4
MAX_OUTPUT_NORM = 2.0
# The output layer restarts if a new autoregression cuts the squared error by more than this factor.
RESTART_ERROR_RATIO = 1.5
OUTPUT_DAMPING = 1e-3
# Ridge penalty toward the default weights, relative to the median curvature.
OUTPUT_PENALTY = 1e-3
# The `moments` tensor holds the profile's unit, prior_days, the blend and the autocorrelations.
_PRIOR_DAYS = slice(1, 1 + DAY_TYPE_COUNT)
_BLEND = slice(_PRIOR_DAYS.stop, _PRIOR_DAYS.stop + BLEND_SIZE)
_CORRELATIONS = slice(_BLEND.stop, None)


@dataclass(frozen=True, slots=True)
class _Stages:
    segment: Segment
    baselines: list[Floats]
    anomalies: Floats
    filters: Floats
    # Of the blend and the autoregression; empty in a forecast with a trained model.
    statistics: list[Floats]

    def create_builder(self) -> FeatureBuilder:
        anomaly_forecasts = autoregression.apply_filters(self.filters, self.anomalies)
        return FeatureBuilder(self.segment, self.baselines, self.anomalies, anomaly_forecasts)


class LinearModel(ForecastModel):
    # Each stage is clipped by itself, so this bound is never reached.
    max_update_norm = 1e5
    quantize_updates = False
    compact_updates = True

    def __init__(self, settings: FleetSettings) -> None:
        super().__init__(settings)
        self._groups = group_blocks(settings.horizon)
        self._slot_count = count_slots(settings.step_seconds)
        self.batch_size = 80 // len(self._groups)

    def create_parameters(self) -> Parameters:
        horizon = self.settings.horizon
        return {
            "profile": np.zeros((DAY_TYPE_COUNT, self._slot_count), np.int8),
            "moments": np.zeros(_BLEND.stop + autoregression.ORDER + horizon, np.float32),
            "output": np.array([create_default_weights(horizon)] * len(self._groups), np.float16),
        }

    def predict_loads(self, parameters: Parameters, window: LoadWindow) -> Floats:
        return self.predict_newest_loads(parameters, window, window.loads.shape[1])

    def predict_newest_loads(
        self, parameters: Parameters, window: LoadWindow, origin_count: int
    ) -> Floats:
        builder = _run_stages(parameters, select_tail(window, origin_count)).create_builder()
        # A block overwrites its own input, which saves up to 2 MB, unless the last blocks overlap.
        changes = np.ascontiguousarray(builder.anomaly_forecasts[:, :, -origin_count:])
        if window.horizon % BLOCK_SIZE:
            changes = np.empty_like(changes)
        for blocks, weights in zip(self._groups, parameters["output"], strict=True):
            for block in blocks:
                features = builder.build_features([block])[:, :, -origin_count:]
                changes[:, block] = weights.astype(np.float32) @ features
        changes += window.loads[:, None, -origin_count:]
        return changes

    def compute_updates(
        self, parameters: Parameters, window: LoadWindow, round_number: int
    ) -> Floats:
        return self.compute_minibatch_updates(parameters, window, round_number, 1)

    def compute_minibatch_updates(
        self, parameters: Parameters, window: LoadWindow, round_number: int, member_count: int
    ) -> Floats:
        # Secret weights keep the difference of two rounds' updates from isolating a new reading.
        segment, secret_weights = draw_segment(window, round_number, member_count)
        stages = _run_stages(parameters, segment, secret_weights)
        statistics, series, builder = stages.statistics, segment.series, stages.create_builder()
        targets, is_target = series.get_targets()
        origin_weights = segment.layout.training_origins[segment.parts] * secret_weights
        origin_weights *= series.observed
        # The statistics of a part vary more than those of a whole window.
        max_norm = MAX_OUTPUT_NORM * len(segment.layout.starts) ** 0.5
        for blocks, weights in zip(self._groups, parameters["output"], strict=True):
            features = builder.build_features(blocks)
            errors = select_leads(targets, blocks) - series.loads[:, None]
            errors -= weights.astype(np.float32) @ features
            errors *= select_leads(is_target, blocks)
            layer = regression.compute_newton_statistics(features, errors, origin_weights)
            statistics.append(clip_rows(pack_statistics(*layer), max_norm))
        if is_initial_model(parameters) or round_number % PROFILE_INTERVAL_ROUNDS == 1:
            statistics.append(baseline.compute_profile_statistics(window))
        return np.asarray(np.concatenate(statistics, axis=1) * window.signal_weights)

    def _compute_moment_statistics(
        self, parameters: Parameters, window: LoadWindow, round_number: int, member_count: int
    ) -> Floats:
        """Return the start of an update: the statistics of the blend and the autoregression."""
        stages = _run_stages(parameters, *draw_segment(window, round_number, member_count))
        return np.asarray(np.concatenate(stages.statistics, axis=1) * window.signal_weights)

    def apply_update(
        self, parameters: Parameters, mean_update: Floats, device_count: float
    ) -> Parameters:
        output = parameters["output"].astype(np.float32)
        sizes = self._list_stage_sizes(parameters)
        profile_size = baseline.count_profile_statistics(self._slot_count)
        if len(mean_update) - sum(sizes) not in (0, profile_size):
            raise ValueError(f"update has {len(mean_update)} values, which fits no linear update")
        blend, autocovariances, *layers, profile = np.split(mean_update, np.cumsum(sizes))

        moments, is_initial = parameters["moments"].copy(), is_initial_model(parameters)
        gram, products = unpack_statistics(blend, BLEND_SIZE)
        moments[_BLEND] = baseline.solve_blend(gram[None], products[None])[0]
        moments[_CORRELATIONS] = autoregression.compute_correlations(autocovariances)
        default_weights = create_default_weights(self.settings.horizon)
        relaxation = regression.FIRST_RELAXATION if is_initial else regression.RELAXATION
        for weights, layer in zip(output, layers, strict=True):
            weights += relaxation * _solve_output_step(layer, weights - default_weights)
        error_ratio = autoregression.compare_errors(
            parameters["moments"][_CORRELATIONS], moments[_CORRELATIONS]
        )
        if error_ratio > RESTART_ERROR_RATIO and not is_initial:
            # The layer has learned to compensate for an autoregression that is now replaced.
            output[:] = default_weights
        quantized_profile = parameters["profile"]
        if len(profile) and (solution := baseline.solve_profile(profile)):
            loads, moments[_PRIOR_DAYS] = solution
            moments[0] = max(np.abs(loads).max() / 127, 1e-9)
            quantized_profile = loads / moments[0]
        return {"profile": quantized_profile, "moments": moments, "output": output}

    def _list_stage_sizes(self, parameters: Parameters) -> list[int]:
        group_count, lead_count, feature_count = parameters["output"].shape
        return [
            regression.count_statistics(BLEND_SIZE, 1),
            autoregression.ORDER + self.settings.horizon,
            *[regression.count_statistics(feature_count, lead_count)] * group_count,
        ]

    def blend_parameters(self, own: Parameters, donor: Parameters, fraction: float) -> Parameters:
        """Blend the output layer only: the profile and the dynamics are what defines a cluster."""
        return {**own, **super().blend_parameters({"output": own["output"]}, donor, fraction)}


def is_initial_model(parameters: Parameters) -> bool:
    return not parameters["moments"].any()


def _solve_output_step(statistics: Floats, offsets_from_default: Floats) -> Floats:
    curvature, descent = unpack_statistics(statistics, offsets_from_default.shape[1])
    # The weight of a feature that hardly varies stays at its default instead of drifting.
    penalty = OUTPUT_PENALTY * median(curvature.diagonal())
    curvature += penalty * np.eye(len(curvature))
    return solve_step(curvature, descent - penalty * offsets_from_default, OUTPUT_DAMPING)


def _run_stages(
    parameters: Parameters, segment: Segment, secret_weights: Floats | None = None
) -> _Stages:
    """Run the stages that precede the output layer. Their statistics need `secret_weights`."""
    moments, series = parameters["moments"], segment.series
    is_initial = is_initial_model(parameters)
    profile_unit, prior_days = moments[0], moments[_PRIOR_DAYS]
    if profile_unit > 0:
        profile = decode_profile(parameters)
        terms = baseline.compute_baseline_terms(segment, profile, prior_days)
    else:
        terms = baseline.compute_baseline_terms(segment)
    blend = moments[_BLEND]
    filters = autoregression.solve_cluster_filters(moments[_CORRELATIONS].tobytes())
    statistics = []
    if secret_weights is None and is_initial:
        secret_weights = np.ones_like(series.loads)
    if secret_weights is not None:
        gram, products, device_weights = baseline.compute_blend_statistics(
            series, terms, secret_weights
        )
        statistics.append(
            clip_rows(pack_statistics(gram, products) * device_weights, MAX_BLEND_NORM)
        )
        if is_initial:
            blend = baseline.solve_blend(gram, products)
    baselines = terms.stack_blends(blend, segment.window)
    anomalies = baseline.compute_anomalies(series, baselines[0][:, 0])
    if secret_weights is not None:
        tapered = anomalies * series.observed * autoregression.compute_taper(secret_weights)
        own = autoregression.compute_autocovariances(tapered, series.horizon)
        statistics.append(clip_rows(own * device_weights, MAX_AUTOCOVARIANCE_NORM))
        if is_initial:
            filters = autoregression.solve_filters(own)
    return _Stages(segment, baselines, anomalies, filters, statistics)


def decode_profile(parameters: Parameters) -> Floats:
    """Return the cluster's scaled load, [day type, slot]."""
    profile: Floats = parameters["profile"] * parameters["moments"][0]
    return profile
