"""The survivor quorum, and the records that the start of a generation supersedes."""

from collections import defaultdict

import pytest
from pyroaring import BitMap, FrozenBitMap

from meshfl.consensus.events import (
    Accept,
    Prepare,
    ProposeRecord,
    Resumption,
    StartPrepare,
    VotesReceived,
)
from meshfl.consensus.forks import is_conflicting
from meshfl.consensus.generations import (
    MIN_GAP,
    outlasts_epoch,
    rank_generation_ballot,
    supersedes_epoch,
)
from meshfl.consensus.next_record import find_next_record_error
from meshfl.consensus.promises import merge_votes
from meshfl.consensus.proposer import Proposer
from meshfl.consensus.quorum import (
    VoterStatus,
    count_votes,
    encode_unnamed_vote,
    encode_vote,
    mark_generation_acceptor,
    merge_vote_sets,
    remove_generation_acceptors,
)
from meshfl.consensus.replica import ReplicaCore
from meshfl.protocol.bundles import build_bundle, build_delta_bundle, open_bundle
from meshfl.protocol.durable import DurableState
from meshfl.protocol.records import NO_BALLOT, ClusterEntry, Version, build_epoch

FIRST_EPOCH = 10**12
NO_STATEMENT = Resumption(0, FrozenBitMap())


@pytest.mark.parametrize(
    ("survivor_count", "full_count", "empty_count", "expected_shortfall"),
    [
        (70, 53, 0, None),
        (70, 52, 0, (52, 53)),
        (70, 52, 2, None),
        (70, 50, 20, (50, 51)),
        (51, 51, 0, None),
        (50, 50, 0, (50, 76)),
    ],
)
def test_survivors_need_half_of_the_roster_and_three_quarters_of_themselves(
    survivor_count, full_count, empty_count, expected_shortfall
):
    statuses = [VoterStatus.UNCONFIRMED] * full_count + [VoterStatus.EMPTY] * empty_count
    votes = merge_vote_sets([encode_vote(*pair) for pair in enumerate(statuses)])
    tally = count_votes(votes, BitMap(range(100)), survivors=BitMap(range(survivor_count)))
    assert not tally.has_usual_quorum()
    assert (None if tally.has_quorum() else tally.get_shortfall()) == expected_shortfall


def test_revoked_voters_are_no_survivors():
    votes = merge_vote_sets([encode_vote(index, VoterStatus.UNCONFIRMED) for index in range(3, 10)])
    assert not count_votes(votes, BitMap(range(10)), survivors=BitMap(range(7))).has_quorum()


def test_removed_acceptors_of_a_generation_count_at_no_status():
    parts = [encode_vote(*pair) for pair in enumerate(VoterStatus)]
    parts += [encode_unnamed_vote(4 + status, status, 1, 100) for status in list(VoterStatus)[:2]]
    marked = [mark_generation_acceptor(part, index) for index, part in enumerate(parts)]
    votes = merge_vote_sets([*marked, encode_vote(6, VoterStatus.CONFIRMED)])
    assert list(count_votes(votes, BitMap(range(100))).present) == list(range(7))
    assert list(count_votes(remove_generation_acceptors(votes), BitMap(range(100))).present) == [6]


def extend_chain(parent, nonce, number=None, cluster_id="c1", table=b"\0\0\0", **options):
    clusters = (ClusterEntry(Version(cluster_id), 3),)
    number = number or parent.number + 1
    return build_epoch(
        number, range(3), b"", clusters, parent, nonce, member_table=table, **options
    )


def test_a_generation_supersedes_the_descendants_of_its_parent_but_no_earlier_fork():
    common = extend_chain(build_epoch(0, range(3)), 1)
    parent, sibling = extend_chain(common, 2), extend_chain(common, 3)
    first = extend_chain(parent, 4, FIRST_EPOCH, "g1", starts_generation=True)
    later = extend_chain(first, 5, cluster_id="g1")
    assert first.starts_generation and not later.starts_generation
    skipped = extend_chain(parent, 6, table=b"\0\0\1")
    for epoch in (skipped, extend_chain(skipped, 7), extend_chain(parent, 8, 600_000)):
        assert supersedes_epoch(first, epoch) and not is_conflicting(epoch, later)
        assert find_next_record_error(epoch, first) is None
        assert find_next_record_error(epoch, later)
        assert open_bundle(build_bundle(later, epoch.number), epoch).hash == later.hash
    for epoch in (sibling, extend_chain(sibling, 9), extend_chain(common, 10, 600_000)):
        assert not supersedes_epoch(first, epoch) and is_conflicting(epoch, later)
        assert find_next_record_error(epoch, first)


