import pytest

from meshfl.faults.schedule import Crash, DeviceCrash, FaultSchedule
from meshfl.protocol.history import Decide
from meshfl.simulator.light_fleet import LightFleet, plan_light_fleet
from meshfl.simulator.plan import SimulationOptions
from meshfl.simulator.profiles import LINK_PROFILES
from meshfl.simulator.simulation import Simulation


def run_past_decision(worker_count):
    """Return the time at which the run noticed the first decision, and 30 s of history."""
    options = SimulationOptions(profile=LINK_PROFILES["wisun-150"], worker_count=worker_count)
    with Simulation(plan_light_fleet(LightFleet(20, 5), options)) as simulation:
        entries = simulation.entries
        assert simulation.run_until(lambda: Decide in [type(entry.event) for entry in entries], 30)
        notice_time = simulation.time
        simulation.run_for(30 - notice_time)
        return notice_time, entries.copy()


@pytest.mark.parametrize("worker_count", [2, 3])
def test_deferred_entries_delay_conditions_but_keep_the_history(monkeypatch, worker_count):
    prompt_time, expected_history = run_past_decision(1)
    monkeypatch.setattr("meshfl.simulator.simulation.MIN_DEFERRING_DEVICE_COUNT", 0)
    deferred_time, history = run_past_decision(worker_count)
    assert history == expected_history
    assert prompt_time < deferred_time == run_past_decision(1)[0]


def run_with_faults(worker_count):
    """Return the history, and the time of each action, with 20 starts within one second."""
    faults = FaultSchedule(
        (
            DeviceCrash(
                targets=("all",), at_seconds=1, duration_seconds=1, return_spread_seconds=1
            ),
            Crash(targets=("proposer",), at_round=1, duration_seconds=5),
        )
    )
    options = SimulationOptions(0, LINK_PROFILES["wisun-150"], faults, worker_count=worker_count)
    action_times = []
    with Simulation(plan_light_fleet(LightFleet(20, 5), options)) as simulation:
        simulation.action_listeners.append(lambda _: action_times.append(simulation.time))
        assert simulation.run_until(lambda: simulation.injector.is_finished, 300)
    return simulation.entries, action_times


def test_faults_act_at_most_one_window_late_for_any_worker_count(monkeypatch):
    _, exact_times = run_with_faults(1)
    monkeypatch.setattr("meshfl.simulator.simulation.MIN_DEFERRING_DEVICE_COUNT", 0)
    history, times = run_with_faults(1)
    assert (history, times) == run_with_faults(3)
    assert len(times) == len(exact_times) > 40
    assert len(set(times)) < len(set(exact_times))
    # The stop, the end of the outage and the start can each be late.
    max_delay_seconds = 3 * LINK_PROFILES["wisun-150"].hop_seconds
    for time, exact_time in zip(times[:40], exact_times, strict=False):
        assert 0 <= time - exact_time <= max_delay_seconds
