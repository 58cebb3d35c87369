"""Histories that end early, skip a boot, or come both as a file and as a result archive."""

import pytest

from meshfl.admin.compaction import merge_entries, reduce_persist_events
from meshfl.checker.verify import verify_entries, verify_histories
from meshfl.client.results import encode_results
from meshfl.errors import InputError
from meshfl.protocol import history as events
from meshfl.protocol.settings import FleetSettings
from tests.checker.scripted_history import (
    build_boot,
    build_entries,
    build_epoch,
    build_history,
    change_events,
    get_rules,
    remove_events,
    write_histories,
)

STOP = build_entries(events.Stop(), [2], 3.5)


@pytest.mark.parametrize("later_entries", [[], build_boot(2, 5, time=6.0)])
def test_a_witness_may_have_run_after_its_history_ended_with_a_clean_stop(later_entries):
    epochs = build_epoch(4, [0, 1, 3, 4]) + build_epoch(5, [0, 1, 3, 4])
    verdict = verify_entries(build_history() + STOP + epochs + later_entries)
    assert verdict.status == "partial" and "2 witness sets could not be checked" in verdict.notes[0]


def test_a_clean_stop_excuses_no_missing_witness_before_it():
    entries = change_events(build_history(), events.Persist, model_hashes=()) + STOP
    assert get_rules(verify_entries(entries)) == {"too_few_witnesses"}
    entries = remove_events(build_history(), events.Persist | events.Vote, [2]) + STOP
    assert get_rules(verify_entries(entries)) == {"too_few_witnesses"}


def test_an_archive_keeps_the_witnesses_of_a_model_in_each_boot():
    history = build_history()
    reduced = list(reduce_persist_events(history, []))
    assert any(isinstance(e.event, events.Persist) and e.event.model_hashes for e in reduced)
    assert list(reduce_persist_events(history * 2, [])) == reduced * 2


def test_an_archive_keeps_a_witness_that_stopped_between_the_candidate_and_its_commit():
    last_epoch = remove_events(build_epoch(4), events.Commit | events.Train | events.Serve, [2])
    entries = build_history() + last_epoch + build_entries(events.Stop(), [2], 4.5)
    entries += build_epoch(5, [0, 1, 3, 4])[:-1]
    own_entries = ([entry for entry in entries if entry.node == f"node-{n}"] for n in range(5))
    reduced = [entry for history in own_entries for entry in reduce_persist_events(history, [])]
    verdicts = verify_entries(entries), verify_entries(reduced)
    assert [verdict.passed for verdict in verdicts] == [True, True]
    assert verdicts[0].notes == verdicts[1].notes


def write_archive(path, entries):
    reduced = reduce_persist_events([entry for entry in entries if entry.node == "node-1"], [])
    path.write_bytes(encode_results(FleetSettings(fleet_id="fleet"), merge_entries(reduced, 2), {}))


@pytest.mark.parametrize("name", ["a.xz", "z.xz"])
@pytest.mark.parametrize("archived_count", [3, 5, 7])
def test_the_longer_of_an_archive_and_its_history_is_read(tmp_path, name, archived_count):
    write_histories(tmp_path, build_history(5))
    write_archive(tmp_path / name, build_history(archived_count))
    verdict = verify_histories([tmp_path])
    assert verdict.status == ("partial" if archived_count > 5 else "passed")
    assert verdict.epoch_count == max(5, archived_count)


def test_an_archive_of_another_run_is_refused(tmp_path):
    write_histories(tmp_path, build_history())
    write_archive(tmp_path / "a.xz", change_events(build_history(), events.Commit, epoch_hash="x"))
    with pytest.raises(InputError, match="different runs"):
        verify_histories([tmp_path])
