"""Visit every way in which forked chains can grow within a small scope, with the real proposer.

consensus_search.py covers the decision of one epoch, so here a decision is one step. Its proposer
may know any record of another chain, or none. Any subset of the chain's voters may answer, as
confirmed or as restarted devices, and a gap may be the shortest or the longest one.

python verification/fork_search.py [SCOPE...]
"""

import argparse
import sys
import time
from collections import Counter
from functools import cache
from itertools import chain, combinations, permutations, product
from typing import NamedTuple

from pyroaring import BitMap, FrozenBitMap

from meshfl.consensus import events, forks
from meshfl.consensus.forks import ForkState
from meshfl.consensus.generations import MIN_GAP
from meshfl.consensus.proposer import Proposer
from meshfl.consensus.quorum import VoterStatus, encode_vote, merge_vote_sets
from meshfl.protocol.records import NO_BALLOT, build_epoch
from meshfl.protocol.votes import Votes


class Branch(NamedTuple):
    # The devices that hold this chain. A device in two branches is a copied node.
    voters: tuple
    # The chain's roster at the fork, and those that its later records may have.
    rosters: tuple


class Scope(NamedTuple):
    branches: tuple
    revoked: tuple = ()
    # Only this branch may resolve the fork, if it is not None. -1 stands for no branch.
    winner: int | None = None


DISTRICT, FLEET = (0, 1), (0, 1, 2, 3, 4)
SCOPES = {
    "old_district": Scope((Branch((2, 3, 4), (FLEET,)), Branch(DISTRICT, (DISTRICT,))), winner=0),
    "even_halves": Scope((Branch((2, 3), ((2, 3),)), Branch(DISTRICT, (DISTRICT,))), winner=-1),
    "revoked_voter": Scope(
        (Branch((2, 3), ((2, 3),)), Branch((0,), ((0,), DISTRICT))), revoked=(1,), winner=0
    ),
    "copied_node": Scope((Branch((0, 1, 2), (FLEET,)), Branch((2, 3, 4), (FLEET,)))),
    "growing_district": Scope((Branch((1, 2), ((0, 1, 2),)), Branch((0, 3, 4), ((0,), (0, 3, 4))))),
    "three_chains": Scope(
        (
            Branch((3, 4, 5, 6), ((*FLEET, 5, 6),)),
            Branch(DISTRICT, (DISTRICT,)),
            Branch((2,), ((2,),)),
        ),
    ),
}
ANCESTOR = build_epoch(1, FLEET, b"partition", parent=build_epoch(0, FLEET))


class ViolationError(Exception):
    pass


