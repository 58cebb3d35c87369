"""Upgrades from release 0.5 before the member table names all devices, and generations then."""

from unittest.mock import Mock

import pytest
from pyroaring import BitMap

from meshfl.admin.recovery import EPOCH_STRIDE, build_first_epoch
from meshfl.admin.survivors import read_members
from meshfl.protocol.history import Save
from meshfl.protocol.member_table import SELF_ASSIGNED
from meshfl.protocol.policy import Policy
from meshfl.protocol.settings import FleetSettings
from meshfl.simulator.light_fleet import LightFleet
from meshfl.simulator.minorities import MinorityCheck
from meshfl.simulator.store import MemoryStore
from tests.simulator.test_first_count_restarts import SMALL_CLUSTER, list_member_counts, signatures
from tests.support.simulated_fleet import (
    check_promises,
    collect_entries,
    get_newest_epoch,
    remove_labels,
    set_running,
    start_simulation,
)

pytestmark = pytest.mark.usefixtures(signatures.__name__)
DESTROYED, SURVIVORS = list(range(30)), list(range(30, 100))


def run_until_epoch(simulation, number):
    simulation.run_for(1e-4)
    assert simulation.run_until(lambda: get_newest_epoch(simulation).number >= number, 60)


def stop_unlabeled_fleet(simulation, monkeypatch):
    """Leave the disks as release 0.5 did after the first models of a radio fleet."""
    run_until_epoch(simulation, 2)
    epoch = remove_labels(simulation, monkeypatch, range(100), SELF_ASSIGNED)
    set_running(simulation, DESTROYED + SURVIVORS, False)
    return epoch


def list_training_clusters(simulation):
    """Run for 20 s, and return the numbers of the clusters that saved a version."""
    return sorted({e.event.cluster_id[-1] for e in collect_entries(simulation, 20, Save)})


def test_an_upgrade_labels_the_connected_devices_at_once_and_counts_the_others(monkeypatch):
    with start_simulation(LightFleet(100, 1)) as simulation:
        check = MinorityCheck(simulation)
        stop_unlabeled_fleet(simulation, monkeypatch)
        # An unlabeled member needs no signature to serve.
        monkeypatch.setattr("meshfl.device.device.Device.refresh_signature", lambda _: None)
        set_running(simulation, list(range(88)), True)
        run_until_epoch(simulation, 1000)
        assert get_newest_epoch(simulation).member_table.count(SELF_ASSIGNED) == 12
        assert list_training_clusters(simulation) == ["1"]
        assert list_member_counts(simulation) == [80, 20]
    assert not check.violations


@pytest.mark.parametrize("absent_count", [0, 12])
def test_a_generation_counts_its_unlabeled_survivors(absent_count, monkeypatch):
    with start_simulation(LightFleet(100, 1)) as simulation:
        check = MinorityCheck(simulation)
        stop_unlabeled_fleet(simulation, monkeypatch)
        set_running(simulation, SURVIVORS[: 70 - absent_count], True)
        simulation.run_for(10)
        simulation.declare_destroyed(0, DESTROYED, EPOCH_STRIDE)
        run_until_epoch(simulation, EPOCH_STRIDE)
        # An absent survivor counts in each cluster that may have it.
        assert list_member_counts(simulation) == [50 + absent_count, 20]
        set_running(simulation, SMALL_CLUSTER[8:], False)
        cluster_numbers = list_training_clusters(simulation)
        set_running(simulation, SMALL_CLUSTER[8:], True)
        assert list_training_clusters(simulation) == ["1", "2"]
        assert list_member_counts(simulation) == [50, 20]
    assert not check.violations
    assert cluster_numbers == ["1"]
    check_promises(simulation)


@pytest.mark.parametrize(
    ("blank_indexes", "expected_counts"),
    [((), [50, 20]), (range(90, 100), [60, 20]), (range(70, 80), [50, 20])],
)
def test_recovery_from_the_disks_counts_all_survivors(blank_indexes, expected_counts, monkeypatch):
    """A blank disk counts in each cluster that lacks members, destroyed ones included."""
    with start_simulation(LightFleet(100, 1)) as simulation:
        previous = stop_unlabeled_fleet(simulation, monkeypatch)
    [outcome] = simulation.outcomes.values()
    members = read_members(MemoryStore(outcome.disk_images[-1].rows))
    for devices in members.values():
        devices.difference_update(BitMap([*DESTROYED, *blank_indexes]))
    node = Mock(**{"config.settings": FleetSettings(fleet_id="a", training_sample_size=12)})
    operator = Mock(**{"registry.generations": [], "registry.nodes": [node]})
    generation = Mock(fleet_id="b", first_epoch=EPOCH_STRIDE)
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr("meshfl.admin.recovery.select_source", lambda *_: None)
        epoch, _, _ = build_first_epoch(
            operator, generation, previous, Policy(), [Mock(members=members)], {"a": SURVIVORS}
        )
    entries = epoch.record.clusters
    assert [entry.member_count for entry in entries] == expected_counts
    assert [entry.training_stride for entry in entries] == [round(n / 12) for n in expected_counts]
