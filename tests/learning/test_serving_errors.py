"""An error on one device leaves the forecasts of the others as they are."""

from unittest.mock import patch

import numpy as np
import pytest

from meshfl.errors import StorageError
from meshfl.learning.forecaster import Forecaster
from meshfl.learning.linear import LinearModel
from meshfl.readings.log import ReadingLog
from tests.learning.support import (
    START_SECONDS,
    create_buffer,
    create_workload,
    generate_loads,
    train_model,
)


@pytest.mark.parametrize("error_type", [ValueError, SystemExit])
@pytest.mark.parametrize("name", ["linear", "examples.custom_model:TrendModel"])
def test_a_device_on_which_the_model_fails_serves_its_local_forecast(
    monkeypatch, caplog, name, error_type
):
    loads = generate_loads(5)
    loads[3, -50:-1] = np.nan
    workload = create_workload(create_buffer(loads), model=name)
    model, predict_loads = train_model(workload, range(5)), Forecaster.predict_scaled_loads

    def reject_gaps(forecaster, window, *arguments):
        if not window.observed[:, -20:-1].any(axis=1).all():
            raise error_type(f"a gap precedes {loads[3, -1]}")
        return predict_loads(forecaster, window, *arguments)

    monkeypatch.setattr(Forecaster, "predict_scaled_loads", reject_gaps)
    forecasts = workload.compute_forecasts(range(5), model)
    assert [forecast.source for forecast in forecasts] == [*["cluster"] * 3, "local", "cluster"]
    assert workload.compute_forecast(3, model) == workload.compute_forecast(3, None)
    assert error_type.__name__ in caplog.text and f"{loads[3, -1]}" not in caplog.text
    caplog.clear()


@pytest.mark.parametrize("value", [np.nan, np.inf, -np.inf])
def test_a_forecast_that_is_not_finite_counts_as_an_error(monkeypatch, caplog, value):
    loads = generate_loads(5)
    loads[3, -50:-1] = np.nan
    workload = create_workload(create_buffer(loads), model="linear")
    model, predict_loads = train_model(workload, range(5)), LinearModel.predict_newest_loads

    def fail_after_gaps(self, parameters, window, origin_count):
        forecasts = predict_loads(self, parameters, window, origin_count)
        forecasts[~window.observed[:, -20:-1].any(axis=1), 0, -1] = value
        return forecasts

    monkeypatch.setattr(LinearModel, "predict_newest_loads", fail_after_gaps)
    forecasts = workload.compute_forecasts(range(5), model)
    assert [forecast.source for forecast in forecasts] == [*["cluster"] * 3, "local", "cluster"]
    assert forecasts[3] == workload.compute_forecast(3, None)
    assert "FloatingPointError" in caplog.text
    caplog.clear()


def test_the_fallback_after_a_timeout_is_not_cached(caplog):
    workload = create_workload(create_buffer(generate_loads(5)), model="linear")
    model = train_model(workload, range(5))
    with patch.object(LinearModel, "predict_newest_loads", side_effect=TimeoutError):
        assert workload.compute_forecast(0, model).source == "local"
    forecast = workload.compute_forecast(0, model)
    assert forecast.source == "cluster" and workload.compute_forecast(0, model) is forecast
    caplog.clear()


def test_a_device_whose_log_cannot_be_read_is_omitted():
    buffer = create_buffer(generate_loads(2, days=1))
    workload = create_workload(buffer)
    with patch.object(ReadingLog, "read_backward", side_effect=StorageError):
        buffer.add_readings(0, [START_SECONDS], [1])
        assert list(map(bool, workload.compute_forecasts([0, 1], None))) == [False, True]
        assert workload.get_sensor_status(0) is None
    assert all(workload.compute_forecasts([0, 1], None))
