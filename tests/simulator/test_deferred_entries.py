import pytest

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
