"""Saved versions survive the replacement of every disk, one node at a time."""

import pytest

from meshfl.archive import pull
from meshfl.archive.wire.messages import RangeRequest, SearchReply
from meshfl.archive.wire.round_coverage import decode_rounds
from meshfl.faults.actions import SnapshotDisk, StartNode, StopNode
from meshfl.simulator.light_fleet import LightFleet
from meshfl.simulator.profiles import LINK_PROFILES
from tests.rounds.support import (
    create_simulation,
    find_nodes,
    is_fleet_ready,
    list_missing_copies,
    list_replica_nodes,
    list_saves,
    restart_node,
    run_rounds,
    run_to_round,
    run_until_ready,
)

# LightWorkload's models are SHA-256 digests.
MODEL_BYTES = 32


@pytest.mark.parametrize(
    ("fleet", "profile"),
    [
        (LightFleet(90, 6, 3), "lan"),
        (LightFleet(8, 8, 1, mean_degree=4, round_interval_seconds=60), "wisun-150"),
    ],
)
def test_every_version_is_on_three_nodes_again_after_all_disks_were_replaced(fleet, profile):
    with create_simulation(fleet, profile=LINK_PROFILES[profile]) as simulation:
        run_to_round(simulation, 8)
        saves = list_saves(simulation, 7)
        for node in range(fleet.node_count):
            restart_node(simulation, node, "empty")
            run_until_ready(simulation, node)
    assert len(saves) >= 7 * fleet.group_count
    assert list_missing_copies(simulation, saves) == []


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="docs/reference/known-issues.md")
def test_a_blank_field_replica_refills_a_long_chain_within_three_rounds(monkeypatch):
    """The budget holds 12 models, as it does at their default size."""
    monkeypatch.setattr(pull, "FIELD_BUDGET_BYTES", 12 * MODEL_BYTES)
    fleet = LightFleet(8, 8, 1, mean_degree=4, round_interval_seconds=60)
    with create_simulation(fleet, profile=LINK_PROFILES["wisun-150"]) as simulation:
        simulation.run_for(100 * fleet.round_interval_seconds)
        restart_node(simulation, node := min(list_replica_nodes(simulation)), "empty")
        run_rounds(simulation, 3)
        [rounds] = simulation.get_hosts()[node]._platform.archive.rounds.values()
    assert set(range(1, 96)) <= set(rounds)


def test_versions_keep_their_holders_and_copies_through_a_failover():
    with create_simulation(LightFleet(90, 6, 3)) as simulation:
        run_to_round(simulation, 4)
        simulation.run_for(0.3)
        [node] = [node for node, host in simulation.get_hosts().items() if host.get_proposers()]
        simulation.apply_action(StopNode(node, "power_loss"))
        run_to_round(simulation, 6)
        simulation.apply_action(StartNode(node))
        run_to_round(simulation, 8)
        saves = list_saves(simulation, 7)
        for node in range(6):
            restart_node(simulation, node, "empty")
            run_until_ready(simulation, node)
    assert len(set(saves)) == len({(save.cluster_id, save.version) for save in saves})
    assert list_missing_copies(simulation, saves) == []


def test_an_old_disk_gets_the_versions_since_its_backup():
    with create_simulation(LightFleet(50, 5, 1)) as simulation:
        run_to_round(simulation, 3)
        for node in range(5):
            simulation.apply_action(SnapshotDisk(node, 1))
        run_to_round(simulation, 8)
        saves = list_saves(simulation, 7)
        for node in range(5):
            restart_node(simulation, node, "old", 1)
            run_until_ready(simulation, node)
    assert list_missing_copies(simulation, saves) == []


def test_a_field_device_keeps_its_budget_and_continues_after_a_crash(
    monkeypatch, received_messages
):
    monkeypatch.setattr(pull, "FIELD_BUDGET_BYTES", 4 * MODEL_BYTES)
    fleet = LightFleet(8, 8, 1, mean_degree=4, round_interval_seconds=60)

    def list_restored_rounds():
        return {
            archived.version.round
            for _, device, message in received_messages
            if isinstance(message, SearchReply) and device.port.index == index
            for archived in message.versions
        }

    with create_simulation(fleet, profile=LINK_PROFILES["wisun-150"]) as simulation:
        run_to_round(simulation, 13, 2000)
        saves, placement = list_saves(simulation, 12), simulation.plan.placement
        witness = min(set.intersection(*(set(save.witnesses) for save in saves)))
        index = list(placement.device_ids).index(witness)
        node = int(placement.get_nodes([index])[0])
        restart_node(simulation, node, "empty")
        assert simulation.run_until(list_restored_rounds, 600)
        simulation.run_for(50)
        assert list_restored_rounds() == {1, 2, 3, 4}
        assert simulation.get_hosts()[node].is_restoring()

        received_messages.clear()
        restart_node(simulation, node)
        run_until_ready(simulation, node)
        assert min(list_restored_rounds()) == 5
    assert list_missing_copies(simulation, saves) == []