def test_a_generation_continues_no_cluster():
    parent = extend_chain(build_epoch(0, range(3)), 1)
    first = extend_chain(parent, 2, FIRST_EPOCH, starts_generation=True)
    assert "continues cluster c1" in find_next_record_error(parent, first)


class Voters:
    """Confirmed replicas, and the versions that each device has served in any boot."""

    def __init__(self, count=5, knows_promise=False, level=2):
        # A proposer chooses its ballot above the promise of its first voter.
        self.knows_promise = knows_promise
        clusters = (ClusterEntry(Version("c1"), count),)
        self.first = build_epoch(1, range(count), b"", clusters, nonce=1, level=level)
        self.replicas, self.served_versions = {}, defaultdict(list)
        for index in range(count):
            self.boot_first_disk(index, marker=0)

    def boot_first_disk(self, index, marker):
        self.replicas[index] = ReplicaCore(index, DurableState(self.first, is_empty=False))
        self.replicas[index].add_marker(marker)
        self.commit_epoch(self.first, index)

    def commit_epoch(self, epoch, *indexes):
        for replica in map(self.replicas.get, indexes):
            replica.learn_epoch(epoch)
            replica.assign_cluster(next(iter(replica.head.cluster_indexes)))
            replica.complete_write(replica.start_write())
            if served := replica.get_servable_version():
                self.served_versions[replica.index].append(served.version)

    def collect_votes(self, request, *indexes):
        return merge_votes(
            replica.answer_request(request).vote
            or replica.complete_write(replica.start_write()).vote
            for replica in map(self.replicas.get, indexes)
        )

    def run_phase(self, proposer, request, *indexes):
        return proposer.step(VotesReceived(request, self.collect_votes(request, *indexes)))

    def prepare_record(self, proposer, head, nonce, indexes, resumption=None):
        """Run phase 1, and return the Accept of a recovered or new record."""
        promised = self.replicas[indexes[0]].promised if self.knows_promise else NO_BALLOT
        event = StartPrepare(head, promised, nonce, resumption=resumption)
        ready = self.run_phase(proposer, proposer.step(event).request, *indexes)
        if ready.next_number is None:
            return ready.request
        [entry], roster = head.record.clusters, head.roster
        version = entry.head.build_next_version(ready.next_number, b"model")
        if ready.starts_generation:
            version, roster = Version(f"g{nonce}"), roster - (resumption or NO_STATEMENT).revoked
        record = ProposeRecord(
            roster, b"", (ClusterEntry(version, len(roster), answered_count=len(roster)),)
        )
        return proposer.step(record).request

    def decide_epoch(self, proposer, head, nonce, indexes, resumption=None):
        request = self.prepare_record(proposer, head, nonce, indexes, resumption)
        epoch = self.run_phase(proposer, request, *indexes).decided
        self.commit_epoch(epoch, *indexes)
        return epoch


def test_a_false_statement_and_an_old_disk_lower_no_served_version():
    """Devices 3 and 4 are listed but run, with a proposer that lacks the statement."""
    voters, uninformed, informed = Voters(), Proposer(), Proposer()
    second = voters.decide_epoch(uninformed, voters.first, 300, (0, 3, 4))
    delayed = voters.prepare_record(uninformed, second, 310, (0, 3, 4))
    voters.collect_votes(delayed, 3, 4)
    voters.boot_first_disk(0, marker=100)
    resumption = Resumption(FIRST_EPOCH, FrozenBitMap([3, 4]))
    request = voters.prepare_record(informed, voters.first, 200, (0, 1, 2), resumption)
    generation = voters.run_phase(informed, request, 0, 1, 2).decided
    voters.commit_epoch(generation, 0, 2)
    voters.decide_epoch(informed, generation, 210, (0, 2))
    assert voters.served_versions[0][-1] > FIRST_EPOCH

    # Device 1 has accepted the generation under a lower ballot, and missed its commit.
    voters.commit_epoch(second, 1)
    head = voters.run_phase(uninformed, delayed, 1, 3, 4).decided or second
    voters.boot_first_disk(0, marker=315)
    voters.commit_epoch(head, 0, 1, 3, 4)
    epoch = voters.decide_epoch(uninformed, head, 320, (0, 1, 3, 4))
    assert voters.served_versions[0] == sorted(voters.served_versions[0])
    assert epoch.hash == generation.hash


