import pytest
from msgspec.structs import replace

from meshfl.consensus import events
from meshfl.consensus.proposer import Proposer
from meshfl.consensus.replica import ReplicaCore
from meshfl.protocol.bundles import build_delta_bundle
from meshfl.protocol.durable import DurableState
from meshfl.protocol.records import NO_BALLOT, ClusterEntry, Version, build_epoch
from meshfl.protocol.votes import Votes

PARENT = Version("c1", 4, 2, b"old")
CHILD = Version("c1", 6, 3, b"new", PARENT.record_hash)
HEAD = build_epoch(5, range(20), b"rule", (ClusterEntry(PARENT, 10),))


def build_entry(version, member_count=10, answered_count=6):
    return ClusterEntry(version, member_count, answered_count=answered_count)


def is_accepted(*entries, number=6, roster=HEAD.roster):
    bundle = build_delta_bundle(build_epoch(number, roster, b"rule", entries, HEAD), HEAD)
    replica = ReplicaCore(0, DurableState(HEAD, is_empty=False))
    return replica.answer_request(events.Accept(HEAD.number, (1, 1), bundle)).needs_write


@pytest.mark.parametrize(
    "entry", [build_entry(CHILD), build_entry(PARENT, answered_count=0), build_entry(Version("c2"))]
)
def test_a_chain_may_grow_stay_or_start(entry):
    assert is_accepted(entry)


@pytest.mark.parametrize(
    "entry",
    [
        build_entry(replace(CHILD, version=5)),
        build_entry(replace(CHILD, round=4)),
        build_entry(replace(CHILD, parent_hash=b"other")),
        build_entry(replace(CHILD, cluster_id="c2")),
        build_entry(replace(PARENT, model_hash=b"other")),
        build_entry(CHILD, answered_count=5),
        build_entry(CHILD, member_count=12),
        build_entry(CHILD, member_count=5, answered_count=5),
    ],
)
def test_a_broken_chain_or_a_minority_is_neither_accepted_nor_proposed(entry):
    assert not is_accepted(entry)
    proposer = Proposer()
    request = proposer.step(events.StartPrepare(HEAD, NO_BALLOT, nonce=5)).request
    proposer.step(events.VotesReceived(request, Votes(HEAD.encoded_roster)))
    with pytest.raises(ValueError, match="invalid: cluster"):
        proposer.step(events.ProposeRecord(HEAD.roster, b"rule", (entry,)))


def test_a_record_needs_a_higher_number_a_roster_and_distinct_clusters():
    assert not is_accepted(number=5)
    assert not is_accepted(roster=())
    assert not is_accepted(build_entry(PARENT), build_entry(CHILD))
