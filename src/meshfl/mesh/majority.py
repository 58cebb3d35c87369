"""Tells whether what a device passes to its tree spreads through its region."""

from meshfl.mesh.position import ATTACHED, ROOT
from meshfl.mesh.tree import Tree
from meshfl.mesh.waves import Waves
from meshfl.protocol.records import Epoch


def has_majority(waves: Waves, tree: Tree, head: Epoch) -> bool:
    """Return whether the last wave of `tree` has counted over half of the voters."""
    if waves.position.state not in (ATTACHED, ROOT):
        return False
    if shortfall := tree.shortfall:
        return 2 * shortfall[0] > len(head.roster) > 0
    return tree.term > 0 and not (head.partition and tree.is_wave_overdue())
