"""The validation loss of forecasts that are huge or not finite."""

import numpy as np
import pytest

from meshfl.learning.codec import encode_model
from meshfl.learning.linear import LinearModel
from meshfl.learning.training import MAX_VALIDATION_LOSS, bound_compared_losses
from tests.learning.support import create_buffer, create_workload, generate_loads, train_model


@pytest.mark.parametrize("value", [np.nan, np.inf])
@pytest.mark.parametrize("device", range(8))
def test_a_device_without_a_finite_forecast_reports_no_loss(monkeypatch, value, device):
    workload = create_workload(create_buffer(generate_loads(8)), model="linear")
    model = train_model(workload, [0, 1, 2])
    predict = LinearModel.predict_loads
    monkeypatch.setattr(LinearModel, "predict_loads", lambda *a: np.full_like(predict(*a), value))
    with np.errstate(invalid="ignore"), pytest.raises(FloatingPointError):
        workload.score_models([device], (model, model))


def test_a_forecast_from_a_missing_reading_does_not_affect_the_loss(monkeypatch):
    loads = generate_loads(3)
    loads[1, 500:600] = np.nan
    workload = create_workload(create_buffer(loads), model="linear")
    model = train_model(workload, [0, 1, 2])
    expected = workload.score_models([1], (model,))
    predict = LinearModel.predict_loads

    def predict_without_gaps(self, parameters, window):
        return np.where(window.observed[:, None] > 0, predict(self, parameters, window), np.nan)

    monkeypatch.setattr(LinearModel, "predict_loads", predict_without_gaps)
    assert workload.score_models([1], (model,)) == expected


@pytest.mark.parametrize("offset", [5, 1e3, 1e12])
def test_a_worse_model_has_a_higher_loss_at_any_error(offset):
    model_name = "tests.rounds.faulty_models:WorseningModel"
    workload = create_workload(create_buffer(generate_loads(3)), model=model_name)
    parameters = workload.aggregation.decode_model(None)
    models = [
        encode_model(parameters | {"offset": np.full(1, factor * offset, np.float32)})
        for factor in (1, 1.1, 100)
    ]
    for losses in workload.score_models(range(3), models):
        assert losses == pytest.approx(MAX_VALIDATION_LOSS * np.array([1, 1.1, 2]), rel=0.01)


@pytest.mark.parametrize(
    ("losses", "expected"),
    [([0.1, 0.2, 50], [0.1, 0.2, 4]), ([0, np.nan, 1], [0.002, 4, 1]), ([np.nan, 9], [8, 4])],
)
def test_one_diverged_model_leaves_the_other_losses_comparable(losses, expected):
    assert bound_compared_losses(np.array([losses])).tolist() == [expected]