def test_further_revocations_under_one_statement_lower_no_served_version():
    """Devices 5 and 6 are destroyed after a generation that only two old disks shared with them."""
    voters, proposer = Voters(8), Proposer()
    resumption = Resumption(FIRST_EPOCH, FrozenBitMap([7]))
    hidden = voters.decide_epoch(proposer, voters.first, 900, (0, 1, 5, 6, 7), resumption)
    voters.decide_epoch(proposer, hidden, 910, (0, 1, 5, 6))
    for index in (0, 1):
        voters.boot_first_disk(index, marker=100)
    proposer, resumption = Proposer(), Resumption(FIRST_EPOCH, FrozenBitMap([5, 6, 7]))
    generation = voters.decide_epoch(proposer, voters.first, 200, range(5), resumption)
    voters.decide_epoch(proposer, generation, 210, range(5))
    assert voters.served_versions[0] == sorted(voters.served_versions[0])
    assert len({version for version in voters.served_versions[0] if version > FIRST_EPOCH}) == 2


def test_a_hidden_generation_with_more_voters_lowers_no_served_version():
    """Devices 5 to 7 are revoked later but run, with a proposer that lacks their revocation."""
    voters, uninformed, informed = Voters(9, knows_promise=True), Proposer(), Proposer()
    earlier = Resumption(FIRST_EPOCH, FrozenBitMap([8]))
    hidden = voters.decide_epoch(uninformed, voters.first, 100, (0, 5, 6, 7, 8), earlier)
    voters.boot_first_disk(0, marker=150)
    later = Resumption(FIRST_EPOCH, FrozenBitMap([5, 6, 7, 8]))
    request = voters.prepare_record(informed, voters.first, 200, range(5), later)
    generation = voters.run_phase(informed, request, *range(5)).decided
    voters.commit_epoch(generation, 0, 1, 2)
    voters.decide_epoch(informed, generation, 210, (0, 1, 2))

    # Devices 3 and 4 have accepted the later generation, and missed its commit.
    voters.boot_first_disk(0, marker=300)
    voters.commit_epoch(hidden, 0, 3, 4)
    epoch = voters.decide_epoch(uninformed, hidden, 310, (3, 4, 5, 6, 7, 0), earlier)
    assert voters.served_versions[0] == sorted(voters.served_versions[0])
    assert epoch.hash == generation.hash


def resume_without_holder(resumption, level=2):
    """Device 0 accepts a generation and stops. It returns after three epochs of the others."""
    voters, proposer = Voters(7, knows_promise=True, level=level), Proposer()
    statement = Resumption(FIRST_EPOCH, FrozenBitMap([6]))
    request = voters.prepare_record(Proposer(), voters.first, 900, range(6), statement)
    voters.collect_votes(request, 0)
    head = voters.first
    for nonce in (200, 210, 220):
        head = voters.decide_epoch(proposer, head, nonce, range(1, 6), resumption)
    voters.commit_epoch(head, 0)
    return voters, proposer, head


@pytest.mark.parametrize(
    ("resumption", "later_resumption"),
    [
        (Resumption(FIRST_EPOCH, FrozenBitMap([6])),) * 2,
        (None, None),
        (None, Resumption(FIRST_EPOCH, FrozenBitMap([6]))),
    ],
    ids=["statement", "no_statement", "late_statement"],
)
def test_an_undecided_generation_resets_no_later_training(resumption, later_resumption):
    voters, proposer, head = resume_without_holder(resumption)
    for nonce in (230, 240):
        epoch = voters.decide_epoch(proposer, head, nonce, range(6), later_resumption)
        assert epoch.record.parent_hash == head.hash
        assert epoch.starts_generation == (resumption is None and nonce == 230)
        head = epoch
    assert voters.replicas[0].accepted is None


