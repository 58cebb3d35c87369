"""Chooses the next epoch's roster.

Silence cannot tell a dead device from one that is cut off, and neither can the arrival of another
device. So only a signed revocation removes a voter, and no sequence of cuts and enrollments gives
a quorum to a minority of the devices that were admitted and not revoked.
"""

from collections.abc import Iterable, Mapping

from pyroaring import AbstractBitMap, BitMap

from meshfl.consensus.quorum import Tally


def select_admitted(roster: AbstractBitMap, tally: Tally) -> AbstractBitMap:
    """Return the devices of `tally` that may be voters of the next epoch.

    A roster of mostly blank disks would have no quorum. So unconfirmed devices are admitted only if
    `tally` would still be a quorum with each new device as an empty voter.
    """
    enlarged = tally.add_empty_voters(tally.present.difference_cardinality(roster))
    has_quorum = enlarged.has_confirmed_majority() or enlarged.has_supermajority()
    return tally.present if has_quorum else tally.confirmed


def plan_roster(
    roster: AbstractBitMap,
    tally: Tally,
    joiners: Iterable[AbstractBitMap],
    excluded: AbstractBitMap,
) -> AbstractBitMap:
    """Return the roster after a collect wave with `tally`. `joiners` asked outside that wave."""
    admitted = select_admitted(roster, tally)
    enlarged = admitted.union(*joiners)
    if tally.add_empty_voters(len(enlarged - roster)).has_confirmed_majority():
        admitted = enlarged
    return update_roster(roster, admitted, excluded)


def update_roster(
    roster: AbstractBitMap, admitted: AbstractBitMap, revoked: AbstractBitMap
) -> AbstractBitMap:
    """Return the roster after `roster`, which is never empty."""
    return (roster | admitted) - revoked or roster


def plan_incarnations(
    recorded: Mapping[int, int], signed: Mapping[int, int], removed: AbstractBitMap
) -> Mapping[int, int]:
    """Return each device's highest incarnation. A proposer may lack a recorded replacement.

    `removed` has the revoked devices outside the roster, which have no vote and need no entry.
    """
    raised = {i: n for i, n in signed.items() if n > recorded.get(i, 0) and i not in removed}
    if not raised and not (removed and removed.intersect(BitMap(recorded))):
        return recorded
    return {i: n for i, n in {**recorded, **raised}.items() if i not in removed}
