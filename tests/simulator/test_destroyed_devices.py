"""A statement of destroyed devices starts a generation, whether it is true or false."""

import pytest
from msgspec.structs import replace

from benchmarks.radio.mesh_queries import list_absent_devices
from meshfl.admin.recovery import EPOCH_STRIDE
from meshfl.archive import layout
from meshfl.checker.verify import verify_entries
from meshfl.faults.actions import SnapshotDisk, StartNode, StopNode
from meshfl.inspection.wire.messages import MAX_ABSENCE_AGE_SECONDS
from meshfl.membership.generation_plan import plan_generation
from meshfl.protocol.history import Decide, Halt, Propose, Save, Serve, Vote
from meshfl.protocol.policy import Rollback, SetFrozen, SetSettings, StartGeneration
from meshfl.protocol.records import get_cluster_number
from meshfl.simulator.light_fleet import LightFleet
from meshfl.simulator.store import MemoryStore
from tests.support.simulated_fleet import (
    check_promises,
    collect_entries,
    cut_off_nodes,
    get_newest_epoch,
    group_members,
    set_running,
    start_simulation,
)

ROUND_SECONDS = {"lan": 2.0, "wisun-150": 300.0}
NODES = range(10)
SURVIVING_NODES, LOST_NODES = NODES[:7], NODES[7:]
ALL_PROFILES = pytest.mark.parametrize("profile", ROUND_SECONDS)


def start_fleet(profile="lan", seed=0, group_count=2, **options):
    seconds = ROUND_SECONDS[profile]
    fleet = LightFleet(60, len(NODES), group_count, mean_degree=20, round_interval_seconds=seconds)
    simulation = start_simulation(fleet, profile, seed, **options)
    run_rounds(simulation, 4)
    return simulation


def run_rounds(simulation, round_count, event_type=Decide):
    seconds = round_count * simulation.plan.settings.round_interval_seconds
    return collect_entries(simulation, seconds, event_type)


def list_devices(simulation, nodes):
    return [index for node in nodes for index in simulation.plan.placement.node_ranges[node]]


def stop_nodes(simulation, nodes):
    for node in nodes:
        simulation.apply_action(StopNode(node, "power_loss"))
    run_rounds(simulation, 1)


def start_nodes(simulation, nodes, disk="same"):
    for node in nodes:
        simulation.apply_action(StartNode(node, disk))


def run_storm(simulation, started_nodes=SURVIVING_NODES):
    """Return the newest epoch before it."""
    epoch = get_newest_epoch(simulation)
    stop_nodes(simulation, NODES)
    start_nodes(simulation, started_nodes)
    assert not run_rounds(simulation, 10)
    return epoch


def declare_nodes(simulation, nodes=LOST_NODES, gateway=0, first_epoch=EPOCH_STRIDE):
    simulation.declare_destroyed(gateway, list_devices(simulation, nodes), first_epoch)


def wait_for_event(simulation, predicate):
    """Return the first new entry whose event satisfies `predicate`."""
    entries = []
    simulation.entry_listeners.append(lambda e: predicate(e.event) and entries.append(e))
    timeout_seconds = 30 * simulation.plan.settings.round_interval_seconds
    assert simulation.run_until(lambda: bool(entries), timeout_seconds)
    return entries[0]


def check_generation(simulation, nodes=SURVIVING_NODES, generation_count=1):
    run_rounds(simulation, 15)
    epoch, statuses = get_newest_epoch(simulation), simulation.get_statuses()
    assert list(epoch.roster) == list_devices(simulation, nodes)
    assert len(epoch.record.lineage.generation_gaps) == generation_count
    for status in map(statuses.get, epoch.roster):
        assert (status.state, status.reason) == ("training", None)
        assert status.cluster_id.startswith("g")
        assert status.serving.version >= epoch.number - 1 > EPOCH_STRIDE
    assert not any(isinstance(entry.event, Halt) for entry in simulation.entries)
    assert not any(host.counters.device_errors for host in simulation.get_hosts().values())


def find_first_record(simulation):
    proposals = (e.event for e in simulation.entries if isinstance(e.event, Propose))
    return [record for record in proposals if record.starts_generation][-1]


