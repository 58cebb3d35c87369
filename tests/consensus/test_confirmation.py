"""Receipts and seals: the two ways in which a restarted device regains its vote."""

from meshfl.consensus.confirmation import MAX_ENTRY_COUNT, Ready, ReceiptRouter
from meshfl.consensus.seals import MAX_SEAL_COUNT, SealHolder
from meshfl.protocol.round_messages import Receipt

NEIGHBORS = (1, 2, 3)


def test_a_receipt_retraces_the_votes_once():
    router = ReceiptRouter(NEIGHBORS, boot_nonce=100)
    assert router.issue_nonces([(1, (10, 11)), (2, (20,))]) == (101, 10, 20)
    expected = Ready(True, [((1,), Receipt(b"x", (10,))), ((2,), Receipt(b"x", (20,)))])
    assert router.route_receipt(Receipt(b"x", (101,)), NEIGHBORS, NEIGHBORS) == expected
    assert router.route_receipt(Receipt(b"x", (101,)), NEIGHBORS, NEIGHBORS) == Ready(False, [])


def test_a_receipt_for_an_earlier_boot_is_not_verified():
    nonces = ReceiptRouter(NEIGHBORS, boot_nonce=100).issue_nonces([])
    router = ReceiptRouter(NEIGHBORS, boot_nonce=200)
    router.issue_nonces([])
    assert not router.route_receipt(Receipt(b"x", nonces), NEIGHBORS, NEIGHBORS).is_verified


def test_a_receipt_bypasses_a_dead_relay_through_its_neighbors_only():
    router = ReceiptRouter(NEIGHBORS, boot_nonce=100)
    nonces = router.issue_nonces([(1, (10, 11)), (2, (20,))])
    flooded = Receipt(b"x", (11,), bypassed=1)
    assert router.route_receipt(Receipt(b"x", nonces[:1]), (3,), (3,)).messages == [((3,), flooded)]
    neighbor = ReceiptRouter((0, 1), boot_nonce=300)
    assert neighbor.route_receipt(flooded, (0,), (0,)) == Ready(False, [((0,), flooded)])
    assert neighbor.route_receipt(flooded, (0,), (0,)).messages == []
    assert ReceiptRouter((0,), boot_nonce=400).route_receipt(flooded, (0,), (0,)).messages == []


def test_only_the_newest_nonces_await_a_receipt():
    router = ReceiptRouter(NEIGHBORS, boot_nonce=0)
    receipts = [Receipt(b"x", router.issue_nonces([])) for _ in range(MAX_ENTRY_COUNT + 1)]
    results = [
        router.route_receipt(receipt, NEIGHBORS, NEIGHBORS).is_verified for receipt in receipts
    ]
    assert results == [False] + [True] * MAX_ENTRY_COUNT


def test_a_holder_vouches_for_one_boot_per_seal():
    holder = SealHolder()
    assert not holder.redeem_seal(7, boot_nonce=1)
    holder.deposit_seal(7)
    assert [holder.redeem_seal(7, boot_nonce) for boot_nonce in (2, 3, 2)] == [True, False, True]


def test_a_holder_forgets_the_oldest_seal():
    holder = SealHolder()
    for nonce in range(MAX_SEAL_COUNT + 1):
        holder.deposit_seal(nonce)
    assert [holder.redeem_seal(nonce, boot_nonce=1) for nonce in (0, 1)] == [False, True]
