"""A saved version stays on enough nodes, and readiness tells when the next disk may be replaced."""

from dataclasses import replace

import numpy as np
import pytest
from pyroaring import BitMap

from meshfl.archive.replica_plan import MAX_ABSENCE_COUNT
from meshfl.archive.wire.round_coverage import encode_coverage, list_final_rounds
from meshfl.faults.actions import SetCuts, SnapshotDisk, StartNode, StopNode
from meshfl.protocol.policy import SetFrozen, SetSettings
from meshfl.protocol.records import ClusterEntry, Version, build_epoch
from meshfl.simulator.light_fleet import LightFleet, plan_light_fleet
from meshfl.simulator.plan import SimulationOptions
from meshfl.simulator.simulation import Simulation
from tests.rounds.support import (
    find_nodes,
    is_fleet_ready,
    list_held_versions,
    list_missing_copies,
    list_replica_nodes,
    list_saves,
    restart_node,
    revoke_devices,
    run_rounds,
    run_to_round,
    run_until_ready,
)
from tests.support.simulated_fleet import check_promises, cut_off_nodes, start_simulation

ONE_DEVICE_NODES = LightFleet(9, 9, 1, mean_degree=8, round_interval_seconds=60)


def replace_disks(simulation, nodes, timeout_seconds=3000):
    """Replace one disk at a time, and wait for all of `nodes` before and after each."""
    for node in (None, *nodes):
        if node is not None:
            restart_node(simulation, node, "empty")
        for other in nodes:
            run_until_ready(simulation, other, timeout_seconds)


def list_lost_versions(simulation, saves, nodes):
    return {(save.cluster_id, save.version) for save in saves} - list_held_versions(
        simulation, nodes
    )


@pytest.mark.parametrize(("node_count", "nodes_per_domain"), [(3, 3), (4, 4), (6, 3), (12, 5)])
def test_witnesses_span_the_nodes_within_failure_domains(node_count, nodes_per_domain):
    fleet = LightFleet(20 * node_count, node_count, nodes_per_domain=nodes_per_domain)
    with start_simulation(fleet) as simulation:
        run_to_round(simulation, 5)
        saves, domains = list_saves(simulation, 4), simulation.plan.placement.failure_domains
        for save in saves:
            nodes = set(find_nodes(simulation, save.witnesses))
            assert len(nodes) >= min(3, node_count)
            assert len({domains[node] for node in nodes}) == len(set(domains))
        replace_disks(simulation, range(node_count))
    assert saves and list_missing_copies(simulation, saves) == []


@pytest.mark.parametrize("is_frozen", [False, True])
@pytest.mark.parametrize(
    ("fleet", "profile", "kept_count"),
    [
        (LightFleet(20, 4, 1, round_interval_seconds=900), "lan", 1),
        (LightFleet(20, 4, 1, round_interval_seconds=900), "lan", 0),
        (ONE_DEVICE_NODES, "lan", 1),
        (ONE_DEVICE_NODES, "wisun-150", 1),
    ],
)
def test_versions_survive_disk_replacements_after_their_witnesses_were_revoked(
    fleet, profile, kept_count, is_frozen
):
    with start_simulation(fleet, profile) as simulation:
        run_to_round(simulation, 3)
        simulation.issue_directive(0, SetFrozen(is_frozen))
        simulation.run_for(200)
        saves = list_saves(simulation, 3)
        witnesses = saves[0].witnesses
        revoke_devices(simulation, witnesses[kept_count:])
        nodes = [node for node, host in simulation.get_hosts().items() if host.specs]
        kept_nodes = find_nodes(simulation, witnesses[:kept_count])
        # Nodes of several devices hold copies, which must be gone before the last witness's disk.
        has_copies = fleet.device_count > fleet.node_count
        replace_disks(
            simulation, sorted(nodes, key=kept_nodes.__contains__, reverse=not has_copies)
        )
    assert list_lost_versions(simulation, saves, nodes) == set()
    check_promises(simulation)


def test_a_witness_that_was_down_during_the_revocations_supplies_the_new_replicas():
    with start_simulation(ONE_DEVICE_NODES) as simulation:
        run_to_round(simulation, 5)
        saves = list_saves(simulation, 4)
        kept_node, *revoked_nodes = find_nodes(simulation, saves[0].witnesses)
        simulation.apply_action(StopNode(kept_node, "crash"))
        revoke_devices(simulation, saves[0].witnesses[1:])
        run_rounds(simulation, 2)
        simulation.apply_action(StartNode(kept_node))
        simulation.run_for(1e-3)
        nodes = [kept_node, *set(range(9)) - {kept_node, *revoked_nodes}]
        replace_disks(simulation, nodes)
    assert list_lost_versions(simulation, saves, nodes) == set()


