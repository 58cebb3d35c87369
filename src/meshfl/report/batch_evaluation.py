"""Evaluates every method on one batch of devices. Worker processes run this."""

from dataclasses import dataclass

import pyarrow as pa

from meshfl.errors import InputError
from meshfl.learning.aggregation import ModelAggregation
from meshfl.learning.forecaster import Forecaster
from meshfl.learning.registry import load_model
from meshfl.learning.training import retain_heap
from meshfl.protocol.settings import FleetSettings
from meshfl.report.central import CentralModels
from meshfl.report.held_out import DeviceErrors, HeldOutBatch
from meshfl.report.load_scores import ScoredLoads, select_scored_loads
from meshfl.report.predictions import build_prediction_rows
from meshfl.report.ridge import Ridge, fit_local_ridge


@dataclass(frozen=True)
class BatchResult:
    errors: dict[str, DeviceErrors]
    scored_loads: ScoredLoads | None
    predictions: pa.RecordBatch | None


@dataclass(frozen=True)
class BatchEvaluator:
    settings: FleetSettings
    # None omits the local baseline too.
    global_models: CentralModels | None
    # The number of origins at which the serving path is replayed. 0 omits "served".
    served_origin_count: int
    with_predictions: bool = False

    def evaluate_batch(self, batch: HeldOutBatch, cluster_id: str, model: bytes) -> BatchResult:
        retain_heap(len(batch.rows) * 2)
        forecaster = load_forecaster(self.settings, cluster_id, model)
        forecasts = {}
        predictors: dict[str, Forecaster | Ridge] = {"cluster": forecaster}
        if self.global_models:
            predictors["local"] = fit_local_ridge(batch.build_training_window())
            predictors["global"] = self.global_models["model"]
            predictors["global_ridge"] = self.global_models["ridge"]
        for method, predictor in predictors.items():
            forecasts[method] = batch.forecast_loads(predictor.predict_scaled_loads)
        forecasts["persistence"] = batch.forecast_persistence()
        errors = {method: batch.measure_errors(loads) for method, loads in forecasts.items()}
        if not self.served_origin_count:
            return BatchResult(errors, None, None)
        sample = batch.sample_origins(self.served_origin_count)
        served, issue_times = sample.replay_forecasts(self.settings, forecaster)
        cluster_kw = forecasts["cluster"][..., sample.origin_indexes]
        # The model's known error at all origins corrects most of the sampling error.
        served_errors, cluster_errors = map(sample.measure_errors, (served.median, cluster_kw))
        errors["served"] = {
            row: max(error + errors["cluster"][row] - cluster_errors[row], 0)
            for row, error in served_errors.items()
        }
        rows = None
        if self.with_predictions:
            rows = build_prediction_rows(sample, cluster_id, cluster_kw, served, issue_times)
        return BatchResult(errors, select_scored_loads(sample, served), rows)


def load_forecaster(settings: FleetSettings, cluster_id: str, encoded_model: bytes) -> Forecaster:
    model = load_model(settings)
    try:
        return Forecaster(model, ModelAggregation(model).decode_model(encoded_model))
    except ValueError as error:
        raise InputError(
            f"cluster {cluster_id} was trained with other settings or another release ({error}): "
            "evaluate it with those, or train again in a new state directory"
        ) from error