@pytest.mark.parametrize(("revoked_count", "is_kept"), [(0, False), (1, True)])
def test_only_further_revocations_let_a_generation_outlast_another(revoked_count, is_kept):
    """The other generation drew a lower number, and has admitted a device since."""
    parent = extend_chain(build_epoch(0, range(3)), 1)
    number = FIRST_EPOCH + MIN_GAP
    other = extend_chain(parent, 2, number, "g1", starts_generation=True)
    later = build_epoch(number + 1, range(4), b"", other.record.clusters, other, 3)
    number += MIN_GAP - 1 + 2 * MIN_GAP * revoked_count
    stale = extend_chain(parent, 4, number, "h1", starts_generation=True)
    assert outlasts_epoch(stale, later) == is_kept


def test_a_generation_is_recovered_if_the_quorum_needs_its_holder():
    """The three absent voters may have decided it with device 0, one of them on an old disk."""
    voters, proposer, head = resume_without_holder(None)
    epoch = voters.decide_epoch(proposer, head, 230, range(4))
    assert epoch.starts_generation and epoch.record.parent_hash == voters.first.hash


def test_at_level_1_no_vote_marks_a_generation():
    """Release 0.5 rejects the mark, and its own acceptors of the record would go unnoticed."""
    voters, _, head = resume_without_holder(None, level=1)
    vote = voters.collect_votes(Prepare(head.number, (99, 1)), 0)
    assert vote.accepted and vote.voters == encode_vote(0, VoterStatus.CONFIRMED)


@pytest.mark.parametrize("voter_count", [4, 6])
def test_at_level_1_an_undecided_generation_resets_no_later_training(voter_count):
    voters, proposer, head = resume_without_holder(None, level=1)
    for nonce in (230, 240):
        epoch = voters.decide_epoch(proposer, head, nonce, range(voter_count))
        assert epoch.record.parent_hash == head.hash
        head = epoch
    assert voters.replicas[0].accepted is None


def propose_stale_record_again(acceptor_count):
    """Return the record of `resume_without_holder`, the head, and the next decided epoch."""
    voters, proposer, head = resume_without_holder(None, level=1)
    first = voters.replicas[0].accepted
    request = Accept(head.number, (99, 1 << 40), build_delta_bundle(first, head))
    voters.collect_votes(request, *range(acceptor_count))
    return first, head, voters.decide_epoch(proposer, head, 230, range(6))


def test_at_level_1_a_generation_that_a_later_ballot_has_decided_is_recovered():
    first, _, epoch = propose_stale_record_again(acceptor_count=4)
    assert epoch.hash == first.hash


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="docs/reference/known-issues.md")
def test_at_level_1_a_twice_interrupted_generation_resets_no_later_training():
    _, head, epoch = propose_stale_record_again(acceptor_count=1)
    assert epoch.record.parent_hash == head.hash


def test_a_ballot_carries_no_second_generation_after_a_skipped_epoch():
    """Both records would be valid successors of that epoch, with equal ranks in phase 1."""
    voters, proposer = Voters(), Proposer()
    resumption = Resumption(FIRST_EPOCH, FrozenBitMap([4]))
    request = voters.prepare_record(proposer, voters.first, 900, range(4), resumption)
    generation = open_bundle(request.bundle, voters.first)
    skipped = build_epoch(2, range(5), b"", voters.first.record.clusters, voters.first, 2)
    for head, is_carried in ((generation, True), (skipped, False)):
        ready = proposer.step(StartPrepare(head, NO_BALLOT, 910, resumption=resumption))
        assert (ready.request.ballot == request.ballot) == is_carried


@pytest.mark.parametrize("has_statement", [True, False])
@pytest.mark.parametrize("is_abandoned", [True, False])
def test_only_a_statement_replaces_a_generation_and_only_an_abandoned_one(
    has_statement, is_abandoned
):
    voters, proposer = Voters(knows_promise=True), Proposer()
    resumption = Resumption(FIRST_EPOCH, FrozenBitMap([4]))
    request = voters.prepare_record(proposer, voters.first, 900, range(4), resumption)
    abandonment = voters.run_phase(proposer, request, 0).abandoned
    if is_abandoned:
        voters.replicas[0].abandon_record(abandonment)
    resumption = resumption if has_statement else None
    epoch = voters.decide_epoch(Proposer(), voters.first, 910, range(4), resumption)
    is_recovered = epoch.hash == open_bundle(request.bundle, voters.first).hash
    assert epoch.starts_generation and is_recovered != (has_statement and is_abandoned)


def test_the_ranks_of_generations_keep_the_order_of_their_ballots():
    assert (9, 9) < rank_generation_ballot((1, 9)) < rank_generation_ballot((2, 1))
