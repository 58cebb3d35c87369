"""Contacts the neighbors that may not know this node's address, or their link to it.

Field links are silent until the tree needs them, and signed changes spread only over links in use.
A neighbor whose only route is a new relay would therefore never learn of that relay.
"""

from collections.abc import Container, Iterable

from meshfl.host.host import Host
from meshfl.mesh.position import ATTACHED, ROOT
from meshfl.node.config import Provisioning
from meshfl.node.driver import HostDriver
from meshfl.protocol.settings import DeviceSpec


def list_new_links(
    provisioning: Provisioning,
    specs: Iterable[DeviceSpec],
    changed_links: Container[frozenset[int]],
) -> list[tuple[int, int]]:
    """Return the (local, neighbor) index pairs that depend on a signed change."""
    is_new_node = provisioning.initial_device_count is None
    initial = {} if is_new_node else {spec.index: spec.neighbors for spec in provisioning.specs}
    return [
        (spec.index, neighbor)
        for spec in specs
        for neighbor in spec.neighbors
        if neighbor not in initial.get(spec.index, ())
        or frozenset((spec.index, neighbor)) in changed_links
    ]


def is_tree_neighbor(host: Host, index: int, neighbors: Container[int]) -> bool:
    """Return whether device `index` uses a link to `neighbors`. Outside a tree, it may use any."""
    device = host.get_device(index)
    if device is None or (position := device.waves.position).state not in (ATTACHED, ROOT):
        return True
    return any(neighbor in neighbors for neighbor in (position.parent, *position.children))


def contact_neighbors(
    driver: HostDriver, provisioning: Provisioning, changed_links: Container[frozenset[int]]
) -> None:
    """Pass the new links to meshfl.mesh.contact, which tries each until it is answered."""
    for local, neighbor in list_new_links(provisioning, driver.host.specs.values(), changed_links):
        driver.host.changes.require_link(local, neighbor, driver.get_time())
    driver.schedule_slice()
