"""A search of the archives finds every version of a connected holder, or gives no result."""

from random import Random

import pytest
from pyroaring import BitMap

from meshfl.archive.wire.messages import (
    MAX_LISTED_COUNT,
    MAX_VERSION,
    QUERY_TIMEOUT_SECONDS,
    HolderRoute,
    VersionQuery,
)
from meshfl.faults.actions import NodeConditions, SetConditions, SetCuts, StartNode, StopNode
from meshfl.protocol.history import Save
from meshfl.protocol.index_sets import encode_indexes
from meshfl.protocol.policy import SetSettings
from meshfl.simulator.light_fleet import LightFleet
from tests.rounds.support import find_nodes, list_events, run_to_round, run_until_ready
from tests.support.simulated_fleet import cut_off_nodes, start_simulation

LISTING = VersionQuery(0, None, 0, MAX_VERSION, MAX_LISTED_COUNT)


def wake_node(simulation, node):
    """Make the simulated process update its clock, and send its queued messages."""
    simulation.apply_action(SetConditions(node, NodeConditions()))
    simulation.run_for(1e-6)


def find_keys(simulation, node, query):
    """Return None where the API answers 503."""
    device, results = simulation.get_hosts()[node].find_current_device(), []
    wake_node(simulation, node)
    device.keeper.create_lookup().find_versions(query, device.get_head(), results.append)
    wake_node(simulation, node)
    simulation.run_until(lambda: results, QUERY_TIMEOUT_SECONDS)
    return {archived.key for archived in results[0]} if results else None


def list_saved_keys(simulation):
    return {(save.version, save.cluster_id) for save in list_events(simulation, Save)}


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize(
    ("device_count", "node_count", "profile"),
    [(200, 6, "lan"), (24, 24, "lan"), (24, 24, "wisun-150")],
)
def test_no_listing_is_partial_after_a_change_of_the_tree(device_count, node_count, profile, seed):
    fleet = LightFleet(device_count, node_count, 3, mean_degree=14, round_interval_seconds=900)
    random = Random(seed)

    def check_listings(nodes):
        for delay_seconds in (random.random() / 100, random.random(), 20):
            simulation.run_for(delay_seconds)
            expected = list_saved_keys(simulation)
            found = find_keys(simulation, random.choice(nodes), LISTING)
            # On field links, the orphans of a dead relay may not notice until the next round.
            assert profile != "lan" if found is None else found >= expected

    with start_simulation(fleet, profile, seed) as simulation:
        run_to_round(simulation, 3)
        simulation.run_for(30)
        assert find_keys(simulation, 0, LISTING) == list_saved_keys(simulation)
        for node in range(6):
            others = [other for other in range(node_count) if other != node]
            if is_cut := random.random() < 0.5:
                cut_off_nodes(simulation, {node})
            else:
                simulation.apply_action(StopNode(node, "crash"))
            check_listings(others)
            simulation.apply_action(SetCuts(frozenset()) if is_cut else StartNode(node))
            check_listings(others)
            run_until_ready(simulation, node)


@pytest.mark.parametrize("profile", ["lan", "wisun-150"])
def test_a_version_that_does_not_exist_gives_an_empty_result(profile):
    fleet = LightFleet(8, 8, 1, mean_degree=4, round_interval_seconds=900)
    with start_simulation(fleet, profile) as simulation:
        run_to_round(simulation, 3)
        for cluster_id in ("c1", "unknown"):
            assert find_keys(simulation, 7, VersionQuery(0, cluster_id, 99, 99, 1)) == set()


@pytest.mark.parametrize("device_count", [11, 44])
def test_a_listing_has_a_former_cluster_whose_other_witnesses_are_dead(device_count):
    fleet = LightFleet(device_count, 11, 1, mean_degree=20, round_interval_seconds=900)
    with start_simulation(fleet) as simulation:
        run_to_round(simulation, 3)
        simulation.run_for(30)
        expected, witnesses = (
            list_saved_keys(simulation),
            list_events(simulation, Save)[0].witnesses,
        )
        last_node, *dead_nodes = find_nodes(simulation, witnesses)
        query_node = min(set(range(11)) - {last_node, *dead_nodes})
        # Nodes of several devices hold copies, so they need no witness.
        for node in dead_nodes if device_count == 11 else (last_node, *dead_nodes):
            simulation.apply_action(StopNode(node, "crash"))
        simulation.issue_directive(query_node, SetSettings((("horizon", 8),)))
        simulation.run_for(120)
        if device_count == 11:
            simulation.apply_action(StopNode(last_node, "crash"))
            simulation.run_for(0.5)
        device, results = simulation.get_hosts()[query_node].find_current_device(), []
        wake_node(simulation, query_node)
        device.keeper.create_lookup().find_versions(LISTING, device.get_head(), results.append)
        wake_node(simulation, query_node)
        simulation.run_for(1)
        simulation.apply_action(StartNode(last_node))
        assert simulation.run_until(lambda: results, QUERY_TIMEOUT_SECONDS)
    assert {archived.key for archived in results[0]} >= expected


@pytest.mark.parametrize("has_holders", [False, True])
def test_a_search_corrects_a_stale_route(has_holders):
    with start_simulation(LightFleet(24, 24, 1, round_interval_seconds=900)) as simulation:
        run_to_round(simulation, 3)
        simulation.run_for(30)
        devices = {n: host.find_current_device() for n, host in simulation.get_hosts().items()}
        node, child = next(
            (node, child)
            for node, device in devices.items()
            for child in device.waves.children
            if (child in device.keeper.routes.by_child) == has_holders
        )
        routes = devices[node].keeper.routes
        # A delayed route names a holder that has since stopped.
        stale_holders = BitMap([*routes.by_child.get(child, ()), 99])
        wake_node(simulation, node)
        routes.handle_route(child, HolderRoute(encode_indexes(stale_holders)))
        wake_node(simulation, node)
        simulation.run_for(1)
        assert find_keys(simulation, 0, LISTING) == list_saved_keys(simulation)
