"""No generation starts before its voters hold the statement, and none leaves survivors unserved."""

import pytest
from msgspec.structs import replace

from meshfl.admin.recovery import EPOCH_STRIDE
from meshfl.checker.verify import verify_entries
from meshfl.protocol.history import Propose, Statement
from meshfl.protocol.index_sets import decode_indexes, encode_indexes
from meshfl.protocol.policy import SetFrozen
from meshfl.simulator.changes import StreamChanges
from meshfl.simulator.light_fleet import LightFleet, compute_signature_pool
from tests.simulator.test_destroyed_devices import (
    NODES,
    check_generation,
    declare_nodes,
    run_rounds,
    run_storm,
    start_fleet,
    start_nodes,
)
from tests.support.simulated_fleet import (
    check_promises,
    control_signatures,
    get_newest_epoch,
    group_members,
    set_running,
    start_simulation,
)


@pytest.mark.parametrize("first_level", [1, 2])
def test_no_first_record_exists_while_only_the_proposers_node_has_the_statement(
    first_level, monkeypatch
):
    with start_fleet(first_level=first_level) as simulation:
        run_storm(simulation)
        [root] = (node for node, host in simulation.get_hosts().items() if host.get_proposers())
        with monkeypatch.context() as patch:
            patch.setattr(StreamChanges, "receive_frame", lambda *_: None)
            declare_nodes(simulation, gateway=root)
            assert not run_rounds(simulation, 20, Propose)
        run_rounds(simulation, 30)
        check_generation(simulation)
    verdict = verify_entries(simulation.entries, assume_complete=True)
    assert verdict.status == ("partial" if first_level == 1 else "passed"), verdict.format_text()


@pytest.mark.parametrize("frozen", ["fleet", "small_cluster", "other_cluster"])
def test_a_cluster_with_two_survivors_is_merged_during_a_freeze(frozen):
    with start_fleet() as simulation:
        (small_id, members), (other_id, _) = sorted(
            group_members(simulation).items(), key=lambda item: len(item[1])
        )
        cluster_id = {"small_cluster": small_id, "other_cluster": other_id}.get(frozen)
        simulation.issue_directive(0, SetFrozen(True, cluster_id))
        run_rounds(simulation, 3)
        run_storm(simulation, ())
        start_nodes(simulation, NODES)
        set_running(simulation, members[2:], False)
        simulation.declare_destroyed(0, members[2:], EPOCH_STRIDE)
        run_rounds(simulation, 25)
        served = [status.serving for status in simulation.get_statuses().values()]
        assert len(get_newest_epoch(simulation).record.clusters) == 1
        assert len(served) == 62 - len(members)
        assert all(version and version.version > EPOCH_STRIDE for version in served)
    check_promises(simulation)


@pytest.fixture(scope="module")
def entries():
    with start_fleet() as simulation:
        run_storm(simulation)
        declare_nodes(simulation)
        check_generation(simulation)
    return simulation.entries


def change_events(entries, event_type, change_event):
    return [
        replace(e, event=change_event(e.event)) if type(e.event) is event_type else e
        for e in entries
    ]


@pytest.mark.parametrize(
    ("change_statement", "expected_text"),
    [
        (lambda s: replace(s, first_epoch=2 * EPOCH_STRIDE), "without a signed statement"),
        (lambda s: replace(s, first_epoch=1), "without a signed statement"),
        (
            lambda s: replace(s, revoked=encode_indexes(decode_indexes(s.revoked)[1:])),
            "not revoked",
        ),
    ],
    ids=["later", "spent", "unrevoked"],
)
def test_verify_rejects_a_generation_beyond_its_statement(entries, change_statement, expected_text):
    changed = change_events(entries, Statement, change_statement)
    [violation] = verify_entries(changed, assume_complete=True).violations
    assert violation.rule == "no_statement" and expected_text in violation.message


def test_verify_does_not_pass_a_generation_whose_statement_may_have_been_lost(entries):
    assert verify_entries(entries).passed
    kept = (e for e in entries if type(e.event) is not Statement and e.node != "node-6")
    verdict = verify_entries(kept)
    assert verdict.status == "incomplete"
    assert any("1 generations could not be checked" in note for note in verdict.notes)


def test_a_history_of_level_1_has_no_statement_and_is_no_pass():
    with start_fleet(first_level=1) as simulation:
        run_storm(simulation)
        declare_nodes(simulation)
        check_generation(simulation)
    assert not any(type(entry.event) is Statement for entry in simulation.entries)
    verdict = verify_entries(simulation.entries, assume_complete=True)
    assert verdict.status == "partial" and "below protocol level 2" in verdict.notes[0]


def test_a_generation_counts_the_members_without_a_signature(monkeypatch):
    control_signatures(monkeypatch, [*compute_signature_pool()[0][:7], *[None] * 33])
    with start_simulation(LightFleet(40, 1, mean_degree=30)) as simulation:
        simulation.run_for(5)
        simulation.declare_destroyed(0, [39], EPOCH_STRIDE)
        assert simulation.run_until(lambda: get_newest_epoch(simulation).number > EPOCH_STRIDE, 60)
        [entry] = get_newest_epoch(simulation).record.clusters
    assert entry.member_count == 39
    assert list(decode_indexes(entry.provisional)) == list(range(7, 39))
