"""What two nodes must have in common to form a link: a protocol level and the shared settings.

A link's level is the highest that both releases speak. A node uses only links of at least its
newest epoch's level, so a release that lacks that level neither votes nor relays.
"""

from collections.abc import Mapping
from typing import Any, NamedTuple

from meshfl.errors import ProtocolError
from meshfl.node.agreed_settings import describe_differences, select_shared_settings
from meshfl.protocol import levels
from meshfl.protocol.frames import WIRE_FORMAT_VERSION
from meshfl.protocol.settings import FleetSettings


class NodeLevels(NamedTuple):
    min_level: int = levels.FIRST_LEVEL
    max_level: int = levels.FIRST_LEVEL
    # That of the node's newest epoch.
    level: int = levels.FIRST_LEVEL


def build_own_levels(level: int) -> NodeLevels:
    return NodeLevels(levels.MIN_LEVEL, levels.MAX_LEVEL, level)


def describe_old_peer(max_level: int, required_level: int) -> str:
    return f"it speaks up to protocol level {max_level}, not {required_level}; upgrade it"


def check_compatibility(
    settings: FleetSettings,
    level: int,
    peer_wire_format_version: int,
    peer_settings: Mapping[str, Any],
    peer_levels: NodeLevels,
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
    if (required_level := max(peer_levels.min_level, peer_levels.level)) > levels.MAX_LEVEL:
        raise ProtocolError(levels.describe_unsupported_level(required_level))
    if (required_level := max(levels.MIN_LEVEL, level)) > peer_levels.max_level:
        raise ProtocolError(describe_old_peer(peer_levels.max_level, required_level))
