"""Forks that no quorum rule can prevent are reported on both sides, and one chain continues."""

import pytest

from meshfl.consensus import proposer
from meshfl.consensus.forks import is_conflicting
from meshfl.consensus.quorum import VoterStatus, count_votes, encode_vote, merge_vote_sets
from meshfl.faults.actions import SetDeviceRunning, SnapshotDisk, StartNode, StopNode
from meshfl.protocol.history import Decide, Serve
from meshfl.simulator.light_fleet import LightFleet
from tests.support.simulated_fleet import (
    check_promises,
    collect_entries,
    cut_off_nodes,
    start_simulation,
)

ROUND_SECONDS = {"lan": 2.0, "wisun-150": 300.0}
DISTRICT = (0, 1, 2, 3)

pytestmark = [
    pytest.mark.parametrize("profile", ROUND_SECONDS),
    pytest.mark.parametrize("seed", [2]),
]


def start_fleet(profile, seed):
    fleet = LightFleet(20, 5, group_count=1, round_interval_seconds=ROUND_SECONDS[profile])
    return start_simulation(fleet, profile, seed)


def run_rounds(simulation, round_count, event_type=Decide):
    seconds = round_count * simulation.plan.settings.round_interval_seconds
    return collect_entries(simulation, seconds, event_type)


def restart_nodes(simulation, nodes, disk):
    for node in nodes:
        simulation.apply_action(StopNode(node, "crash"))
    run_rounds(simulation, 1)
    for node in nodes:
        simulation.apply_action(StartNode(node, disk))


def list_statuses(simulation, nodes):
    hosts = [simulation.get_hosts()[node] for node in nodes]
    return [host.get_status(index) for host in hosts for index in host.specs]


def grow_roster(simulation, snapshot_round):
    """Copy the disks of DISTRICT, and then make it a minority."""
    run_rounds(simulation, snapshot_round)
    for node in DISTRICT:
        simulation.apply_action(SnapshotDisk(node, 0))
    run_rounds(simulation, 2)
    for site in list(simulation.plan.placement.node_ranges[4]) * 5:
        simulation.enroll_device(site)
    run_rounds(simulation, 20)


def fork_district(simulation):
    """Restart DISTRICT on its old disks behind a cut, and heal that after a fork."""
    cut_off_nodes(simulation, DISTRICT)
    restart_nodes(simulation, DISTRICT, "old")
    run_rounds(simulation, 10)
    assert is_conflicting(*(simulation.get_hosts()[node].newest_epoch for node in (0, 4)))
    cut_off_nodes(simulation, ())
    run_rounds(simulation, 6)


def check_resolution(simulation, winners, losers):
    """Check the state after a heal, that the halt is durable, and that blank disks end it."""
    assert all(s.reason.startswith("halted: fork") for s in list_statuses(simulation, losers))
    assert not any(status.serving for status in list_statuses(simulation, losers))
    loser_names = [f"node-{node}" for node in losers]
    served = [e for e in simulation.entries if e.node in loser_names and type(e.event) is Serve]
    highest_version = max(entry.event.version for entry in served)
    decisions = run_rounds(simulation, 4)
    assert decisions
    assert all(e.node not in loser_names and e.event.epoch > highest_version for e in decisions)
    reasons = [s.reason for s in list_statuses(simulation, winners) if s.has_fork]
    assert reasons
    assert all(reason.startswith("fork: a neighbor is on a superseded") for reason in reasons)

    cut_off_nodes(simulation, losers)
    restart_nodes(simulation, losers, "same")
    assert not any(entry.node in loser_names for entry in run_rounds(simulation, 6))
    assert all(s.reason.startswith("halted: fork") for s in list_statuses(simulation, losers))
    cut_off_nodes(simulation, ())
    for node in losers:
        restart_nodes(simulation, [node], "empty")
        run_rounds(simulation, 2)
    run_rounds(simulation, 6)
    for status in list_statuses(simulation, (*winners, *losers)):
        assert (status.state, status.reason) == ("training", None)
        assert status.serving.version > highest_version


def test_old_disks_of_a_whole_earlier_roster_ask_their_other_neighbors(profile, seed):
    with start_fleet(profile, seed) as simulation:
        run_rounds(simulation, 1)
        for index in simulation.plan.placement.node_ranges[4]:
            simulation.revoke_device(index)
        grow_roster(simulation, 3)
        cut_off_nodes(simulation, DISTRICT)
        restart_nodes(simulation, DISTRICT, "old")
        simulation.run_for(2)
        cut_off_nodes(simulation, ())
        run_rounds(simulation, 8)
        assert all(status.state == "training" for status in simulation.get_statuses().values())
    check_promises(simulation)


