"""Two history files of one node that do not begin alike."""

import pytest
from msgspec.structs import replace

from meshfl.checker.verify import verify_histories
from meshfl.protocol import history as events
from tests.checker.scripted_history import (
    build_boot,
    build_entries,
    build_epoch,
    build_history,
    get_rules,
    remove_events,
    write_histories,
)

STALE_BOOT_RULES = {"stale_confirmation", "version_decreased"}


def build_file(boot_time, *numbers):
    """Return a boot of node-4 that takes part in the epochs `numbers`. Epoch n is at time n."""
    entries = build_boot(4, 0, time=boot_time)
    for number in numbers:
        entries += build_epoch(number, [4])
    entries = [entry for entry in entries if entry.node == "node-4"]
    return [
        replace(entry, event=replace(entry.event, voter_status="unconfirmed"))
        if isinstance(entry.event, events.Vote)
        else entry
        for entry in entries
    ]


def find_rules(directory, *files, original_tail=()):
    """The original node-4 misses epochs 4 to 6 of 8."""
    history = build_history(3)
    for number in range(4, 9):
        history += build_epoch(number, range(4 if number < 7 else 5))
    for index, entries in enumerate([[*history, *original_tail], *files]):
        (directory / str(index)).mkdir()
        write_histories(directory / str(index), entries)
    return get_rules(verify_histories([directory]))


def test_a_copy_that_ran_while_the_original_was_cut_off_is_no_violation(tmp_path):
    assert find_rules(tmp_path, build_file(3.5, 4, 5, 6)) == set()


@pytest.mark.parametrize(
    "entries",
    [
        pytest.param(build_file(9.0, 4, 5), id="booted_after_the_original"),
        pytest.param(build_file(3.5, 2, 4), id="confirmed_by_an_epoch_before_its_boot"),
        pytest.param(remove_events(build_file(3.5, 4), events.Vote), id="only_the_clock_is_early"),
    ],
)
def test_a_boot_that_an_old_epoch_confirmed_is_no_copy(tmp_path, entries):
    assert find_rules(tmp_path, entries) >= STALE_BOOT_RULES


def test_a_version_that_decreases_within_a_copy_is_found(tmp_path):
    serve = build_entries(events.Serve("c1", 4, 3, "m4"), [4], time=6.0)
    assert find_rules(tmp_path, build_file(3.5, 4, 5) + serve) == {"version_decreased"}


def test_a_fork_of_a_copy_is_found(tmp_path):
    serve = build_entries(events.Serve("c1", 5, 4, "other"), [4], time=5.0)
    assert "version_fork" in find_rules(tmp_path, build_file(3.5, 4) + serve)


def test_a_later_file_must_follow_the_most_advanced_copy(tmp_path):
    assert find_rules(tmp_path, build_file(3.5, 4, 5), build_file(9.0, 6)) >= STALE_BOOT_RULES
