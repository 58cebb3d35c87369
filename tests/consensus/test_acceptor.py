import pytest

from meshfl.consensus.acceptor import Acceptor, ConflictError
from meshfl.consensus.events import (
    Accept,
    AcceptorState,
    Learn,
    Persisted,
    Prepare,
    ReceiptVerified,
)
from meshfl.consensus.quorum import VoterStatus
from meshfl.protocol.records import NO_BALLOT, NO_EPOCH, build_epoch
from meshfl.protocol.votes import Votes

GENESIS = build_epoch(0, range(5))


def extend_epoch(parent, nonce=0):
    return build_epoch(parent.number + 1, parent.roster, parent=parent, nonce=nonce)


@pytest.fixture
def acceptor():
    return Acceptor(0, AcceptorState(GENESIS, False, NO_BALLOT, NO_BALLOT, None))


def test_a_promise_refuses_lower_ballots_in_both_phases(acceptor):
    bundle = extend_epoch(GENESIS).build_bundle()
    acceptor.step(Prepare(0, (2, 7)))
    assert acceptor.step(Prepare(0, (2, 6))).vote == Votes(refused=(2, 7))
    assert acceptor.step(Accept(0, (1, 9), bundle)).vote == Votes(refused=(2, 7))
    ready = acceptor.step(Accept(0, (2, 7), bundle))
    assert ready.vote is None
    assert acceptor.step(Persisted(ready.state)).vote.is_granted


def test_only_a_successor_of_the_head_is_accepted(acceptor):
    ready = acceptor.step(Accept(0, (1, 1), extend_epoch(extend_epoch(GENESIS)).build_bundle()))
    assert (ready.state, ready.vote) == (None, Votes())


def test_a_receipt_confirms_only_if_its_record_is_committed(acceptor):
    abandoned, committed = extend_epoch(GENESIS, nonce=1), extend_epoch(GENESIS, nonce=2)
    acceptor.step(ReceiptVerified(abandoned.hash))
    acceptor.step(Learn(committed))
    acceptor.step(ReceiptVerified(extend_epoch(committed).hash))
    assert acceptor.status is VoterStatus.UNCONFIRMED
    assert acceptor.step(Learn(extend_epoch(committed))).is_newly_confirmed
    assert acceptor.status is VoterStatus.CONFIRMED


def test_a_blank_disk_stays_empty_after_catching_up():
    acceptor = Acceptor(0, AcceptorState(NO_EPOCH, True, NO_BALLOT, NO_BALLOT, None))
    assert acceptor.step(Learn(GENESIS)).state.is_empty
    assert acceptor.status is VoterStatus.EMPTY


def test_a_chain_that_skipped_the_head_conflicts(acceptor):
    acceptor.step(Learn(extend_epoch(GENESIS)))
    restarted = build_epoch(500, GENESIS.roster, parent=GENESIS)
    with pytest.raises(ConflictError, match="skipped the committed epoch 1"):
        acceptor.step(Learn(extend_epoch(restarted)))


def test_conflicting_commits_raise(acceptor):
    rival = extend_epoch(GENESIS, nonce=2)
    acceptor.step(Learn(extend_epoch(GENESIS, nonce=1)))
    for epoch in (rival, extend_epoch(rival)):
        with pytest.raises(ConflictError, match="epoch 1"):
            acceptor.step(Learn(epoch))
