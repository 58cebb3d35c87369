"""Tells the operator's commands whether what they give to this node spreads through its region."""

import asyncio
from functools import partial

from meshfl.host.host import Host
from meshfl.mesh.majority import has_majority
from meshfl.mesh.position import ATTACHED, ROOT, Position
from meshfl.node.driver import HostDriver
from meshfl.protocol.effects import Port

# A packet this recent proves a link, so the pages of one upload share a probe.
MAX_SILENCE_SECONDS = 1.0
PROBE_TIMEOUT_SECONDS = 5.0
POLL_SECONDS = 0.05


def reaches_majority(host: Host) -> bool:
    """Return whether the last wave of the host's tree has counted over half of the voters."""
    device = host.find_current_device()
    return device is not None and has_majority(device.waves, device.tree, device.get_head())


async def confirm_majority(driver: HostDriver) -> bool:
    """Like `reaches_majority`. Between rounds, field links are silent, so probe those of the tree.

    This detects a cut next to the device. A more distant one shows only in the next wave.
    """
    if (device := driver.host.find_current_device()) is None or not reaches_majority(driver.host):
        return False
    if not device.port.has_field_links:
        return True
    start_time, position = driver.get_time(), device.waves.position
    min_receive_time, roster_size = start_time - MAX_SILENCE_SECONDS, len(device.get_head().roster)
    is_confirmed = partial(
        _has_heard_majority, device.port, position, roster_size, min_receive_time
    )
    if is_confirmed():
        return True
    for neighbor in position.children if position.state == ROOT else [position.parent]:
        device.port.call_later(0, partial(device.port.probe_link, neighbor))
    driver.schedule_slice()
    while driver.get_time() < start_time + PROBE_TIMEOUT_SECONDS:
        await asyncio.sleep(POLL_SECONDS)
        if is_confirmed():
            return reaches_majority(driver.host)
    return False


def _has_heard_majority(
    port: Port, position: Position, roster_size: int, min_receive_time: float
) -> bool:
    """Return whether it has heard its parent or, as the root, subtrees with most of the roster."""

    def has_heard(neighbor: int) -> bool:
        if not port.is_remote(neighbor):
            return True
        return port.get_time() - port.get_silence_seconds(neighbor) >= min_receive_time

    if position.state != ROOT:
        return position.state == ATTACHED and has_heard(position.parent)
    counts = (reply.device_count for child, reply in position.children.items() if has_heard(child))
    return 2 * (1 + sum(counts)) > roster_size
