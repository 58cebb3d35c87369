"""Each rule of the checker, on a scripted history with one defect."""

import subprocess
import sys

import pytest
from msgspec.structs import replace
from pyroaring import BitMap

from meshfl.checker.verify import verify_entries, verify_histories
from meshfl.errors import InputError
from meshfl.protocol import history as events
from meshfl.protocol.index_sets import encode_indexes
from tests.checker.scripted_history import (
    DEVICES,
    build_boot,
    build_entries,
    build_epoch,
    build_history,
    change_events,
    get_rules,
    remove_events,
    write_histories,
)

UNLINKED_HEAD = events.HeadSummary("c1", 5, 4, 3, "r4", "other", "m4")
DEFECTS = {
    "vote_before_fsync": build_entries(events.Vote(4, "e4", "confirmed"), [1]) + build_epoch(4),
    "no_quorum": remove_events(build_epoch(4), events.Vote, [2, 3, 4]),
    "undecided_commit": remove_events(build_epoch(4), events.Decide),
    "overstated_standing": build_boot(1, 3) + build_epoch(4),
    "stale_confirmation": build_boot(1, 1) + build_entries(events.Commit(2, "e2", "c1"), [1]),
    "epoch_decreased": build_entries(events.Commit(2, "e2", "c1"), [1]),
    "epoch_fork": build_entries(events.Commit(3, "other", "c1"), [1]),
    "skipped_epoch": change_events(build_epoch(9), events.Propose, parent_hash="e2", gap_length=6),
    "broken_epoch_link": change_events(build_epoch(4), events.Propose, parent_hash="other"),
    "two_clusters": build_entries(events.Commit(3, "e3", "c2"), [1]),
    "unknown_cluster": change_events(build_epoch(4), events.Commit, cluster_id="c2"),
    "uncommitted_training": build_entries(events.Train(4, "c1"), [1]),
    "repeated_training": build_entries(events.Train(3, "c1"), [1]),
    "version_decreased": build_boot(1, 2) + build_entries(events.Serve("c1", 2, 1, "m2"), [1]),
    "version_fork": build_entries(events.Serve("c1", 3, 2, "other"), [1]),
    "uncommitted_version": change_events(build_epoch(4), events.Serve, model_hash="other"),
    "broken_chain": change_events(build_epoch(4), events.Propose, heads=(UNLINKED_HEAD,)),
    "too_few_witnesses": change_events(build_epoch(4), events.Save, witnesses=("d0", "d1", "d1")),
    "connected_lag": remove_events(build_history(8)[len(build_history()) :], events.Serve, [4]),
    "halted": build_entries(events.Halt("conflict"), [1]),
}


@pytest.mark.parametrize("assume_complete", [False, True])
def test_correct_history_passes(assume_complete):
    verdict = verify_entries(build_history(), assume_complete=assume_complete, faults_end_time=2)
    assert (verdict.status, verdict.notes) == ("passed", ())
    assert (verdict.device_count, verdict.epoch_count, verdict.saved_version_count) == (5, 3, 2)


@pytest.mark.parametrize("rule", DEFECTS)
def test_defect_is_found_without_clocks_or_order_between_nodes(rule):
    entries = build_history() + DEFECTS[rule] + build_entries(events.Stop())
    entries = sorted(entries, key=lambda entry: entry.node, reverse=True)
    verdict = verify_entries(replace(entry, time=-entry.time) for entry in entries)
    assert rule in get_rules(verdict)
    assert all(1 <= len(violation.counterexample) <= 2 for violation in verdict.violations)


def test_votes_of_another_ballot_do_not_count():
    entries = change_events(build_history(), events.Vote, ballot=(1, 1))
    assert get_rules(verify_entries(entries, assume_complete=True)) == {"no_quorum"}


def test_named_witness_must_have_stored_the_model():
    entries = build_history() + build_epoch(4, [0, 1, 3])
    assert get_rules(verify_entries(entries, assume_complete=True)) == {"too_few_witnesses"}


@pytest.mark.parametrize(("last_epoch", "is_violation"), [(2, True), (3, False)])
@pytest.mark.parametrize("later_role", ["absent", "learner", "other_member"])
def test_witness_must_be_a_voting_member_in_the_epoch_before(later_role, last_epoch, is_violation):
    entries = build_history(last_epoch)
    for number in range(last_epoch + 1, 5):
        for entry in build_epoch(number):
            event = entry.event
            if isinstance(event, events.Propose) and later_role == "learner":
                head = replace(event.heads[0], learners=encode_indexes(BitMap([2])))
                event = replace(event, heads=(head,))
            elif isinstance(event, events.Commit) and entry.devices == [2]:
                if later_role == "absent":
                    continue
                event = replace(event, cluster_id="c1" if later_role == "learner" else "c2")
            entries.append(replace(entry, event=event))
    rules = get_rules(verify_entries(entries, assume_complete=True))
    assert ("too_few_witnesses" in rules) == is_violation


