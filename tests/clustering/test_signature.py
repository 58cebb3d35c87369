from dataclasses import replace

import numpy as np
import pytest

from meshfl.clustering.encoding import RESOLUTION, SIGNATURE_BYTES, decode_signatures
from meshfl.clustering.partition import decode_partition, plan_partition
from meshfl.learning.signature import SIGNATURE_FORMAT_VERSION, compute_signatures
from meshfl.readings.series import SeriesBatch
from tests.clustering.point_clouds import summarize_fleet

pytestmark = pytest.mark.filterwarnings("error::RuntimeWarning")

STEPS = np.arange(28 * 96)


def draw_load(seed=0, phase=0):
    noise = np.convolve(
        np.random.default_rng(seed).normal(0, 0.1, len(STEPS)), [1, 0.7, 0.4], "same"
    )
    return 2 + np.sin(STEPS * np.pi / 48 + phase) + noise


def build_batch(*loads, step_seconds=900):
    first_step = 20_089 * 86_400 // step_seconds  # 2025-01-01
    return SeriesBatch(np.array(loads, np.float32), first_step, step_seconds, "UTC")


def measure_distance(first_load, second_load):
    first, second = decode_signatures(compute_signatures(build_batch(first_load, second_load), 0))
    return np.linalg.norm(first - second) / RESOLUTION


def test_signature_depends_on_own_readings_and_seed_only():
    loads = [draw_load(seed) for seed in range(40)]
    signature = compute_signatures(build_batch(*loads), 0)[35]
    assert (len(signature), signature[0]) == (SIGNATURE_BYTES, SIGNATURE_FORMAT_VERSION)
    assert compute_signatures(build_batch(loads[35]), 0) == [signature]
    assert compute_signatures(build_batch(loads[35]), 1) != [signature]


@pytest.mark.parametrize("scale", [1e-20, 1e3, 1e36])
def test_scale_does_not_change_the_signature(scale):
    assert measure_distance(draw_load(), scale * draw_load()) < 0.1


@pytest.mark.parametrize(
    ("selection", "value"),
    [
        (np.random.default_rng(0).random(len(STEPS)) < 0.2, np.nan),
        (slice(500, 900), np.nan),
        (slice(None, None, 101), 1e6),
        (slice(None, None, 101), np.inf),
        (slice(None, None, 101), 0),
        (STEPS % 301 < 2, 30),
        (slice(500, 800), 0),
        (slice(500, 800), 2.5),
    ],
)
def test_defects_barely_change_the_signature(selection, value):
    load = draw_load()
    load[selection] = value
    assert measure_distance(draw_load(), load) < 0.4


def test_behavior_changes_the_signature():
    assert measure_distance(draw_load(), draw_load(phase=1.5)) > 2
    assert measure_distance(draw_load(), draw_load() + 0.3 * np.sin(STEPS * 1.1)) > 1
    assert measure_distance(draw_load(), draw_load() - (STEPS // 96 % 7 == 0)) > 1


@pytest.mark.parametrize("step_seconds", [900, 3600])
def test_two_days_of_readings_are_required(step_seconds):
    count = 2 * 86_400 // step_seconds
    loads = [np.where(limit > STEPS, draw_load(), np.nan) for limit in (0, count - 1, count)]
    signatures = compute_signatures(build_batch(*loads, step_seconds=step_seconds), 0)
    assert [signature is None for signature in signatures] == [True, True, False]


def test_only_the_last_28_days_count():
    loads = [np.concatenate([draw_load(phase=phase), draw_load()]) for phase in (1, 2)]
    assert measure_distance(*loads) == 0


@pytest.mark.parametrize("day_count", [7, 14, 25])
def test_readings_before_a_lasting_change_are_ignored(day_count):
    load = np.where(STEPS[::-1] < day_count * 96, draw_load(), draw_load(phase=2))
    assert measure_distance(draw_load(), load) < 0.5


@pytest.mark.parametrize(
    "earlier",
    [draw_load(1) + 0.3 * np.sin(STEPS * 1.1), draw_load(1) + 20, 0.1 * draw_load(1, phase=2) + 9],
    ids=["dynamics", "level", "level and shape"],
)
def test_change_of_any_feature_is_detected(earlier):
    load = np.where(STEPS[::-1] < 12.5 * 96, draw_load(), earlier)
    assert measure_distance(draw_load(), load) < 0.5


def test_brief_change_keeps_the_earlier_readings():
    load = np.where(STEPS[::-1] < 3 * 96, draw_load(), draw_load(phase=2))
    assert measure_distance(draw_load(), load) > 2


def test_rounding_barely_changes_the_signature():
    assert measure_distance(draw_load(), np.round(draw_load() * 4) / 4) < 0.4


def test_calendar_is_local():
    batch = build_batch(draw_load())
    shifted = replace(batch, first_step=batch.first_step - 9 * 4, time_zone="Asia/Tokyo")
    assert compute_signatures(shifted, 0) == compute_signatures(batch, 0)


@pytest.mark.parametrize("step_seconds", [900, 1800, 3600, 21_600, 86_400])
def test_degenerate_loads_give_signatures(step_seconds):
    loads = [
        STEPS * 0,
        STEPS * 0 + 7,
        STEPS,
        STEPS == 2680,
        (-1.0) ** STEPS * 3e38,
        np.where(STEPS % 2, np.nan, draw_load()),
        draw_load() * 1e-42,
    ]
    assert all(compute_signatures(build_batch(*loads, step_seconds=step_seconds), 0))


def test_constant_sensors_do_not_form_a_cluster():
    loads = [*map(draw_load, range(110)), *[STEPS * 0] * 10]
    summary = summarize_fleet(compute_signatures(build_batch(*loads), 0))
    assert decode_partition(plan_partition(summary, None)).member_counts == (120,)
