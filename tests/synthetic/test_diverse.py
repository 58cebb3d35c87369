"""The generator of pretraining series."""

import numpy as np
import pytest

from meshfl.synthetic.diverse.groups import generate_group
from meshfl.synthetic.diverse.region import Region

WEEKDAYS = np.arange(21) % 7


def generate_loads(seed, day_steps=96):
    return generate_group(np.random.default_rng(seed), 4, day_steps, WEEKDAYS, WEEKDAYS >= 5)


@pytest.mark.parametrize("day_steps", [96, 24, 4, 1])
def test_groups_are_finite_and_seeded(day_steps):
    for seed in range(20):
        loads = generate_loads(seed, day_steps)
        assert loads.shape == (4, 21 * day_steps)
        assert np.isfinite(loads).all()
        np.testing.assert_array_equal(loads, generate_loads(seed, day_steps))


def test_series_range_from_smooth_to_spiky_and_include_export():
    loads = np.concatenate([generate_loads(seed) for seed in range(60)])
    loads = loads[loads.any(axis=1)]
    roughness = np.abs(np.diff(loads)).mean(axis=1) / np.abs(loads).mean(axis=1)
    assert np.quantile(roughness, 0.1) < 0.04
    assert np.quantile(roughness, 0.9) > 0.4
    assert 0.05 < (loads.min(axis=1) < 0).mean() < 0.4


def test_pulses_are_averaged_over_each_step():
    region = Region(np.random.default_rng(0), 24, WEEKDAYS, WEEKDAYS >= 5)
    loads = region.integrate_pulses(np.array([-1, 2.25, 6.5]), np.array([1.5, 2, 0.25]), 4)
    np.testing.assert_array_equal(loads[:8], [2, 0, 3, 4, 1, 0, 1, 0])
    assert not loads[8:].any()
