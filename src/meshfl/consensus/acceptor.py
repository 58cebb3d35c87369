"""The Paxos acceptor and learner for the epoch after `head`.

The caller makes the state durable before it releases a vote.
"""

from meshfl.consensus.quorum import CONFIRMED, EMPTY, UNCONFIRMED
from meshfl.protocol.effects import DurableState
from meshfl.protocol.records import NO_BALLOT, Ballot, Epoch

_MAX_RECEIPT_COUNT = 4


class ConflictError(Exception):
    """Two committed records cannot belong to one chain. The device must halt."""


class Acceptor:
    __slots__ = (
        "_receipts",
        "accepted",
        "accepted_ballot",
        "head",
        "promised",
        "standing",
    )

    def __init__(self, state: DurableState) -> None:
        self.head = state.head
        self.promised = state.promised
        self.accepted_ballot = state.accepted_ballot
        self.accepted = state.accepted
        # Every restart may have brought an old disk, so no device starts confirmed.
        self.standing = EMPTY if state.is_empty else UNCONFIRMED
        self._receipts: tuple[bytes, ...] = ()

    def promise_ballot(self, ballot: Ballot) -> bool:
        if ballot < self.promised:
            return False
        self.promised = ballot
        return True

    def accept_epoch(self, ballot: Ballot, epoch: Epoch) -> bool:
        if epoch.record.parent_hash != self.head.hash or not self.promise_ballot(ballot):
            return False
        self.accepted_ballot, self.accepted = ballot, epoch
        return True

    def learn_epoch(self, epoch: Epoch) -> bool:
        """Advance to the committed `epoch`. Return False if it is not newer than the head."""
        self.check_commit(epoch.number, epoch.hash)
        self.check_commit(epoch.number - 1, epoch.record.parent_hash)
        older, newer = (self.head, epoch) if self.head.number < epoch.number else (epoch, self.head)
        if newer.record.last_gap[0] < older.number < newer.record.last_gap[1]:
            raise ConflictError(f"epoch {newer.number} skipped the committed epoch {older.number}")
        if epoch.number <= self.head.number:
            return False
        self.head = epoch
        self.accepted_ballot, self.accepted = NO_BALLOT, None
        return True

    def check_commit(self, number: int, epoch_hash: bytes) -> None:
        """Raise ConflictError if the head contradicts the commit of `epoch_hash` as `number`."""
        head = self.head
        if number == head.number and epoch_hash != head.hash and number >= 0:
            raise ConflictError(
                f"epoch {number} is committed as both {head.hex_hash} and {epoch_hash.hex()}"
            )

    def add_receipt(self, epoch_hash: bytes) -> None:
        """Note that the record `epoch_hash` was created after this boot."""
        self._receipts = (epoch_hash, *self._receipts)[:_MAX_RECEIPT_COUNT]

    def confirm_boot(self) -> bool:
        """Become confirmed if a record created after this boot is committed; return whether so.

        Whatever an earlier boot promised, accepted or served belongs to that epoch or an older one.
        """
        head = self.head
        if self.standing == CONFIRMED or not (
            head.hash in self._receipts or head.record.parent_hash in self._receipts
        ):
            return False
        self.standing = CONFIRMED
        return True
