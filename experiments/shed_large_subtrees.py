"""A relay whose small subtrees cannot move also sheds large ones, except for the largest.

    python experiments/shed_large_subtrees.py --scenario bridges --seed 1

It slows rounds and hardly lowers the busiest device's bytes (journal/busiest-device.md).
"""

import sys
from itertools import accumulate
from pathlib import Path
from unittest.mock import patch

sys.path.insert(0, str(Path(__file__).parents[1]))

from benchmarks import busiest_device
from meshfl.mesh.waves import MAX_LOAD, MIN_CHILDREN, RECORD_LOAD, Waves
from meshfl.protocol.mesh_messages import Shed

OVERLOAD = 25


def shed_excess_children(waves):
    children = waves.children
    by_size = sorted(children, key=lambda child: -children[child].device_count)
    loads = [RECORD_LOAD + (children[child].cluster_mask.bit_count() or 2) for child in by_size]
    kept_count = max(MIN_CHILDREN, sum(load <= MAX_LOAD for load in accumulate(loads)))
    asked = [child for child in waves._shed_children if child in children]
    unasked = [child for child in by_size[kept_count:] if child not in asked]
    if not unasked and sum(loads) > OVERLOAD:
        unasked = [child for child in by_size[1:] if child not in asked][-1:]
    if unasked:
        waves._shed_children = (*asked, *unasked)
        waves._port.multicast(unasked, Shed())


if __name__ == "__main__":
    with patch.object(Waves, "_shed_excess_children", shed_excess_children):
        busiest_device.main()