@ALL_PROFILES
def test_the_survivors_train_from_the_last_models_in_their_former_clusters(profile):
    with start_fleet(profile) as simulation:
        previous_groups = group_members(simulation)
        previous = run_storm(simulation)
        declare_nodes(simulation)
        check_generation(simulation)
        for cluster_id, members in group_members(simulation).items():
            assert set(members) <= set(previous_groups[f"c{get_cluster_number(cluster_id)}"])
        assert get_newest_epoch(simulation).record.final_rounds == tuple(
            sorted(previous.last_rounds.items())
        )
    origins = [head.model_hash for head in find_first_record(simulation).heads]
    assert origins == [entry.head.model_hash.hex() for entry in previous.record.clusters]
    check_promises(simulation)


def test_a_revocation_alone_and_a_statement_without_a_majority_change_nothing():
    with start_fleet() as simulation:
        run_storm(simulation, NODES[:5])
        declare_nodes(simulation, NODES[5:])
        assert not run_rounds(simulation, 30)
    with start_fleet() as simulation:
        run_storm(simulation)
        for index in list_devices(simulation, LOST_NODES):
            simulation.revoke_device(index)
        assert not run_rounds(simulation, 30)
        simulation.issue_directive(0, StartGeneration(EPOCH_STRIDE))
        check_generation(simulation)


