"""A clean restart keeps the quorum and the served version, and a restored copy gains neither."""

import pytest

from meshfl.checker.verify import verify_entries
from meshfl.consensus.freshness import FreshnessRelay
from meshfl.consensus.replica import ReplicaCore
from meshfl.consensus.seals import SealHolder
from meshfl.faults.actions import SetCuts, SnapshotDisk, StartNode, StopNode
from meshfl.host.group_commit import GroupCommit
from meshfl.host.sealing import SealExchange
from meshfl.protocol.history import Propose, Save, Vote, Vouch
from meshfl.protocol.seal_messages import MAX_UNVOUCHED_COUNT, SealStep
from meshfl.rounds import candidates
from meshfl.simulator.light_fleet import LightFleet
from tests.support.simulated_fleet import (
    check_promises,
    collect_entries,
    start_simulation,
)
from verification import unsafe_consensus


@pytest.fixture(params=["named", "unnamed"])
def fleet_size(request, monkeypatch):
    """The device and node counts with which 12 devices are the smallest quorum of whole nodes."""
    if request.param == "named":
        return 18, 3
    monkeypatch.setattr("meshfl.consensus.boots.NAMED_NODE_COUNT", 0)
    return 16, 4


def start_with_one_node_down(
    round_interval_seconds=1.0, profile="lan", settling_seconds=6, fleet_size=(18, 3)
):
    fleet = LightFleet(*fleet_size, 1, round_interval_seconds=round_interval_seconds)
    simulation = start_simulation(fleet, profile)
    simulation.run_for(settling_seconds)
    simulation.apply_action(StopNode(2, "crash"))
    simulation.run_for(settling_seconds)
    return simulation


def restart_node(simulation, node, mode="shutdown", down_seconds=1, **start_options):
    simulation.apply_action(StopNode(node, mode))
    simulation.run_for(down_seconds)
    simulation.apply_action(SnapshotDisk(node, snapshot_id=mode == "crash"))
    simulation.apply_action(StartNode(node, **start_options))


def is_training(simulation):
    states = [status.state for status in simulation.get_statuses().values()]
    return states == ["training"] * 12


def test_clean_restarts_keep_the_quorum_in_every_phase_of_a_round():
    with start_with_one_node_down(0, settling_seconds=1) as simulation:
        for step in range(60):
            restart_node(simulation, step % 2)
            assert simulation.run_until(lambda: is_training(simulation), 30), f"restart {step}"
            simulation.run_for(0.001 * step)
    check_promises(simulation)


@pytest.mark.parametrize("node", [0, 1])
def test_a_clean_restart_keeps_the_quorum_on_radio(node):
    with start_with_one_node_down(900, "wisun-150", settling_seconds=2000) as simulation:
        restart_node(simulation, node, down_seconds=10)
        assert collect_entries(simulation, 2000, Save) and is_training(simulation)
    check_promises(simulation)


@pytest.mark.parametrize("delay_seconds", [0.0, 0.3])
def test_overlapping_clean_restarts_keep_the_quorum_after_a_failed_proposal(delay_seconds):
    with start_simulation(LightFleet(15, 5, 1, round_interval_seconds=0)) as simulation:
        simulation.run_for(1)
        [root] = [node for node, host in simulation.get_hosts().items() if host.get_proposers()]
        voter, _, *crashed = sorted(set(range(5)) - {root})
        for node in crashed:
            simulation.apply_action(StopNode(node, "crash"))
        # The third running node then holds both seals.
        simulation.apply_action(SetCuts(frozenset({(root, voter), (voter, root)})))
        simulation.run_for(4)
        assert any(collect_entries(simulation, 0.0001, Propose) for _ in range(100_000))
        simulation.apply_action(StopNode(voter, "shutdown"))
        simulation.run_for(delay_seconds)
        restart_node(simulation, root, down_seconds=4)
        simulation.apply_action(StartNode(voter))
        assert collect_entries(simulation, 10, Save) and has_recovered(simulation, 9)
    check_promises(simulation)


@pytest.mark.parametrize("end", ["depositor", "holder"])
@pytest.mark.parametrize("is_started", [False, True])
def test_a_seal_is_redeemed_after_the_revocation_of_an_end_of_its_link(
    monkeypatch, end, is_started
):
    seals, queue_seal = [], GroupCommit.queue_seal
    monkeypatch.setattr(
        GroupCommit, "queue_seal", lambda self, seal: seals.append(seal) or queue_seal(self, seal)
    )
    with start_with_one_node_down() as simulation:
        simulation.apply_action(StopNode(1, "shutdown"))
        simulation.run_for(4)
        if is_started:
            simulation.apply_action(StartNode(1))
        simulation.revoke_device(getattr(seals[0], end))
        if not is_started:
            simulation.apply_action(StartNode(1))
        assert simulation.run_until(lambda: has_recovered(simulation, 11), 30)
    check_promises(simulation)


