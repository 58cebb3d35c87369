"""An overload far above the usual daily peak is likely to continue, whatever the forecast says."""

import numpy as np
import pytest

from tests.learning.support import START_SECONDS, create_buffer, create_workload
from tests.learning.test_transients import (
    STEPS,
    compute_forecasts,
    compute_probabilities,
    generate_feeder,
)


@pytest.mark.parametrize(("load_kw", "earlier_step_count"), [(165, 16), (350, 1)])
def test_an_earlier_overload_does_not_hide_the_present_one(load_kw, earlier_step_count):
    histories = [0.8 * generate_feeder(steps) for steps in STEPS]
    for loads in histories:
        loads[-1] = loads[-990 : earlier_step_count - 990] = load_kw
    assert min(compute_probabilities(histories, 4, 110)) >= 0.5


def test_the_alarm_of_a_standby_site_lasts_as_long_as_its_overload():
    histories = [np.repeat([2.0, 400], [28 * 96 - count, count]) for count in range(1, 10)]
    assert min(compute_probabilities(histories, 4, 120)) >= 0.5


def test_a_pulse_at_the_start_of_a_step_is_no_overload():
    loads = 25 + np.random.default_rng(0).normal(0, 1, (1, 14 * 96))
    buffer = create_buffer(loads)
    start_time = buffer.get_window(0, 1).end_step * 900
    # Every step of this meter starts with a pulse of one minute.
    minutes = np.arange(31)
    buffer.add_readings(0, start_time + 60 * minutes, np.where(minutes % 15, 15, 165))
    peak = create_workload(buffer).compute_forecast(0, None).peak
    assert peak.compute_overload_probability(100) < 0.1


def test_an_earlier_overload_does_not_hide_a_moderate_one():
    histories = [generate_feeder(steps) for steps in STEPS]
    for loads in histories:
        loads[-1] = loads[-990:-974] = 165
    assert min(compute_probabilities(histories, 4, 110)) >= 0.1


@pytest.mark.parametrize(
    ("interval_seconds", "day_count", "loads_kw"),
    [(3600, 1, [180]), (300, 20, [400]), (300, 20, [180, 180]), (60, 20, [400] * 5)],
)
def test_the_first_readings_of_an_overload_count_at_any_interval(
    interval_seconds, day_count, loads_kw
):
    seconds = np.arange(0, day_count * 86_400, interval_seconds)
    loads = 60 + 25 * np.sin(seconds * 2 * np.pi / 86_400)
    loads = np.append(loads * np.random.default_rng(0).normal(1, 0.01, len(loads)), loads_kw)
    buffer = create_buffer([[]])
    buffer.add_readings(0, START_SECONDS + interval_seconds * np.arange(len(loads)), loads)
    peak = create_workload(buffer).compute_forecast(0, None).peak
    assert peak.compute_overload_probability(130) >= 0.5


def generate_pump(seed, day_count=28):
    """Return 3 kW, and 500 kW more for two hours of each day, at varying times."""
    starts = np.random.default_rng(seed).integers(80, size=(day_count, 1))
    return 3.0 + 500 * ((np.arange(96) - starts) // 8 == 0).ravel()


def test_a_daily_pump_at_varying_times_is_no_fault():
    forecasts = compute_forecasts([generate_pump(seed) for seed in range(4)], 96)
    assert min(f.peak.compute_overload_probability(400) for f in forecasts) > 0.9
    assert np.mean([f.load_kw for f in forecasts]) > 0.6 * generate_pump(0).mean()
    running = [np.append(generate_pump(0), [3] * 40 + [503] * count) for count in range(1, 5)]
    assert min(compute_probabilities(running, 4, 400)) >= 0.5


def test_a_pump_with_a_weekday_timer_causes_no_alarm_on_a_weekend():
    days, slots = np.divmod(np.arange(26 * 96), 96)
    loads = 3.0 + 500 * ((days % 7 < 5) & (slots // 8 == 5))
    assert compute_probabilities([loads], 96, 400)[0] < 0.1
