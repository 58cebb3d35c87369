import numpy as np
import pytest

from meshfl.learning.analogs import find_analogs
from meshfl.learning.attention import ATTRIBUTE_COUNT, HEAD_COUNT, KERNEL_WIDTH, Attention
from meshfl.learning.residual import decode_layer
from meshfl.learning.window import build_window
from meshfl.readings.series import SeriesBatch
from tests.learning.support import (
    START_SECONDS,
    create_buffer,
    create_workload,
    generate_loads,
    train_model,
)

pytestmark = pytest.mark.filterwarnings("error")


def test_the_scores_are_the_gradient_of_the_log_likelihood():
    batch = SeriesBatch(generate_loads(2), START_SECONDS // 900, 900, "UTC")
    window, leads = build_window(batch, 60, is_training=False), np.array([1, 60])
    analogs, targets = find_analogs(window, 3), np.full((2, 3, 2), 0.9, np.float32)

    def compute_log_likelihood(coefficients):
        attention = Attention(np.tile(coefficients, (HEAD_COUNT, 1)), window, slice(2), analogs)
        loads, weights, _ = attention.collect_candidates(leads)
        kernels = 1 / (1 + ((loads - 0.9) / (KERNEL_WIDTH * 0.09)) ** 2)
        return np.log(np.average(kernels, axis=-1, weights=weights))

    steps = np.eye(ATTRIBUTE_COUNT, dtype=np.float32) * 0.01
    expected = [(compute_log_likelihood(s) - compute_log_likelihood(-s)) / 0.02 for s in steps]
    attention = Attention(0 * steps[:HEAD_COUNT], window, slice(2), analogs)
    scores = attention.compute_scores(attention.collect_candidates(leads), targets, targets / 10)
    assert np.abs(scores).max(axis=(0, 1, 2, 3)).min() > 0.005
    np.testing.assert_allclose(np.moveaxis(scores, -1, 0), expected, atol=1e-3)


@pytest.mark.parametrize("is_weekly", [False, True])
def test_a_cluster_learns_whether_the_weekday_matters(is_weekly):
    loads = generate_loads(8, days=56, step_seconds=3600)
    loads *= 1 + is_weekly * np.tile(np.random.default_rng(0).random((8, 7 * 24)), 8)
    workload = create_workload(create_buffer(loads, 3600))
    layer = workload.aggregation.decode_model(train_model(workload, range(8), 8))["residual"]
    # The heads on earlier days, and the attribute "another weekday".
    changes = decode_layer(layer)[1][1::2, -1]
    assert (changes < -0.3).all() if is_weekly else (changes > 0.3).all()


@pytest.mark.parametrize(
    ("step_seconds", "horizon"), [(60, 5), (900, 192), (5760, 4), (21_600, 8), (86_400, 1)]
)
def test_any_history_trains_and_serves_a_finite_layer(step_seconds, horizon):
    random, histories = np.random.default_rng(step_seconds), []
    for _ in range(16):
        levels = random.choice([np.nan, 0, 0, 1e-20, 1, 1, -1, 9e7], 8)
        lengths = (10 ** random.uniform(0, 3.4 if step_seconds < 3600 else 2.2, 8)).astype(int)
        noise = random.choice([0, 0.1, 3], 8).repeat(lengths) * random.normal(size=lengths.sum())
        histories.append(np.append(levels.repeat(lengths) * (1 + noise), 1))
    workload = create_workload(create_buffer(histories, step_seconds), horizon=horizon)
    model = train_model(workload, range(16), 5)
    assert workload.aggregation.decode_model(model)["residual"].any()
    forecasts = workload.compute_forecasts(range(16), model)
    assert np.isfinite([forecast.median_kw for forecast in forecasts]).all()
    assert forecasts == [workload.compute_forecast(device, model) for device in range(16)]
