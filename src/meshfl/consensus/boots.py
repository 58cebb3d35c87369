"""Keeps two running copies of a node from completing two confirmed majorities.

A record names one boot per node. It confirms no other, and ends the confirmation of any other. So
on each record's successor, all copies but one vote as unconfirmed, as old disks do. A boot's
*claim* travels with its request for a marker, so the first record that is fresh for it names it.

No record names a claim whose device voted as confirmed in its phase 1. That vote came from another
boot, so the claimant may be a copy that has stopped. Once a voter has accepted such a record, a new
proposer must assume that it was decided, and can no longer count the running boot as confirmed.

Naming 400,000 nodes would put megabytes on every radio link, so only a region's first nodes need a
name. Any boot of an *unnamed* node can be confirmed; see meshfl.consensus.quorum. Two boots of a
node may disagree on that need: once a record names one, the other must claim the name too.
"""

from collections.abc import Collection, Iterable

from pyroaring import AbstractBitMap

from meshfl.consensus.quorum import NO_DEVICES
from meshfl.protocol.boots import NamedBoot, NamedBoots, NodeBoot
from meshfl.protocol.round_messages import MAX_CLAIM_COUNT, BootClaim

# About this many nodes of a region need a name, which takes about 17 bytes.
NAMED_NODE_COUNT = 1024
FIELD_NAMED_NODE_COUNT = 256


def build_boot(
    node_number: int,
    nonce: int,
    has_field_links: bool,
    device_indexes: AbstractBitMap,
    own_indexes: Collection[int] = (),
) -> NodeBoot:
    """Node numbers span all regions, whereas `own_indexes` count from 0 in the node's region."""
    named_count = FIELD_NAMED_NODE_COUNT if has_field_links else NAMED_NODE_COUNT
    is_early = bool(own_indexes) and min(own_indexes) < named_count * len(own_indexes)
    return NodeBoot(node_number, nonce, node_number < named_count or is_early, device_indexes)


def merge_claims(older: Iterable[BootClaim], newer: Iterable[BootClaim]) -> tuple[BootClaim, ...]:
    """Return each node's newest claim."""
    newest = {claim.key: claim for claim in sorted((*older, *newer), key=lambda c: c.head_epoch)}
    return tuple(newest.values())[-MAX_CLAIM_COUNT:]


def is_claim_pending(claim: BootClaim, recorded: NamedBoots, confirmed: AbstractBitMap) -> bool:
    """`confirmed` holds the devices that voted only as confirmed in the newest phase 1."""
    if (named := recorded.get(claim.key)) is None:
        return True
    # A claim that precedes the naming of another boot may be the delayed one of a dead boot.
    is_current = claim.head_epoch >= named.epoch_number
    return is_current and claim.nonce != named.nonce and claim.device_index not in confirmed


def plan_boots(
    recorded: NamedBoots,
    claims: Iterable[BootClaim],
    epoch_number: int,
    confirmed: AbstractBitMap = NO_DEVICES,
) -> NamedBoots:
    """Return the boots of the epoch `epoch_number`, whose parent names `recorded`."""
    pending = (claim for claim in claims if is_claim_pending(claim, recorded, confirmed))
    return {**recorded, **{claim.key: NamedBoot(claim.nonce, epoch_number) for claim in pending}}
