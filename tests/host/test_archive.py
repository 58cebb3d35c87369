import pytest

from meshfl.archive.layout import list_versions
from meshfl.faults.random_schedule import draw_schedule
from meshfl.simulator.campaign import run_case
from meshfl.simulator.light_fleet import LightFleet, plan_light_fleet
from meshfl.simulator.plan import SimulationOptions
from meshfl.simulator.simulation import Simulation
from meshfl.simulator.store import MemoryStore


@pytest.mark.parametrize("seed", range(4))
def test_one_device_nodes_keep_what_they_witness_and_little_else(seed):
    faults = draw_schedule(seed, 60, 60, round_seconds=2, round_count=8)
    fleet = LightFleet(60, 60, group_count=1, round_interval_seconds=2)
    simulation = Simulation(plan_light_fleet(fleet, SimulationOptions(seed, faults=faults)))
    result = run_case(simulation)
    assert result.failures == []
    stores = [MemoryStore(outcome.disk_images[-1].rows) for outcome in simulation.outcomes.values()]
    assert min(len(list_versions(store)) for store in stores) < result.saved_version_count / 2
