"""Properties of forecast_loads that hold for any parameters."""

import subprocess
import sys
from dataclasses import replace

import numpy as np
import pytest

from meshfl.learning.analog.forecast import MODEL_ORIGIN_COUNT, count_history_steps, forecast_loads
from meshfl.learning.analog.network import LOWER, MEDIAN, UPPER
from meshfl.learning.analog.parameters import load_pretrained_parameters
from meshfl.readings.series import DAY_SECONDS, STEP_CHOICES_SECONDS, SeriesBatch

# The clocks of Europe/Zurich move back at this time.
CLOCK_CHANGE_SECONDS = 1_761_440_400


def draw_batch(row_count, step_count, step_seconds=900, end_seconds=CLOCK_CHANGE_SECONDS + 86_400):
    random = np.random.default_rng(0)
    values = random.lognormal(0, 0.5, (row_count, step_count)).astype(np.float32)
    values[random.random(values.shape) < 0.05] = np.nan
    first_step = end_seconds // step_seconds - step_count
    return SeriesBatch(values, first_step, step_seconds, "Europe/Zurich", "CH-ZH")


def forecast_batch(batch, horizon=4, **options):
    return forecast_loads(load_pretrained_parameters(), batch, horizon, **options)


@pytest.mark.parametrize("horizon", [1, 4, 96])
def test_row_does_not_depend_on_its_batch(horizon):
    batch = draw_batch(30, 2800)
    for row in range(0, 30, 2):
        batch.values[row, : -(1 + 3 * row**2)] = np.nan
    model = np.random.default_rng(1).random((30, horizon, MODEL_ORIGIN_COUNT), np.float32)
    together = forecast_batch(batch, horizon, model_forecasts=model)
    for row in range(30):
        single = replace(batch, values=batch.values[row : row + 1])
        alone = forecast_batch(single, horizon, model_forecasts=model[row : row + 1])
        np.testing.assert_array_equal(alone[:, 0], together[:, row])


def test_later_readings_have_no_effect_across_a_clock_change():
    batch = draw_batch(1, 3200)
    origins = np.arange(3200 - 104, 3200 - 88)
    repeated = replace(batch, values=batch.values.repeat(len(origins), 0))
    together = forecast_batch(repeated, origins=origins)
    for row, origin in enumerate(origins):
        alone = forecast_batch(replace(batch, values=batch.values[:, : origin + 1]))
        np.testing.assert_array_equal(alone[:, 0], together[:, row])


def test_older_readings_and_leading_gaps_have_no_effect():
    def drop_columns(batch, count):
        return replace(batch, values=batch.values[:, count:], first_step=batch.first_step + count)

    batch = draw_batch(2, 4000)
    expected = forecast_batch(batch)
    actual = forecast_batch(drop_columns(batch, 4000 - count_history_steps(900)))
    np.testing.assert_array_equal(actual, expected)
    batch.values[:, :3700] = np.nan
    np.testing.assert_array_equal(forecast_batch(drop_columns(batch, 3700)), forecast_batch(batch))


def test_forecast_scales_with_the_readings():
    batch = draw_batch(2, 1000)
    scaled = forecast_batch(replace(batch, values=1024 * batch.values))
    np.testing.assert_array_equal(scaled, 1024 * forecast_batch(batch))


def test_absent_model_forecasts_equal_none():
    batch = draw_batch(2, 1000)
    absent = np.full((2, 4, MODEL_ORIGIN_COUNT), np.nan, np.float32)
    actual = forecast_batch(batch, model_forecasts=absent)
    np.testing.assert_array_equal(actual, forecast_batch(batch))


@pytest.mark.filterwarnings("error")
@pytest.mark.parametrize("step_seconds", STEP_CHOICES_SECONDS)
def test_extreme_readings_give_finite_ordered_forecasts(step_seconds):
    batch = draw_batch(8, count_history_steps(step_seconds), step_seconds)
    values, horizon = batch.values, 2 * DAY_SECONDS // step_seconds
    values[0], values[1], values[2, :-1], values[3, 1:] = np.nan, 0, np.nan, np.nan
    values[4] = np.where(values[4] > 1.2, 1e8, 1e-29)
    values[5] = np.where(values[5] > 1, 1e8, -1e8)
    model = np.ones((8, horizon, MODEL_ORIGIN_COUNT), np.float32)
    model[6], model[7] = np.inf, -3e38
    forecasts = forecast_batch(batch, horizon, model_forecasts=model)
    assert forecasts.shape == (4, 8, horizon)
    assert np.isfinite(forecasts).all()
    assert (forecasts[LOWER] <= forecasts[MEDIAN]).all()
    assert (forecasts[MEDIAN] <= forecasts[UPPER]).all()
    assert not forecasts[:, :2].any()


def test_forecasts_and_training_need_no_scipy():
    modules = "meshfl.learning.analog.forecast, meshfl.learning.analog.loss"
    program = f"import sys, {modules}; sys.exit('scipy' in sys.modules)"
    subprocess.run([sys.executable, "-c", program], check=True)
