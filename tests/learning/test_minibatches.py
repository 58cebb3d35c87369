import numpy as np
import pytest

from meshfl.learning.baseline import compute_baseline_terms
from meshfl.learning.segment import draw_segment, select_whole_window
from meshfl.learning.window import build_window
from meshfl.readings.series import SeriesBatch
from tests.learning.support import (
    START_SECONDS,
    compute_mean_scores,
    create_buffer,
    create_workload,
    generate_loads,
    train_model,
)

LARGE_MEMBER_COUNT = 4096


def create_window(loads, time_zone="UTC"):
    batch = SeriesBatch(loads, START_SECONDS // 900, 900, time_zone)
    return build_window(batch, 4, is_training=True)


def test_a_small_cluster_trains_on_whole_windows():
    window = create_window(generate_loads(3, days=28))
    segment, _ = draw_segment(window, 1, 128)
    np.testing.assert_array_equal(segment.series.loads, window.loads)


def test_consecutive_rounds_use_every_training_origin_once():
    window = create_window(generate_loads(300, days=22.4))
    use_counts = np.zeros(window.loads.shape)
    for round_number in range(7, 11):
        segment, _ = draw_segment(window, round_number, LARGE_MEMBER_COUNT)
        layout = segment.layout
        assert np.bincount(segment.parts, minlength=4).min() > 50
        for counts, part in zip(use_counts, segment.parts, strict=True):
            counts[layout.starts[part] :][: layout.step_count] += layout.training_origins[part]
    np.testing.assert_array_equal(use_counts, window.get_training_origins())


def test_a_device_with_a_long_gap_trains_on_its_readings_in_every_round():
    loads = generate_loads(20, days=28)
    loads[:, : -3 * 96] = np.nan
    for round_number in range(1, 5):
        segment, _ = draw_segment(create_window(loads), round_number, LARGE_MEMBER_COUNT)
        np.testing.assert_array_equal(segment.series.observed.sum(axis=1), 3 * 96)


@pytest.mark.parametrize("time_zone", ["UTC", "Asia/Kathmandu", "Europe/Zurich"])
def test_the_baseline_of_a_part_uses_all_days(time_zone):
    window = create_window(generate_loads(12, days=25.3), time_zone)
    whole = compute_baseline_terms(select_whole_window(window))
    segment, _ = draw_segment(window, 1, LARGE_MEMBER_COUNT)
    blend = np.float32([0.1, 0.2, 0.3, 0.4, 0.5])
    actual = compute_baseline_terms(segment).apply_blend(blend)
    steps = segment.layout.starts[segment.parts, None] + np.arange(actual.shape[1])
    expected = np.take_along_axis(whole.apply_blend(blend), steps, axis=1)
    np.testing.assert_allclose(actual[:, 1:-1], expected[:, 1:-1], atol=1e-5)


def test_a_minibatch_update_depends_on_the_devices_own_readings_only():
    loads = generate_loads(30, days=23)
    loads[::2, 500:560] = loads[1::3, :7] = np.nan
    loads[3, 50], loads[4] = 1e7, np.nan
    workload = create_workload(create_buffer(loads))
    for model in (None, train_model(workload, range(4))):
        alone = [workload.compute_updates([i], model, 2, LARGE_MEMBER_COUNT)[0] for i in range(30)]
        assert workload.compute_updates(range(30), model, 2, LARGE_MEMBER_COUNT) == alone


@pytest.mark.filterwarnings("error")
@pytest.mark.parametrize("horizon", [4, 96])
@pytest.mark.parametrize("round_count", [1, 3])
def test_minibatches_match_whole_windows_with_a_twentieth_of_sensors_faulty(horizon, round_count):
    loads, random = generate_loads(80, days=23), np.random.default_rng(0)
    loads[76] = random.standard_cauchy(loads.shape[1])
    loads[77] = (-1.0) ** np.arange(loads.shape[1])
    loads[78:][random.random(loads[78:].shape) < 0.01] = 1e7
    workload = create_workload(create_buffer(loads), horizon=horizon)
    models = [train_model(workload, range(80), round_count, n) for n in (1, LARGE_MEMBER_COUNT)]
    assert models[0] != models[1]
    whole_loss, minibatch_loss = compute_mean_scores(workload, range(20), models)
    assert minibatch_loss < 1.015 * whole_loss


def test_the_blend_averages_out_noise_but_keeps_a_shift_pattern_sharp():
    steps = np.arange(14 * 96)
    is_open = (steps % 96 // 24 == 2) & (steps // 96 % 7 < 5)
    noise = np.random.default_rng(0).normal(0, 0.02, (8, len(steps)))
    for shape, max_ratio in ((1 + np.sin(steps * np.pi / 48) / 2, 1.03), (1.0 + is_open, 1.1)):
        workload = create_workload(create_buffer(shape / shape.mean() + noise))
        (loss,) = compute_mean_scores(workload, range(8), [train_model(workload, range(8))])
        assert loss < max_ratio * np.abs(noise).mean()
