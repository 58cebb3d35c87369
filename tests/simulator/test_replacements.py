"""The old and the new node of a replacement never both count for a quorum."""

import pytest

from meshfl.consensus.quorum import NO_DEVICES
from meshfl.faults.actions import StartNode, StopNode
from meshfl.protocol.history import WaveEnd
from meshfl.simulator.light_fleet import LightFleet
from meshfl.simulator.plan import SimulationOptions
from meshfl.simulator.profiles import LINK_PROFILES
from meshfl.simulator.replacements import has_forked, run_replacement
from tests.support.simulated_fleet import (
    collect_entries,
    cut_off_nodes,
    get_newest_epoch,
    start_simulation,
)
from verification import unsafe_consensus


def list_failed_rules(seed, is_copy=False):
    options = SimulationOptions(seed, LINK_PROFILES["lan"])
    return [rule for rule, _ in run_replacement(options, is_copy)]


@pytest.mark.parametrize("seed", range(12))
def test_moving_cuts_between_two_copies_give_no_fork(seed):
    assert list_failed_rules(seed, is_copy=True) == []


@pytest.mark.parametrize("seed", range(12))
def test_moving_cuts_between_two_copies_of_an_unnamed_node_give_no_fork(monkeypatch, seed):
    monkeypatch.setattr("meshfl.consensus.boots.NAMED_NODE_COUNT", 0)
    assert list_failed_rules(seed, is_copy=True) == []


def test_an_unnamed_copy_with_a_full_vote_gives_a_fork(monkeypatch):
    monkeypatch.setattr("meshfl.consensus.boots.NAMED_NODE_COUNT", 0)
    with unsafe_consensus.count_unnamed_in_full():
        assert any("epoch_fork" in list_failed_rules(seed, is_copy=True) for seed in range(12))


@pytest.mark.parametrize("is_decided", [False, True])
def test_the_original_continues_whether_a_copy_stops_before_or_after_its_naming(is_decided):
    with start_simulation(LightFleet(15, 5, 1, round_interval_seconds=900)) as simulation:
        simulation.run_for(100)
        hosts = simulation.get_hosts()
        [root] = [h._devices[index].replica for h in hosts.values() for index in h.get_proposers()]
        node = next(node for node, host in hosts.items() if not host.get_proposers())
        original = root.head.boots[node, 0]
        simulation.switch_incarnation(node, is_copy=True)

        def is_naming_planned():
            waves = (e.event for e in simulation.entries if e.time > 100)
            has_collected = any(isinstance(w, WaveEnd) and w.kind == "collect" for w in waves)
            return has_collected and root.freshness._claims

        while root.head.boots[node, 0] == original and (is_decided or not is_naming_planned()):
            assert simulation.time < 200
            simulation.run_for(0.0005)
        assert (root.head.boots[node, 0] != original) == is_decided
        simulation.switch_incarnation(node, is_copy=True)
        simulation.run_for(60)
        named = get_newest_epoch(simulation).boots[node, 0]
        assert named.nonce == original.nonce and named.epoch_number > original.epoch_number
        assert [status.state for status in simulation.get_statuses().values()] == ["training"] * 15
    assert not has_forked(simulation.entries)


@pytest.mark.parametrize(("profile", "step_seconds"), [("lan", 0.0005), ("wisun-150", 0.02)])
@pytest.mark.parametrize("copy_seconds", [0, 200])
def test_a_stopped_copy_does_not_pause_a_bare_majority(profile, step_seconds, copy_seconds):
    fleet = LightFleet(15, 5, 1, mean_degree=8, round_interval_seconds=900)
    with start_simulation(fleet, profile) as simulation:
        simulation.run_for(1000)
        hosts = simulation.get_hosts()
        [root] = [h._devices[index].replica for h in hosts.values() for index in h.get_proposers()]
        node, *others = (node for node, host in hosts.items() if not host.get_proposers())
        original = root.head.boots[node, 0]
        for other in others[-2:]:
            simulation.apply_action(StopNode(other, "crash"))
        assert collect_entries(simulation, 1000)
        simulation.switch_incarnation(node, is_copy=True)
        while not root.freshness.select_claims(root.head.boots, NO_DEVICES):
            assert simulation.time < 4000
            simulation.run_for(step_seconds)
        simulation.run_for(copy_seconds)
        simulation.switch_incarnation(node, is_copy=True)
        simulation.run_for(2000)
        assert collect_entries(simulation, 1000)
        assert get_newest_epoch(simulation).boots[node, 0] == original
    assert not has_forked(simulation.entries)


