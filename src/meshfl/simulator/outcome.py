"""What a simulated node reports at the end of a run."""

from msgspec import Struct

from meshfl.simulator.disk import DiskImage


class NodeOutcome(Struct, frozen=True):
    disk_images: list[DiskImage]
    longest_queue_seconds: float
    message_count: int
    # Errors that a host attributed to a malformed message. No simulated fault produces one.
    device_error_count: int
    handshake_count: int
