"""Devices that stop once the first partition is committed count toward their cluster's majority."""

import pytest

from meshfl.protocol.history import Save
from meshfl.simulator.light_fleet import LightFleet
from tests.support.simulated_fleet import (
    check_promises,
    collect_entries,
    find_smallest_cluster,
    get_newest_epoch,
    group_members,
    set_running,
    start_simulation,
)


def list_paused_clusters(profile, seconds, select_stopped):
    """Return the smallest cluster, and those without a version after some of its members stop."""
    with start_simulation(LightFleet(60, 3, 3), profile) as simulation:
        simulation.run_for(seconds)
        cluster_ids = set(group_members(simulation))
        smallest_id, members = find_smallest_cluster(simulation)
    with start_simulation(LightFleet(60, 3, 3), profile) as simulation:
        simulation.run_for(0.001)
        simulation.run_until(lambda: get_newest_epoch(simulation).partition, seconds)
        set_running(simulation, select_stopped(members), False)
        saved_ids = {entry.event.cluster_id for entry in collect_entries(simulation, seconds, Save)}
    check_promises(simulation)
    return smallest_id, cluster_ids - saved_ids


@pytest.fixture(params=[("lan", 8), ("wisun-150", 60)], ids=str)
def profile_and_seconds(request):
    return request.param


def test_a_cluster_that_loses_its_majority_after_epoch_1_pauses(profile_and_seconds):
    smallest_id, paused_ids = list_paused_clusters(
        *profile_and_seconds, lambda members: members[len(members) // 2 :]
    )
    assert paused_ids == {smallest_id}


def test_a_cluster_that_keeps_a_bare_majority_after_epoch_1_trains(profile_and_seconds):
    _, paused_ids = list_paused_clusters(
        *profile_and_seconds, lambda members: members[len(members) // 2 + 1 :]
    )
    assert not paused_ids
