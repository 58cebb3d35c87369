"""Delivers messages, timeouts and completions to the devices of a host, in bounded slices."""

import heapq
import logging
from collections import deque
from collections.abc import Callable, Mapping, Sequence
from itertools import islice
from typing import Any

import msgspec

from meshfl.device.device import Device
from meshfl.errors import ProtocolError
from meshfl.host.jobs import Callback
from meshfl.host.overload import OverloadDetector
from meshfl.host.port import DevicePort, HostQueues
from meshfl.host.sealing import SealExchange
from meshfl.host.transit import TransitQueue
from meshfl.protocol.durable import DurableState
from meshfl.protocol.seal_messages import SealMessage
from meshfl.protocol.settings import DeviceSpec

# A computation waits for at most this many events, so that constant traffic, such as
# restoration after a blackout, cannot starve it. Fewer delay waves, and make batches smaller.
MAX_DEFERRED_EVENT_COUNT = 16_000
_DEVICE_ERRORS = (ValueError, msgspec.DecodeError, ProtocolError)

_logger = logging.getLogger(__name__)


class EventDispatcher:
    def __init__(
        self,
        queues: HostQueues,
        devices: dict[int, Device],
        ports: Mapping[int, DevicePort],
        seals: SealExchange,
        specs: Sequence[DeviceSpec],
        handle_error: Callable[[int, Exception, str], None],
    ) -> None:
        """`handle_error` receives a device's index, its exception and the event that raised it."""
        self._queues, self._router, self._jobs = queues, queues.router, queues.jobs
        self._router.packets.get_aggregation = lambda: queues.jobs.workload.aggregation
        self._devices = devices
        self._ports = ports
        self._seals = seals
        self._handle_error = handle_error
        self._messages = TransitQueue(queues.router, devices)
        self._overload = OverloadDetector(specs)
        # By device, the newest write that it has yet to handle. The last item goes first.
        self._durable_states: dict[int, DurableState] = {}
        # Likewise for computations and disk failures, in order.
        self.completions: deque[tuple[int, Device, Callback, Any]] = deque()
        self._deferred_count = 0

    @property
    def has_completions(self) -> bool:
        return bool(self.completions or self._durable_states or self._queues.continuations)

    def add_durable_states(self, states: dict[int, DurableState]) -> None:
        """Queue a group commit before earlier ones, whose wave may have ended at a majority."""
        self.discard_durable_states(states)
        self._durable_states.update(reversed(states.items()))

    def discard_durable_states(self, states: dict[int, DurableState]) -> None:
        for index in self._durable_states.keys() & states.keys():
            del self._durable_states[index]

    def run_slice(self, event_count: int) -> None:
        """Messages go before timeouts, and both before computations.

        Finished writes get up to half of the slice, so that votes leave and versions are served
        while a wave still spreads.
        """
        now = self._queues.now
        min_budget = (event_count + 1) // 2 if self._overload.is_overloaded else 0
        while self._queues.continuations:
            self._run_callback(*self._queues.continuations.pop(0))
        write_budget = min(len(self._durable_states), event_count // 2)
        timer_budget = self._deliver_messages(event_count - write_budget)
        if timer_budget and self._router.messages.has_deferred_messages:
            # The frames of the transit devices leave first; see meshfl.host.transit.
            return
        budget = self._fire_timers(max(timer_budget, min_budget), now)
        if timer_budget and budget:
            self._overload.record_drained_queues()
        else:
            self._overload.record_full_slice(event_count, len(self._router.messages), now)
        is_idle = budget == event_count and not self.has_completions
        self._deferred_count = self._deferred_count + event_count if self._jobs.has_work else 0
        if self._deferred_count > (0 if is_idle else MAX_DEFERRED_EVENT_COUNT):
            self._deferred_count = 0
            for index, callback, result in self._jobs.run_batch():
                self.completions.append((index, self._devices[index], callback, result))
        self._deliver_messages(self._deliver_completions(max(budget + write_budget, min_budget)))
        self._router.packets.send_packets(now)

    def run_border_links(self) -> None:
        borders, now = self._queues.borders, self._queues.now
        borders.packets.release_delayed(now)
        for link, message in borders.take_messages():
            try:
                if device := self._devices.get(link.device):
                    device.receive_border_message(link, message)
            except _DEVICE_ERRORS as error:
                self._handle_error(link.device, error, type(message).__name__)
        borders.packets.send_packets(now)
        self._router.packets.send_packets(now)

    def _deliver_messages(self, budget: int) -> int:
        devices = self._devices
        if not (self._router.inbox or self._router.messages.has_deferred_messages):
            return budget
        messages = self._messages.take_messages(self._queues.now, self._overload.is_overloaded)
        for source, target, message in islice(messages, budget):
            budget -= 1
            if type(message) is SealMessage:
                self._seals.handle_message(source, target, message)
            elif target in devices:
                try:
                    devices[target].receive_message(source, message)
                except ProtocolError as error:
                    # Only the device can decode a delta or the parts of a proposal.
                    self._router.packets.invalid_count += 1
                    _logger.warning("discarded a message of device index %d: %s", source, error)
                    reason = f"malformed {type(message).__name__}: {error}"
                    self._router.refuse_source(source, reason)
                except _DEVICE_ERRORS as error:
                    # Only the log names the source, so that `meshfl status` groups the devices.
                    error.add_note(f"the message came from device index {source}")
                    self._handle_error(target, error, type(message).__name__)
        return budget

    def _deliver_completions(self, budget: int) -> int:
        completions, devices = self.completions, self._devices
        while completions and budget:
            budget -= 1
            index, device, callback, result = completions.popleft()
            if devices.get(index) is device:
                try:
                    callback(result)
                except _DEVICE_ERRORS as error:
                    self._handle_error(index, error, "a finished computation")
        states = self._durable_states
        while states and budget:
            budget -= 1
            index, state = states.popitem()
            if index in devices:
                try:
                    devices[index].handle_durable(state)
                except _DEVICE_ERRORS as error:
                    self._handle_error(index, error, "a finished write")
        return budget

    def _fire_timers(self, budget: int, now: float) -> int:
        timers = self._queues.timers
        while timers and budget and timers[0][0] <= now:
            budget -= 1
            _, _, port, callback = heapq.heappop(timers)
            self._run_callback(port, callback)
        return budget

    def _run_callback(self, port: DevicePort, callback: Callable[[], None]) -> None:
        if port.index in self._devices and self._ports[port.index] is port:
            try:
                callback()
            except _DEVICE_ERRORS as error:
                self._handle_error(port.index, error, "a timer")
