"""A node's workload: short training batches while clients wait, and reused signatures."""

import math
import time
from collections.abc import Mapping, Sequence
from functools import partial

from meshfl.learning.registry import BUILT_IN_MODELS
from meshfl.learning.serving import Forecast
from meshfl.learning.workload import ForecastWorkload
from meshfl.node.model_threads import ModelThreads
from meshfl.protocol.settings import FleetSettings
from meshfl.readings.buffer import ReadingBuffer

TARGET_BATCH_SECONDS = 0.008
# Small batches cost more per device, so full ones return this long after the last forecast, plus
# one round interval: a client that polls between two rounds is likely to do so during the next.
PACING_SECONDS = 10.0
# In a round that trains the network, one sampled device alone exceeds TARGET_BATCH_SECONDS.
MIN_BATCH_FRACTION = 0.05
# The others cost almost nothing in that round, so one quick batch must not restore the full size.
MAX_BATCH_GROWTH = 1.25
# A backlog of signatures runs in this multiple of the model's batch size, which is 15% faster.
SIGNATURE_BATCH_FACTOR = 4
_FORECAST_METHODS = "predict_newest_loads", "build_network_parameters"
_SOLVE_METHODS = "build_candidate", "build_blends"


class PacedWorkload(ForecastWorkload):
    """A request waits for the batch in progress, whose duration depends on the machine."""

    def __init__(self, settings: FleetSettings, buffer: ReadingBuffer) -> None:
        super().__init__(settings, buffer)
        self._full_batch_size = self.batch_size
        self._pacing_end_time = 0.0
        # By device, the revision of its readings and their signature. A device that restarts needs
        # it again, and computing it alone takes ten times as long as in a batch.
        self._signatures: dict[int, tuple[int, bytes]] = {}
        self.model_threads = ModelThreads()

    def guard_custom_model(self) -> None:
        """Move the model's calls that are no part of a job off the event loop."""
        if self.settings.model in BUILT_IN_MODELS:
            return
        threads = self.model_threads
        for owner, names, run_call in (
            (self._model, _FORECAST_METHODS, threads.run_forecast_call),
            (self.aggregation, _SOLVE_METHODS, threads.run_solve),
        ):
            for name in names:
                setattr(owner, name, partial(run_call, getattr(owner, name)))

    def get_busy_seconds(self) -> float:
        """Return the CPU time of the calling thread, plus its waits for the model's forecasts."""
        return time.thread_time() + self.model_threads.waited_seconds

    def is_pacing(self) -> bool:
        return time.monotonic() < self._pacing_end_time

    def add_signatures(self, signatures: Mapping[int, bytes | None]) -> None:
        """Reuse `signatures` until a device's refresh is due or its earlier readings change."""
        for device, signature in signatures.items():
            if signature is not None:
                self._signatures[device] = self._buffer.get_revision(device), signature

    def compute_signatures(self, devices: Sequence[int]) -> list[bytes | None]:
        signatures: dict[int, bytes | None] = {
            device: cached[1]
            for device in devices
            if (cached := self._signatures.pop(device, None))
            and cached[0] == self._buffer.get_revision(device)
        }
        if missing := [device for device in devices if device not in signatures]:
            signatures.update(zip(missing, super().compute_signatures(missing), strict=True))
        self.add_signatures(signatures)
        if not self.is_pacing():
            factor = SIGNATURE_BATCH_FACTOR if len(devices) >= self.batch_size else 1
            self.batch_size = factor * self._full_batch_size
        return [signatures[device] for device in devices]

    def take_changed_devices(self) -> Sequence[int]:
        devices = super().take_changed_devices()
        for device in devices:
            self._signatures.pop(device, None)
        return devices

    def compute_forecast(self, device: int, model: bytes | None) -> Forecast | None:
        pacing_seconds = PACING_SECONDS + self.settings.round_interval_seconds
        self._pacing_end_time = time.monotonic() + pacing_seconds
        self.batch_size = min(self.batch_size, self._full_batch_size)
        return super().compute_forecast(device, model)

    def compute_updates(
        self, devices: Sequence[int], model: bytes | None, round_number: int, member_count: int = 1
    ) -> list[bytes | None]:
        start_time = time.monotonic()
        updates = super().compute_updates(devices, model, round_number, member_count)
        self.adapt_batch_size(len(devices), time.monotonic() - start_time)
        return updates

    def adapt_batch_size(self, device_count: int, update_seconds: float) -> None:
        if not self.is_pacing():
            self.batch_size = self._full_batch_size
        elif device_count == self.batch_size:
            size = device_count * TARGET_BATCH_SECONDS / update_seconds
            size = min(size, math.ceil(MAX_BATCH_GROWTH * device_count))
            size = max(size, MIN_BATCH_FRACTION * self._full_batch_size, 1)
            self.batch_size = min(round(size), self._full_batch_size)
