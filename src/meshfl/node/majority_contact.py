"""Tells the operator's commands whether what they give to this node spreads through its region."""

from meshfl.host.host import Host
from meshfl.mesh.majority import has_majority


def reaches_majority(host: Host) -> bool:
    """Return whether the last wave of the host's tree has counted over half of the voters."""
    device = host.find_current_device()
    return device is not None and has_majority(device.waves, device.tree, device.get_head())
