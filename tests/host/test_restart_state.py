"""A replica that boots from its store answers as it did before the restart."""

from meshfl.archive.layout import format_store
from meshfl.consensus.events import Accept, Poll, Prepare
from meshfl.consensus.quorum import count_votes
from meshfl.consensus.replica import ReplicaCore
from meshfl.host.group_commit import GroupCommit
from meshfl.protocol.bundles import build_delta_bundle
from meshfl.protocol.records import build_epoch
from meshfl.protocol.votes import Votes
from meshfl.simulator.store import MemoryStore

FIRST = build_epoch(0, range(3))
SECOND_BUNDLE = build_delta_bundle(build_epoch(1, range(3), parent=FIRST), FIRST)


def restart_after(apply_input, *, is_blank=False):
    """Return the next boot of a replica that has made the effect of `apply_input` durable."""
    store = MemoryStore()
    if not is_blank:
        format_store(store, [0], FIRST)
    storage = GroupCommit(store)
    replica = ReplicaCore(0, storage.get_durable_state(0))
    assert apply_input(replica).needs_write
    storage.queue_state(0, replica.start_write())
    store.write_batch(storage.take_batch(0.0))
    return ReplicaCore(0, GroupCommit(store).get_durable_state(0))


def test_a_promise_refuses_a_lower_ballot_after_a_restart():
    replica = restart_after(lambda replica: replica.answer_request(Prepare(0, (2, 1))))
    assert replica.answer_request(Accept(0, (1, 1), SECOND_BUNDLE)).vote == Votes(refused=(2, 1))


def test_an_accepted_record_is_reported_after_a_restart():
    request = Accept(0, (1, 1), SECOND_BUNDLE)
    replica = restart_after(lambda replica: replica.answer_request(request))
    assert replica.answer_request(Prepare(0, (1, 1))).vote.accepted == ((1, 1), SECOND_BUNDLE)


def test_a_blank_disk_that_has_caught_up_votes_as_empty_after_a_restart():
    replica = restart_after(lambda replica: replica.learn_epoch(FIRST), is_blank=True)
    assert count_votes(replica.answer_request(Poll(0)).vote.voters, FIRST.roster).empty_count == 1
