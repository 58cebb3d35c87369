"""Keeps a record that the proposer has accepted itself out of the promises of a collect wave.

After a root's death during a proposal, every device reports that record, and each hop stores it
whole: 3 kB, or 80 kB with a member table. The request therefore names it by its hash. The consensus
rules see the same votes as without this, since the proposer restores the record before they count.
"""

from msgspec.structs import replace

from meshfl.consensus.acceptor import Acceptor
from meshfl.protocol.bundles import Bundle, build_delta_bundle
from meshfl.protocol.records import Epoch
from meshfl.protocol.votes import Votes

KNOWN_RECORD_LEVEL = 2
# No record has an empty delta.
_OMITTED = Bundle(b"", None, None, is_delta=True)


def get_known_record(acceptor: Acceptor) -> Epoch | None:
    """Return the record that a collect wave of this device may name."""
    return acceptor.accepted if acceptor.head.record.level >= KNOWN_RECORD_LEVEL else None


def omit_known_record(vote: Votes, acceptor: Acceptor, known_hash: bytes) -> Votes:
    if vote.accepted is None or acceptor.accepted is None or acceptor.accepted.hash != known_hash:
        return vote
    return replace(vote, accepted=(vote.accepted[0], _OMITTED))


def restore_known_record(votes: Votes, known: Epoch | None, head: Epoch) -> Votes:
    """`known` and `head` are the proposer's at the start of the wave."""
    if known is None or votes.accepted is None or votes.accepted[1] != _OMITTED:
        return votes
    return replace(votes, accepted=(votes.accepted[0], build_delta_bundle(known, head)))