@pytest.mark.parametrize("snapshot_round", [0, 3])
def test_the_newer_roster_continues_after_a_fork_behind_a_cut(profile, seed, snapshot_round):
    with start_fleet(profile, seed) as simulation:
        grow_roster(simulation, snapshot_round)
        fork_district(simulation)
        check_resolution(simulation, (4,), DISTRICT)


def test_one_of_two_chains_with_a_majority_each_continues(profile, seed, monkeypatch):
    sides = [(0, 1), (2, 3)]
    with start_fleet(profile, seed) as simulation:
        copied = simulation.plan.placement.node_ranges[4]
        copied_votes = [encode_vote(index, VoterStatus.CONFIRMED) for index in copied]

        def count_with_copies(vote_set, *rosters):
            return count_votes(
                merge_vote_sets([*copied_votes, *filter(None, [vote_set])]), *rosters
            )

        run_rounds(simulation, 4)
        simulation.apply_action(StopNode(4, "crash"))
        monkeypatch.setattr(proposer, "count_votes", count_with_copies)
        cut_off_nodes(simulation, sides[0])
        run_rounds(simulation, 10)
        assert is_conflicting(*(simulation.get_hosts()[node].newest_epoch for node in (0, 2)))
        cut_off_nodes(simulation, ())
        run_rounds(simulation, 6)
        sides.sort(key=lambda side: -simulation.get_hosts()[side[0]].newest_epoch.number)
        check_resolution(simulation, *sides)


def test_a_chain_without_a_quorum_loses_against_the_old_disks_of_most_devices(profile, seed):
    with start_fleet(profile, seed) as simulation:
        run_rounds(simulation, 2)
        for node in DISTRICT:
            simulation.apply_action(SnapshotDisk(node, 0))
        run_rounds(simulation, 3)
        fork_district(simulation)
        check_resolution(simulation, DISTRICT, (4,))


def test_two_chains_without_a_majority_pause_until_one_is_rejoined(profile, seed):
    with start_fleet(profile, seed) as simulation:
        grow_roster(simulation, 0)
        for index in range(20, 26):
            simulation.apply_action(SetDeviceRunning(4, index, False))
        fork_district(simulation)
        assert not run_rounds(simulation, 3)
        for status in simulation.get_statuses().values():
            assert status.state == "paused" and status.reason.startswith("fork: another chain")
        restart_nodes(simulation, DISTRICT, "empty")
        # 18 confirmed and 16 empty voters of 40 are no quorum.
        assert not run_rounds(simulation, 2)
        for index in range(20, 26):
            simulation.apply_action(SetDeviceRunning(4, index, True))
        run_rounds(simulation, 6)
        for status in simulation.get_statuses().values():
            assert (status.state, status.reason) == ("training", None)


def test_beyond_the_lineage_the_older_side_adopts_a_chain_with_another_table(
    profile, seed, monkeypatch
):
    monkeypatch.setattr("meshfl.protocol.lineage.MAX_SEGMENT_COUNT", 1)
    monkeypatch.setattr("meshfl.protocol.lineage.MAX_GAP_SEGMENT_COUNT", 1)
    monkeypatch.setattr("meshfl.protocol.lineage.MIN_TRUNCATED_COUNT", 1)
    with start_fleet(profile, seed) as simulation:
        grow_roster(simulation, 3)
        cut_off_nodes(simulation, DISTRICT)
        restart_nodes(simulation, DISTRICT, "old")
        for node in DISTRICT:
            for index in simulation.plan.placement.node_ranges[node][1:]:
                simulation.revoke_device(index, [4])
        for _ in range(3):
            run_rounds(simulation, 6)
            restart_nodes(simulation, [4], "same")
        run_rounds(simulation, 6)
        older, newer = (simulation.get_hosts()[node].newest_epoch for node in (0, 4))
        assert newer.record.table_epoch < older.number < newer.number
        assert not is_conflicting(older, newer)
        cut_off_nodes(simulation, ())
        run_rounds(simulation, 6)
        assert simulation.get_hosts()[0].newest_epoch.number >= newer.number
