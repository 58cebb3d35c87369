"""What two nodes must have in common to form a link: the wire format and the shared settings."""

from collections.abc import Mapping
from typing import Any

from meshfl.errors import ProtocolError
from meshfl.node.agreed_settings import describe_differences, select_shared_settings
from meshfl.protocol.frames import WIRE_FORMAT_VERSION
from meshfl.protocol.settings import FleetSettings


def check_compatibility(
    settings: FleetSettings, peer_wire_format_version: int, peer_settings: Mapping[str, Any]
) -> None:
    """Raise a ProtocolError that names the difference from the peer, if there is one."""
    if peer_wire_format_version != WIRE_FORMAT_VERSION:
        raise ProtocolError(
            f"it uses wire format {peer_wire_format_version}, not {WIRE_FORMAT_VERSION}; "
            "run the same release on all nodes"
        )
    if (fleet_id := peer_settings.get("fleet_id")) != settings.fleet_id:
        raise ProtocolError(f"it belongs to the fleet generation {fleet_id!r}")
    if differences := describe_differences(peer_settings, select_shared_settings(settings)):
        raise ProtocolError(
            f"its node.toml has {differences}; make [settings] the same on all nodes"
        )