@pytest.mark.parametrize("profile", ["lan", "wisun-150"])
def test_a_blank_witness_gets_its_versions_when_their_holders_return(profile):
    fleet = LightFleet(9, 9, 1, mean_degree=8, round_interval_seconds=60)
    with create_simulation(fleet, profile=LINK_PROFILES[profile]) as simulation:
        run_to_round(simulation, 6)
        saves = list_saves(simulation, 5)
        blank_node, *holder_nodes = find_nodes(simulation, saves[-1].witnesses)
        for node in holder_nodes:
            simulation.apply_action(StopNode(node, "crash"))
        restart_node(simulation, blank_node, "empty")
        host = simulation.get_hosts()[blank_node]
        assert not simulation.run_until(lambda: not host.is_restoring(), 1500)
        for node in holder_nodes:
            simulation.apply_action(StartNode(node))
        run_rounds(simulation, 3)
        assert not host.is_restoring()
    assert list_missing_copies(simulation, saves) == []


@pytest.mark.parametrize("is_holder_late", [False, True])
def test_another_node_supplies_the_versions_that_all_witnesses_lost(is_holder_late):
    with create_simulation(LightFleet(32, 16, 1, mean_degree=24)) as simulation:
        run_to_round(simulation, 6)
        saves = list_saves(simulation, 5)
        witness_nodes = set(find_nodes(simulation, {w for save in saves for w in save.witnesses}))
        holder_node, *other_nodes = sorted(set(range(16)) - witness_nodes)
        for node in other_nodes:
            restart_node(simulation, node, "empty")
            run_until_ready(simulation, node)
        if is_holder_late:
            simulation.apply_action(StopNode(holder_node, "crash"))
        for node in sorted(witness_nodes):
            restart_node(simulation, node, "empty")
        if is_holder_late:
            run_rounds(simulation, 40)
            assert not any(is_fleet_ready(simulation, [n]) for n in list_replica_nodes(simulation))
            simulation.apply_action(StartNode(holder_node))
            simulation.run_for(1e-3)
        for node in (holder_node, *range(16)):
            run_until_ready(simulation, node)
    assert list_missing_copies(simulation, saves) == []


def test_only_a_blank_replica_pulls_and_each_version_arrives_once(received_messages):
    with create_simulation(LightFleet(100, 5, 1)) as simulation:
        run_to_round(simulation, 8)
        replica_nodes = list_replica_nodes(simulation)
        for node in range(5):
            restart_node(simulation, node)
            run_until_ready(simulation, node)
        for node in range(5):
            received_messages.clear()
            restart_node(simulation, node, "empty")
            run_until_ready(simulation, node)
            replies = {
                m.nonce: m
                for *_, m in received_messages
                if isinstance(m, SearchReply) and m.versions
            }
            rounds = [a.version.round for reply in replies.values() for a in reply.versions]
            expected_rounds = [*range(1, 9)] if node in replica_nodes else []
            assert [number for number in rounds if number < 9] == expected_rounds


@pytest.mark.parametrize("seed", [0, 12])
def test_a_blackout_after_failovers_causes_no_pull_of_older_versions(received_messages, seed):
    with create_simulation(LightFleet(120, 6, 2), seed=seed) as simulation:
        for round_number in (4, 8):
            run_to_round(simulation, round_number)
            [node] = [node for node, host in simulation.get_hosts().items() if host.get_proposers()]
            simulation.apply_action(StopNode(node, "crash"))
            run_to_round(simulation, round_number + 2)
            simulation.apply_action(StartNode(node))
        run_to_round(simulation, 24)
        received_messages.clear()
        for node in range(6):
            restart_node(simulation, node)
        for node in range(6):
            run_until_ready(simulation, node)
        requests = [m for *_, m in received_messages if isinstance(m, RangeRequest)]
        assert all(decode_rounds(r).min() >= 23 for m in requests for r in m.rounds.values())
        for node in range(6):
            restart_node(simulation, node, "empty")
            run_until_ready(simulation, node)
    assert list_missing_copies(simulation, list_saves(simulation, 23)) == []


def test_no_device_asks_in_a_fleet_without_faults(received_messages):
    with create_simulation(LightFleet(90, 6, 3)) as simulation:
        run_to_round(simulation, 10)
    assert not [m for *_, m in received_messages if isinstance(m, RangeRequest)]