@pytest.mark.parametrize(("empty_count", "expected"), [(2, set()), (3, {"no_quorum"})])
def test_empty_voters_count_half(empty_count, expected):
    entries = build_history(1)
    empty = [entry for entry in entries if entry.devices[0] < empty_count]
    others = [entry for entry in entries if entry.devices[0] >= empty_count]
    entries = change_events(empty, events.Vote, voter_status="empty") + others
    assert get_rules(verify_entries(entries, assume_complete=True)) == expected


@pytest.mark.parametrize(
    ("voter_count", "installed", "expected"),
    [
        (3, (0, 3), set()),
        (3, (0, 4), {"no_quorum"}),
        (3, (1, 4), {"no_quorum"}),
        (2, (0, 2), {"no_quorum"}),
    ],
)
def test_first_quorum_of_installed_devices(voter_count, installed, expected):
    entries = remove_events(build_history(1), events.Vote, DEVICES[voter_count:])
    entries = change_events(entries, events.Decide, installed=(installed,))
    assert get_rules(verify_entries(entries, assume_complete=True)) == expected


def test_installed_devices_are_no_quorum_after_epoch_1():
    second = change_events(build_epoch(2), events.Vote, voter_status="unconfirmed")
    second = change_events(second, events.Decide, installed=((0, 3),))
    entries = build_history(1) + remove_events(second, events.Vote, [3, 4])
    assert get_rules(verify_entries(entries, assume_complete=True)) == {"no_quorum"}


def test_confirm_event_needs_an_epoch_after_the_restart():
    entries = build_history() + build_boot(1, 3) + build_entries(events.Confirm(3), [1])
    assert get_rules(verify_entries(entries, assume_complete=True)) == {"stale_confirmation"}


def test_votes_lost_with_a_history_tail_are_unverified():
    entries = build_history() + build_epoch(4, [0, 1]) + build_boot(2, 3)
    verdict = verify_entries(entries)
    assert verdict.status == "partial"
    assert any("quorums" in note for note in verdict.notes)
    assert "no_quorum" in get_rules(verify_entries(entries, assume_complete=True))


def test_generations_are_checked_separately():
    recovered = change_events(build_history(), events.Boot, fleet_id="recovered")
    assert verify_entries(build_history() + recovered).passed
    assert get_rules(verify_entries(build_history() + DEFECTS["halted"] + recovered)) == {"halted"}


def build_rounds_without_device_4(**head_fields):
    def change_head(event):
        heads = tuple(replace(head, **head_fields) for head in event.heads)
        return replace(event, heads=heads)

    entries = [entry for number in range(4, 8) for entry in build_epoch(number, range(4))]
    return [
        replace(e, event=change_head(e.event)) if type(e.event) is events.Propose else e
        for e in entries
    ]


@pytest.mark.parametrize(("stop_time", "expected_rules"), [(6.5, set()), (7.5, {"final_lag"})])
def test_a_device_lags_only_behind_the_rounds_before_its_stop(stop_time, expected_rules):
    entries = build_history() + build_rounds_without_device_4()
    entries += build_entries(events.Stop(), [4], stop_time)
    assert get_rules(verify_entries(entries, faults_end_time=3.5)) == expected_rules


def build_history_that_removes_device_4():
    rounds = change_events(build_rounds_without_device_4(), events.Propose, roster=((0, 4),))
    later = [entry for number in (8, 9) for entry in build_epoch(number, range(4))]
    entries = rounds + change_events(later, events.Propose, roster=((0, 4),))
    return build_history() + [
        replace(entry, event=replace(entry.event, previous_roster=((0, 4),)))
        if type(entry.event) is events.Decide and entry.event.epoch > 4
        else entry
        for entry in entries
    ]


@pytest.mark.parametrize(("stop_time", "expected_rules"), [(7.5, set()), (9.5, {"final_lag"})])
def test_a_removed_device_may_lag_only_if_it_stops_during_the_run(stop_time, expected_rules):
    entries = build_history_that_removes_device_4()
    entries += build_entries(events.Stop(), [4], stop_time)
    assert get_rules(verify_entries(entries, faults_end_time=7.4)) == expected_rules


@pytest.mark.parametrize(("stop_time", "expected_rules"), [(7.5, set()), (None, {"not_serving"})])
def test_a_removed_device_that_restarts_needs_no_version_if_it_stops(stop_time, expected_rules):
    entries = build_history_that_removes_device_4() + build_boot(4, 3, time=7.45)
    if stop_time:
        entries += build_entries(events.Stop(), [4], stop_time)
    assert get_rules(verify_entries(entries, faults_end_time=7.4)) == expected_rules


