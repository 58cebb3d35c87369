"""The replica state machine: an acceptor with the rules for restarts and for served versions.

    status                 input                               next status
    UNCONFIRMED            a voucher that lists the head       VOUCHED
    VOUCHED                a head that the seal does not list  UNCONFIRMED
    any                    assign_cluster with a fresh head    CONFIRMED
    CONFIRMED              a head with a later incarnation     UNCONFIRMED
    CONFIRMED              a head that names another boot      UNCONFIRMED

Any restart may have brought an old disk, so a replica starts UNCONFIRMED, or EMPTY on a blank disk.
A record is fresh if it was created after this boot, which a marker proves (see
meshfl.consensus.freshness). Whatever an earlier boot promised, accepted or served belongs to a
fresh record's epoch or to an older one.

A replacement gives a device a higher *incarnation*, while the former one may still run. Each record
names one incarnation per device, and is fresh only for that one. An earlier one has no vote on the
record's successor, and a later one stays empty or unconfirmed. So two incarnations are never
confirmed voters for the same epoch. meshfl.consensus.boots extends this to two running copies of
one incarnation.

A version's number is that of the epoch that committed it. A replica serves only the head of its
durable cluster, and only from `version_floor` on. So the served number never falls, across moves
and boots. A confirmation raises the floor to the fresh record's number, unless a voucher lists that
record's parent: then no boot has been confirmed since the seal, whose bound on the served versions
still holds. A voucher alone does not prove that, since another boot of the sealed disk may have
run while the holder was cut off. A learner's floor is in the record: its cluster may be unable to
commit a newer version, and within one cluster a fresh record's head is the highest version.

Membership is an input. After a commit or a marker, the caller reports the cluster that counts the
device with `assign_cluster`, before it starts a write. It may omit a call that repeats a confirmed
replica's cluster. Omitting one for another replica only delays the confirmation.
"""

from collections.abc import Iterable

from meshfl.consensus.acceptor import NOTHING, WRITE, Acceptor, Ready
from meshfl.consensus.quorum import VoterStatus, encode_unnamed_vote
from meshfl.protocol.boots import NamedBoot, NodeBoot
from meshfl.protocol.durable import DurableState
from meshfl.protocol.records import Epoch, Version, is_later_nonce
from meshfl.protocol.round_messages import BootClaim
from meshfl.protocol.votes import Votes

# A new root may recover the record of a former one, so a replica keeps the markers of several.
MAX_MARKER_COUNT = 4
# Without `device_indexes`, its votes count in full, so it must never run twice.
_UNNAMED_BOOT = NodeBoot(node_number=0, nonce=0, needs_name=False)
_CONFIRMED = VoterStatus.CONFIRMED


