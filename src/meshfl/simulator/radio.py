"""The link model of field devices: one radio and one processor each."""

from collections import defaultdict
from collections.abc import Iterable
from random import Random

from meshfl.simulator.profiles import RadioProfile


class Radios:
    """Implements LinkModel for the devices of one node.

    Each radio is a FIFO queue that all of its links share. A message adds its airtime to the
    queue of its sender and, if half duplex, of its receiver. It arrives one hop latency after
    both have drained. The radio of a device on another node is charged through `remote_airtimes`.
    """

    def __init__(self, profile: RadioProfile, hop_seconds: float, seed: int) -> None:
        # (device, seconds) for the driver to pass to `charge_airtimes` on the device's node.
        self.remote_airtimes: list[tuple[int, float]] = []
        self.longest_queue_seconds = 0.0
        self._profile = profile
        self._hop_seconds = hop_seconds
        self._payload_bytes = profile.frame_bytes - profile.header_bytes
        self._byte_seconds = 8 / profile.bits_per_second
        self._random = Random(seed)
        self._radio_idle_times: dict[int, float] = defaultdict(float)
        self._processor_idle_times: dict[int, float] = defaultdict(float)

    def get_delays(
        self, source: int, target: int, size_bytes: int, is_remote: bool, now: float
    ) -> tuple[float]:
        airtime, idle_times = self._draw_airtime(size_bytes), self._radio_idle_times
        start_time = max(now, idle_times[source], self._processor_idle_times[source])
        end_time = idle_times[source] = start_time + airtime
        if self._profile.is_half_duplex:
            idle_times[target] = max(now, idle_times[target]) + airtime
            end_time = max(end_time, idle_times[target])
            if is_remote:
                self.remote_airtimes.append((target, airtime))
        queue_seconds = end_time - now
        if queue_seconds > self.longest_queue_seconds:
            self.longest_queue_seconds = queue_seconds
        # Between nodes, the frame that carries the message incurs the hop latency.
        return (queue_seconds if is_remote else queue_seconds + self._hop_seconds,)

    def charge_airtimes(self, airtimes: Iterable[tuple[int, float]], now: float) -> None:
        for device, airtime in airtimes:
            self._radio_idle_times[device] = max(now, self._radio_idle_times[device]) + airtime

    def charge_computation(self, devices: Iterable[int], seconds: float, now: float) -> None:
        """Hold back what each of `devices` sends until it has computed for `seconds`."""
        idle_times = self._processor_idle_times
        for device in devices:
            idle_times[device] = max(now, idle_times[device]) + seconds

    def _draw_airtime(self, size_bytes: int) -> float:
        profile, airtime = self._profile, 0.0
        while size_bytes > 0:
            frame_bytes = min(size_bytes, self._payload_bytes) + profile.header_bytes
            size_bytes -= self._payload_bytes
            airtime += frame_bytes * self._byte_seconds
            while profile.frame_loss and self._random.random() < profile.frame_loss:
                airtime += profile.retry_seconds + frame_bytes * self._byte_seconds
        return airtime
