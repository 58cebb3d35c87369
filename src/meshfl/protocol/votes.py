"""The consensus part of a reply. Only meshfl.consensus interprets it."""

from meshfl.protocol.records import NO_BALLOT, Ballot, Bundle
from meshfl.protocol.wire import Count, WireStruct


class Votes(WireStruct, frozen=True):
    """The answers of one or more acceptors to one request.

    Merging is commutative and idempotent, so votes may be resent or take several paths.
    """

    # The acceptors that granted the request, as a vote set of meshfl.consensus.quorum.
    voters: bytes | None = None
    # Approximate size of `voters`. It decides when to forward them, and never a quorum.
    count: Count = 0
    # If unconfirmed devices answered: the sender's nonce, then its children's.
    nonces: tuple[int, ...] = ()
    # The highest promise that refused the request's ballot.
    refused: Ballot = NO_BALLOT
    # In phase 1, the record that was accepted under the highest ballot.
    accepted: tuple[Ballot, Bundle] | None = None
    # The newest committed epoch beyond the proposer's, and its number.
    newer: tuple[int, Bundle] | None = None

    @property
    def is_granted(self) -> bool:
        return self.voters is not None
