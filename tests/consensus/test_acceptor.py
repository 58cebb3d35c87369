import pytest

from meshfl.consensus.acceptor import Acceptor, ConflictError
from meshfl.consensus.quorum import CONFIRMED, EMPTY, UNCONFIRMED
from meshfl.protocol.effects import DurableState
from meshfl.protocol.records import build_epoch

GENESIS = build_epoch(0, range(5))


def extend_epoch(parent, nonce=0):
    return build_epoch(parent.number + 1, parent.roster, parent=parent, nonce=nonce)


@pytest.fixture
def acceptor():
    return Acceptor(DurableState(GENESIS, is_empty=False))


def test_a_promise_refuses_lower_ballots_in_both_phases(acceptor):
    assert acceptor.promise_ballot((2, 7))
    assert not acceptor.promise_ballot((2, 6))
    assert not acceptor.accept_epoch((1, 9), extend_epoch(GENESIS))
    assert acceptor.accepted is None
    assert acceptor.accept_epoch((2, 7), extend_epoch(GENESIS))


def test_only_a_successor_of_the_head_is_accepted(acceptor):
    assert not acceptor.accept_epoch((1, 1), extend_epoch(extend_epoch(GENESIS)))


def test_a_receipt_confirms_only_if_its_record_is_committed(acceptor):
    abandoned, committed = extend_epoch(GENESIS, nonce=1), extend_epoch(GENESIS, nonce=2)
    acceptor.add_receipt(abandoned.hash)
    acceptor.learn_epoch(committed)
    assert not acceptor.confirm_boot()
    acceptor.add_receipt(extend_epoch(committed).hash)
    assert not acceptor.confirm_boot()
    assert acceptor.standing == UNCONFIRMED
    acceptor.learn_epoch(extend_epoch(committed))
    assert acceptor.confirm_boot()
    assert acceptor.standing == CONFIRMED


def test_a_blank_disk_stays_empty_after_catching_up():
    acceptor = Acceptor(DurableState())
    assert acceptor.learn_epoch(GENESIS)
    assert acceptor.standing == EMPTY


def test_a_chain_that_skipped_the_head_conflicts(acceptor):
    acceptor.learn_epoch(extend_epoch(GENESIS))
    restarted = build_epoch(500, GENESIS.roster, parent=GENESIS)
    with pytest.raises(ConflictError, match="skipped the committed epoch 1"):
        acceptor.learn_epoch(extend_epoch(restarted))


def test_conflicting_commits_raise(acceptor):
    rival = extend_epoch(GENESIS, nonce=2)
    acceptor.learn_epoch(extend_epoch(GENESIS, nonce=1))
    for epoch in (rival, extend_epoch(rival)):
        with pytest.raises(ConflictError, match="epoch 1"):
            acceptor.learn_epoch(epoch)