@pytest.mark.parametrize("cluster_id", ["m7-1", "c2"])
def test_a_device_on_a_former_chain_lags_behind_its_successor(cluster_id):
    entries = build_history() + build_rounds_without_device_4(cluster_id=cluster_id)
    entries += build_entries(events.Stop())
    assert "final_lag" in get_rules(verify_entries(entries, faults_end_time=3.5))


def test_a_frozen_cluster_is_not_stuck():
    entries = change_events(build_history(), events.Propose, frozen_ids=("c1",))
    assert verify_entries(entries, faults_end_time=3.5).passed


def test_only_the_newest_generation_is_incomplete_without_an_epoch():
    idle = change_events(build_boot(0, 0), events.Boot, fleet_id="idle")
    recovered = change_events(build_history(), events.Boot, fleet_id="recovered")
    assert verify_entries(build_history() + idle).status == "incomplete"
    assert verify_entries(build_history() + idle + recovered).passed


def test_liveness_after_faults_end():
    assert get_rules(verify_entries(build_history(), faults_end_time=3.5)) == {"stuck"}
    restarted = build_history() + build_boot(4, 3)
    assert get_rules(verify_entries(restarted, faults_end_time=2)) == {"not_serving"}
    entries = build_history() + [e for i in range(4, 8) for e in build_epoch(i, range(4))]
    entries += build_entries(events.Stop())
    assert verify_entries(entries).passed
    assert get_rules(verify_entries(entries, faults_end_time=3.5)) == {"final_lag"}


@pytest.mark.parametrize(
    ("lost_nodes", "expected"),
    [([2], "partial"), ([2, 3, 4], "incomplete"), (DEVICES, "incomplete")],
)
def test_lost_histories(tmp_path, lost_nodes, expected):
    write_histories(tmp_path, [e for e in build_history() if e.devices[0] not in lost_nodes])
    assert verify_histories([tmp_path]).status == expected


def test_a_saved_version_without_evidence_is_no_pass(tmp_path):
    entries = [entry for entry in build_history() if entry.devices[0] != 2]
    write_histories(tmp_path, entries)
    verdict = verify_histories([tmp_path])
    assert any("witness sets" in note for note in verdict.notes)
    assert (verdict.passed, verdict.exit_code) == (False, 2)
    assert "P1 to P4 hold" not in verdict.format_text()


@pytest.mark.parametrize("torn_line", [b'{"time":3.0,"no', b'{"ti\n', b"\0" * 40])
def test_torn_lines_are_skipped_only_at_a_crash(tmp_path, torn_line):
    write_histories(tmp_path, build_history())
    path = tmp_path / "node-1.jsonl"
    path.write_bytes(path.read_bytes() + torn_line)
    assert verify_histories([tmp_path]).passed
    write_histories(tmp_path, build_boot(1, 3))
    assert verify_histories([tmp_path]).passed
    path.write_bytes(path.read_bytes() + torn_line)
    write_histories(tmp_path, build_entries(events.Stop()))
    with pytest.raises(InputError, match=r"node-1\.jsonl, line"):
        verify_histories([tmp_path])


def test_copies_and_later_files_of_one_node(tmp_path):
    replacement = build_boot(4, -1, time=-5.0) + build_epoch(4, [4])
    replacement = [e for e in remove_events(replacement, events.Vote) if e.node == "node-4"]
    parts = {"a": replacement, "b": build_history(2), "c": build_history()}
    parts["c"] += build_epoch(4, range(4))
    for name, entries in parts.items():
        (tmp_path / name).mkdir()
        write_histories(tmp_path / name, entries)
    assert verify_histories([tmp_path, tmp_path / "c"]).passed


@pytest.mark.parametrize(
    ("entries", "exit_code", "expected_text"),
    [
        (build_history(), 0, "P1 to P4 hold"),
        (build_history() + DEFECTS["version_fork"], 1, '"model_hash":"other"'),
        (build_history(0), 2, "too incomplete"),
    ],
)
def test_command_exit_codes(tmp_path, entries, exit_code, expected_text):
    write_histories(tmp_path, entries)
    command = [sys.executable, "-m", "meshfl", "verify", tmp_path]
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == exit_code
    assert expected_text in result.stdout


def test_identifier_that_was_enrolled_again_counts_once_as_a_witness():
    successor = change_events(build_boot(5, -1), events.Provision, device_ids=("d1",))
    for entries in (build_history() + successor, successor + build_history()):
        assert verify_entries(entries, assume_complete=True).passed
    one_identifier = change_events(build_history(), events.Provision, device_ids=("d1",))
    assert get_rules(verify_entries(one_identifier, assume_complete=True)) == {"too_few_witnesses"}
