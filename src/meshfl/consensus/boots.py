"""Keeps two running copies of a node from completing two confirmed majorities.

A record names one boot per node. It confirms no other, and ends the confirmation of any other. So
on each record's successor, all copies but one vote as unconfirmed, as old disks do. A boot's
*claim* travels with its request for a marker, so the first record that is fresh for it names it.

Naming 400,000 nodes would put megabytes on every radio link, so only the first nodes need a name.
Any boot of an *unnamed* node can be confirmed; see meshfl.consensus.quorum.count_required_voters.
"""

from collections.abc import Iterable

from pyroaring import AbstractBitMap

from meshfl.protocol.boots import NamedBoot, NamedBoots, NodeBoot
from meshfl.protocol.round_messages import MAX_CLAIM_COUNT, BootClaim

# The nodes with lower numbers need a name, which takes about 17 bytes.
NAMED_NODE_COUNT = 1024
FIELD_NAMED_NODE_COUNT = 256


def build_boot(
    node_number: int, nonce: int, has_field_links: bool, device_indexes: AbstractBitMap
) -> NodeBoot:
    named_count = FIELD_NAMED_NODE_COUNT if has_field_links else NAMED_NODE_COUNT
    return NodeBoot(node_number, nonce, node_number < named_count, device_indexes)


def merge_claims(older: Iterable[BootClaim], newer: Iterable[BootClaim]) -> tuple[BootClaim, ...]:
    """Return each node's newest claim."""
    newest = {claim.key: claim for claim in sorted((*older, *newer), key=lambda c: c.head_epoch)}
    return tuple(newest.values())[-MAX_CLAIM_COUNT:]


def is_claim_pending(claim: BootClaim, recorded: NamedBoots) -> bool:
    """A claim that precedes the naming of another boot may be the delayed one of a dead boot."""
    named = recorded.get(claim.key)
    return named is None or (claim.nonce != named.nonce and claim.head_epoch >= named.epoch_number)


def plan_boots(recorded: NamedBoots, claims: Iterable[BootClaim], epoch_number: int) -> NamedBoots:
    """Return the boots of the epoch `epoch_number`, whose parent names `recorded`."""
    pending = (claim for claim in claims if is_claim_pending(claim, recorded))
    return {**recorded, **{claim.key: NamedBoot(claim.nonce, epoch_number) for claim in pending}}
