"""Revocations that count on every branch of the signed changes.

A node that finds a conflict, or discards its branch, shares each revoking change that follows the
fork. The nodes keep the union of these. On any chain that has the changes before the fork,
such a change revokes the devices and keys that it names, except those that either branch created.

Its directives are shared in the same way, but have no effect. They tell `meshfl device publish
--keep`, through any gateway, where the branch that the epochs have applied forks.
"""

from collections.abc import Iterable, Iterator, Sequence

from msgspec import MsgspecError, Struct, msgpack

from meshfl.errors import ProtocolError
from meshfl.node.changes import (
    BorderChange,
    CertificateRevocation,
    Change,
    DeviceRevocation,
    Enrollment,
    EnrollmentBatch,
    EnrollmentRange,
    PolicyChange,
    RevocationBatch,
    RevocationSet,
    compute_chain_hash,
    decode_specs,
    list_chain_hashes,
    open_change,
    skip_verification,
)
from meshfl.protocol.settings import MAX_DEVICE_COUNT
from meshfl.protocol.wire import Count


class BranchRevocation(Struct, frozen=True, array_like=True):
    # The number of changes before the fork, and their chain hash.
    fork_count: Count
    fork_hash: bytes
    # The branch enrolled the devices from this index on.
    device_limit: Count
    signed_change: bytes

    def compute_key(self) -> int:
        """Return an identifier of 64 bits."""
        return int.from_bytes(compute_chain_hash(self.fork_hash, self.signed_change)[:8])

    def compute_head_hash(self) -> bytes:
        """Return the chain hash of the branch up to and including `signed_change`."""
        parent_hash = open_change(self.signed_change, skip_verification).parent_hash
        return compute_chain_hash(parent_hash or b"", self.signed_change)


def decode_branch_revocation(encoded: bytes) -> BranchRevocation:
    try:
        return msgpack.decode(encoded, type=BranchRevocation)
    except MsgspecError:
        raise ProtocolError("a revocation of another branch is malformed") from None


def is_revoking(change: Change) -> bool:
    match change:
        case BorderChange():
            return bool(change.minimum_serials)
        case PolicyChange():
            return change.incarnation > 0
    types = DeviceRevocation, CertificateRevocation, RevocationBatch, RevocationSet
    return isinstance(change, types)


def list_branch_revocations(
    fork_count: int,
    fork_hash: bytes,
    signed_changes: Iterable[bytes],
    applied: Sequence[BranchRevocation] = (),
) -> Iterator[BranchRevocation]:
    """Yield those of the branch `signed_changes`, and the `applied` ones that forked from it."""
    revoking = [item.signed_change for item in applied if item.fork_count > fork_count]
    limits = [item.device_limit for item in applied if item.fork_count > fork_count]
    for signed_change in signed_changes:
        match change := open_change(signed_change, skip_verification):
            case Enrollment():
                limits.append(change.spec.index)
            case EnrollmentBatch():
                limits.append(next(decode_specs(change)).index)
            case EnrollmentRange():
                limits.append(change.first_index)
            case _ if is_revoking(change) or isinstance(change, PolicyChange):
                revoking.append(signed_change)
    device_limit = min(limits, default=MAX_DEVICE_COUNT)
    for signed_change in revoking:
        yield BranchRevocation(fork_count, fork_hash, device_limit, signed_change)


def list_discarded_revocations(
    discarded: Sequence[bytes], kept: Sequence[bytes]
) -> Iterator[BranchRevocation]:
    """Yield the revocations of the chain `discarded` that follow its fork from `kept`."""
    discarded_hashes = list_chain_hashes(discarded)
    count = len(set(discarded_hashes) & set(list_chain_hashes(kept))) - 1
    return list_branch_revocations(count, discarded_hashes[count], discarded[count:])