@pytest.mark.parametrize("node", [0, 1])
@pytest.mark.parametrize("delay_seconds", [0.0, 0.001, 0.002])
def test_a_second_clean_restart_after_a_vouched_vote_keeps_the_quorum(
    fleet_size, node, delay_seconds
):
    with start_with_one_node_down(900, fleet_size=fleet_size) as simulation:
        restart_node(simulation, node)
        votes = (e for _ in range(100_000) for e in collect_entries(simulation, 0.0001, Vote))
        assert any(entry.node == f"node-{node}" for entry in votes)
        simulation.run_for(delay_seconds)
        restart_node(simulation, node, down_seconds=4)
        assert simulation.run_until(lambda: is_training(simulation), 30)
    check_promises(simulation)


@pytest.mark.parametrize("node", [0, 1])
def test_a_partly_confirmed_node_seals_its_other_vouched_devices_too(monkeypatch, fleet_size, node):
    with start_with_one_node_down(900, fleet_size=fleet_size) as simulation:
        *_, index = simulation.plan.placement.node_ranges[node]
        can_confirm = ReplicaCore.can_confirm
        with monkeypatch.context() as patch:
            patch.setattr(
                ReplicaCore, "can_confirm", lambda core: core.index == index and can_confirm(core)
            )
            restart_node(simulation, node)
            assert collect_entries(simulation, 5)
            simulation.apply_action(StopNode(node, "shutdown"))
            simulation.run_for(4)
        simulation.apply_action(StartNode(node))
        assert simulation.run_until(lambda: is_training(simulation), 30)
    check_promises(simulation)


@pytest.mark.parametrize("profile", ["lan", "wisun-150"])
def test_a_clean_stop_keeps_a_voucher_in_flight(monkeypatch, profile):
    requests, verify_seal = [], SealHolder.verify_seal
    monkeypatch.setattr(
        SealHolder, "verify_seal", lambda *args: requests.append(args) or verify_seal(*args)
    )
    with start_with_one_node_down(900, profile, settling_seconds=2000) as simulation:
        restart_node(simulation, 1, down_seconds=10)
        for _ in range(500_000):
            simulation.run_for(0.0001)
            if requests:
                break
        assert requests and not any(type(entry.event) is Vouch for entry in simulation.entries)
        restart_node(simulation, 1, down_seconds=10)
        assert collect_entries(simulation, 2000, Save) and is_training(simulation)
    check_promises(simulation)


@pytest.mark.parametrize("node", [0, 1])
@pytest.mark.parametrize(("mode", "expected"), [("shutdown", True), ("crash", False)])
def test_only_clean_stops_keep_a_voucher_that_never_arrives(monkeypatch, node, mode, expected):
    handle_message, dropped = SealExchange.handle_message, set()

    def drop_voucher(exchange, source, target, message):
        if message.step is SealStep.VOUCHED:
            dropped.add(message.boot_nonce)
        else:
            handle_message(exchange, source, target, message)

    with start_with_one_node_down(900) as simulation:
        with monkeypatch.context() as patch:
            patch.setattr(SealExchange, "handle_message", drop_voucher)
            for _ in range(2):
                restart_node(simulation, node, down_seconds=4)
                simulation.run_for(5)
            simulation.apply_action(StopNode(node, mode))
            simulation.run_for(4)
        assert len(dropped) == 2
        simulation.apply_action(StartNode(node))
        assert simulation.run_until(lambda: is_training(simulation), 30) == expected
    check_promises(simulation)


def test_a_long_restart_loop_keeps_only_an_unused_voucher(monkeypatch):
    handle_message, dropped_steps = SealExchange.handle_message, set()

    def filter_message(exchange, source, target, message):
        if message.step not in dropped_steps:
            handle_message(exchange, source, target, message)

    monkeypatch.setattr(SealExchange, "handle_message", filter_message)
    with start_with_one_node_down(900) as simulation:
        # The holder binds the seal to the first boot, and receives no request of the later ones.
        dropped_steps.add(SealStep.VOUCHED)
        for _ in range(2 * MAX_UNVOUCHED_COUNT + 1):
            restart_node(simulation, 1, down_seconds=4)
            simulation.run_for(5)
            dropped_steps.add(SealStep.REDEEM)
        restart_node(simulation, 1, down_seconds=4)
        dropped_steps.clear()
        assert simulation.run_until(lambda: is_training(simulation), 30)
        restart_node(simulation, 1, "crash", disk="snapshot", snapshot_id=0)
        assert not collect_entries(simulation, 30, Vouch)
    check_promises(simulation)


