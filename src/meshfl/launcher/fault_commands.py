"""Commands that a node started with --fault-control reads from stdin, one JSON object per line.

Each command replaces the previous one of its type, so one with default values ends that fault.
"""

from msgspec import Struct, json

from meshfl.faults.actions import NodeConditions


class BaseCommand(Struct, frozen=True, tag_field="type", forbid_unknown_fields=True):
    pass


class BlockPeers(BaseCommand, frozen=True, tag="block_peers"):
    """Silently drop all that is sent to the nodes in `send` or received from those in `receive`."""

    send: list[str] = []
    receive: list[str] = []


class ApplyConditions(BaseCommand, frozen=True, tag="apply_conditions"):
    """Set the faults of links, disk and clock, and additional churn."""

    conditions: NodeConditions = NodeConditions()


class LosePower(BaseCommand, frozen=True, tag="lose_power"):
    """End the process at once. Writes that are queued, or delayed by a slow disk, are dropped."""


class StopDevices(BaseCommand, frozen=True, tag="stop_devices"):
    indexes: list[int]


class StartDevices(BaseCommand, frozen=True, tag="start_devices"):
    indexes: list[int]
    wipe: bool = False


FaultCommand = BlockPeers | ApplyConditions | LosePower | StopDevices | StartDevices


def encode_command(command: FaultCommand) -> bytes:
    return json.encode(command) + b"\n"
