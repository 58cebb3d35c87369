"""What lies between a field device's link layer and its neighbor: handshakes, loss, interference.

A lost frame is not retried here; that is the link layer's job.
"""

import math
from collections.abc import Iterable
from random import Random

from meshfl.host.host import Host
from meshfl.simulator.profiles import RadioProfile
from meshfl.simulator.radio import Radios

# The transport repeats a lost flight after this time, which doubles (RFC 6347, section 4.2.4.1).
FLIGHT_TIMEOUT_SECONDS = 1.0
# The transport dials again if a neighbor is still unheard after this time.
REDIAL_SECONDS = 30.0
_HASH_RANGE = 1 << 24


class Medium:
    """Implements LinkModel. The driver sets `host` before the first packet."""

    host: Host

    def __init__(self, profile: RadioProfile, hop_seconds: float, seed: int) -> None:
        self.radios = Radios(profile, hop_seconds)
        self.handshake_count = 0
        self._profile = profile
        self._hop_seconds = hop_seconds
        self._seed = seed
        self._random = Random(seed)
        # By (source, target), when each recent handshake ends; in the order of their starts.
        self._handshake_end_times: dict[tuple[int, int], float] = {}

    def get_delays(
        self, source: int, target: int, size_bytes: int, is_remote: bool, now: float
    ) -> tuple[float, ...]:
        [delay] = self.radios.get_delays(source, target, size_bytes, is_remote, now)
        if self._profile.interference:
            self._charge_neighbors(source, target, self.radios.compute_airtime(size_bytes), now)
        if (wait_seconds := self._handshake_end_times.get((source, target), now) - now) > 0:
            hop_seconds = 0.0 if is_remote else self._hop_seconds
            delay = max(delay, wait_seconds + self.radios.compute_airtime(size_bytes) + hop_seconds)
        return () if self._is_lost(source, target, now + delay) else (delay,)

    def open_session(self, source: int, target: int, now: float) -> None:
        """Charge a whole handshake now, even if `target` is dead, unless one is under way."""
        end_times = self._handshake_end_times
        while end_times and end_times[oldest := next(iter(end_times))] + REDIAL_SECONDS < now:
            del end_times[oldest]
        if (source, target) in end_times:
            return
        self.handshake_count += 1
        time, sender, receiver = now, source, target
        for size_bytes in self._profile.handshake_flight_bytes:
            frame_count = math.ceil(size_bytes / self._profile.payload_bytes)
            timeout_seconds = FLIGHT_TIMEOUT_SECONDS
            time = self._send_flight(sender, receiver, size_bytes, time, now)
            while timeout_seconds < REDIAL_SECONDS and any(
                self._is_lost(sender, receiver, time) for _ in range(frame_count)
            ):
                time = self._send_flight(sender, receiver, size_bytes, time + timeout_seconds, now)
                timeout_seconds *= 2
            time += self._hop_seconds
            sender, receiver = receiver, sender
        end_times[source, target] = time

    def apply_charges(self, charges: Iterable[tuple[int, float, int]], now: float) -> None:
        """Apply another node's `Radios.remote_charges`."""
        for device, airtime, sent_bytes in charges:
            if device in self.host.specs:
                self._charge_device(device, airtime, sent_bytes, now)

    def _send_flight(
        self, sender: int, receiver: int, size_bytes: int, start_time: float, now: float
    ) -> float:
        """Return when the flight has been received."""
        airtime = self.radios.compute_airtime(size_bytes)
        if self._profile.interference and sender in self.host.specs:
            self._charge_neighbors(sender, receiver, airtime, now)
        return max(
            start_time + airtime,
            self._charge_device(sender, airtime, self.radios.count_wire_bytes(size_bytes), now),
            self._charge_device(receiver, airtime, 0, now),
        )

    def _charge_device(self, device: int, airtime: float, sent_bytes: int, now: float) -> float:
        if device not in self.host.specs:
            self.radios.remote_charges.append((device, airtime, sent_bytes))
        elif sent_bytes:
            self.host.add_wire_bytes(device, sent_bytes)
        return self.radios.charge_airtime(device, airtime, now)

    def _charge_neighbors(self, source: int, target: int, airtime: float, now: float) -> None:
        for neighbor in self.host.specs[source].neighbors:
            if neighbor != target and self._random.random() < self._profile.interference:
                self._charge_device(neighbor, airtime, 0, now)

    def _is_lost(self, source: int, target: int, time: float) -> bool:
        """Half of the loss is independent, and half falls into bursts that take every frame."""
        probability = self._profile.frame_loss / 2
        slot = int(time / self._profile.burst_seconds)
        draw = (hash((slot, source, target, self._seed)) >> 16) % _HASH_RANGE / _HASH_RANGE
        return draw < probability or self._random.random() * (1 - probability) < probability
