"""Exact values far above all other readings are gaps, and valid loads are not."""

import numpy as np
import pytest

from meshfl.learning.error_codes import remove_error_codes
from tests.learning.support import create_buffer, create_workload, generate_loads
from tests.learning.test_forecast_faults import forecast_histories
from tests.learning.test_scheduled_loads import generate_schedule

pytestmark = pytest.mark.filterwarnings("error")


@pytest.mark.parametrize("codes", [(65535,), (-9999,), (65535, 32767)], ids=str)
@pytest.mark.parametrize("slots", [[1], [95], range(88, 104)], ids=str)
def test_a_daily_code_equals_a_gap_in_forecasts_signatures_and_updates(codes, slots):
    loads = generate_loads(1, 10).repeat(2, axis=0)
    is_faulty = np.isin(np.arange(960) % 96, np.array(slots) % 96)
    loads[0, is_faulty] = np.resize(codes, is_faulty.sum())
    loads[1, is_faulty] = np.nan
    # Both histories then have the same range, also with a code as the newest reading.
    loads[1, [0, -1]] = loads[0, [0, -1]]
    workload = create_workload(create_buffer(loads))
    for faulty, expected in (
        workload.compute_forecasts(range(2), None),
        workload.compute_signatures(range(2)),
        workload.compute_updates(range(2), None, 1),
    ):
        assert faulty == expected
    assert max(workload.compute_forecast(0, None).upper_kw) < 100


@pytest.mark.parametrize(
    ("base_kw", "peak_kw", "noise"), [(0.005, 250, 0), (0, 5000, 0), (2, 900, 0.02), (40, 1200, 0)]
)
def test_a_large_switched_load_is_no_code(base_kw, peak_kw, noise):
    loads = generate_schedule(range(7), [2, 3, 4], base_kw, peak_kw, noise=noise)[: 20 * 96 + 8]
    assert forecast_histories([loads], "local")[0, 1, 0] == pytest.approx(peak_kw, rel=0.2)


def test_a_huge_new_load_is_followed_while_it_lasts_and_forecast_once_it_has_recurred():
    loads = generate_schedule(range(7), range(8, 16), 5, 2000)
    loads[: 20 * 96] = generate_schedule([], [], 5, 0)[: 20 * 96]
    actual = forecast_histories([loads[: 20 * 96 + 48], loads[: 24 * 96 + 32]], "local")
    np.testing.assert_allclose(actual[:, 1, 0], 2000, rtol=0.2)


def test_a_constant_load_with_a_brief_standby_is_no_code():
    values = np.full((1, 100), 5000, np.float32)
    values[0, 40:60] = 3
    remove_error_codes(values, 96)
    assert np.isfinite(values).all()
