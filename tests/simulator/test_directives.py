"""The operator's directives on a simulated fleet."""

import pytest

from meshfl.archive.version_lookup import VersionLookup
from meshfl.faults.actions import SetCuts, StartNode, StopNode
from meshfl.protocol.policy import Rollback, SetFrozen, SetSettings
from meshfl.simulator.light_fleet import LightFleet
from tests.mesh.support import list_roots, run_to_round
from tests.rounds.support import list_saves
from tests.support.simulated_fleet import (
    check_promises,
    cut_off_nodes,
    find_smallest_cluster,
    get_newest_epoch,
    set_running,
    start_simulation,
)

FLEET = LightFleet(30, 5, group_count=1, round_interval_seconds=1.0)


def wait_for_policy(simulation):
    count = len(simulation.signed_changes)
    assert simulation.run_until(
        lambda: get_newest_epoch(simulation).record.policy.change_count == count, 60
    )
    return get_newest_epoch(simulation).record.policy


def apply_directive(simulation, directive):
    simulation.issue_directive(4, directive)
    return wait_for_policy(simulation)


def test_a_directive_behind_a_cut_takes_effect_only_after_the_heal():
    with start_simulation(FLEET) as simulation:
        simulation.run_for(5)
        cut_off_nodes(simulation, {4})
        simulation.issue_directive(4, SetFrozen(True))
        simulation.run_for(100)
        assert not get_newest_epoch(simulation).record.policy.is_frozen
        simulation.apply_action(SetCuts(frozenset()))
        assert wait_for_policy(simulation).is_frozen
    check_promises(simulation)


def test_the_proposer_refuses_to_replace_frozen_models():
    new_horizon = SetSettings((("horizon", 8),))
    with start_simulation(FLEET) as simulation:
        simulation.run_for(5)
        for cluster_id in (None, "c1"):
            apply_directive(simulation, SetFrozen(True, cluster_id))
            policy = apply_directive(simulation, new_horizon)
            assert policy.is_cluster_frozen("c1") and policy.settings == ()
            apply_directive(simulation, SetFrozen(False))
        assert apply_directive(simulation, new_horizon).settings == new_horizon.values
        assert list(get_newest_epoch(simulation).cluster_indexes) == ["m7-1"]
    check_promises(simulation)


def test_a_stored_interval_above_the_limit_can_be_undone():
    with start_simulation(FLEET) as simulation:
        for seconds in (1e13, 1e300, 1.0):
            simulation.run_for(5)
            apply_directive(simulation, SetSettings((("round_interval_seconds", seconds),)))
        number = get_newest_epoch(simulation).number
        simulation.run_for(10)
        assert get_newest_epoch(simulation).number >= number + 9
    check_promises(simulation)


@pytest.mark.parametrize("profile", ["lan", "wisun-150"])
@pytest.mark.parametrize("cluster_id", [None, "c1"])
@pytest.mark.parametrize("is_same_epoch", [True, False])
def test_a_freeze_after_a_new_horizon_keeps_a_model_of_that_horizon(
    profile, cluster_id, is_same_epoch
):
    with start_simulation(LightFleet(60, 5, 2, round_interval_seconds=900), profile) as simulation:
        run_to_round(simulation, 3)
        simulation.run_for(60)
        simulation.issue_directive(4, SetSettings((("horizon", 8),)))
        if not is_same_epoch:
            wait_for_policy(simulation)
        policy = apply_directive(simulation, SetFrozen(True, cluster_id))
        frozen_epoch = get_newest_epoch(simulation)
        first_id, second_id = sorted(frozen_epoch.cluster_indexes)
        assert first_id.startswith("m") and policy.is_cluster_frozen(first_id)
        assert policy.is_cluster_frozen(second_id) == (cluster_id is None)
        simulation.run_for(2000)
        model_hash = get_newest_epoch(simulation).get_head(first_id).model_hash
        assert model_hash and model_hash == frozen_epoch.get_head(first_id).model_hash
    check_promises(simulation)


def test_a_freeze_waits_for_the_new_models_although_epoch_numbers_jump():
    with start_simulation(FLEET) as simulation:
        simulation.run_for(5)
        for node in range(5):
            simulation.apply_action(StopNode(node, "crash"))
        simulation.apply_action(StartNode(4))
        simulation.run_for(1)
        simulation.issue_directive(4, SetSettings((("horizon", 8),)))
        simulation.issue_directive(4, SetFrozen(True))
        simulation.run_for(1)
        for node in range(4):
            simulation.apply_action(StartNode(node))
            simulation.run_for(1)
        assert wait_for_policy(simulation).is_frozen
        assert all(entry.head.model_hash for entry in get_newest_epoch(simulation).record.clusters)
    check_promises(simulation)