@pytest.mark.parametrize("profile", ["lan", "wisun-150"])
@pytest.mark.parametrize("backup_round", [5, 14])
def test_a_new_replica_that_is_restored_from_an_earlier_backup_fetches_its_versions(
    profile, backup_round
):
    with start_simulation(ONE_DEVICE_NODES, profile) as simulation:
        run_to_round(simulation, backup_round, timeout_seconds=2000)
        simulation.issue_directive(0, SetSettings((("round_interval_seconds", 900),)))
        simulation.run_for(100)
        saves = list_saves(simulation, 3)
        for node in range(9):
            simulation.apply_action(SnapshotDisk(node, 1))
        revoke_devices(simulation, saves[0].witnesses[2:])
        simulation.run_for(120)
        hosts = simulation.get_hosts()
        other_nodes = set(range(9)) - set(find_nodes(simulation, saves[0].witnesses))
        successor = next(
            node for node in other_nodes if 1 in hosts[node].archive.rounds.get("c1", ())
        )
        restart_node(simulation, successor, "old", 1)
        run_until_ready(simulation, successor)
    assert list_lost_versions(simulation, saves, [successor]) == set()


def plan_fleet_with_majority_node(node_count, nodes_per_domain, seed=0):
    """Return a plan in which node 0 has 120 devices, and each other node has 2."""
    fleet = LightFleet(118 + 2 * node_count, node_count, 1, "square", 6, nodes_per_domain, 900)
    plan = plan_light_fleet(fleet, SimulationOptions(seed))
    ranges = [range(120), *(range(i, i + 2) for i in range(120, fleet.device_count, 2))]
    device_nodes = np.repeat(range(node_count), [len(indexes) for indexes in ranges])
    placement = replace(plan.placement, node_ranges=ranges, device_nodes=device_nodes)
    return replace(plan, placement=placement)


@pytest.mark.parametrize("is_frozen", [False, True])
@pytest.mark.parametrize("absence", ["new", "stopped", "cut"])
@pytest.mark.parametrize(("node_count", "nodes_per_domain"), [(2, 1), (4, 1), (4, 4)])
def test_versions_that_were_saved_on_one_node_get_copies_when_other_nodes_connect(
    node_count, nodes_per_domain, absence, is_frozen
):
    nodes = range(node_count)
    plan = plan_fleet_with_majority_node(node_count, nodes_per_domain)
    with Simulation(plan) as simulation:
        if absence != "new":
            run_to_round(simulation, 2, timeout_seconds=3000)
        if absence == "cut":
            cut_off_nodes(simulation, {0})
        else:
            for node in nodes[1:]:
                simulation.apply_action(StopNode(node, "crash"))
        simulation.run_for(3000)
        simulation.issue_directive(0, SetFrozen(is_frozen))
        simulation.run_for(60)
        restart_node(simulation, 0)
        run_until_ready(simulation, 0, timeout_seconds=60)
        simulation.run_for(60)
        saves = list_saves(simulation, 100)
        simulation.apply_action(SetCuts(frozenset()))
        for node in nodes[1:] if absence != "cut" else ():
            simulation.apply_action(StartNode(node, "empty" if absence == "new" else "same"))
        simulation.run_for(10 if absence == "cut" else 1e-3)
        # Two restarted devices are confirmed only in the next regular round.
        run_until_ready(simulation, nodes[-1])
        for node in nodes[::-1]:
            run_until_ready(simulation, node, timeout_seconds=60)
        simulation.apply_action(StopNode(0, "power_loss"))
    assert len(saves) >= 3 and list_lost_versions(simulation, saves, nodes[1:]) == set()


def test_each_node_or_failure_domain_up_to_the_third_gets_the_earlier_versions():
    with Simulation(plan_fleet_with_majority_node(7, 3)) as simulation:
        for node in range(1, 7):
            simulation.apply_action(StopNode(node, "crash"))
        simulation.run_for(3000)
        saves, added_nodes = list_saves(simulation, 3), (1, 2, 3, 6)
        for node in added_nodes:
            simulation.apply_action(StartNode(node, "empty"))
            simulation.run_for(1000)
    for node in added_nodes:
        assert saves and list_lost_versions(simulation, saves, [node]) == set()


