"""The exhaustive search finds no violation in the real core, and finds one for each seeded bug."""

import pytest

from verification import unsafe_consensus, unsafe_variants
from verification.consensus_search import SCOPES, Search


@pytest.mark.parametrize(
    ("scope", "expected_outcomes"),
    [
        ("duel", {"recovery", "abandoned"}),
        ("interleaved", {"recovery", "abandoned"}),
        ("lost_writes", {"recovery"}),
        ("old_disks", {"recovery"}),
        ("earlier_roster", {"recovery"}),
        ("move", {"new_record"}),
        ("four_voters", {"supermajority"}),
        ("seal_reuse", {"vouched"}),
        ("old_versions", {"new_record"}),
        ("sealed_versions", {"sealed_version"}),
        ("unrecorded_key", {"majority"}),
        ("recorded_key", {"confirmed_successor"}),
        ("unnamed_copy", {"majority"}),
        ("named_copy", {"confirmed_successor"}),
        ("sealed_original", {"confirmed_successor"}),
        ("one_halved_vote", {"confirmed_successor", "recovery"}),
        ("all_unnamed", {"confirmed_successor", "recovery"}),
        ("statement", {"survivors", "skipped", "recovery"}),
        ("stored_statement", {"recovery", "new_record"}),
    ],
)
def test_no_state_has_a_violation(scope, expected_outcomes):
    search = Search(SCOPES[scope])
    assert search.find_violation()[1] is None
    assert expected_outcomes <= search.outcome_counts.keys()


@pytest.mark.parametrize(
    ("seed_bug", "scope"),
    [
        (unsafe_consensus.recover_lowest_ballot, "duel"),
        (unsafe_consensus.reuse_ballot, "duel"),
        (unsafe_consensus.abandon_recovered_record, "duel"),
        (unsafe_consensus.count_unconfirmed_majority, "old_disks"),
        (unsafe_consensus.count_backups_in_full, "earlier_roster"),
        (unsafe_consensus.vouch_for_every_boot, "seal_reuse"),
        (unsafe_consensus.keep_replaced_vote, "recorded_key"),
        (unsafe_consensus.confirm_unrecorded_incarnation, "unrecorded_key"),
        (unsafe_consensus.keep_other_boot_confirmed, "named_copy"),
        (unsafe_consensus.confirm_every_boot, "unnamed_copy"),
        (unsafe_consensus.vouch_beside_named_copy, "sealed_original"),
        (unsafe_consensus.count_unnamed_in_full, "one_halved_vote"),
        (unsafe_consensus.count_unnamed_in_full, "all_unnamed"),
    ],
)
def test_seeded_bug_gives_a_fork(seed_bug, scope):
    with seed_bug():
        assert "decides a second epoch" in Search(SCOPES[scope]).find_violation()[1][-1]


@pytest.mark.parametrize(
    ("seed_bug", "scope"),
    [
        (unsafe_variants.remove_boot_nonce, "old_versions"),
        (unsafe_variants.remove_version_floor, "move"),
        (unsafe_consensus.serve_on_voucher, "sealed_versions"),
        (unsafe_consensus.keep_expired_bound, "sealed_versions"),
    ],
)
def test_seeded_bug_lowers_a_served_version(seed_bug, scope):
    with seed_bug():
        assert "serves version" in Search(SCOPES[scope]).find_violation()[1][-1]


@pytest.mark.parametrize(
    ("seed_bug", "scope", "turns", "expected_text"),
    [
        (unsafe_consensus.recover_versions_with_survivors, "hidden_rival", (1, 1, 0), "a second"),
        (unsafe_consensus.replace_abandoned_generation, "skipped_record", (0, 1, 1), "a second"),
        (unsafe_consensus.forget_generation_start, "intact_survivors", (1, 0, 1), "continues"),
        (unsafe_consensus.replace_any_generation, "intact_survivors", (1, 0, 1), "continues"),
    ],
)
def test_seeded_bug_breaks_the_start_of_a_generation(seed_bug, scope, turns, expected_text):
    with seed_bug():
        _, steps = Search(SCOPES[scope]._replace(turns=turns)).find_violation()
    assert expected_text in steps[-1]


def test_a_statement_that_only_its_proposer_holds_lets_a_generation_reset_training():
    _, steps = Search(SCOPES["stored_statement"]._replace(stores_statement=False)).find_violation()
    assert "continues the former generation" in steps[-1]


def test_a_claim_that_is_named_beside_a_confirmed_boot_displaces_it():
    with unsafe_consensus.name_claim_beside_confirmed_boot():
        assert "displaces" in Search(SCOPES["unnamed_copy"]).find_violation()[1][-1]