def is_live_after_stopped_copy_and_root_crash(profile, step_seconds):
    """The root crashes during its first proposal after the claim of a stopped copy."""
    fleet = LightFleet(5, 5, 1, mean_degree=4, round_interval_seconds=900)
    with start_simulation(fleet, profile) as simulation:
        simulation.run_for(1000)
        hosts = simulation.get_hosts()
        [root_node] = [node for node, host in hosts.items() if host.get_proposers()]
        [root] = (device.replica for device in hosts[root_node]._devices.values())
        node, voter, returning, absent = (other for other in hosts if other != root_node)
        [original] = (device.replica.core for device in hosts[node]._devices.values())
        cut_off_nodes(simulation, {returning, absent})
        assert collect_entries(simulation, 1000)
        simulation.switch_incarnation(node, is_copy=True)
        while not root.freshness._claims:
            assert simulation.time < 4000
            simulation.run_for(step_seconds)
        simulation.switch_incarnation(node, is_copy=True)
        while original.accepted is None:
            assert simulation.time < 6000
            simulation.run_for(step_seconds)
        simulation.apply_action(StopNode(root_node, "crash"))
        cut_off_nodes(simulation, {node, voter, returning})
        simulation.run_for(2000)
        is_live = bool(collect_entries(simulation, 1000))
    assert not has_forked(simulation.entries)
    return is_live


@pytest.mark.parametrize(("profile", "step_seconds"), [("lan", 0.0001), ("wisun-150", 0.02)])
def test_a_bare_majority_survives_a_root_crash_after_a_stopped_copy(profile, step_seconds):
    assert is_live_after_stopped_copy_and_root_crash(profile, step_seconds)


def test_a_copy_that_stays_confirmed_gives_a_fork():
    with unsafe_consensus.keep_other_boot_confirmed():
        assert any("epoch_fork" in list_failed_rules(seed, is_copy=True) for seed in range(12))


@pytest.mark.parametrize("seed", range(12))
def test_moving_cuts_between_two_incarnations_give_no_fork(seed):
    assert list_failed_rules(seed) == []


def test_a_replaced_incarnation_that_votes_gives_a_fork():
    with unsafe_consensus.keep_replaced_vote():
        assert any("epoch_fork" in list_failed_rules(seed) for seed in range(12))


def test_a_revocation_is_committed_before_the_next_round_is_due():
    with start_simulation(LightFleet(30, 3, 1, round_interval_seconds=900)) as simulation:
        simulation.run_for(100)
        [root] = [
            index for host in simulation.get_hosts().values() for index in host.get_proposers()
        ]
        for index in [index for index in range(0, 30, 3) if index != root][:9]:
            simulation.revoke_device(index)
        simulation.run_for(10)
        assert len(get_newest_epoch(simulation).roster) == 21
        for node in range(3):
            simulation.apply_action(StartNode(node))
        assert collect_entries(simulation, 60)


def test_the_record_drops_the_incarnation_of_a_revoked_device():
    with start_simulation(LightFleet(15, 5, 1, round_interval_seconds=900)) as simulation:
        simulation.run_for(100)
        simulation.switch_incarnation(4)
        simulation.run_for(100)
        revoked, *others = simulation.plan.placement.node_ranges[4]
        assert set(get_newest_epoch(simulation).incarnations) == {revoked, *others}
        simulation.revoke_device(revoked)
        simulation.run_for(1000)
        assert set(get_newest_epoch(simulation).incarnations) == set(others)
        # The signed replacement of that device requests no further early epoch.
        number = get_newest_epoch(simulation).number
        simulation.run_for(900)
        assert get_newest_epoch(simulation).number == number + 1
    assert not has_forked(simulation.entries)
