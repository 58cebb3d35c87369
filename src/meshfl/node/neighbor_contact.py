"""Contacts the neighbors that may not know this node's address, or their link to it.

Field links are silent until the tree needs them, and signed changes spread only over links in use.
A neighbor whose only route is a new relay would therefore never learn of that relay.
"""

import asyncio
from collections.abc import Iterable

from meshfl.node.config import Provisioning
from meshfl.node.driver import HostDriver
from meshfl.protocol.settings import DeviceSpec

# A handshake takes 2 kB, so this uses a sixth of a 50 kbit/s radio.
CONTACT_INTERVAL_SECONDS = 2.0


def list_new_links(
    provisioning: Provisioning, specs: Iterable[DeviceSpec]
) -> list[tuple[int, int]]:
    """Return the (local, neighbor) index pairs that depend on a signed change."""
    is_new_node = provisioning.initial_device_count is None
    initial = {} if is_new_node else {spec.index: spec.neighbors for spec in provisioning.specs}
    return [
        (spec.index, neighbor)
        for spec in specs
        for neighbor in spec.neighbors
        if neighbor not in initial.get(spec.index, ())
    ]


async def contact_neighbors(driver: HostDriver, provisioning: Provisioning) -> None:
    """Probe each new link once. The link layer repeats a probe until it is answered."""
    for local, neighbor in list_new_links(provisioning, driver.host.specs.values()):
        if neighbor not in driver.host.specs:
            await asyncio.sleep(CONTACT_INTERVAL_SECONDS)
            driver.host.probe_unheard_link(local, neighbor, driver.get_time())
            driver.schedule_slice()
