"""Chooses the next epoch's roster.

Silence cannot tell a dead device from one that is cut off, and neither can the arrival of another
device. So only a signed revocation removes a voter, and no sequence of cuts and enrollments gives
a quorum to a minority of the devices that were admitted and not revoked.
"""

from pyroaring import AbstractBitMap


def plan_roster(
    roster: AbstractBitMap, confirmed: AbstractBitMap, revoked: AbstractBitMap
) -> AbstractBitMap:
    """Return the successor of `roster`, which is never empty.

    Only `confirmed` devices are admitted: a roster of mostly blank disks would have no quorum.
    """
    return (roster | confirmed) - revoked or roster
