"""A revocation is final on every branch of the signed changes."""

from itertools import permutations
from random import Random

import pytest
from msgspec import msgpack
from msgspec.structs import replace

from meshfl.errors import ProtocolError
from meshfl.node.branch_revocations import list_discarded_revocations
from meshfl.node.change_log import ChangeLog
from meshfl.node.changes import (
    BorderChange,
    CertificateRevocation,
    DeviceReset,
    EnrollmentRange,
    NodeContact,
    PolicyChange,
    RevocationBatch,
    RevocationSet,
    build_enrollment_batch,
    list_chain_hashes,
    sign_change,
    skip_verification,
)
from meshfl.node.transport.change_exchange import ChangeExchange
from meshfl.protocol.frames import MAX_DATAGRAM_BYTES
from meshfl.protocol.index_gaps import encode_set
from meshfl.protocol.index_sets import encode_indexes
from meshfl.protocol.policy import ResolveConflict
from meshfl.protocol.settings import DeviceSpec

RESOLUTION = PolicyChange(0, ResolveConflict(), term=1)


def sign_chain(*changes):
    signed = []
    for change in changes:
        linked = replace(change, sequence=len(signed), parent_hash=list_chain_hashes(signed)[-1])
        signed.append(sign_change(linked, lambda payload: b""))
    return signed


def build_log(*chains):
    log = ChangeLog(skip_verification)
    for chain in chains:
        for signed_change in sign_chain(*chain):
            log.add_change(signed_change)
    return log


def build_enrollment(device_id, serial):
    """Enroll device index 9 on the new node-9."""
    contact = NodeContact(9, "node-9", "host:1", (0, 0))
    new_nodes = msgpack.encode({9: (b"", serial, 0, 0)})
    return build_enrollment_batch(
        0, [DeviceSpec(9, device_id, (), 9)], lambda _: contact, new_nodes
    )


def build_replacement(serial):
    return CertificateRevocation(0, "node-1", serial, True, devices=encode_indexes([1]))


def test_a_discarded_revocation_spares_the_identities_that_the_kept_branch_created():
    discarded = build_enrollment("a", 20), RevocationBatch(0, [2, 9], ["node-2", "node-9"], 30)
    log = build_log(discarded, (build_enrollment("b", 10), RESOLUTION))
    assert (log.term, set(log.revoked_devices)) == (1, {2})
    assert log.is_key_revoked("node-2", 3) and log.is_key_revoked("node-9", 20)
    assert not log.is_key_revoked("node-9", 10)


def test_a_key_stays_revoked_if_its_enrollment_range_is_discarded_too():
    revocation = RevocationSet(0, encode_set([2, 9]), 30)
    discarded = EnrollmentRange(0, 1, 9, 9, 20, b"a"), revocation
    log = build_log(discarded, (EnrollmentRange(0, 1, 9, 9, 10, b"b"), RESOLUTION))
    assert (log.term, set(log.revoked_devices)) == (1, {2})
    assert log.is_key_revoked("node-2", 3, range(2, 3))
    assert log.is_key_revoked("node-9", 20, range(9, 10))
    assert not log.is_key_revoked("node-9", 10, range(9, 10))


def test_a_discarded_replacement_keeps_the_old_key_revoked_and_without_a_vote():
    log = build_log([build_replacement(20)], [RESOLUTION])
    assert log.is_key_revoked("node-1", 2) and log.incarnations == {1: 20}


def test_the_kept_one_of_two_replacements_stays_valid():
    log = build_log(map(build_replacement, (20, 30)), [build_replacement(10), RESOLUTION])
    assert [log.is_key_revoked("node-1", serial) for serial in (2, 10, 20)] == [True, False, True]
    assert log.incarnations == {1: 10}


def test_a_revocation_outlasts_a_second_conflict_at_an_earlier_change():
    common = DeviceReset(0, 1)
    chains = (common, RevocationBatch(0, [2], [], 0)), (common, RESOLUTION)
    log = build_log(*chains, [replace(RESOLUTION, term=2)])
    assert (log.change_count, set(log.revoked_devices)) == (1, {2})


def test_an_unsigned_revocation_is_refused():
    def refuse_signature(payload, signature):
        raise ProtocolError("invalid signature")

    log = ChangeLog(refuse_signature)
    with pytest.raises(ProtocolError):
        log.add_branch_revocation(*list_discarded_revocations(sign_chain(build_replacement(9)), []))
    assert not log.branch_revocations


@pytest.mark.parametrize("is_resolved", [False, True])
@pytest.mark.parametrize("order", list(permutations(range(4))))
def test_revocations_reach_every_branch_over_lossy_links(order, is_resolved):
    random = Random(str(order))
    indexes = random.sample(range(10, 400_000), 2000)
    chains = (
        [RevocationBatch(0, indexes, [], 0), RevocationBatch(0, [1], [], 0)],
        [RevocationBatch(0, [2], [], 0)],
        [DeviceReset(0, 3), *[RESOLUTION] * is_resolved],
        [],
    )
    exchanges = [ChangeExchange(build_log(chains[i]), MAX_DATAGRAM_BYTES) for i in order]
    for node in range(3):
        exchanges[node].add_peer(node + 1)
        exchanges[node + 1].add_peer(node)
    for now in range(0, 500_000, 1000):
        sent = [(node, *pair) for node in range(4) for pair in exchanges[node].take_messages(now)]
        for source, target, message in random.choices(sent, k=len(sent)):
            assert len(message) <= MAX_DATAGRAM_BYTES
            for signed_change in exchanges[target].receive_message(source, message):
                exchanges[target].chain.add_change(signed_change)
    assert not sent
    assert all(set(exchange.chain.revoked_devices) == {1, 2, *indexes} for exchange in exchanges)


def test_a_lagging_chain_never_revokes_the_key_of_the_kept_replacement():
    kept = *[DeviceReset(0, 1)] * 100, build_replacement(10), RESOLUTION
    logs = build_log(), build_log([build_replacement(20)], kept)
    exchanges = [ChangeExchange(log, MAX_DATAGRAM_BYTES) for log in logs]
    for node, exchange in enumerate(exchanges):
        exchange.add_peer(1 - node)
    for now in range(100):
        for target, message in exchanges[now % 2].take_messages(now):
            for signed_change in exchanges[target].receive_message(now % 2, message):
                logs[target].add_change(signed_change)
            assert not logs[0].is_key_revoked("node-1", 10)
    assert logs[0].head_hash == logs[1].head_hash
    assert logs[0].branch_digest == logs[1].branch_digest != 0


def test_a_foreign_key_stays_revoked_and_the_kept_foreign_key_valid():
    def build_border_change(node, serial):
        return BorderChange(0, [], [], minimum_serials={node: serial})

    discarded = build_border_change("node-7", 50), build_border_change("node-8", 50)
    log = build_log(discarded, [build_border_change("node-8", 40), RESOLUTION])
    assert log.term == 1 and log.is_key_revoked("node-7", 0)
    assert [log.is_key_revoked("node-8", serial) for serial in (0, 40)] == [True, False]
