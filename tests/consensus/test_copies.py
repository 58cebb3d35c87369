"""Forks by unmarked old disks and by two running copies of a voter.

See docs/operating/recovery.md.
"""

import copy
from itertools import product

import pytest

from tests.consensus.scenario import Scenario


def decide_record(scenario, record, parent, voters):
    """Return whether `voters` decide the new `record` as the successor of `parent`."""
    proposer, indexes = record.upper(), " ".join(map(str, voters))
    # The second attempt exceeds any ballot that made a voter refuse the first.
    for _ in range(2):
        scenario.start_prepare(proposer, parent)
        if "may create" in scenario.run_command(f"run_phase {proposer} {indexes}")[-1]:
            scenario.propose_record(proposer, record)
            output = scenario.run_command(f"run_phase {proposer} {indexes}")
            return f"decides {record}" in output[-1]
    return False


def commit_record(scenario, record, parent, voters):
    if not decide_record(scenario, record, parent, voters):
        raise RuntimeError(f"voters {voters} did not decide {record}")
    scenario.send_marker(record, *voters)
    scenario.send_commit(record, *voters)


def can_old_disks_fork(roster_size, old_count, empty_count):
    """Roll back part of a bare majority, and cut off the rest of that majority."""
    scenario, majority_count = Scenario(), roster_size // 2 + 1
    scenario.start_fleet(roster_size)
    for index in range(old_count):
        scenario.copy_disk(index)
    commit_record(scenario, "x", "first", range(majority_count))
    scenario.restart_voters("old", *range(old_count))
    empty_voters = range(old_count, old_count + empty_count)
    scenario.restart_voters("empty", *empty_voters)
    scenario.send_commit("first", *empty_voters)
    voters = [*range(old_count), *empty_voters, *range(majority_count, roster_size)]
    return decide_record(scenario, "y", "first", voters)


@pytest.mark.parametrize("roster_size", range(3, 14))
def test_the_bound_on_old_disks_is_exact(roster_size):
    majority_count = roster_size // 2 + 1
    for old_count, empty_count in product(range(majority_count + 1), repeat=2):
        if old_count + empty_count <= majority_count:
            exceeds_bound = old_count + empty_count / 2 > majority_count - roster_size / 4
            assert can_old_disks_fork(roster_size, old_count, empty_count) == exceeds_bound


def test_unmarked_old_disks_behind_a_cut_fork_the_chain_only_above_a_quarter_of_the_roster():
    assert not can_old_disks_fork(roster_size=5, old_count=1, empty_count=0)
    assert can_old_disks_fork(roster_size=5, old_count=2, empty_count=0)


def can_copies_fork(roster_size, copy_count):
    """The originals stay in a bare majority, and the copies start among the other voters."""
    scenario, majority_count = Scenario(), roster_size // 2 + 1
    scenario.start_fleet(roster_size)
    originals = {index: scenario._replicas[index] for index in range(copy_count)}
    scenario.restart_voters("same", *originals)
    voters = [*originals, *range(majority_count, roster_size)]
    is_decided = decide_record(scenario, "y", "first", voters)
    scenario._replicas |= originals
    commit_record(scenario, "x", "first", range(majority_count))
    return is_decided


@pytest.mark.parametrize("roster_size", range(3, 14))
def test_running_copies_have_the_bound_of_old_disks(roster_size):
    for count in range(roster_size // 2 + 2):
        assert can_copies_fork(roster_size, count) == can_old_disks_fork(roster_size, count, 0)


def test_two_running_copies_of_a_voter_do_not_fork_the_chain():
    scenario = Scenario()
    scenario.start_fleet(5)
    original = copy.copy(scenario._replicas[4])
    scenario.restart_voters("same", 4)
    commit_record(scenario, "x", "first", [1, 2, 3, 4])
    commit_record(scenario, "y", "x", [2, 3, 4])
    scenario._replicas[4] = original
    scenario.send_commit("x", 0, 4)
    assert not decide_record(scenario, "z", "x", [0, 1, 4])


def test_an_accepted_record_that_names_a_copy_leaves_the_original_no_bare_majority():
    """Voters 1, 2 and 4 cannot tell whether the other side has decided the record."""
    scenario = Scenario()
    scenario.start_fleet(5)
    original = copy.copy(scenario._replicas[4])
    scenario.restart_voters("same", 4)
    assert decide_record(scenario, "x", "first", [0, 2, 3, 4])
    scenario.send_marker("x", 4)
    scenario.send_commit("x", 0, 3, 4)
    assert decide_record(scenario, "y", "x", [0, 3, 4])
    scenario._replicas[4] = original
    scenario.start_prepare("Z", "first", 2)
    assert "proposes x" in scenario.run_command("run_phase Z 1 2 4")[-1]
    assert "3 of 5 votes are no quorum" in scenario.run_command("run_phase Z 1 2 4")[-1]
