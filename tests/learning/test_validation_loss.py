"""The validation loss of forecasts that are not finite."""

import numpy as np
import pytest

from meshfl.learning.linear import LinearModel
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
