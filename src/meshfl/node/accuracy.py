"""Computes the scores that a node's devices report, outside the rounds."""

import asyncio
from datetime import UTC, datetime
from functools import partial

from meshfl.errors import CorruptStoreError, MeshflError
from meshfl.host.host import Host
from meshfl.learning.calendar import clear_calendar_caches
from meshfl.learning.live_accuracy import score_forecasts, select_readings
from meshfl.node.forecasting import Forecasting
from meshfl.node.heap import MAX_TRIMMED_DEVICE_COUNT
from meshfl.protocol.accuracy import Score
from meshfl.protocol.settings import FleetSettings
from meshfl.storage.store_writer import StoreWriter

POLL_SECONDS = 1.0
# Scoring takes at most this share of a node's time, in steps of one forecast.
MAX_TIME_SHARE = 0.05


class AccuracyMonitor:
    def __init__(self, host: Host, forecasting: Forecasting, writer: StoreWriter) -> None:
        self._host, self._forecasting, self._writer = host, forecasting, writer
        forecasting.accuracy_history.load_reports(writer.store)
        # By device index, the readings and the settings of its score.
        self._score_keys: dict[int, tuple[int, FleetSettings]] = {}

    async def run(self) -> None:
        health, panel = self._host.health, self._host.health.accuracy_panel
        while True:
            history = self._forecasting.accuracy_history
            if rows := history.add_report(health.newest_report, datetime.now(UTC)):
                self._writer.submit_batch(rows)
            if not panel.requests:
                await asyncio.sleep(POLL_SECONDS)
                continue
            index = next(iter(panel.requests))
            score = None
            try:
                score = await self._score_device(index)
            except CorruptStoreError:
                raise
            except (MeshflError, OSError):
                # The next request repeats a failed read.
                pass
            del panel.requests[index]
            panel.scores.pop(index, None)
            if score:
                panel.scores[index] = score

    async def _score_device(self, index: int) -> Score | None:
        """Equal readings keep their score. Scores of several models would reveal more of them."""
        host, forecasting = self._host, self._forecasting
        await asyncio.sleep(0)
        status = host.get_status(index) if index in host.specs else None
        # A request can be older than a change of the horizon or the model. The workload cannot
        # decode the device's former model, which `has_own_cluster` excludes.
        if status is None or status.served_model is None or not status.has_own_cluster:
            return None
        workload = forecasting.workload
        settings = workload.settings
        history = forecasting.buffer.build_repeated_window(index)
        if (readings := select_readings(history, settings.step_seconds)) is None:
            return None
        key = readings.compute_hash(), settings
        score = host.health.accuracy_panel.scores.get(index)
        if score and self._score_keys.get(index) == key:
            return score
        self._score_keys[index] = key
        replay_forecast = partial(workload.replay_forecast, index, model=status.served_model)
        stages = score_forecasts(readings, settings.horizon, replay_forecast)
        while index in host.specs:
            start_time = workload.get_busy_seconds()
            try:
                next(stages)
            except StopIteration as stop:
                result: Score | None = stop.value
                return result
            finally:
                if len(host.specs) <= MAX_TRIMMED_DEVICE_COUNT:
                    # The calendars of all origins would take 1.5 MB.
                    clear_calendar_caches()
                busy_seconds = workload.get_busy_seconds() - start_time
                await asyncio.sleep(busy_seconds * (1 / MAX_TIME_SHARE - 1))
        return None
