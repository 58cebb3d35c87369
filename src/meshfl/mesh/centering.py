"""On stream links, moves the root's role to the center of its tree.

An election can leave the root at the end of a single path to most of the fleet. That lengthens
every wave, and each death on the path causes another election.
"""

from meshfl.mesh.tree import Tree
from meshfl.mesh.waves import Waves
from meshfl.protocol.effects import Port
from meshfl.protocol.mesh_messages import RootCentering

# The center is the last device whose subtree has this share of the fleet.
CENTER_SHARE = 2 / 3
# With fewer hops, churn moves the root back and forth.
MIN_HOP_COUNT = 8
# The center accepts only after this long in the tree, which a node in a crash loop does not reach.
MIN_TREE_SECONDS = 5.0


def start_centering(port: Port, waves: Waves, roster_size: int) -> None:
    if not waves.has_field_links:
        device_count = max(roster_size, waves.measure_subtree()[0])
        _forward_centering(port, waves, RootCentering(int(CENTER_SHARE * device_count), 0))


def handle_centering(
    port: Port, waves: Waves, tree: Tree, source: int, centering: RootCentering
) -> None:
    if (
        source == waves.position.parent
        and not _forward_centering(port, waves, centering)
        and centering.hop_count >= MIN_HOP_COUNT
        and port.get_time() - waves.entry_time >= MIN_TREE_SECONDS
        and not port.is_storage_failing()
    ):
        # The former root may begin the next term meanwhile.
        tree.become_root(tree.term + 2)


def _forward_centering(port: Port, waves: Waves, centering: RootCentering) -> bool:
    for child, subtree in waves.children.items():
        if subtree.device_count > centering.device_count:
            port.send(child, RootCentering(centering.device_count, centering.hop_count + 1))
            return True
    return False
