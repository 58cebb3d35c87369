"""What lies between a field device's link layer and its neighbor: handshakes, loss, interference.

A lost frame is not retried here; that is the link layer's job.
"""

import math
from collections import defaultdict
from collections.abc import Callable, Iterable
from random import Random
from typing import NamedTuple

from meshfl.host.host import Host
from meshfl.node.transport.field_peer import (
    ACKNOWLEDGMENT_SECONDS,
    DIAL_DEMAND_SECONDS,
    UNANSWERED_SECONDS,
)
from meshfl.simulator.channel import Channel, hash_to_fraction
from meshfl.simulator.profiles import RadioProfile
from meshfl.simulator.radio import Radios

# The transport repeats a lost flight after this time, which doubles (RFC 6347, section 4.2.4.1).
FLIGHT_TIMEOUT_SECONDS = 1.0
MAX_FLIGHT_TIMEOUT_SECONDS = 4.0
# The transport dials again if a neighbor is still unheard after this time.
REDIAL_SECONDS = 30.0


class Handshake(NamedTuple):
    end_time: float
    succeeds: bool


class Medium:
    """Implements LinkModel. The driver sets `host` before the first packet."""

    host: Host

    def __init__(
        self, profile: RadioProfile, hop_seconds: float, seed: int, channel: Channel | None = None
    ) -> None:
        self.radios = Radios(profile, hop_seconds)
        self.handshake_count = 0
        # By device and heard neighbor, when the oldest packet that may await an answer was sent.
        # The driver removes a device that stops.
        self.sessions: dict[int, dict[int, float]] = defaultdict(dict)
        # Called for each packet on a session.
        self.on_session: Callable[[int, int], None] = lambda source, target: None
        # By (source, target), until when an unanswered redial is paid for.
        self._redial_end_times: dict[tuple[int, int], float] = {}
        self._profile = profile
        self._hop_seconds = hop_seconds
        self._seed, self._channel = seed, channel
        self._random = Random(seed)
        # By (source, target), the recent handshakes in the order of their starts.
        self._handshakes: dict[tuple[int, int], Handshake] = {}

    def get_delays(
        self, source: int, target: int, size_bytes: int, is_remote: bool, now: float
    ) -> tuple[float, ...]:
        airtime = self.radios.compute_airtime(size_bytes)
        delay = self.radios.queue_frame(source, target, airtime, is_remote, now)
        if self._profile.interference:
            self._charge_neighbors(source, target, airtime, now)
        handshake = self._handshakes.get((source, target))
        if handshake and (wait_seconds := handshake.end_time - now) > 0:
            if not handshake.succeeds:
                return ()
            delay = max(delay, wait_seconds + airtime + (0.0 if is_remote else self._hop_seconds))
        return () if self._is_frame_lost(source, target, size_bytes, now + delay) else (delay,)

    def open_session(self, source: int, target: int, now: float) -> None:
        """Charge a whole handshake now, unless one is under way.

        `source` pays for its flights even if `target` has stopped, which its node may not know.
        """
        handshakes = self._handshakes
        while handshakes and handshakes[oldest := next(iter(handshakes))][0] + REDIAL_SECONDS < now:
            del handshakes[oldest]
        if previous := handshakes.get((source, target)):
            if previous.succeeds or previous.end_time > now:
                return
            del handshakes[source, target]
        handshake = handshakes[source, target] = self._run_handshake(source, target, now)
        self.handshake_count += handshake.succeeds

    def use_session(self, source: int, target: int, receive_time: float, now: float) -> None:
        """Charge the dials of a neighbor that owes an answer, and their handshake if it answers."""
        request_times = self.sessions[source]
        if target not in request_times:
            # Devices have IP addresses, so the end that dialed a session never dials again.
            dial = self._handshakes.get((source, target))
            request_times[target] = math.inf if dial and dial.succeeds else -math.inf
        self.on_session(source, target)
        if request_times[target] <= receive_time:
            if self._redial_end_times.pop((source, target), -math.inf) >= receive_time:
                self.handshake_count += self._run_handshake(source, target, now).succeeds
            if now - receive_time > ACKNOWLEDGMENT_SECONDS:
                request_times[target] = now
        elif now - request_times[target] > UNANSWERED_SECONDS:
            self._redial_neighbor(source, target, now)

    def apply_charges(self, charges: Iterable[tuple[int, float, int]], now: float) -> None:
        """Apply another node's `Radios.remote_charges`."""
        specs = self.host.specs
        for device, airtime, sent_bytes in charges:
            if device in specs:
                self._charge_device(device, airtime, sent_bytes, now)

    def _redial_neighbor(self, source: int, target: int, now: float) -> None:
        """A lone packet causes two first flights, and a series one per retry of the dialer."""
        end_time = self._redial_end_times.get((source, target), -math.inf)
        if end_time <= now:
            self._redial_end_times[source, target] = now + MAX_FLIGHT_TIMEOUT_SECONDS
            for _ in range(1 if now < end_time + DIAL_DEMAND_SECONDS else 2):
                self._send_flight(source, target, self._profile.handshake_flight_bytes[0], now, now)

    def _run_handshake(self, dialer: int, acceptor: int, now: float) -> Handshake:
        """Only the dialer has a timer. The acceptor answers each flight that it receives."""
        time, deadline = now, now + DIAL_DEMAND_SECONDS
        sizes = self._profile.handshake_flight_bytes
        for request_bytes, answer_bytes in zip(sizes[::2], sizes[1::2], strict=True):
            timeout_seconds = FLIGHT_TIMEOUT_SECONDS
            while True:
                time = sent_time = self._send_flight(dialer, acceptor, request_bytes, time, now)
                if not self._is_frame_lost(dialer, acceptor, request_bytes, time):
                    time += self._hop_seconds
                    time = self._send_flight(acceptor, dialer, answer_bytes, time, now)
                    if not self._is_frame_lost(acceptor, dialer, answer_bytes, time):
                        break
                if (time := sent_time + timeout_seconds) >= deadline:
                    return Handshake(deadline, succeeds=False)
                timeout_seconds = min(2 * timeout_seconds, MAX_FLIGHT_TIMEOUT_SECONDS)
            time, deadline = time + self._hop_seconds, now + REDIAL_SECONDS
        return Handshake(time, succeeds=True)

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
        elif sent_bytes and self.host.get_device(device):
            self.host.add_wire_bytes(device, sent_bytes)
        return self.radios.charge_airtime(device, airtime, now)

    def _charge_neighbors(self, source: int, target: int, airtime: float, now: float) -> None:
        specs, radios = self.host.specs, self.radios
        draw, probability = self._random.random, self._profile.interference
        for neighbor in specs[source].neighbors:
            if neighbor != target and draw() < probability:
                radios.charge_airtime(neighbor, airtime, now)
                if neighbor not in specs:
                    radios.remote_charges.append((neighbor, airtime, 0))

    def _is_frame_lost(self, source: int, target: int, size_bytes: int, time: float) -> bool:
        if self._channel:
            header_bytes = self._profile.header_bytes
            frame_share = (size_bytes + header_bytes) / (self._profile.payload_bytes + header_bytes)
            if self._random.random() < self._channel.get_loss(source, target, frame_share):
                return True
        return self._is_lost(source, target, time)

    def _is_lost(self, source: int, target: int, time: float) -> bool:
        """Half of the loss is independent, and half falls into bursts that take every frame."""
        probability = self._profile.frame_loss / 2
        slot = int(time / self._profile.burst_seconds)
        draw = hash_to_fraction(slot, source, target, self._seed)
        return draw < probability or self._random.random() * (1 - probability) < probability
