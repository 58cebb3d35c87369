"""Tree identifiers and candidacy backoff. The tree with the highest identifier wins."""

import math

from meshfl.protocol.settings import MAX_DEVICE_COUNT

_NONCE_BITS = 10
_TERM_SHIFT = _NONCE_BITS + (MAX_DEVICE_COUNT - 1).bit_length()
MIN_SLOT_SECONDS = 0.3


def build_tree_id(superseded_tree_id: int, election_rank: int, boot_nonce: int) -> int:
    """Return an identifier of the next term. Within a term, the lowest rank wins."""
    term = (superseded_tree_id >> _TERM_SHIFT) + 1
    priority = MAX_DEVICE_COUNT - 1 - election_rank
    return term << _TERM_SHIFT | priority << _NONCE_BITS | boot_nonce % (1 << _NONCE_BITS)


def estimate_traversal_seconds(device_count: int, hop_seconds: float) -> float:
    """Return the time for a flood from the center of a planar mesh to reach all of it."""
    return hop_seconds * (2 + math.sqrt(device_count) / 2)


def compute_backoff_seconds(election_rank: int, device_count: int, hop_seconds: float) -> float:
    """Return how long a device without a tree waits before it starts one.

    Each slot admits four times as many candidates as the last, and lasts long enough for an
    earlier candidate's flood to suppress them.
    """
    if election_rank == 0:
        return 0.0
    traversal_seconds = estimate_traversal_seconds(max(device_count, election_rank), hop_seconds)
    return max(MIN_SLOT_SECONDS, traversal_seconds) * (1 + math.log(election_rank, 4))
