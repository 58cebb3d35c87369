"""Tells the operator's commands whether what they give to this node spreads through its region."""

from meshfl.host.host import Host
from meshfl.mesh.position import ATTACHED, ROOT


def reaches_majority(host: Host) -> bool:
    """Return whether the last wave of the host's tree has counted over half of the voters."""
    device = host.find_current_device()
    if device is None or device.waves.position.state not in (ATTACHED, ROOT):
        return False
    if shortfall := device.tree.shortfall:
        return 2 * shortfall[0] > len(device.get_head().roster) > 0
    is_overdue = device.get_head().partition and device.tree.is_wave_overdue()
    return device.tree.term > 0 and not is_overdue
