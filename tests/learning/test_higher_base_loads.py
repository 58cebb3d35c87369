"""A higher base load must not multiply the appliances of an irregular load."""

import numpy as np
import pytest

from tests.learning.test_forecast_faults import forecast_histories
from tests.learning.test_household_steps import generate_households

pytestmark = pytest.mark.filterwarnings("error")


@pytest.mark.parametrize("hours", [38, 56])
def test_an_added_load_does_not_multiply_a_households_appliances(hours):
    loads = generate_households()
    expected_kw = loads.mean(axis=1) + 1
    loads[:, -4 * hours :] += 1
    actual_kw = forecast_histories(loads, "local", horizon=96)[:, 0].mean(axis=1)
    assert (actual_kw / expected_kw).max() < 1.3


def test_a_higher_standby_load_does_not_multiply_the_working_load():
    random, shape = np.random.default_rng(0), (12, 35 * 96 + 28)
    days, slots = np.divmod(np.arange(shape[1]), 96)
    is_open = (days % 7 < 5) & (slots >= 28) & (slots < 68)
    loads = 2 + is_open * random.gamma(2, 40, shape)
    loads[:, int(32.8 * 96) :] += 4
    loads *= random.normal(1, 0.1, shape)
    assert forecast_histories(loads, "local")[:, 0].mean(axis=1).max() < 1.7 * 86