@pytest.mark.parametrize("profile", ["lan", "wisun-150"])
@pytest.mark.parametrize("kept_index", range(3))
def test_a_node_is_unready_while_the_last_unrevoked_witness_is_cut_off(profile, kept_index):
    fleet = replace(ONE_DEVICE_NODES, round_interval_seconds=900)
    with start_simulation(fleet, profile) as simulation:
        run_to_round(simulation, 3)
        simulation.run_for(20)
        saves = list_saves(simulation, 2)
        revoked_ids = list(saves[0].witnesses)
        [kept_node] = find_nodes(simulation, [revoked_ids.pop(kept_index)])
        cut_off_nodes(simulation, {kept_node})
        simulation.run_for(8)
        revoke_devices(simulation, revoked_ids)
        hosts = {node: host for node, host in simulation.get_hosts().items() if host.specs}
        connected = [host for node, host in hosts.items() if node != kept_node]
        # `device revoke` returns once an epoch has committed the revocation.
        assert simulation.run_until(
            lambda: any(len(host.newest_epoch.roster) == 7 for host in connected), 2000
        )
        assert not simulation.run_until(
            lambda: not any(host.is_restoring() for host in connected), 30
        )
        simulation.apply_action(SetCuts(frozenset()))
        replace_disks(simulation, [kept_node, *hosts.keys() - {kept_node}], 300)
    assert list_lost_versions(simulation, saves, hosts) == set()


def test_a_node_is_unready_for_a_cut_off_witness_while_the_fleet_has_no_proposer():
    with start_simulation(ONE_DEVICE_NODES) as simulation:
        run_to_round(simulation, 3)
        simulation.run_for(20)
        witnesses = list_saves(simulation, 2)[0].witnesses
        device_ids = dict(zip(find_nodes(simulation, witnesses), witnesses, strict=True))
        hosts = simulation.get_hosts()
        kept_node = next(node for node in device_ids if not hosts[node].get_proposers())
        del device_ids[kept_node]
        cut_off_nodes(simulation, {kept_node})
        revoke_devices(simulation, device_ids.values())
        connected = hosts.keys() - {kept_node, *device_ids}
        assert any(hosts[node].is_restoring() for node in connected)


@pytest.mark.parametrize("profile", ["lan", "wisun-150"])
@pytest.mark.parametrize("kept_index", range(3))
def test_some_node_is_unready_for_a_cut_off_witness_through_a_failover(profile, kept_index):
    fleet = LightFleet(13, 13, 1, mean_degree=12, round_interval_seconds=900)
    with start_simulation(fleet, profile) as simulation:
        run_to_round(simulation, 3)
        simulation.run_for(20)
        revoked_ids = list(list_saves(simulation, 2)[0].witnesses)
        [kept_node] = find_nodes(simulation, [revoked_ids.pop(kept_index)])
        cut_off_nodes(simulation, {kept_node})
        revoke_devices(simulation, revoked_ids)
        hosts = {n: h for n, h in simulation.get_hosts().items() if h.specs and n != kept_node}

        def is_fleet_ready():
            return not any(host.is_restoring() for host in hosts.values())

        assert not is_fleet_ready() and not simulation.run_until(is_fleet_ready, 2000)
        # The remaining 5 of 11 voters have no quorum, and so no proposer.
        for node in sorted(hosts, key=lambda node: not hosts[node].get_proposers())[:5]:
            simulation.apply_action(StopNode(node, "crash"))
            del hosts[node]
        simulation.run_for(2000)
        assert not is_fleet_ready()


@pytest.mark.parametrize("profile", ["lan", "wisun-150"])
@pytest.mark.parametrize("is_frozen", [False, True])
def test_readiness_after_a_revocation_does_not_wait_for_the_round_interval(profile, is_frozen):
    fleet = replace(ONE_DEVICE_NODES, round_interval_seconds=900)
    with start_simulation(fleet, profile) as simulation:
        run_to_round(simulation, 3)
        simulation.issue_directive(0, SetFrozen(is_frozen))
        simulation.run_for(200)
        hosts = simulation.get_hosts()
        revoked_node, absent_node, *_ = (n for n in hosts if not hosts[n].archive.rounds)
        cut_off_nodes(simulation, {absent_node})
        revoke_devices(simulation, [spec.device_id for spec in hosts[revoked_node].specs.values()])
        simulation.run_for(20)
        simulation.apply_action(SetCuts(frozenset()))
        for node in hosts.keys() - {revoked_node}:
            run_until_ready(simulation, node, timeout_seconds=120)


def test_versions_outlive_witnesses_that_are_destroyed_one_by_one():
    with start_simulation(ONE_DEVICE_NODES) as simulation:
        run_to_round(simulation, 5)
        saves = list_saves(simulation, 4)
        destroyed_nodes = find_nodes(simulation, saves[0].witnesses)
        for node in destroyed_nodes:
            simulation.apply_action(StopNode(node, "power_loss"))
            simulation.run_for(60 * (MAX_ABSENCE_COUNT + 3))
    nodes = set(range(9)) - set(destroyed_nodes)
    assert list_lost_versions(simulation, saves, nodes) == set()


