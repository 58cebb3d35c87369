"""Permanent churn on real nodes: the operator revokes a device and enrolls one at its site."""

from collections.abc import Sequence
from pathlib import Path

from meshfl.admin import enrollment, revocation
from meshfl.admin.publishing import publish_changes
from meshfl.admin.region_placement import PlacedRegion
from meshfl.admin.registry import open_operator_state
from meshfl.node.changes import format_node_name
from meshfl.synthetic.recipe import format_device_id


class DeviceReplacer:
    """A site is the mesh position of one of the initial device indexes."""

    def __init__(self, state_directory: Path, placed: PlacedRegion) -> None:
        self._state_directory = state_directory
        self._placed = placed
        self._site_devices: dict[int, int] = {}

    def replace_devices(self, sites: Sequence[int]) -> None:
        """Block until some nodes have the changes, or until all have failed to respond."""
        placement, devices = self._placed.placement, self._site_devices
        with open_operator_state(self._state_directory, self._placed.region.name) as state:
            device_ids = state.registry.device_ids
            for site in sites:
                retired_id = device_ids[devices.get(site, site)]
                neighbor_ids = [
                    neighbor_id
                    for neighbor in placement.get_neighbors(site)
                    if (neighbor_id := device_ids[devices.get(neighbor, neighbor)])
                ]
                if retired_id is None or not neighbor_ids:
                    continue
                devices[site] = index = len(device_ids)
                # In a generated fleet, this number has new readings of the same group.
                row = int(self._placed.mesh.fleet_rows[placement.rows[site]])
                number = index * sum(map(len, placement.node_ranges)) + row
                node_name = format_node_name(placement.get_nodes([site])[0])
                # Enrolling first keeps a node with one device from being revoked with it.
                device = enrollment.NewDevice(format_device_id(number), neighbor_ids, node_name)
                enrollment.enroll_devices(state, [device])
                revocation.revoke_devices(state, [retired_id], force=True)
            publish_changes(state)
