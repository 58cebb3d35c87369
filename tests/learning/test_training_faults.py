"""Faults that a device ignores in its forecasts do not reach its cluster either."""

import numpy as np
import pytest

from tests.learning.support import create_buffer, create_workload, generate_loads


@pytest.mark.parametrize("step_seconds", [900, 3600])
@pytest.mark.parametrize(("days", "hours"), [(4, 24), (5, 3), (14, 3)])
def test_an_ended_placeholder_is_a_gap_in_signatures_and_updates(step_seconds, days, hours):
    loads, hour_steps = generate_loads(3, days, step_seconds), 3600 // step_seconds
    results = []
    for value in (9999, np.nan):
        loads[1, -(27 + hours) * hour_steps : -27 * hour_steps] = value
        workload = create_workload(create_buffer(loads.copy(), step_seconds))
        results.append(workload.compute_signatures([0, 1, 2]))
        results[-1] += workload.compute_updates([0, 1, 2], None, 1)
    assert all(results[0]) and results[0] == results[1]


def test_a_placeholder_does_not_delay_the_first_signature():
    loads = generate_loads(1, days=2)
    loads[0, 40:48] = 9999
    assert create_workload(create_buffer(loads)).compute_signatures([0]) != [None]


def test_a_placeholder_of_zero_is_a_gap_in_updates():
    loads, updates = generate_loads(1, days=5), []
    for value in (0, np.nan):
        loads[0, 200:224] = value
        updates += create_workload(create_buffer(loads.copy())).compute_updates([0], None, 1)
    assert updates[0] == updates[1]


def test_a_first_weekend_shutdown_stays_in_updates():
    loads, updates = generate_loads(1, days=10), []
    for value in (0, np.nan):
        loads[0, 5 * 96 - 24 : 7 * 96 + 24] = value
        updates += create_workload(create_buffer(loads.copy())).compute_updates([0], None, 1)
    assert updates[0] != updates[1]


def test_two_weekend_shutdowns_stay_in_updates():
    loads, updates = generate_loads(1, days=17), []
    for value in (0, np.nan):
        loads[0, np.arange(17 * 96) // 96 % 7 >= 5] = value
        updates += create_workload(create_buffer(loads.copy())).compute_updates([0], None, 1)
    assert updates[0] != updates[1]


FIRST_WEEKEND_XFAIL = pytest.mark.xfail(
    strict=True, reason="a first weekend shutdown gives the same readings"
)


@pytest.mark.parametrize(
    ("days", "fault_day"),
    [pytest.param(10, 5, marks=FIRST_WEEKEND_XFAIL), (13, 5), (13, 12), (28, 20)],
)
def test_weekend_zeros_are_a_gap_in_updates(days, fault_day):
    loads, updates = generate_loads(1, days), []
    for value in (0, np.nan):
        loads[0, fault_day * 96 + 8 :][:24] = value
        updates += create_workload(create_buffer(loads.copy())).compute_updates([0], None, 1)
    assert updates[0] == updates[1]