class ForkSearch:
    """A state holds, for each branch, its records since the fork."""

    def __init__(self, scope, decision_count):
        self._scope = scope
        self._decision_count = decision_count
        self._revoked = FrozenBitMap(scope.revoked)
        self._list_successors = cache(self._list_successors)
        self.outcome_counts = Counter()

    def find_violation(self):
        """Return the number of states, and the description of a violation or None."""
        first_records = [
            [
                (build_epoch(number, branch.rosters[0], b"partition", (), ANCESTOR, index),)
                for number in (2, MIN_GAP + index)
            ]
            for index, branch in enumerate(self._scope.branches)
        ]
        states, state_count = list(product(*first_records)), 0
        for remaining_count in range(self._decision_count, -1, -1):
            state_count, successors = state_count + len(states), {}
            for state in states:
                try:
                    self._check_state(state)
                    for successor in self._list_decisions(state) if remaining_count else ():
                        successors[tuple(records[-1].hash for records in successor)] = successor
                except ViolationError as error:
                    numbers = [[record.number for record in records] for records in state]
                    return state_count, f"{error}, with the epochs {numbers}"
            states = list(successors.values())
        return state_count, None

    def _assess_fork(self, head, rival):
        return forks.assess_fork(head, rival, self._revoked)

    def _list_decisions(self, state):
        for index, records in enumerate(state):
            for rival in (None, *chain(*state[:index], *state[index + 1 :])):
                if rival is None or self._assess_fork(records[-1], rival) is ForkState.UNRESOLVED:
                    for record in self._list_successors(index, records[-1], rival):
                        yield (*state[:index], (*records, record), *state[index + 1 :])

    def _list_successors(self, index, head, rival):
        branch, successors = self._scope.branches[index], {}
        sizes = range(1, len(branch.voters) + 1)
        for voters, status, gap_offset, roster in product(
            chain.from_iterable(combinations(branch.voters, size) for size in sizes),
            (VoterStatus.CONFIRMED, VoterStatus.UNCONFIRMED),
            (0, MIN_GAP - 1),
            branch.rosters,
        ):
            votes = Votes(merge_vote_sets([encode_vote(voter, status) for voter in voters]))
            nonce = (index + 1) * MIN_GAP + gap_offset
            if record := self._decide_record(head, rival, votes, nonce, roster):
                successors[record.hash] = record
        if rival is not None:
            self._check_resolutions(index, head, rival, successors.values())
        return list(successors.values())

    def _decide_record(self, head, rival, votes, nonce, roster):
        proposer = Proposer()
        known_rival = rival and events.Rival(rival, self._revoked)
        ready = proposer.step(events.StartPrepare(head, NO_BALLOT, nonce, rival=known_rival))
        if proposer.step(events.VotesReceived(ready.request, votes)).next_number is None:
            return None
        ready = proposer.step(events.ProposeRecord(BitMap(roster), head.partition))
        return proposer.step(events.VotesReceived(ready.request, votes)).decided

    def _check_resolutions(self, index, head, rival, resolutions):
        voters = BitMap(self._scope.branches[index].voters)
        rosters = head.roster, (head.roster | rival.roster) - self._revoked
        if all(2 * len(voters & roster) > len(roster) for roster in rosters) and not resolutions:
            raise ViolationError(f"branch {index} has both majorities, and resolves nothing")
        self.outcome_counts["resolved" if resolutions else "paused"] += 1
        for record in resolutions:
            if self._scope.winner not in (None, index):
                raise ViolationError(f"branch {index} resolves the fork without a majority")
            if self._assess_fork(rival, record) is not ForkState.HALTED:
                raise ViolationError(f"resolution {record.number} does not halt its rival")

    def _check_state(self, state):
        halted_indexes = set()
        for records in state:
            if any(forks.is_conflicting(record, records[-1]) for record in (ANCESTOR, *records)):
                raise ViolationError("two records of one chain conflict")
        for (index, records), (_, others) in permutations(enumerate(state), 2):
            head = records[-1]
            for rival in others:
                if not forks.is_conflicting(head, rival):
                    raise ViolationError(f"epochs {head.number} and {rival.number} do not conflict")
                fork_state = self._assess_fork(head, rival)
                if fork_state + self._assess_fork(rival, head) != ForkState.HALTED:
                    raise ViolationError("two chains disagree on which of them continues")
                if fork_state is ForkState.CONTINUING:
                    self._check_winner(head, rival)
                elif fork_state is ForkState.HALTED:
                    halted_indexes.add(index)
        if len(halted_indexes) == len(state):
            raise ViolationError("all chains are halted")
        if sum(bool(records[-1].record.lineage.resolution_number) for records in state) > 1:
            self.outcome_counts["resolved_twice"] += 1

    def _check_winner(self, head, rival):
        if head.number <= rival.number:
            raise ViolationError(f"epoch {head.number} continues below epoch {rival.number}")
        voter_count = head.record.lineage.resolution_voter_count
        if 2 * voter_count <= len(rival.roster - self._revoked):
            raise ViolationError(f"{voter_count} voters halt a roster of {len(rival.roster)}")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scopes", nargs="*", metavar="SCOPE", help=f"any of {', '.join(SCOPES)}")
    parser.add_argument(
        "--decisions", type=int, default=4, help="the limit for all chains together"
    )
    arguments, has_violation = parser.parse_args(), False
    for name in arguments.scopes or SCOPES:
        start_time = time.process_time()
        search = ForkSearch(SCOPES[name], arguments.decisions)
        state_count, violation = search.find_violation()
        seconds, outcomes = time.process_time() - start_time, sorted(search.outcome_counts)
        verdict = violation or "no violation"
        print(
            f"{name}: {state_count:,} states in {seconds:.0f} s {outcomes}: {verdict}", flush=True
        )
        has_violation |= bool(violation)
    sys.exit(has_violation)


if __name__ == "__main__":
    main()
