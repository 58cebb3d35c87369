"""Training examples, their injected events, and the pretraining command."""

import numpy as np

from meshfl.learning.analog.examples import draw_episodes, draw_examples
from meshfl.learning.analog.forecast import MODEL_ORIGIN_COUNT
from meshfl.learning.analog.loss import compute_gradients, compute_losses
from meshfl.learning.analog.parameters import draw_initial_parameters, load_pretrained_parameters
from meshfl.learning.analog.pretraining import pretrain_parameters
from meshfl.learning.analog.pretraining_data import generate_examples
from meshfl.learning.analog.windows import cut_windows
from meshfl.readings.series import STEP_CHOICES_SECONDS, SeriesBatch


def create_batch(step_count=3000, step_seconds=900):
    values = np.random.default_rng(0).uniform(10, 20, (1, step_count)).astype(np.float32)
    return SeriesBatch(values, 1_700_000_000 // step_seconds, step_seconds, "Asia/Tokyo", "JP")


def draw_from(batch, origins, draw=draw_episodes, horizon=4, event_share=1.0, **options):
    rows, random = np.zeros(len(origins), int), np.random.default_rng(1)
    return draw(batch, rows, np.array(origins), horizon, random, event_share, **options)


def test_targets_without_events_are_the_later_readings():
    batch, origins = create_batch(), np.array([5, 2000, 2998])
    episodes = draw_from(batch, origins, event_share=0)
    padded = np.append(batch.values[0], [np.nan] * 4)
    np.testing.assert_array_equal(
        episodes.targets, padded[origins[:, None] + episodes.lead_indexes + 1]
    )


def test_changes_reach_the_targets_and_faults_do_not():
    batch = create_batch()
    original = batch.values.copy()
    episodes = draw_from(batch, [2900] * 300)
    np.testing.assert_array_equal(batch.values, original)
    is_unchanged = ((episodes.targets >= 10) & (episodes.targets <= 20)).all(1)
    has_fault = np.nanmax(np.abs(episodes.windows.loads), 1) > 1e4
    assert 0.3 < is_unchanged.mean() < 0.8
    assert has_fault.mean() > 0.05
    assert np.abs(episodes.targets).max() < 1e4


def test_model_sees_the_injected_readings_on_the_local_calendar():
    batch, seen = create_batch(), []

    def predict_model(readings):
        seen.append(readings)
        return np.ones((len(readings.values), 4, MODEL_ORIGIN_COUNT), np.float32)

    draw_from(batch, [2900] * 8, draw_examples, predict_model=predict_model)
    (readings,) = seen
    expected = draw_from(batch, [2900] * 8).windows
    step_count = readings.values.shape[1]
    actual = cut_windows(readings, np.arange(8), np.full(8, step_count - 1), 4)
    stop = actual.origin_column + 1
    np.testing.assert_array_equal(actual.loads[:, :stop], expected.loads[:, :stop])
    np.testing.assert_array_equal(actual.weekdays, expected.weekdays)


def test_any_step_and_history_give_finite_gradients():
    for step_seconds in STEP_CHOICES_SECONDS:
        batch = create_batch(400, step_seconds)
        batch.values[:, 50:120], batch.values[:, :10] = np.nan, 0
        examples = draw_from(batch, [0, 1, 9, 11, 49, 100, 121, 398, 399] * 4, draw_examples, 2)
        losses, gradients = compute_gradients(load_pretrained_parameters(), examples)
        assert all(np.isfinite(values).all() for values in (losses, *gradients.values()))


def test_pretraining_is_reproducible_and_lowers_the_loss():
    first, second = (pretrain_parameters(120, worker_count=2, seed=3) for _ in range(2))
    for name, tensor in first.items():
        np.testing.assert_array_equal(tensor, second[name])
    examples = generate_examples(np.random.default_rng(4))
    initial = draw_initial_parameters(np.random.default_rng(3))
    assert compute_losses(first, examples).mean() < 0.9 * compute_losses(initial, examples).mean()