def test_after_a_crash_the_status_names_the_way_out():
    with start_with_one_node_down() as simulation:
        restart_node(simulation, 0, "crash")
        assert not collect_entries(simulation, 20)
        for status in simulation.get_statuses().values():
            assert "unplanned restarts" in status.reason and "meshfl recover" in status.reason
        simulation.apply_action(StartNode(2))
        assert collect_entries(simulation, 10, Save)


def test_a_clean_restart_gives_no_votes_to_an_unconfirmed_node():
    with start_with_one_node_down() as simulation:
        restart_node(simulation, 0, "crash")
        simulation.run_for(5)
        restart_node(simulation, 0)
        assert not collect_entries(simulation, 20)


def restore_sealed_disk():
    """Boot a sealed disk twice. Return whether an epoch follows, and the broken rules."""
    with start_with_one_node_down() as simulation:
        restart_node(simulation, 0)
        assert simulation.run_until(
            lambda: any(type(e.event) is Vouch for e in simulation.entries), 5
        )
        restart_node(simulation, 0, "crash", disk="old")
        has_decided = bool(collect_entries(simulation, 10))
    verdict = verify_entries(simulation.entries, assume_complete=True)
    return has_decided, [violation.rule for violation in verdict.violations]


def test_a_restored_sealed_disk_is_not_vouched_for_again():
    assert restore_sealed_disk() == (False, [])
    with unsafe_consensus.vouch_for_every_boot():
        assert restore_sealed_disk() == (True, ["reused_seal"])


def get_served_versions(simulation):
    statuses = simulation.get_statuses()
    return {index: status.serving and status.serving.version for index, status in statuses.items()}


def has_recovered(simulation, device_count):
    statuses = simulation.get_statuses().values()
    return sum(s.state == "training" and s.serving is not None for s in statuses) == device_count


@pytest.mark.parametrize(
    ("device_count", "node_count", "mode"),
    [(18, 2, "shutdown"), (18, 2, "crash"), (50, 50, "shutdown")],
)
def test_a_restarted_node_serves_without_waiting_for_the_interval(device_count, node_count, mode):
    fleet = LightFleet(device_count, node_count, 1, round_interval_seconds=900)
    with start_simulation(fleet) as simulation:
        simulation.run_for(200)
        for node in (1, 0, 1):
            restart_node(simulation, node, mode)
            simulation.run_for(5)
            assert has_recovered(simulation, device_count)
        assert not collect_entries(simulation, 600)
    check_promises(simulation)


def test_a_vouched_node_serves_its_version_although_no_new_one_follows(monkeypatch):
    with start_simulation(LightFleet(18, 3, 1, round_interval_seconds=900)) as simulation:
        simulation.run_for(200)
        monkeypatch.setattr(candidates, "count_required_updates", lambda *_: 19)
        assert collect_entries(simulation, 1800)
        expected = get_served_versions(simulation)
        nodes = [node for node, host in simulation.get_hosts().items() if not host.get_proposers()]
        for node in 2 * nodes:
            restart_node(simulation, node)
            simulation.run_for(5)
            assert get_served_versions(simulation) == expected and all(expected.values())
    verdict = verify_entries(simulation.entries, assume_complete=True)
    assert {violation.rule for violation in verdict.violations} == {"stalled_cluster"}


@pytest.mark.parametrize("profile", ["lan", "wisun-150"])
@pytest.mark.parametrize("node", range(5))
def test_the_seal_goes_to_a_neighbor_that_answers(profile, node):
    with start_simulation(LightFleet(5, 5, 1, round_interval_seconds=900), profile) as simulation:
        simulation.run_for(400)
        for dead_node in [other for other in range(5) if other != node][:2]:
            simulation.apply_action(StopNode(dead_node, "power_loss"))
        restart_node(simulation, node, down_seconds=5)
        assert collect_entries(simulation, 120, Vouch)
        assert collect_entries(simulation, 2000, Save) and has_recovered(simulation, 3)
    check_promises(simulation)


@pytest.mark.parametrize("node", [0, 1])
def test_a_bare_majority_keeps_its_voucher_while_markers_are_lost(monkeypatch, node):
    with start_with_one_node_down() as simulation:
        with monkeypatch.context() as patch:
            patch.setattr(FreshnessRelay, "request_marker", lambda *_: None)
            restart_node(simulation, node)
            simulation.run_for(5)
        assert simulation.run_until(lambda: is_training(simulation), 30)
    check_promises(simulation)