def test_a_cluster_that_lost_its_majority_trains_again():
    with start_fleet(group_count=3) as simulation:
        former_id, members = max(group_members(simulation).items(), key=lambda item: len(item[1]))
        others = [index for index in range(60) if index not in members]
        kept = members[: len(members) // 3]
        destroyed = (members[len(kept) :] + others)[:24]
        assert set(members) - set(destroyed) == set(kept)
        run_storm(simulation, ())
        start_nodes(simulation, NODES)
        for index in destroyed:
            simulation.revoke_device(index)
        assert not run_rounds(simulation, 10)
        simulation.issue_directive(0, StartGeneration(EPOCH_STRIDE))
        saves = run_rounds(simulation, 15, Save)
        cluster_id = simulation.get_statuses()[kept[0]].cluster_id
        assert get_cluster_number(cluster_id) == get_cluster_number(former_id)
        assert group_members(simulation)[cluster_id] == kept
        assert cluster_id in {entry.event.cluster_id for entry in saves}
    check_promises(simulation)


@ALL_PROFILES
def test_listed_devices_train_behind_a_cut_with_some_survivors_who_then_return(profile):
    with start_fleet(profile) as simulation:
        cut_off_nodes(simulation, NODES[:4])
        declare_nodes(simulation)
        saves = run_rounds(simulation, 10, Save)
        assert saves
        assert all(entry.event.version < EPOCH_STRIDE for entry in saves)
        cut_off_nodes(simulation, LOST_NODES)
        check_generation(simulation)
        assert find_first_record(simulation).heads[0].model_hash in {
            entry.event.model_hash for entry in simulation.entries if type(entry.event) is Save
        }
        cut_off_nodes(simulation, ())
        check_generation(simulation)
    check_promises(simulation)


@pytest.mark.parametrize("returns", [False, True])
def test_an_epoch_that_only_its_proposer_has_committed_is_kept_and_skipped(returns):
    with start_fleet() as simulation:
        entry = wait_for_event(simulation, lambda event: isinstance(event, Save))
        save, root = entry.event, int(entry.node.removeprefix("node-"))
        others = [node for node in NODES if node != root]
        cut_off_nodes(simulation, [root])
        stop_nodes(simulation, others)
        stop_nodes(simulation, [root])
        cut_off_nodes(simulation, ())
        start_nodes(simulation, others[:7])
        lost_nodes = others[7:] if returns else [*others[7:], root]
        declare_nodes(simulation, lost_nodes, others[0])
        run_rounds(simulation, 15)
        first = find_first_record(simulation)
        assert first.epoch - first.gap_length == save.version
        start_nodes(simulation, [root] * returns)
        check_generation(simulation, sorted(set(NODES) - set(lost_nodes)))
    stores = {n: MemoryStore(o.disk_images[-1].rows) for n, o in simulation.outcomes.items()}
    holders = [
        node
        for node, store in stores.items()
        for item in (*layout.list_versions(store), *layout.list_candidates(store))
        if node not in lost_nodes and item.version.model_hash.hex() == save.model_hash
    ]
    assert len(set(holders)) >= 2
    check_promises(simulation)


@pytest.mark.parametrize("event_type", [Propose, Vote, Decide, Serve])
def test_the_proposer_is_killed_and_returns_after_the_others_have_resumed(event_type):
    with start_fleet() as simulation:
        run_storm(simulation)
        declare_nodes(simulation)
        node = int(wait_for_event(simulation, lambda e: type(e) is Propose).node.split("-")[1])
        if event_type is not Propose:
            wait_for_event(simulation, lambda event: type(event) is event_type)
        stop_nodes(simulation, [node])
        assert run_rounds(simulation, 15, Save)
        start_nodes(simulation, [node])
        check_generation(simulation)
    check_promises(simulation)


@ALL_PROFILES
def test_a_generation_that_one_node_has_accepted_undoes_no_later_training(profile, monkeypatch):
    """The others resume with the listed nodes, and no later proposer has the directive."""
    with start_fleet(profile) as simulation:
        run_storm(simulation)
        for node in NODES:
            simulation.apply_action(SnapshotDisk(node, 0))
        declare_nodes(simulation)
        root = int(wait_for_event(simulation, lambda e: type(e) is Propose).node.split("-")[1])
        others = [node for node in NODES if node != root]
        cut_off_nodes(simulation, [root])
        monkeypatch.setattr("meshfl.device.resumption.find_first_epoch", lambda directives: 0)
        stop_nodes(simulation, set(SURVIVING_NODES) - {root})
        start_nodes(simulation, others, "old")
        saves = run_rounds(simulation, 15, Save)
        assert saves and all(entry.event.version < EPOCH_STRIDE for entry in saves)
        cut_off_nodes(simulation, ())
        check_generation(simulation)
        parent_number, _ = get_newest_epoch(simulation).record.lineage.generation_gaps[0]
        assert parent_number >= saves[-1].event.version
    check_promises(simulation)


@ALL_PROFILES
@pytest.mark.parametrize("disk", ["same", "old", "empty"])
def test_a_survivor_that_was_down_rejoins(profile, disk):
    with start_fleet(profile) as simulation:
        simulation.apply_action(SnapshotDisk(6, 0))
        run_rounds(simulation, 3)
        run_storm(simulation, NODES[:6])
        declare_nodes(simulation)
        assert run_rounds(simulation, 15, Save)
        start_nodes(simulation, [6], disk)
        check_generation(simulation)
    check_promises(simulation)


def test_old_disks_of_all_voters_hide_epochs_that_a_returning_survivor_has():
    with start_fleet() as simulation:
        for node in NODES:
            simulation.apply_action(SnapshotDisk(node, 0))
        run_rounds(simulation, 5)
        previous = run_storm(simulation, ())
        start_nodes(simulation, NODES[:6], "old")
        declare_nodes(simulation)
        assert run_rounds(simulation, 15, Save)
        first = find_first_record(simulation)
        assert first.epoch - first.gap_length < previous.number
        start_nodes(simulation, [6])
        check_generation(simulation)
    check_promises(simulation)


def test_blank_disks_do_not_count_toward_half_of_the_roster():
    with start_fleet() as simulation:
        run_storm(simulation, NODES[:5])
        start_nodes(simulation, [5], "empty")
        declare_nodes(simulation)
        assert not run_rounds(simulation, 30)
        start_nodes(simulation, [6])
        check_generation(simulation)
    check_promises(simulation)


def test_a_replay_has_no_effect_and_a_second_storm_gets_a_second_generation():
    with start_fleet() as simulation:
        run_storm(simulation)
        declare_nodes(simulation)
        check_generation(simulation)
        simulation.issue_directive(0, StartGeneration(EPOCH_STRIDE))
        check_generation(simulation)
        stop_nodes(simulation, SURVIVING_NODES)
        start_nodes(simulation, NODES[:5])
        # Nor does it give the survivors of a later revocation a quorum.
        for index in list_devices(simulation, [5, 6]):
            simulation.revoke_device(index)
        assert not run_rounds(simulation, 30)
        simulation.issue_directive(0, StartGeneration(3 * EPOCH_STRIDE))
        check_generation(simulation, NODES[:5], generation_count=2)
    check_promises(simulation)


def test_of_two_statements_on_both_sides_of_a_cut_only_their_union_starts_a_generation():
    with start_fleet() as simulation:
        run_storm(simulation)
        cut_off_nodes(simulation, NODES[:3])
        declare_nodes(simulation, LOST_NODES, 0)
        declare_nodes(simulation, [6], 3, 2 * EPOCH_STRIDE)
        assert not run_rounds(simulation, 30)
        cut_off_nodes(simulation, ())
        check_generation(simulation, NODES[:6])
    check_promises(simulation)


def test_a_freeze_and_a_pending_rollback_apply_to_the_renamed_clusters():
    with start_fleet() as simulation:
        simulation.issue_directive(0, SetFrozen(True, "c1"))
        run_rounds(simulation, 2)
        saves = (e.event for e in simulation.entries if isinstance(e.event, Save))
        target = next(save for save in saves if save.cluster_id == "c2")
        frozen_hash = run_storm(simulation).get_head("c1").model_hash.hex()
        simulation.issue_directive(0, Rollback("c2", target.version))
        declare_nodes(simulation)
        saves = [entry.event for entry in run_rounds(simulation, 15, Save)]
        [withdrawal] = get_newest_epoch(simulation).record.policy.withdrawals
    assert withdrawal.target_version == target.version and withdrawal.last_version > EPOCH_STRIDE
    assert {s.model_hash for s in saves if s.cluster_id.endswith("1")} == {frozen_hash}
    assert next(s.model_hash for s in saves if s.cluster_id.endswith("2")) == target.model_hash
    check_promises(simulation)


@pytest.mark.parametrize(
    ("second_value", "is_committed"), [(("holidays", "FR"), True), (("horizon", 8), False)]
)
def test_a_rollback_that_waits_behind_two_trials_follows_its_cluster(second_value, is_committed):
    with start_fleet() as simulation:
        saves = (e.event for e in simulation.entries if isinstance(e.event, Save))
        target = next(save for save in saves if save.cluster_id == "c2")
        run_storm(simulation)
        for value in (("holidays", "DE"), second_value):
            simulation.issue_directive(0, SetSettings((value,)))
        simulation.issue_directive(0, Rollback("c2", target.version))
        declare_nodes(simulation)
        saves = [entry.event for entry in run_rounds(simulation, 15, Save)]
        withdrawals = get_newest_epoch(simulation).record.policy.withdrawals
    assert [item.target_version for item in withdrawals] == [target.version] * is_committed
    new_hashes = {save.model_hash for save in saves if save.version > EPOCH_STRIDE}
    assert (target.model_hash in new_hashes) == is_committed
    check_promises(simulation)


def test_a_cluster_whose_last_model_is_destroyed_continues_from_its_newest_saved_one(monkeypatch):
    def plan_with_lost_models(*arguments):
        record = plan_generation(*arguments)
        lost = (replace(e, head=replace(e.head, model_hash=bytes(32))) for e in record.clusters)
        return replace(record, clusters=tuple(lost))

    monkeypatch.setattr("meshfl.device.proposer.plan_generation", plan_with_lost_models)
    with start_fleet() as simulation:
        previous = run_storm(simulation)
        declare_nodes(simulation)
        check_generation(simulation)
    saves = (e.event for e in simulation.entries if isinstance(e.event, Save))
    first_hashes = {s.model_hash for s in saves if s.round == 1 and s.version > EPOCH_STRIDE}
    assert first_hashes == {entry.head.model_hash.hex() for entry in previous.record.clusters}
    check_promises(simulation)


@pytest.mark.parametrize(
    ("field", "expected_rule"), [("starts_generation", "no_quorum"), ("heads", "reused_cluster_id")]
)
def test_the_checker_allows_the_survivor_quorum_only_for_new_names(field, expected_rule):
    with start_fleet() as simulation:
        run_storm(simulation)
        declare_nodes(simulation)
        wait_for_event(simulation, lambda event: type(event) is Decide)
    first = find_first_record(simulation)
    former_heads = tuple(
        replace(head, cluster_id=f"c{head.cluster_id[-1]}") for head in first.heads
    )
    forged = replace(first, **{field: former_heads if field == "heads" else False})
    entries = [replace(e, event=forged) if e.event == first else e for e in simulation.entries]
    verdict = verify_entries(entries, assume_complete=True)
    assert expected_rule in {violation.rule for violation in verdict.violations}


def test_the_survivors_histories_suffice_for_the_checker():
    with start_fleet() as simulation:
        run_storm(simulation)
        declare_nodes(simulation)
        check_generation(simulation)
    names = {f"node-{node}" for node in SURVIVING_NODES}
    verdict = verify_entries(entry for entry in simulation.entries if entry.node in names)
    assert verdict.is_mostly_proven, verdict.format_text()


def test_neither_a_query_nor_a_statement_waits_for_the_next_regular_census():
    fleet = LightFleet(200, 1, round_interval_seconds=3600)
    with start_simulation(fleet, "wisun-150") as simulation:
        simulation.run_for(600)
        dead = list(range(1, 200, 3))
        set_running(simulation, range(200), False)
        set_running(simulation, sorted(set(range(200)) - set(dead)), True)
        simulation.run_for(4 * 3600)
        list_absent_devices(simulation, 0)
        simulation.run_for(120)
        set_running(simulation, [dead.pop()], True)
        simulation.run_for(MAX_ABSENCE_AGE_SECONDS)
        bounds, [page] = list_absent_devices(simulation, 0)
        assert len(bounds) == len(dead) + 1 and page.result.age_seconds >= MAX_ABSENCE_AGE_SECONDS
        simulation.run_for(MAX_ABSENCE_AGE_SECONDS / 2)
        bounds, [page] = list_absent_devices(simulation, 0)
        assert list(bounds) == dead and page.result.age_seconds < MAX_ABSENCE_AGE_SECONDS
        # The statement arrives during the census of a query.
        simulation.run_for(MAX_ABSENCE_AGE_SECONDS)
        list_absent_devices(simulation, 0)
        simulation.declare_destroyed(0, dead, EPOCH_STRIDE)
        assert collect_entries(simulation, 120, Save)


def test_only_a_sample_trains_in_the_first_round_of_a_generation():
    fleet = LightFleet(120, len(NODES), 1, round_interval_seconds=2, training_sample_size=20)
    with start_simulation(fleet) as simulation:
        run_rounds(simulation, 4)
        run_storm(simulation)
        declare_nodes(simulation)
        assert simulation.run_until(lambda: get_newest_epoch(simulation).number > EPOCH_STRIDE, 60)
        [entry] = get_newest_epoch(simulation).record.clusters
    assert (entry.head.round, entry.member_count, entry.training_stride) == (0, 84, 4)


@pytest.mark.parametrize("seed", [5, 10, 13, 15, 16, 19])
def test_a_short_cut_of_the_root_delays_a_generation_by_under_half_an_interval(seed):
    """The root has lacked a quorum for so long that its census backoff is a whole interval."""
    nodes, interval_seconds = range(30), 900
    fleet = LightFleet(30, len(nodes), 1, mean_degree=16, round_interval_seconds=interval_seconds)
    with start_simulation(fleet, "wisun-150", seed=seed) as simulation:

        def find_root_node():
            return next(n for n, host in simulation.get_hosts().items() if host.get_proposers())

        simulation.run_for(100)
        root = find_root_node()
        survivors = sorted(nodes, key=lambda node: abs(node - root))[:18]
        for node in nodes:
            simulation.apply_action(StopNode(node, "power_loss"))
        simulation.run_for(5)
        start_nodes(simulation, survivors)
        simulation.run_for(3000)
        root = find_root_node()
        declare_nodes(simulation, [node for node in nodes if node not in survivors], gateway=root)
        simulation.run_for(1)
        cut_off_nodes(simulation, [root, *[node for node in survivors if node != root][:2]])
        simulation.run_for(25)
        cut_off_nodes(simulation, [])
        assert collect_entries(simulation, interval_seconds / 2)
