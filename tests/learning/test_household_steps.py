"""Steps of an irregular load, which stay within its band."""

import numpy as np
import pytest

from tests.learning.test_forecast_faults import forecast_histories

pytestmark = pytest.mark.filterwarnings("error")


def generate_households():
    """Return three weeks of a base load, a refrigerator and appliances that run for 30 minutes."""
    random, shape = np.random.default_rng(0), (24, 21 * 96)
    halves = shape[0], shape[1] // 2
    appliances = (random.random(halves) < 0.15) * random.choice([0.5, 1, 2, 3], halves)
    loads = 0.12 + 0.08 * (random.random(shape) < 0.4) + appliances.repeat(2, axis=1)
    return loads * random.normal(1, 0.06, shape)


def measure_ratios(changed_loads, source="local", horizon=4):
    """Return [device, mean or median]: the forecast over that of the unchanged households."""
    changed, unchanged = (
        forecast_histories(loads, source, horizon=horizon)[:, :2].sum(axis=2)
        for loads in (changed_loads, generate_households())
    )
    return changed / unchanged


@pytest.mark.parametrize("source", ["local", "linear"])
@pytest.mark.parametrize("factor", [3, 0.3, 10])
@pytest.mark.parametrize("hours", [2, 4, 9, 30])
def test_a_single_household_follows_a_step_of_its_appliances(source, factor, hours):
    loads = generate_households()
    loads[:, -4 * hours :] *= factor
    np.testing.assert_allclose(np.median(measure_ratios(loads, source), axis=0), factor, rtol=0.25)


def test_missed_readings_do_not_end_a_step():
    loads = generate_households()
    loads[:, -24:] *= 3
    loads[:, -9:-1] = np.nan
    np.testing.assert_allclose(np.median(measure_ratios(loads), axis=0), 3, rtol=0.25)


@pytest.mark.parametrize("factor", [3, 0.3, 10])
def test_the_end_of_an_episode_is_followed(factor):
    loads = generate_households()
    loads[:, -32:-8] *= factor
    assert np.median(measure_ratios(loads)[:, 1]) == pytest.approx(1, abs=0.25)


def test_two_hours_do_not_multiply_the_next_day():
    loads = generate_households()
    loads[:, -8:] *= 3
    assert measure_ratios(loads, horizon=96).max() < 2


@pytest.mark.parametrize("age", [1, 2, 3])
def test_a_lone_spike_is_no_step(age):
    loads = generate_households()
    loads[:, -age] = 30
    np.testing.assert_allclose(np.median(measure_ratios(loads), axis=0), 1, rtol=0.1)


def test_a_running_appliance_does_not_multiply_the_others():
    loads = generate_households()
    loads[:, -12:] = [1.2, 1.3] * 6
    assert forecast_histories(loads, "local")[:, :2, -1].max() < 1.35
