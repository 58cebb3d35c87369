"""A version is listed as saved only once the disk of any one of its holders is enough."""

import pytest

from meshfl.archive.layout import list_versions
from meshfl.archive.save_relay import SaveRelay
from meshfl.archive.wire.messages import VersionQuery
from meshfl.faults.actions import StartNode, StopNode
from meshfl.protocol.history import Save, Vote
from meshfl.protocol.policy import SetFrozen
from meshfl.simulator.light_fleet import LightFleet
from tests.rounds.support import (
    find_nodes,
    list_events,
    restart_node,
    run_to_round,
    run_until_ready,
)
from tests.rounds.test_skipped_commits import FLEET, stop_holders_before_commit
from tests.support.simulated_fleet import check_promises, start_simulation


def read_witnesses(simulation):
    """Return the witnesses that each running node lists, by its durable versions."""
    return {
        node: {
            (stored.version.cluster_id, stored.version.round): stored.witnesses
            for stored in list_versions(host.archive._store)
        }
        for node, host in simulation.get_hosts().items()
    }


def list_witness_sets(simulation, round_number):
    key = "c1", round_number
    return {listed[key] for listed in read_witnesses(simulation).values() if key in listed}


@pytest.mark.parametrize("profile", ["lan", "wisun-150"])
@pytest.mark.parametrize("node_count", [1, 6, 24])
def test_a_version_is_listed_after_its_holders_writes_and_before_the_next_round(
    profile, node_count
):
    fleet = LightFleet(24, node_count, 2, round_interval_seconds=900)
    with start_simulation(fleet, profile) as simulation:

        def has_listed_all():
            listings = read_witnesses(simulation)
            for key, witnesses in {item for rows in listings.values() for item in rows.items()}:
                assert all(key in listings[node] for node in find_nodes(simulation, witnesses))
            rows = [row for listed in listings.values() for row in listed.items()]
            saves = list_events(simulation, Save)
            expected = {((save.cluster_id, save.round), save.witnesses) for save in saves}
            return expected and set(rows) == expected

        assert simulation.run_until(has_listed_all, 300)
        assert {save.round for save in list_events(simulation, Save)} == {1}
        simulation.run_until(lambda: has_listed_all() and False, 1000)
        simulation.run_for(60)
        assert has_listed_all()


@pytest.mark.parametrize("profile", ["lan", "wisun-150"])
@pytest.mark.parametrize("directive", [None, SetFrozen(True)])
def test_a_version_is_not_listed_while_a_holder_has_only_its_candidate(profile, directive):
    with start_simulation(FLEET, profile) as simulation:
        save, nodes = stop_holders_before_commit(simulation)
        if directive:
            simulation.issue_directive(min(simulation.get_hosts()), directive)
        simulation.run_for(200)
        assert list_witness_sets(simulation, save.round) == {()}
        query = VersionQuery(0, "c1", save.version, save.version, 1)
        archives = [host.archive for host in simulation.get_hosts().values()]
        assert {v.holders for archive in archives for v in archive.query_versions(query)} == {()}
        for node in nodes:
            simulation.apply_action(StartNode(node))
        simulation.run_for(400)
        assert list_witness_sets(simulation, save.round) == {save.witnesses}
    check_promises(simulation)


def test_a_fleet_at_level_1_lists_a_version_at_its_commit_and_sends_no_notice(monkeypatch):
    monkeypatch.delattr(SaveRelay, "handle_notice")
    with start_simulation(FLEET, first_level=1) as simulation:
        save, _ = stop_holders_before_commit(simulation)
        simulation.run_for(1)
        assert list_witness_sets(simulation, save.round) == {save.witnesses}
        stores = [host.archive._store for host in simulation.get_hosts().values()]
        assert not any(store.scan_prefix(b"host/unsaved") for store in stores)
    assert not any(outcome.device_error_count for outcome in simulation.outcomes.values())


def test_the_next_record_replaces_lost_notices(monkeypatch):
    monkeypatch.setattr(SaveRelay, "handle_notice", lambda *_: None)
    with start_simulation(FLEET) as simulation:
        run_to_round(simulation, 3)
        simulation.run_for(10)
        save = next(save for save in list_events(simulation, Save) if save.round == 2)
        assert list_witness_sets(simulation, 2) == {save.witnesses}
        assert list_witness_sets(simulation, 3) == {()}


def test_a_listed_version_stays_listed_through_a_blackout_that_destroys_a_holder():
    with start_simulation(FLEET) as simulation:
        run_to_round(simulation, 3)
        simulation.run_for(10)
        save = list_events(simulation, Save)[-1]
        destroyed_node = find_nodes(simulation, save.witnesses)[0]
        simulation.apply_action(StopNode(destroyed_node, "power_loss"))
        for node in set(simulation.get_hosts()) - {destroyed_node}:
            restart_node(simulation, node)
        assert list_witness_sets(simulation, save.round) == {save.witnesses}
        run_to_round(simulation, save.round + 3)
        assert list_witness_sets(simulation, save.round) == {save.witnesses}


def test_a_later_epoch_proves_the_record_that_the_only_surviving_holder_accepted():
    fleet = LightFleet(13, 13, 1, mean_degree=12, round_interval_seconds=60)
    with start_simulation(fleet) as simulation:
        run_to_round(simulation, 3)
        simulation.run_for(10)
        hosts, previous = simulation.get_hosts(), list_events(simulation, Save)[-1]
        holder = next(
            n for n in find_nodes(simulation, previous.witnesses) if not hosts[n].get_proposers()
        )

        def has_accepted():
            own_events = (e.event for e in simulation.entries[-50:] if e.node == f"node-{holder}")
            return any(isinstance(e, Vote) and e.epoch > previous.version for e in own_events)

        assert simulation.run_until(has_accepted, 100)
        simulation.apply_action(StopNode(holder, "power_loss"))
        run_to_round(simulation, 6)
        [save] = [save for save in list_events(simulation, Save) if save.round == 4]
        assert holder in find_nodes(simulation, save.witnesses)
        for node, host in simulation.get_hosts().items():
            if host.archive.rounds:
                restart_node(simulation, node, "empty")
        simulation.run_for(200)
        simulation.apply_action(StartNode(holder))
        simulation.run_for(1e-3)
        assert ("c1", 4) not in read_witnesses(simulation)[holder]
        for node in (holder, *simulation.get_hosts()):
            run_until_ready(simulation, node, timeout_seconds=600)
        assert sum(("c1", 4) in listed for listed in read_witnesses(simulation).values()) >= 2
