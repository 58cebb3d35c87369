"""The airtime and the processor time of field devices."""

import math
from collections import defaultdict
from collections.abc import Iterable

from meshfl.simulator.profiles import RadioProfile


class Radios:
    """A lossless LinkModel for the devices of one node.

    Each radio is a FIFO queue that all of its links share. A frame adds its airtime to the queues
    of its sender and its receiver, and arrives one hop latency after both have drained.
    """

    def __init__(self, profile: RadioProfile, hop_seconds: float) -> None:
        # (device, seconds, sent bytes) for the driver to charge on the device's own node.
        self.remote_charges: list[tuple[int, float, int]] = []
        self.longest_queue_seconds = 0.0
        self._profile = profile
        self._hop_seconds = hop_seconds
        self._byte_seconds = 8 / (profile.bits_per_second * profile.unicast_share)
        self._radio_idle_times: dict[int, float] = defaultdict(float)
        self._processor_idle_times: dict[int, float] = defaultdict(float)

    def count_wire_bytes(self, size_bytes: int) -> int:
        profile = self._profile
        return size_bytes + math.ceil(size_bytes / profile.payload_bytes) * profile.header_bytes

    def compute_airtime(self, size_bytes: int) -> float:
        return self.count_wire_bytes(size_bytes) * self._byte_seconds

    def get_delays(
        self, source: int, target: int, size_bytes: int, is_remote: bool, now: float
    ) -> tuple[float]:
        return (self.queue_frame(source, target, self.compute_airtime(size_bytes), is_remote, now),)

    def queue_frame(
        self, source: int, target: int, airtime: float, is_remote: bool, now: float
    ) -> float:
        """Return how long the sending host holds the frame."""
        idle_times = self._radio_idle_times
        # This runs for every packet, and `max` takes ten times as long as a comparison.
        ready_time = time if (time := self._processor_idle_times[source]) > now else now
        sent_time = (time if (time := idle_times[source]) > ready_time else ready_time) + airtime
        received_time = (time if (time := idle_times[target]) > now else now) + airtime
        idle_times[source], idle_times[target] = sent_time, received_time
        end_time = sent_time if sent_time > received_time else received_time
        if end_time - ready_time > self.longest_queue_seconds:
            self.longest_queue_seconds = end_time - ready_time
        if is_remote:
            self.remote_charges.append((target, airtime, 0))
            # The event that carries the frame to the other node incurs the hop latency.
            return end_time - now
        return end_time - now + self._hop_seconds

    def charge_airtime(self, device: int, seconds: float, now: float) -> float:
        """Return when the radio of `device` is idle again."""
        time = self._radio_idle_times[device]
        time = self._radio_idle_times[device] = (time if time > now else now) + seconds
        return time

    def charge_computation(self, devices: Iterable[int], seconds: float, now: float) -> None:
        """Hold back what each of `devices` sends until it has computed for `seconds`."""
        idle_times = self._processor_idle_times
        for device in devices:
            idle_times[device] = max(now, idle_times[device]) + seconds