def test_a_cluster_that_cannot_train_does_not_block_a_freeze():
    with start_simulation(LightFleet(120, 5, 3, round_interval_seconds=900)) as simulation:
        run_to_round(simulation, 3)
        _, members = find_smallest_cluster(simulation)
        set_running(simulation, sorted(set(members) - set(list_roots(simulation))), False)
        simulation.issue_directive(4, SetSettings((("horizon", 8),)))
        assert apply_directive(simulation, SetFrozen(True)).is_frozen
        entries = get_newest_epoch(simulation).record.clusters
        assert sum(bool(entry.head.model_hash) for entry in entries) == 2
        set_running(simulation, sorted(set(members) - set(list_roots(simulation))), True)
        simulation.run_for(2000)
        hashes = {entry.head.model_hash for entry in get_newest_epoch(simulation).record.clusters}
        assert all(hashes) and hashes > {entry.head.model_hash for entry in entries} - {b""}
        simulation.run_for(2000)
        assert {
            status.serving.model_hash for status in simulation.get_statuses().values()
        } == hashes
    check_promises(simulation)


def test_a_late_freeze_does_not_wait_for_a_cluster_without_a_model():
    with start_simulation(LightFleet(120, 5, 3, round_interval_seconds=900)) as simulation:
        run_to_round(simulation, 3)
        _, members = find_smallest_cluster(simulation)
        set_running(simulation, sorted(set(members) - set(list_roots(simulation))), False)
        apply_directive(simulation, SetSettings((("horizon", 8),)))
        simulation.run_for(5000)
        before = [entry.head.model_hash for entry in get_newest_epoch(simulation).record.clusters]
        apply_directive(simulation, SetFrozen(True))
        assert [e.head.model_hash for e in get_newest_epoch(simulation).record.clusters] == before
    check_promises(simulation)


def start_unanswered_rollback(simulation, monkeypatch):
    """Return the target version, and the pending replies of two searches with their handlers."""
    simulation.run_for(5)
    target, replies = get_newest_epoch(simulation).get_head("c1"), []
    find_versions = VersionLookup.find_versions

    def delay_reply(lookup, query, head, on_found):
        find_versions(lookup, query, head, lambda versions: replies.append((on_found, versions)))

    simulation.run_for(5)
    with monkeypatch.context() as patch:
        patch.setattr(VersionLookup, "find_versions", delay_reply)
        apply_directive(simulation, Rollback("c1", target.version))
        assert simulation.run_until(lambda: len(replies) >= 2, 60)
    return target, replies[:2]


def wait_for_rollback(simulation):
    def get_state():
        return get_newest_epoch(simulation).record.policy.get_rollback("c1").state

    assert simulation.run_until(lambda: get_state() != "pending", 60)
    return get_state(), get_newest_epoch(simulation).get_head("c1").model_hash


def test_a_late_empty_reply_does_not_fail_a_retried_rollback(monkeypatch):
    with start_simulation(FLEET) as simulation:
        target, replies = start_unanswered_rollback(simulation, monkeypatch)
        for on_found, _ in replies:
            on_found(())
            assert wait_for_rollback(simulation)[0] == "failed"
        apply_directive(simulation, Rollback("c1", target.version))
        assert wait_for_rollback(simulation) == ("committed", target.model_hash)
    check_promises(simulation)


def test_a_late_empty_reply_does_not_replace_a_found_model(monkeypatch):
    with start_simulation(FLEET) as simulation:
        target, [(on_first, _), (on_second, versions)] = start_unanswered_rollback(
            simulation, monkeypatch
        )
        on_second(versions)
        on_first(())
        assert wait_for_rollback(simulation) == ("committed", target.model_hash)
    check_promises(simulation)


@pytest.mark.parametrize(("second_version", "expected_version"), [(1, 2), (3, 3)])
def test_only_a_committed_rollback_cancels_a_pending_one(second_version, expected_version):
    with start_simulation(LightFleet(30, 5, 1, round_interval_seconds=900)) as simulation:
        simulation.run_for(20)
        apply_directive(simulation, SetFrozen(True))
        hashes = {save.version: save.model_hash for save in list_saves(simulation, 3)}
        for version in (2, second_version):
            simulation.issue_directive(4, Rollback("c1", version))
        simulation.run_for(60)
        epoch = get_newest_epoch(simulation)
        assert epoch.get_head("c1").model_hash.hex() == hashes[expected_version] != hashes[4]
        state = "committed" if second_version == expected_version else "failed"
        assert epoch.record.policy.rollbacks[-1] == Rollback("c1", second_version, state)
        assert epoch.record.policy.get_rollback("c1").state == "committed"
    check_promises(simulation)
