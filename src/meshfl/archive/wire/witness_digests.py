"""Anti-entropy between witnesses: each collect wave finds those that lack a copy.

For each device with which it shares versions, a witness reports their digest twice: as an offer to
that peer, and as its own state. A relay drops an offer together with a state that satisfies it, so
the offers that reach the root name the witnesses that lack something. The proposal lists these.

Those pairs are silent if no peer answers, or if all have lost a version. So a witness also reports
its total, and a few devices report the totals that their nodes expect. A total is a digest whose
peer is the witness itself. It travels to the root, since any number of offers may meet it.

An answer has a bounded size. It covers an interval of the ring of witness hashes, whose start
moves with each epoch, and a relay shortens that interval until the digests fit.
"""

from bisect import bisect_left, bisect_right
from collections.abc import Sequence
from itertools import chain, groupby
from operator import attrgetter

from msgspec import field

from meshfl.archive.wire.round_coverage import RoundCoverage
from meshfl.protocol.locations import MAX_LOCATION_COUNTS, LocationCounts
from meshfl.protocol.records import compute_hash
from meshfl.protocol.wire import WireStruct

# Among 100,000 witnesses, two have one hash with a probability of 5e-10.
RING_SIZE = 1 << 63
# RING_SIZE over the golden ratio: intervals of 1/n of the ring cover all of it within 2n epochs.
RING_STEP = 0x4F1BBCDCBFA53E0B
CHECKSUM_MODULUS = 1 << 32
# An answer ends with the witness at which it reaches this many digests, of about 28 bytes each.
MAX_FIELD_DIGEST_COUNT = 96
MAX_STREAM_DIGEST_COUNT = 2048
# A proposal lists at most this many witnesses, at 10 bytes each. Those that are down stay listed.
MAX_FIELD_LACKING_COUNT = 32
MAX_STREAM_LACKING_COUNT = 128
# About this many devices report their node's expected totals in a wave, beside the root.
AUDITOR_COUNT = 4
_get_key = attrgetter("witness_hash", "peer_hash", "is_offer")


class PairDigest(WireStruct, frozen=True):
    """The versions that name two devices, on the disk of the peer if `is_offer`, or the witness."""

    witness_hash: int
    peer_hash: int
    is_offer: bool
    # The sum of their ranks; see WitnessGroup.get_rank. In a total, their number.
    rank_sum: int
    checksum: int


class DigestSet(WireStruct, frozen=True):
    digests: tuple[PairDigest, ...] = ()
    interval_length: int = RING_SIZE


class LackingWitnesses(WireStruct, frozen=True):
    """The result of one collect wave's comparison."""

    # By the hash of a witness, the number of peers that hold something which it lacks. With 0,
    # only its total is too low.
    holder_counts: dict[int, int] = field(default_factory=dict)
    interval_length: int = RING_SIZE
    # Some round is on no node that answered, and a voter that did not answer may hold it.
    has_unreachable_rounds: bool = False
    # The rounds that are on no node, although all voters answered.
    lost_rounds: RoundCoverage | None = None
    # Of all devices that answered, and of the voters, which the round's witnesses must span.
    fleet_counts: LocationCounts = MAX_LOCATION_COUNTS
    voter_counts: LocationCounts = MAX_LOCATION_COUNTS
    # No wave since the newest revocation has accounted for all rounds without the revoked devices.
    has_uncovered_revocation: bool = False


def hash_witness(device_id: str) -> int:
    return int.from_bytes(compute_hash(device_id.encode())) % RING_SIZE


def compute_ring_offset(witness_hash: int, head_epoch: int) -> int:
    """Return the distance from the start of the interval of the wave after `head_epoch`."""
    return (witness_hash - head_epoch * RING_STEP) % RING_SIZE


def is_auditor(index: int, head_epoch: int, roster_size: int) -> bool:
    """The auditors' indexes are evenly spaced, so they tend to be on different nodes."""
    stride = roster_size // AUDITOR_COUNT or 1
    return index % stride == head_epoch * RING_STEP % RING_SIZE * stride // RING_SIZE


def build_total(device_id: str, version_count: int, *, is_offer: bool) -> PairDigest:
    witness_hash = hash_witness(device_id)
    return PairDigest(witness_hash, witness_hash, is_offer, version_count, 0)


def merge_digests(
    parts: Sequence[DigestSet], own: Sequence[PairDigest], head_epoch: int, has_field_links: bool
) -> DigestSet:
    """Merge `own` with `parts`, which are results of this function, in the order of the ring.

    Only compiled loops visit the largest part, which a relay on a long path hardly changes.
    """
    *smaller, largest = sorted(parts, key=lambda part: len(part.digests)) or [DigestSet()]
    if not (smaller or own):
        return largest
    digests = dict(zip(map(_get_key, largest.digests), largest.digests, strict=True))
    for digest in chain(own, *(part.digests for part in smaller)):
        witness_hash, peer_hash, is_offer = key = _get_key(digest)
        if digest.rank_sum < digests.get(key, digest).rank_sum:
            continue
        digests[key] = digest
        other = digests.get((witness_hash, peer_hash, not is_offer))
        if other and _is_satisfied(*((digest, other) if is_offer else (other, digest))):
            del digests[witness_hash, peer_hash, True]
            if peer_hash != witness_hash:
                del digests[witness_hash, peer_hash, False]
    interval_length = min(part.interval_length for part in (largest, *smaller))
    max_count = MAX_FIELD_DIGEST_COUNT if has_field_links else MAX_STREAM_DIGEST_COUNT
    keys = sorted(digests)
    start = bisect_left(keys, (head_epoch * RING_STEP % RING_SIZE,))
    keys = keys[start:] + keys[:start]

    def get_offset(key: tuple[int, int, bool]) -> int:
        return compute_ring_offset(key[0], head_epoch)

    if len(keys) > max_count:
        stop = bisect_right(keys, get_offset(keys[max_count - 1]), key=get_offset)
        interval_length = min(interval_length, *map(get_offset, keys[stop : stop + 1]), RING_SIZE)
    stop = bisect_left(keys, interval_length, key=get_offset)
    return DigestSet(tuple(map(digests.__getitem__, keys[:stop])), interval_length)


def find_lacking_witnesses(
    merged: DigestSet | None, head_epoch: int, has_field_links: bool
) -> LackingWitnesses:
    """`merged` is the root's result of `merge_digests`."""
    merged = merged or DigestSet()
    max_count = MAX_FIELD_LACKING_COUNT if has_field_links else MAX_STREAM_LACKING_COUNT
    counts: dict[int, int] = {}
    all_offers = (digest for digest in merged.digests if digest.is_offer)
    for witness_hash, offers in groupby(all_offers, key=lambda digest: digest.witness_hash):
        if len(counts) == max_count:
            return LackingWitnesses(counts, compute_ring_offset(witness_hash, head_epoch))
        counts[witness_hash] = sum(offer.peer_hash != witness_hash for offer in offers)
    return LackingWitnesses(counts, merged.interval_length)


def _is_satisfied(offer: PairDigest, state: PairDigest) -> bool:
    """If each side lacks something, the one with less fetches first, and then offers more."""
    if state.rank_sum == offer.rank_sum:
        return state.checksum == offer.checksum
    return state.rank_sum > offer.rank_sum
