"""A device's position in the spanning tree. Only the methods of `Position` change it.

state     tree  parent
DETACHED  no    no      The device has started, and no uplink is left to try.
JOINING   no    yes     It waits for its parent to enter a tree.
ATTACHED  yes   yes
ORPHANED  yes   no      It keeps its subtree, and searches for a parent in the same tree.
ROOT      yes   no
"""

from enum import IntEnum, auto

from meshfl.protocol.mesh_messages import Beacon, Reply
from meshfl.protocol.wire import NO_DEVICE

NO_TREE = 0
ROOT_LEVEL = 0.0


class TreeState(IntEnum):
    DETACHED = auto()
    JOINING = auto()
    ATTACHED = auto()
    ORPHANED = auto()
    ROOT = auto()


class TreeEvent(IntEnum):
    PARENT_CHOSEN = auto()
    PARENT_LOST = auto()
    TREE_JOINED = auto()
    TREE_CREATED = auto()


DETACHED, JOINING, ATTACHED, ORPHANED, ROOT = TreeState
PARENT_CHOSEN, PARENT_LOST, TREE_JOINED, TREE_CREATED = TreeEvent

TRANSITIONS = {
    (DETACHED, PARENT_CHOSEN): JOINING,
    (JOINING, PARENT_LOST): DETACHED,
    (ATTACHED, PARENT_CHOSEN): ATTACHED,
    (ATTACHED, PARENT_LOST): ORPHANED,
    (ORPHANED, PARENT_CHOSEN): ATTACHED,
    **{(state, TREE_JOINED): ATTACHED for state in TreeState},
    **{(state, TREE_CREATED): ROOT for state in TreeState},
}


class Position:
    """Implements protocol.tree_view.TreeView."""

    __slots__ = ("children", "is_root", "level", "parent", "state", "tree_id")

    def __init__(self) -> None:
        self.state = DETACHED
        self.is_root = False
        self.tree_id = NO_TREE
        self.parent = NO_DEVICE
        self.level = ROOT_LEVEL
        # `Waves` maintains these, since each reply updates them.
        self.children: dict[int, Beacon | Reply] = {}

    def set_parent(self, parent: int) -> None:
        self._apply_event(PARENT_CHOSEN, parent)

    def drop_parent(self) -> None:
        self._apply_event(PARENT_LOST, NO_DEVICE)

    def enter_tree(self, tree_id: int, parent: int, level: float) -> None:
        """Become the root if `parent` is NO_DEVICE."""
        self._apply_event(TREE_CREATED if parent == NO_DEVICE else TREE_JOINED, parent)
        self.tree_id, self.level = tree_id, level

    def lower_level(self, max_level: float) -> None:
        """A level never rises within a tree, which keeps repairs free of loops."""
        self.level = min(self.level, max_level)

    def _apply_event(self, event: TreeEvent, parent: int) -> None:
        self.state = TRANSITIONS[self.state, event]
        self.parent, self.is_root = parent, self.state is ROOT
        self.children.pop(parent, None)