@pytest.mark.parametrize("seed", range(3))
def test_readiness_does_not_wait_for_the_round_interval(seed):
    with start_simulation(
        LightFleet(160, 8, 4, round_interval_seconds=900), seed=seed
    ) as simulation:
        run_to_round(simulation, 3)
        replace_disks(simulation, 3 * [*range(8)], timeout_seconds=30)
    assert list_missing_copies(simulation, list_saves(simulation, 3)) == []


@pytest.mark.parametrize("is_revoked", [False, True])
@pytest.mark.parametrize("has_cluster_ended", [False, True])
def test_only_the_replicas_are_unready_while_no_connected_node_has_their_versions(
    has_cluster_ended, is_revoked
):
    fleet = LightFleet(11, 11, 1, mean_degree=10, round_interval_seconds=900)
    with start_simulation(fleet) as simulation:
        run_to_round(simulation, 3)
        saves = list_saves(simulation, 2)
        blank_node, *holder_nodes = find_nodes(simulation, saves[0].witnesses)
        other_nodes = sorted(set(range(11)) - {blank_node, *holder_nodes})
        if has_cluster_ended:
            # The new chain gets other witnesses.
            cut_off_nodes(simulation, {blank_node, *holder_nodes})
            simulation.issue_directive(other_nodes[0], SetSettings((("horizon", 8),)))
            simulation.run_for(60)
        for node in other_nodes:
            restart_node(simulation, node)
            simulation.run_for(20)
        cut_off_nodes(simulation, set(holder_nodes))
        restart_node(simulation, blank_node, "empty")
        connected_nodes = blank_node, *other_nodes
        assert not simulation.run_until(lambda: is_fleet_ready(simulation, connected_nodes), 18_100)
        unready_nodes = {node for node in connected_nodes if not is_fleet_ready(simulation, [node])}
        # The newest epoch may have named a replica that has yet to report.
        assert set(list_replica_nodes(simulation)) <= unready_nodes and len(unready_nodes) <= 3
        if is_revoked:
            revoke_devices(simulation, saves[0].witnesses[1:])
        else:
            simulation.apply_action(SetCuts(frozenset()))
        for node in connected_nodes:
            run_until_ready(simulation, node, timeout_seconds=60)
        # Rounds that are known as lost do not block a later blank device.
        simulation.apply_action(StopNode(other_nodes[-1], "crash"))
        replica_node = min(list_replica_nodes(simulation))
        restart_node(simulation, replica_node, "empty")
        run_until_ready(simulation, replica_node, timeout_seconds=60)
    assert is_revoked or list_missing_copies(simulation, saves) == []


def test_a_replica_of_an_ended_cluster_is_unready_after_all_other_disks_were_replaced():
    fleet = LightFleet(11, 11, 1, mean_degree=10, round_interval_seconds=900)
    with start_simulation(fleet) as simulation:
        run_to_round(simulation, 3)
        saves = list_saves(simulation, 3)
        witness_nodes = find_nodes(simulation, saves[0].witnesses)
        other_nodes = sorted(set(range(11)) - set(witness_nodes))
        cut_off_nodes(simulation, set(witness_nodes))
        simulation.issue_directive(other_nodes[0], SetSettings((("horizon", 8),)))
        simulation.run_for(60)
        for node in other_nodes:
            restart_node(simulation, node, "empty")
            simulation.run_for(60)
        cut_off_nodes(simulation, set(witness_nodes[1:]))
        restart_node(simulation, witness_nodes[0], "empty")
        simulation.run_for(1000)
        assert not is_fleet_ready(simulation, [witness_nodes[0], *other_nodes])
        simulation.apply_action(SetCuts(frozenset()))
        for node in range(11):
            run_until_ready(simulation, node, timeout_seconds=60)
    assert list_missing_copies(simulation, saves) == []


@pytest.mark.parametrize("held_rounds", [{}, {"c1": [5]}, {"/c1": [5]}])
def test_an_ended_head_is_expected_whether_or_not_a_node_has_reported_it(held_rounds):
    ended, current = (ClusterEntry(Version(cluster_id, 7, 5), 3) for cluster_id in ("c1", "c2"))
    coverage = encode_coverage({key: BitMap(rounds) for key, rounds in held_rounds.items()})
    head = build_epoch(9, range(6), clusters=(ended, current))
    final_rounds = list_final_rounds(coverage, head, [current])
    assert final_rounds == (("c1", 5),)
    head = build_epoch(10, range(6), clusters=(current,), final_rounds=final_rounds)
    assert list_final_rounds(None, head, [current]) == final_rounds
    upgraded_head = build_epoch(10, range(6), clusters=(current,))
    expected_rounds = final_rounds if held_rounds else ()
    assert list_final_rounds(coverage, upgraded_head, [current]) == expected_rounds
