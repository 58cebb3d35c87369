"""Asks for early rounds for the devices that can take part again, and wait for a round.

That follows the start of their node, the recovery of their disk and, on stream links, their
enrollment or replacement. A census notices only 3% of the roster, and no disk. The restart of one
device in a running node asks for nothing: churn would run a large fleet's rounds back to back.
"""

import math
from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass

from meshfl.archive.search import TIMEOUT_HOP_COUNT
from meshfl.consensus.majority import lacks_majority
from meshfl.device.device import Device

# A device asks under this many heads, so one that no round helps causes a bounded number of rounds.
# They are the head on its disk, the fleet's, those that confirm and admit it, and one spare.
MAX_HEAD_COUNT = 5
# A disk that fails again in the requested round doubles the poll interval, up to this factor.
MAX_BACKOFF_FACTOR = 64
# A poll of this many devices takes about 30 ms. With more, the interval grows in proportion.
POLL_DEVICE_COUNT = 20_000


@dataclass(slots=True)
class _Request:
    # The device also asks while its cluster is paused, not only until it is confirmed.
    has_recovered_disk: bool
    head_number: int | None = None
    head_count: int = 0


def _is_cluster_paused(device: Device) -> bool:
    cluster_index = device.membership.cluster_index
    return (
        device.tree.shortfall is not None
        or cluster_index in device.participant.stall_reasons
        or lacks_majority(device.get_head().record.clusters[cluster_index])
    )


class EarlyRounds:
    def __init__(
        self, devices: Mapping[int, Device], hop_seconds: float, has_partition: Callable[[], bool]
    ) -> None:
        """`has_partition` returns whether the host has stored a partition."""
        self._has_partition = has_partition
        self._devices = devices
        self._poll_seconds = TIMEOUT_HOP_COUNT * hop_seconds
        self._requests: dict[int, _Request] = {}
        self._backoff_factor = 1
        # A device has asked since the disk last recovered.
        self._has_asked = False
        # The time by which send_requests must be called.
        self.deadline = math.inf

    def add_devices(
        self, indexes: Iterable[int], now: float, *, has_recovered_disk: bool = False
    ) -> None:
        self._requests |= {index: _Request(has_recovered_disk) for index in indexes}
        self._schedule_poll(now)

    def remove_device(self, index: int) -> None:
        self._requests.pop(index, None)

    def handle_disk_recovery(self, now: float) -> None:
        if self._has_asked:
            self._backoff_factor = min(2 * self._backoff_factor, MAX_BACKOFF_FACTOR)
        self._has_asked = False
        self.add_devices(self._devices, now, has_recovered_disk=True)
        # A round request has no effect on a root whose round is due and lacks a quorum.
        for device in self._devices.values():
            device.waves.report_disk_recovery()

    def send_requests(self, now: float) -> None:
        """A repeated request costs no message until the device has a new wave or parent."""
        # No device asks during a cold start, whose duration grows with the number of devices.
        if self._has_partition():
            self._requests = {
                index: request
                for index, request in self._requests.items()
                if self._send_request(self._devices[index], request)
            }
        self.deadline = math.inf
        if self._requests:
            self._schedule_poll(now)
        else:
            self._backoff_factor, self._has_asked = 1, False

    def _schedule_poll(self, now: float) -> None:
        factor = self._backoff_factor * max(1, len(self._requests) / POLL_DEVICE_COUNT)
        self.deadline = min(self.deadline, now + factor * self._poll_seconds)

    def _send_request(self, device: Device, request: _Request) -> bool:
        """Return whether to poll `device` again. A root ignores a request that crosses a round."""
        head, is_confirmed = device.get_head(), device.replica.is_confirmed
        request.head_count += head.number != request.head_number
        request.head_number = head.number
        # A copy of the node may have displaced the boot between its confirmation and this poll.
        has_joined = is_confirmed or device.replica.member_state is not None
        if request.head_count > MAX_HEAD_COUNT or (has_joined and not request.has_recovered_disk):
            return False
        may_take_part = head.partition and not device.port.is_storage_failing()
        if may_take_part and (not is_confirmed or _is_cluster_paused(device)):
            self._has_asked = True
            device.waves.request_round(head.number)
        return True
