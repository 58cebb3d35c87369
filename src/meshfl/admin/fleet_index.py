"""Finds a registry's devices and nodes by the names that the operator gives."""

from collections import defaultdict
from functools import cached_property

from msgspec import msgpack

from meshfl.admin.enrollment_bodies import list_single_changes
from meshfl.admin.registry import NodeRecord, Registry
from meshfl.client.status import format_names
from meshfl.errors import FieldError
from meshfl.node import config as files
from meshfl.node.changes import Enrollment, NodeContact
from meshfl.protocol.settings import DeviceSpec
from meshfl.readings.identifiers import normalize_identifier


class FleetIndex:
    """Finds the devices and nodes of a registry that are not revoked."""

    def __init__(self, registry: Registry) -> None:
        self.devices = {name: index for index, name in enumerate(registry.device_ids) if name}
        self.nodes = {r.entry.name: r for r in registry.nodes if r.entry.device_count}
        self.hosts = registry.map_device_hosts()
        self.region_name = registry.region.name
        self._registry = registry

    def find_device(self, device_id: str) -> int:
        """Accept an equivalent spelling, unless the fleet has ever had several of them."""
        if device_id in self.devices:
            return self.devices[device_id]
        spellings = self._spellings.get(normalize_identifier(device_id), set())
        matches = sorted(spelling for spelling in spellings if spelling in self.devices)
        if matches and len(spellings) == 1:
            return self.devices[matches[0]]
        message = f"the fleet has no device {device_id!r}, or it is revoked"
        if matches:
            message += f"; give the exact spelling for {format_names(list(map(ascii, matches)))}"
        raise FieldError(message, "device_id", device_id)

    def is_revoked(self, device_id: str) -> bool:
        """Return whether a revoked device had this exact spelling, and no present one has."""
        spellings = self._spellings.get(normalize_identifier(device_id), ())
        return device_id in spellings and device_id not in self.devices

    def find_reusable_identifiers(self) -> set[str]:
        """Return the revoked identifiers that are equivalent to none of a present device."""
        groups = self._spellings.values() if None in self._registry.device_ids else ()
        unused_groups = (group for group in groups if self.devices.keys().isdisjoint(group))
        return set().union(*unused_groups)

    @cached_property
    def _spellings(self) -> dict[str, set[str]]:
        """The identifiers of all devices, including revoked ones, by normalized form."""
        specs: list[DeviceSpec] = []
        for record in self._registry.nodes:
            specs += msgpack.decode(record.initial_specs, type=list[DeviceSpec])
        specs += (c.spec for c in list_single_changes(self._registry) if isinstance(c, Enrollment))
        spellings = defaultdict(set)
        for spec in specs:
            spellings[normalize_identifier(spec.device_id)].add(spec.device_id)
        return spellings

    def get_contact(self, index: int) -> NodeContact:
        record = self.hosts[index]
        number = files.parse_node_number(record.entry.name)
        return NodeContact(
            number, record.entry.name, record.entry.mesh_address, record.certified_devices
        )

    def find_node(self, name: str) -> NodeRecord:
        if name not in self.nodes:
            message = f"the fleet has no node {name!r}; {files.NODE_LIST_FILE} lists the names"
            raise FieldError(message, "node", name)
        return self.nodes[name]
