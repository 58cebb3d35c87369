"""The enrollment bodies that one node keeps.

A node keeps a body only while the body names it, or while the body's `HolderList` does. So what it
keeps does not depend on the fleet's size. For example, a gateway and two of its peers hold a body
from the operator's command until the device has joined. From its first start, the new node and two
of its peers hold it. meshfl.node.transport.enrollment_exchange fills the lists.
"""

from collections.abc import Callable, Iterable
from typing import Annotated, NamedTuple, Protocol

from msgspec import Meta, msgpack
from pyroaring import AbstractBitMap, BitMap

from meshfl.errors import ProtocolError
from meshfl.node.change_chain import ChangeChain
from meshfl.node.changes import Change, EnrollmentRange, open_change, skip_verification
from meshfl.node.enrollments import EnrollmentBody, open_body
from meshfl.protocol.settings import MAX_DEVICE_COUNT
from meshfl.protocol.wire import Count, WireStruct

HOLDER_COUNT = 3


class Holder(NamedTuple):
    node: Count
    # The only device index that the node's certificate grants, or else MAX_DEVICE_COUNT.
    device: Annotated[int, Meta(ge=0, le=MAX_DEVICE_COUNT)]


def build_holder(node: int, certified_devices: range) -> Holder:
    return Holder(node, certified_devices[0] if len(certified_devices) == 1 else MAX_DEVICE_COUNT)


class HolderList(WireStruct, frozen=True):
    """Of two lists for one body, the one with the higher `rank` replaces the other."""

    holders: Annotated[tuple[Holder, ...], Meta(max_length=HOLDER_COUNT)]
    version: Count = 0
    # If set, the list ends once the device is a voter, unless the chain has left this term.
    release_term: Count | None = None

    @property
    def rank(self) -> tuple[object, ...]:
        is_permanent = self.release_term is None
        return bool(self.holders), is_permanent, self.release_term or 0, self.version, self.holders


NO_HOLDERS = HolderList(())
_ROW_DECODER = msgpack.Decoder(tuple[HolderList, bytes])


class EnrollmentRows(Protocol):
    """By device index."""

    def __getitem__(self, index: int, /) -> bytes: ...

    def __setitem__(self, index: int, row: bytes, /) -> None: ...

    def __delitem__(self, index: int, /) -> None: ...


class EnrollmentLog(Protocol):
    def is_retired(self, holder: Holder) -> bool:
        """Return whether the node is revoked, and has no successor."""

    def add_enrollment(self, body: EnrollmentBody) -> None: ...

    def remove_enrollment(self, body: EnrollmentBody) -> None: ...


def decode_row(row: bytes) -> tuple[HolderList, bytes]:
    """Return the list of holders and the signed body."""
    return _ROW_DECODER.decode(row)


def _has_enrolled(change: Change, body: EnrollmentBody) -> bool:
    index = body.spec.index
    if not isinstance(change, EnrollmentRange) or index not in change.indexes:
        return False
    return change.get_node(index) == body.node


