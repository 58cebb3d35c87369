"""Runs one wave at a time from the root: headers, timeouts and tree rebuilds."""

from __future__ import annotations

import math
from collections.abc import Callable
from functools import partial
from typing import TYPE_CHECKING

from meshfl.consensus.promises import merge_votes
from meshfl.mesh.timeouts import WaveTimeouts
from meshfl.protocol.answers import Answer, SavedHeads
from meshfl.protocol.history import WaveEnd
from meshfl.protocol.mesh_messages import Flush, WaveHeader
from meshfl.protocol.round_messages import Request
from meshfl.protocol.votes import Votes
from meshfl.protocol.wire import NO_DEVICE

if TYPE_CHECKING:
    from meshfl.device.device import Device

# Local repairs lengthen paths. The tree is rebuilt once it is this much higher than when new.
MAX_HEIGHT_GROWTH = 1.5
HEIGHT_SLACK = 10


class WaveRunner:
    def __init__(self, device: Device, max_idle_seconds: float) -> None:
        self._device = device
        self._max_idle_seconds = max_idle_seconds
        self._hop_seconds = device.waves.hop_seconds
        self._timeouts = WaveTimeouts(len(device.get_head().roster), self._hop_seconds)
        # Increases whenever the pending timer becomes obsolete.
        self._step = 0
        self._kind = "census"
        self._start_time = 0.0
        self._is_flushed = False
        self._on_answer: Callable[[Answer], None] | None = None
        self._is_decided_by: Callable[[Votes], bool] | None = None
        self._built_height = 0
        self.is_tree_broken = False
        self.census_seconds = 0.0

    def schedule_step(self, delay_seconds: float, callback: Callable[[], None]) -> None:
        """Set the proposer's only timer, replacing the previous one."""
        self._step += 1
        self._device.port.call_later(delay_seconds, partial(self._run_step, self._step, callback))

    def cancel_steps(self) -> None:
        self._step += 1
        self._on_answer = None

    def needs_rebuild(self) -> bool:
        height = self._device.waves.measure_subtree()[1]
        height_limit = MAX_HEIGHT_GROWTH * self._built_height + HEIGHT_SLACK
        return self.is_tree_broken or height > height_limit

    def build_header(
        self, kind: str, saved: SavedHeads | None, shortfall: tuple[int, int] | None
    ) -> WaveHeader:
        """Return the header for the next call of run_wave."""
        self._kind = kind
        device = self._device
        head = device.get_head()
        get_timeout = self._timeouts.get_timeout
        # This wave and its flush, a pause, and the next wave's way down.
        lease_seconds = get_timeout(kind) + get_timeout("census") + self._max_idle_seconds
        lease_seconds += self.census_seconds + get_timeout("propose")
        # Devices outside the scope of the trials that may follow hear nothing of them.
        lease_seconds += 2 * (get_timeout("trial") + get_timeout("census"))
        return WaveHeader(
            device.tree.tree_id,
            device.waves.sequence + 1,
            device.receipts.draw_nonce(),
            math.ceil(lease_seconds),
            round(self._hop_seconds * 1e6),
            head.number,
            head.hash,
            saved,
            shortfall,
        )

    def await_wave(self, kind: str, on_answer: Callable[[Answer], None]) -> None:
        self._kind, self._on_answer, self._is_decided_by = kind, on_answer, None
        self._start_time = self._device.port.get_time()
        self._is_flushed = False
        self.schedule_step(self._timeouts.get_timeout(kind), self._flush_wave)

    def run_wave(
        self,
        request: Request,
        on_answer: Callable[[Answer], None],
        is_decided_by: Callable[[Votes], bool] | None = None,
    ) -> None:
        self.await_wave(self._kind, on_answer)
        self._is_decided_by = is_decided_by
        self._device.responder.handle_request(NO_DEVICE, request)

    def handle_progress(self, is_complete: bool) -> None:
        if self._on_answer is not None and (is_complete or self._is_decided()):
            self.schedule_step(0, partial(self._close_wave, is_broken=False))

    def _is_decided(self) -> bool:
        """Return whether a propose wave can close without its stragglers."""
        if self._is_decided_by is None:
            return False
        parts = self._device.responder.accumulator.vote_parts
        return self._is_decided_by(merge_votes(votes for _, votes in parts))

    def _run_step(self, step: int, callback: Callable[[], None]) -> None:
        if step == self._step:
            callback()

    def _flush_wave(self) -> None:
        self._is_flushed = True
        timeout_seconds = self._timeouts.get_timeout("census")
        self.schedule_step(timeout_seconds, partial(self._close_wave, is_broken=True))
        waves = self._device.waves
        waves.handle_flush(NO_DEVICE, Flush(waves.wave_id))

    def _close_wave(self, *, is_broken: bool) -> None:
        on_answer, self._on_answer = self._on_answer, None
        assert on_answer is not None
        device = self._device
        duration_seconds = device.port.get_time() - self._start_time
        device_count, height, *_ = device.waves.measure_subtree()
        device.port.record(WaveEnd(self._kind, device_count, duration_seconds, self._is_flushed))
        self.is_tree_broken = is_broken
        # A wave outlasts its timeout without a flush if the process was paused.
        if self._is_flushed or duration_seconds > self._timeouts.get_timeout(self._kind):
            self._timeouts.back_off(self._kind)
        else:
            self._timeouts.add_duration(self._kind, duration_seconds)
            if self._kind == "census" and height:
                self.census_seconds = duration_seconds
                # A wave that waited for a dead link says little about the latency of a hop.
                self._hop_seconds = min(duration_seconds / (2 * height), 2 * self._hop_seconds)
                self._hop_seconds = max(self._hop_seconds, device.min_hop_seconds)
        if device.waves.sequence == 0:
            self._built_height = height
            on_answer(Answer())
        else:
            on_answer(device.responder.take_answer())
