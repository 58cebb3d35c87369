"""The load that children put on their parent, in units of one model transfer."""

from collections.abc import Container, Mapping
from itertools import accumulate

from meshfl.protocol.mesh_messages import Beacon, Reply

# Requests, records and acknowledgments cost about as much as this many models.
CHILD_LOAD = 2
# Two children with 8 clusters each and one leaf. More raises the busiest device's bytes; less
# deepens the tree and opens more sessions.
MAX_LOAD = 23
# A relay keeps this many children whatever their load, or the tree could not branch.
MIN_CHILD_COUNT = 2


def compute_load(cluster_mask: int) -> int:
    return CHILD_LOAD + cluster_mask.bit_count()


def can_carry(children: Mapping[int, Beacon | Reply], load: int) -> bool:
    load += sum(compute_load(child.cluster_mask) for child in children.values())
    return load <= MAX_LOAD or len(children) < MIN_CHILD_COUNT


def list_excess_children(
    children: Mapping[int, Beacon | Reply], immovable: Container[int]
) -> list[int]:
    """Return the smallest movable subtrees that exceed MAX_LOAD. The largest always stays."""
    load = CHILD_LOAD * len(children)
    for subtree in children.values():
        load += subtree.cluster_mask.bit_count()
    if load <= MAX_LOAD:
        return []
    by_size = sorted(children, key=lambda child: -children[child].device_count)
    by_size[1:] = sorted(by_size[1:], key=lambda child: child not in immovable)
    loads = accumulate(compute_load(children[child].cluster_mask) for child in by_size)
    return by_size[max(MIN_CHILD_COUNT, sum(load <= MAX_LOAD for load in loads)) :]
