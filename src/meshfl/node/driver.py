"""Runs a Host on the event loop: time slices, timers, outgoing frames and writes."""

import asyncio
import gc
import time
from collections.abc import Callable, Sequence

from meshfl.host.host import SLICE_EVENT_COUNT, Host
from meshfl.host.sealing import SEAL_TIMEOUT_SECONDS
from meshfl.node.event_loop import IO_BUDGET_SECONDS, yield_until_idle
from meshfl.node.request_gate import RequestGate
from meshfl.storage.store_writer import StoreWriter

# A forecast request waits for about one such slice, 6 ms. Fewer events add system calls and frames.
PACED_EVENT_COUNT = 300
# Messages go before completions, so while some are queued, an early commit gains little and costs
# about 1 ms of CPU time. A write then waits up to this long for further rows.
MAX_WRITE_DELAY_SECONDS = 0.05
LONG_SLICE_SECONDS = 0.002
# About the time of one fsync.
SEAL_POLL_SECONDS = 0.005


class DriverHooks:
    """Lets the caller of `run_node` skew the host's clock and act after each slice.

    This base class uses the monotonic clock and does nothing.
    """

    def get_time(self) -> float:
        return time.monotonic()

    def get_delay_seconds(self, deadline: float) -> float:
        """Return the real time until `get_time` reaches `deadline`."""
        return deadline - time.monotonic()

    def get_next_deadline(self) -> float | None:
        """Return the time by which `finish_slice` must be called again."""
        return None

    def finish_slice(self, now: float) -> None:
        """May change the host. Its frames and writes are taken afterwards."""


class HostDriver:
    def __init__(
        self, host: Host, writer: StoreWriter, flush_functions: Sequence[Callable[[], None]]
    ) -> None:
        """`flush_functions` write out the records of a slice before its frames are sent."""
        self.host = host
        self.hooks = DriverHooks()
        self.start_time = time.monotonic()
        self.busy_seconds = 0.0
        # While this is true, slices are short, for the latency of forecasts.
        self.is_pacing: Callable[[], bool] = lambda: False
        # Takes the protocol level of each new epoch, before the frames of its slice are sent.
        self.raise_level: Callable[[int], None] = lambda _: None
        self._writer, self._flush_functions = writer, flush_functions
        self._wakeup = asyncio.Event()
        self.request_gate = RequestGate(self._has_work, len(host.specs))
        self._write_result: asyncio.Future[bool] | None = None
        self._write_deadline = 0.0
        self._epoch_number: int | None = None

    def get_time(self) -> float:
        return self.hooks.get_time()

    def schedule_slice(self) -> None:
        """Call after any call that changed the host."""
        self._wakeup.set()

    async def run(self, send_frame: Callable[[str, bytes], None]) -> None:
        while True:
            self._wakeup.clear()
            start_time = time.monotonic()
            self._run_slice(send_frame)
            slice_seconds = time.monotonic() - start_time
            self.busy_seconds += slice_seconds
            if slice_seconds > LONG_SLICE_SECONDS:
                # See meshfl.node.garbage_collection.
                gc.freeze()
            self.request_gate.record_slice(time.monotonic() - start_time)
            if slice_seconds > LONG_SLICE_SECONDS:
                await yield_until_idle(max(slice_seconds, IO_BUDGET_SECONDS))
            if self._has_work():
                await asyncio.sleep(0)
            else:
                await self._wait_for_work()

    def _has_work(self) -> bool:
        return self.host.has_work or self._wakeup.is_set()

    async def seal_host(self) -> None:
        """Stop the devices, and wait while `run` writes and deposits their seal."""
        self.host.begin_shutdown(self.get_time())
        self.schedule_slice()
        deadline = time.monotonic() + SEAL_TIMEOUT_SECONDS
        while self.host.is_sealing and time.monotonic() < deadline:
            await asyncio.sleep(SEAL_POLL_SECONDS)

    def _run_slice(self, send_frame: Callable[[str, bytes], None]) -> None:
        host, now = self.host, self.get_time()
        if self._write_result and self._write_result.done():
            host.complete_write(self._write_result.result(), now)
            self._write_result = None
        host.advance(now, PACED_EVENT_COUNT if self.is_pacing() else SLICE_EVENT_COUNT)
        self.hooks.finish_slice(now)
        if host.newest_epoch.number != self._epoch_number:
            self._epoch_number = host.newest_epoch.number
            host.record_traffic()
            self.raise_level(host.newest_epoch.record.level)
        for flush_records in self._flush_functions:
            flush_records()
        for peer, frame in host.take_frames():
            send_frame(peer, frame)
        if host.has_queued_messages and time.monotonic() < self._write_deadline:
            return
        if (batch := host.take_write_batch()) is not None:
            self._write_deadline = time.monotonic() + MAX_WRITE_DELAY_SECONDS
            self._write_result = self._writer.submit_batch(batch)
            self._write_result.add_done_callback(lambda _: self.schedule_slice())

    async def _wait_for_work(self) -> None:
        deadlines = {self.host.next_deadline, self.hooks.get_next_deadline()}
        deadline = min((value for value in deadlines if value is not None), default=None)
        timer = None
        if deadline is not None:
            # Timers have a resolution of 1 ms; a shorter delay would become a busy loop.
            delay_seconds = max(self.hooks.get_delay_seconds(deadline), 0.001)
            timer = asyncio.get_running_loop().call_later(delay_seconds, self.schedule_slice)
        await self._wakeup.wait()
        if timer:
            timer.cancel()
