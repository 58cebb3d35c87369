"""The two guards with which the merging of trees (see `tree`) ends in one tree with a live root.

A tree's *priority* is its term, then its root's lower election rank, then its identifier. The term
is 0 without a quorum. A beacon may state a priority that no longer holds, in two ways:

1. The root has died or resigned. So a device returns to a tree, or leaves an election for a tree
   with a term, only after a *verification*: that tree's root has answered the device, or the
   descendant that began the reversal. So no device begins a return to a dead tree.
2. The root has lost its quorum, and with it its term. Until the last beacon with that term has had
   time to reach the other roots, the root takes the term back rather than resign to a lower one.

So a root resigns only to a priority above all that others can still act on for its own tree. No
cycle of resignations exists, and the live root with the highest priority absorbs every other tree.

For example, root A has term 3 and loses its quorum to fragment B with term 0 and a lower rank. B
resigns to a beacon of term 3 from A's descendants. A meets B with term 0, and does not resign.
"""

import math


class Election:
    """The state of both guards in one tree. A device creates it on first use."""

    __slots__ = ("_hold_deadline", "_lost_term", "_verifications", "asked_neighbors")

    def __init__(self) -> None:
        # Each neighbor and tree whose root has answered. Several requests can be in flight at once.
        self._verifications: set[tuple[int, int]] = set()
        self._lost_term, self._hold_deadline = 0, math.inf
        # Those whose beacon got a request for a verification. Their waves may await an answer.
        self.asked_neighbors: set[int] = set()

    def add_verification(self, neighbor: int, tree_id: int) -> None:
        self._verifications.add((neighbor, tree_id))

    def has_verification(self, neighbor: int, tree_id: int) -> bool:
        return (neighbor, tree_id) in self._verifications

    def record_shortfall(self, term: int, deadline: float) -> None:
        """Call at the root after a wave without a quorum, whose header stated `term`.

        The first such wave with term 0 has withdrawn the lost term, which holds until `deadline`.
        """
        if term:
            self._lost_term, self._hold_deadline = term, math.inf
        else:
            self._hold_deadline = min(self._hold_deadline, deadline)

    def get_held_term(self, now: float) -> int:
        return self._lost_term if now < self._hold_deadline else 0
