"""Meters that report less often than the fleet's step of 15 minutes."""

import numpy as np
import pytest

from meshfl.readings.coarse_readings import repeat_readings
from meshfl.readings.series import Series
from tests.learning.support import START_SECONDS, create_buffer, create_workload, generate_loads

pytestmark = pytest.mark.filterwarnings("error")


@pytest.mark.parametrize(
    ("steps", "expected"),
    [
        ("1...2...3", "1...2...3"),
        ("1...2...3...4", "1111222233334444"),
        ("1.2.3...4.5", "112233..4455"),
        ("1..." * 9 + "23..4", "1111" * 9 + "23334444"),
        ("1..." * 9 + "23", "1111" * 9 + "2333"),
        ("1..." * 9 + "2345", "1111" * 9 + "2345"),
        ("123456789" + "2..." * 7 + "3", "123456789" + "2222" * 7 + "3333"),
        ("123456789.1.2...3", "123456789.1.2...3"),
        ("1......." * 9 + "2", "1......." * 9 + "2"),
    ],
)
def test_a_reading_covers_the_interval_that_its_neighbors_show(steps, expected):
    values = np.array([np.nan if text == "." else int(text) for text in steps], np.float32)
    repeated = repeat_readings(Series(0, values), 900).series.values
    assert "".join("." if np.isnan(load) else f"{load:.0f}" for load in repeated) == expected


def post_loads(loads, interval_seconds):
    buffer = create_buffer([[]])
    buffer.add_readings(0, START_SECONDS + interval_seconds * np.arange(len(loads)), loads)
    return create_workload(buffer)


@pytest.mark.parametrize("interval_seconds", [1800, 3600])
@pytest.mark.parametrize("days", [1.5, 3.5, 20.5])
def test_a_lone_fault_is_screened_as_one_reading(interval_seconds, days):
    (loads,) = generate_loads(1, days, interval_seconds)
    expected = post_loads(loads, interval_seconds).compute_forecast(0, None)
    assert expected.timestamps[0] == START_SECONDS + days * 86_400
    assert expected.load_kw == pytest.approx([loads[-4:].mean()] * 4, rel=0.15)
    for age in (1, 2, 86_400 // interval_seconds):
        for value in (9999, 0):
            faulty = loads.copy()
            faulty[-age] = value
            actual = post_loads(faulty, interval_seconds).compute_forecast(0, None)
            assert actual.load_kw == pytest.approx(expected.load_kw, rel=0.15), (age, value)


def test_two_hourly_readings_make_a_step():
    (loads,) = generate_loads(1, 20.5, 3600)
    loads[-2:] *= 10
    forecast = post_loads(loads, 3600).compute_forecast(0, None)
    assert forecast.load_kw == pytest.approx([loads[-1]] * 4, rel=0.15)


@pytest.mark.parametrize("interval_seconds", [900, 1200, 1800, 3600, 7200])
@pytest.mark.parametrize(("hours", "is_stuck"), [(22, False), (26, True)])
def test_a_meter_is_stuck_after_a_day_at_any_interval(interval_seconds, hours, is_stuck):
    (loads,) = generate_loads(1, 5, interval_seconds)
    loads[-hours * 3600 // interval_seconds :] = 50
    assert post_loads(loads, interval_seconds).get_sensor_status(0).is_stuck == is_stuck
