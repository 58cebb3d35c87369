"""The search of fork resolution finds no violation in the real core, and one per seeded bug."""

import pytest

from verification import unsafe_consensus
from verification.fork_search import SCOPES, ForkSearch

DECISION_COUNT = 3


@pytest.mark.parametrize(
    ("scope", "expected_outcomes"),
    [
        ("old_district", {"resolved", "paused"}),
        ("even_halves", {"paused"}),
        ("revoked_voter", {"resolved", "paused"}),
        ("copied_node", {"resolved", "resolved_twice"}),
        ("growing_district", {"resolved", "resolved_twice", "paused"}),
        ("three_chains", {"resolved", "resolved_twice", "paused"}),
    ],
)
def test_no_state_has_a_violation(scope, expected_outcomes):
    search = ForkSearch(SCOPES[scope], DECISION_COUNT)
    assert search.find_violation()[1] is None
    assert search.outcome_counts.keys() == expected_outcomes


@pytest.mark.parametrize(
    ("seed_bug", "scope", "expected"),
    [
        (unsafe_consensus.resolve_without_joint_majority, "even_halves", "without a majority"),
        (unsafe_consensus.number_resolution_after_own_head, "old_district", "does not halt"),
        (unsafe_consensus.supersede_by_number_alone, "three_chains", "halt a roster of 7"),
    ],
)
def test_seeded_bug_gives_a_violation(seed_bug, scope, expected):
    with seed_bug():
        assert expected in ForkSearch(SCOPES[scope], DECISION_COUNT).find_violation()[1]