class ReplicaCore(Acceptor):
    __slots__ = (
        "_markers",
        "_sealed_bound",
        "_sealed_hashes",
        "_sealed_nonces",
        "boot",
        "version_floor",
    )

    def __init__(
        self, index: int, state: DurableState, incarnation: int = 0, boot: NodeBoot = _UNNAMED_BOOT
    ) -> None:
        self.boot = boot
        super().__init__(index, state, incarnation)
        # The replies to this boot's requests, the newest first.
        self._markers: tuple[int, ...] = ()
        self._sealed_hashes: tuple[bytes, ...] = ()
        self._sealed_bound: int | None = None
        self._sealed_nonces: tuple[int, ...] = ()
        # The device has served no higher version in another cluster or in an earlier boot.
        self.version_floor = 0

    def needs_marker(self, tree_id: int) -> bool:
        """Return whether to ask the root of `tree_id` for a marker."""
        if self.status is _CONFIRMED:
            return False
        return not any(is_later_nonce(marker, tree_id) for marker in self._markers)

    def build_claim(self, head_number: int) -> BootClaim | None:
        """Return the claim to send in a wave whose root has committed `head_number`, if any."""
        if self._admits_boot(self.head):
            return None
        boot = self.boot
        return BootClaim(boot.node_number, self.incarnation, boot.nonce, head_number, self.index)

    def is_displaced(self) -> bool:
        """Return whether the head names another boot of this node."""
        return self._names_other_boot(self.head, (self.boot.nonce,))

    def can_renew_voucher(self, epochs: Iterable[Epoch], confirmed_number: int) -> bool:
        """Return whether a new seal of `epochs` may list this unconfirmed replica.

        Its disk was vouched for, and that seal counts only on the records that name this boot.
        On an unnamed node, no earlier boot can have been confirmed by a record that was sealed
        before, or that is as new as `confirmed_number`, the head of a confirmed replica.
        """
        return bool(self._sealed_hashes) and (
            self._is_named()
            or all(e.number >= confirmed_number or e.hash in self._sealed_hashes for e in epochs)
        )

    def can_extend_seal(self, epoch: Epoch) -> bool:
        """Return whether a vouched boot that stops unconfirmed may add `epoch` to its seal.

        Its vote may have decided `epoch`, which can confirm no other boot if it names this one.
        If it is fresh for an unnamed boot, it can confirm only a copy that ran at the same time,
        for which the quorum rule allows.
        """
        is_exclusive = self._admits_boot(epoch) if self.boot.needs_name else self._is_fresh(epoch)
        return is_exclusive and epoch.record.parent_hash in self._sealed_hashes

    def add_marker(self, marker: int) -> None:
        """Take a nonce that a root drew after this boot."""
        if self.status is not _CONFIRMED:
            self._markers = (marker, *self._markers)[:MAX_MARKER_COUNT]

    def can_confirm(self) -> bool:
        """Return whether the next `assign_cluster` confirms the replica."""
        return self._is_fresh(self.head)

    def get_accept_status(self, epoch: Epoch) -> VoterStatus:
        """A confirmation or a voucher counts only for a record that leaves the replica either.

        A bare majority would otherwise decide a record after which it has no quorum.
        """
        if self.status is _CONFIRMED:
            if epoch.boots is self.head.boots:
                # The head of a confirmed replica names no other boot.
                return _CONFIRMED
            is_spent = self._names_other_boot(epoch, (self.boot.nonce,))
        elif self.status is VoterStatus.VOUCHED:
            is_spent = not (self._is_sealed(epoch) or self._is_fresh(epoch))
        else:
            return self.status
        return VoterStatus.UNCONFIRMED if is_spent else self.status

    def assign_cluster(self, cluster_id: str | None) -> Ready:
        """Take the cluster that counts the device in the head; None if there is none."""
        if self.status is _CONFIRMED:
            if cluster_id == self.cluster_id:
                return NOTHING
        elif self.can_confirm():
            self._set_status(_CONFIRMED)
            self._markers = ()
        else:
            return NOTHING
        self.cluster_id, self.version_floor = cluster_id, self.head.number
        if cluster_id and (label := self.head.get_learner_label(self.index)) is not None:
            self.version_floor = self.head.get_learner_floor(self.index, label)
        self._apply_seal()
        self.is_durable, self._submitted = False, None
        return WRITE

    def get_version_bound(self) -> int | None:
        """Return a bound on the versions that any boot has served; None unless confirmed."""
        if self.status is not _CONFIRMED:
            return None
        if self.cluster_id is None:
            return self.version_floor
        return max(self.version_floor, self.head.get_head(self.cluster_id).version)

    def apply_voucher(
        self,
        hashes: tuple[bytes, ...],
        version_bound: int | None = None,
        boot_nonces: tuple[int, ...] = (),
    ) -> None:
        """Take the contents of the seal on this boot's disk; see meshfl.consensus.seals."""
        if self.status is not VoterStatus.EMPTY:
            self._sealed_hashes, self._sealed_bound = hashes, version_bound
            self._sealed_nonces = boot_nonces
            self._apply_seal()

    def get_servable_version(self) -> Version | None:
        """Return the version that the device may start to serve now, if any."""
        state = self.durable
        if state.cluster_id is None:
            return None
        head = state.head.record.clusters[state.head.cluster_indexes[state.cluster_id]].head
        return head if head.round and head.version >= self.version_floor else None

    def _is_fresh(self, epoch: Epoch) -> bool:
        return (
            epoch.incarnations.get(self.index, 0) == self.incarnation
            and any(is_later_nonce(epoch.record.nonce, marker) for marker in self._markers)
            and self._admits_boot(epoch)
        )

    def _get_named_boot(self, epoch: Epoch) -> NamedBoot | None:
        return epoch.boots.get((self.boot.node_number, self.incarnation))

    def _is_named(self) -> bool:
        """A node's earlier boots may have needed no name, and can be confirmed until it has one."""
        return self.boot.needs_name and self._get_named_boot(self.head) is not None

    def _admits_boot(self, epoch: Epoch) -> bool:
        if (named := self._get_named_boot(epoch)) is None:
            return not self.boot.needs_name
        return named.nonce == self.boot.nonce

    def _names_other_boot(self, epoch: Epoch, nonces: tuple[int, ...]) -> bool:
        named = self._get_named_boot(epoch)
        return named is not None and named.nonce not in nonces

    def _is_sealed(self, epoch: Epoch) -> bool:
        is_listed = epoch.hash in self._sealed_hashes
        return is_listed and not self._names_other_boot(epoch, self._sealed_nonces)

    def _advance_head(self, epoch: Epoch) -> Ready:
        # The roster's hash covers the incarnations and the boots.
        is_changed = epoch.record.roster_hash != self.head.record.roster_hash
        ready = Acceptor._advance_head(self, epoch)
        if is_changed and self.status is _CONFIRMED and (self.is_replaced() or self.is_displaced()):
            self._set_status(VoterStatus.UNCONFIRMED)
            self.cluster_id = None
        elif is_changed and not self.boot.needs_name:
            # The grant depends on the node's share of the roster.
            self._set_status(self.status)
        if self._sealed_hashes:
            self._apply_seal()
        return ready

    def _build_grant(self, status: VoterStatus) -> Votes:
        roster = self.head.roster
        is_unnamed = status <= VoterStatus.VOUCHED and not self._is_named()
        if is_unnamed and (size := roster.intersection_cardinality(self.boot.device_indexes)):
            return Votes(encode_unnamed_vote(self.index, status, size, len(roster)), 1)
        return Acceptor._build_grant(self, status)

    def _apply_seal(self) -> None:
        if self.status is not _CONFIRMED:
            is_sealed = self._is_sealed(self.head)
            self._set_status(VoterStatus.VOUCHED if is_sealed else VoterStatus.UNCONFIRMED)
            return
        if self._sealed_bound is not None and self.head.record.parent_hash in self._sealed_hashes:
            self.version_floor = self._sealed_bound
        self._sealed_hashes, self._sealed_bound, self._sealed_nonces = (), None, ()