class EnrollmentStore:
    def __init__(
        self, chain: ChangeChain, log: EnrollmentLog, own: Holder, rows: EnrollmentRows | None
    ) -> None:
        """`log` gets the bodies that name the node `own`. Without `rows`, all stay in memory."""
        self.chain, self.own, self.is_retired = chain, own, log.is_retired
        self._log, self._rows = log, {} if rows is None else rows
        # The device indexes of the bodies, in all and by their list.
        self.indexes = BitMap()
        self.groups: dict[HolderList, BitMap] = {}
        # By device index, the bodies that name this node.
        self.named_bodies: dict[int, EnrollmentBody] = {}
        # Called after a body that names this node was added.
        self.on_named_body: Callable[[], None] | None = None

    def read_body(self, index: int) -> bytes:
        return decode_row(self._rows[index])[1]

    def get_list(self, index: int) -> HolderList:
        return next((key for key, indexes in self.groups.items() if index in indexes), NO_HOLDERS)

    def load_row(self, index: int, row: bytes) -> None:
        holder_list, signed_body = decode_row(row)
        if not self._insert_body(open_body(signed_body, skip_verification), holder_list):
            del self._rows[index]

    def add_body(
        self, signed_body: bytes, holder_list: HolderList = NO_HOLDERS, source: Holder | None = None
    ) -> int:
        """Verify a body, and keep it if it is new and belongs here. Return its device index.

        The node's own body starts a list if it has none. `source` is the peer that offered it.
        Only the enrolled node itself vouches for a body that a retired authority has signed.
        """
        body, age = self.chain.open_signed(open_body, signed_body)
        if age and self.is_on_chain(body):
            # A former authority's signature counts only for an enrollment that it has signed.
            signed_range = self.chain.signed_changes[body.sequence]
            change, change_age = self.chain.open_signed(open_change, signed_range)
            if age > change_age or not _has_enrolled(change, body):
                raise ProtocolError("the body of an enrollment is from a former authority")
        if source and source.node != body.node and self.chain.is_signer_retired(age):
            return body.spec.index
        if body.node == self.own.node and not holder_list.holders:
            holder_list = HolderList((self.own,))
        index = body.spec.index
        if index not in self.indexes and self._insert_body(body, holder_list):
            self._rows[index] = msgpack.encode((holder_list, signed_body))
            if index in self.named_bodies and self.on_named_body:
                self.on_named_body()
        return index

    def add_posted_body(self, signed_body: bytes, roster: AbstractBitMap | None) -> bool:
        """Hold a body from the operator. Return False if it belongs to another branch.

        `roster` is None while the newest epoch has another term than the chain. An index that is
        in the roster already may be that of a discarded enrollment, so its list has no end.
        """
        body = open_body(signed_body, self.chain.verify_signature)
        is_awaited = roster is not None and body.spec.index not in roster
        holder_list = HolderList((self.own,), 0, self.chain.term if is_awaited else None)
        self.add_body(signed_body, holder_list)
        if body.spec.index in self.indexes and self.get_list(body.spec.index) == NO_HOLDERS:
            self.replace_list(BitMap([body.spec.index]), holder_list)
        return self.is_on_chain(body)

    def is_on_chain(self, body: EnrollmentBody) -> bool:
        return self.chain.get_hash(body.sequence + 1) == body.chain_hash

    def replace_list(self, indexes: AbstractBitMap, holder_list: HolderList) -> None:
        """Delete those of the stored `indexes` that then name this node nowhere."""
        kept = BitMap(indexes)
        if self.own not in holder_list.holders:
            kept &= BitMap(self.named_bodies)
            self._delete_bodies(indexes - kept)
        self._leave_groups(kept)
        for index in kept:
            self._rows[index] = msgpack.encode((holder_list, self.read_body(index)))
            self.groups.setdefault(holder_list, BitMap()).add(index)

    def release_joined(self, roster: AbstractBitMap) -> None:
        """End the lists from the operator's posts, for the devices that have their own by now."""
        for holder_list, indexes in list(self.groups.items()):
            if holder_list.release_term == self.chain.term and indexes.intersect(roster):
                self.replace_list(indexes & roster, NO_HOLDERS)

    def delete_obsolete(self, indexes: AbstractBitMap) -> None:
        """Delete those bodies of `indexes` whose node is retired, or whose branch is discarded."""
        stored = self.indexes & indexes
        bodies = (open_body(self.read_body(index), skip_verification) for index in stored)
        self._delete_bodies(BitMap(b.spec.index for b in bodies if not self._is_current(b)))

    def _is_current(self, body: EnrollmentBody) -> bool:
        return self.is_on_chain(body) and not self.is_retired(Holder(body.node, body.spec.index))

    def _insert_body(self, body: EnrollmentBody, holder_list: HolderList) -> bool:
        is_named = self.own.node in body.list_nodes()
        if not self._is_current(body) or not (is_named or self.own in holder_list.holders):
            return False
        self.indexes.add(body.spec.index)
        self.groups.setdefault(holder_list, BitMap()).add(body.spec.index)
        if is_named:
            self.named_bodies[body.spec.index] = body
            self._log.add_enrollment(body)
        return True

    def _delete_bodies(self, indexes: Iterable[int]) -> None:
        deleted = BitMap(indexes)
        self.indexes -= deleted
        self._leave_groups(deleted)
        for index in deleted:
            del self._rows[index]
            if body := self.named_bodies.pop(index, None):
                self._log.remove_enrollment(body)

    def _leave_groups(self, indexes: BitMap) -> None:
        if indexes:
            remainders = ((key, group - indexes) for key, group in self.groups.items())
            self.groups = {key: group for key, group in remainders if group}
