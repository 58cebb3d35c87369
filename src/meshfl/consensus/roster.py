"""Chooses the next epoch's roster.

Silence cannot tell a dead device from one that is cut off, and neither can the arrival of another
device. So only a signed revocation removes a voter, and no sequence of cuts and enrollments gives
a quorum to a minority of the devices that were admitted and not revoked.
"""

from pyroaring import AbstractBitMap


def select_admitted(
    roster: AbstractBitMap, present: AbstractBitMap, confirmed: AbstractBitMap
) -> AbstractBitMap:
    """Return the `present` devices that may be voters of the next epoch.

    A roster of mostly blank disks would have no quorum. So unconfirmed devices are admitted only if
    the `confirmed` ones then still exceed three quarters of the roster.
    """
    return present if 4 * len(confirmed) > 3 * roster.union_cardinality(present) else confirmed


def plan_roster(
    roster: AbstractBitMap, admitted: AbstractBitMap, revoked: AbstractBitMap
) -> AbstractBitMap:
    """Return the successor of `roster`, which is never empty."""
    return (roster | admitted) - revoked or roster
