import pytest

from meshfl.archive.layout import encode_version, list_newest_keys, list_versions
from meshfl.archive.wire.messages import ArchivedVersion
from meshfl.faults.random_schedule import draw_schedule
from meshfl.protocol.records import Version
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


def test_a_cluster_with_a_longer_identifier_hides_no_newest_key():
    store = MemoryStore()
    for number in range(1, 13):
        version = Version("m7-1" if number <= 4 else "g1a-m7-1", number, number, b"hash")
        store.write_batch(encode_version(ArchivedVersion(version, (), None, b"model")))
    assert list_newest_keys(store, "m7-1", 0, 99, 3) == [(4, "m7-1"), (3, "m7-1"), (2, "m7-1")]
    assert list_newest_keys(store, "m7-1", 4, 99, 3) == [(4, "m7-1")]
