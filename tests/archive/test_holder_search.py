"""The exhaustive search finds no violation in the real archive, and one for each seeded bug."""

import pytest

from verification import unsafe_holders
from verification.holder_search import Search


def test_no_state_has_a_violation():
    search = Search(epoch_count=2)
    assert search.find_violation()[1] is None
    assert search.outcome_counts.keys() == {"saved", "undecided"}


@pytest.mark.parametrize(
    ("seed_bug", "expected"),
    [
        (unsafe_holders.reject_skipped_candidates, "lost version"),
        (unsafe_holders.reject_on_base_epoch, "lost version"),
        (unsafe_holders.reject_after_final_round, "lost version"),
        (unsafe_holders.report_before_fsync, "lost version"),
        (unsafe_holders.commit_any_candidate, "uncommitted version"),
        (unsafe_holders.commit_by_round_number, "uncommitted version"),
        (unsafe_holders.keep_rejected_candidates, "leaked candidate"),
        (unsafe_holders.commit_any_accepted_record, "uncommitted version"),
        (unsafe_holders.ignore_accepted_records, "leaked candidate"),
        (unsafe_holders.acknowledge_before_fsync, "false acknowledgment"),
    ],
)
def test_a_seeded_bug_is_found(seed_bug, expected):
    with seed_bug():
        assert Search(epoch_count=3).find_violation()[1] == expected
