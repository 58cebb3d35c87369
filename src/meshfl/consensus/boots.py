"""Keeps two running copies of a node from completing two confirmed majorities.

A record names one boot per node. It confirms no other, and ends the confirmation of any other. So
on each record's successor, all copies but one vote as unconfirmed, as old disks do. A boot's
*claim* travels with its request for a marker, so the first record that is fresh for it names it.

Naming 400,000 nodes would put megabytes on every radio link. So a node with at most 1/256 of the
roster is confirmed without a name, and a majority leaves up to 1/256 of the roster uncounted among
such *unnamed* voters. Two majorities thus share a named voter, or over 1/128 of the roster.
"""

from collections.abc import Iterable

from meshfl.protocol.boots import NamedBoot, NamedBoots
from meshfl.protocol.round_messages import MAX_CLAIM_COUNT, BootClaim

# A roster has fewer nodes than this that need a name. Each takes about 17 bytes.
NAMED_NODE_LIMIT = 256


def get_unnamed_limit(roster_size: int) -> int:
    """Return the most devices of a node without a name, and of uncounted unnamed voters."""
    return roster_size // NAMED_NODE_LIMIT


def merge_claims(older: Iterable[BootClaim], newer: Iterable[BootClaim]) -> tuple[BootClaim, ...]:
    """Return each node's newest claim, for the MAX_CLAIM_COUNT largest nodes."""
    newest = {claim.key: claim for claim in sorted((*older, *newer), key=lambda c: c.head_epoch)}
    return tuple(sorted(newest.values(), key=lambda claim: claim.device_count)[-MAX_CLAIM_COUNT:])


def is_claim_pending(claim: BootClaim, recorded: NamedBoots, roster_size: int) -> bool:
    """A claim that precedes the naming of another boot may be the delayed one of a dead boot."""
    if (named := recorded.get(claim.key)) is None:
        return claim.device_count > get_unnamed_limit(roster_size)
    return claim.nonce != named.nonce and claim.head_epoch >= named.epoch_number


def plan_boots(
    recorded: NamedBoots, claims: Iterable[BootClaim], roster_size: int, epoch_number: int
) -> NamedBoots:
    """Return the boots of the epoch `epoch_number`, whose parent names `recorded`."""
    pending = (claim for claim in claims if is_claim_pending(claim, recorded, roster_size))
    return {**recorded, **{claim.key: NamedBoot(claim.nonce, epoch_number) for claim in pending}}
