"""The live readings of one node's devices, keyed by device index.

Each device has its own window: at most MAX_WINDOW_STEPS steps that end at its newest visible
reading. A window depends on no other device's readings. docs/own-data.md states how late,
duplicate, conflicting and future readings are treated.
"""

import os
from collections.abc import Iterable, Iterator, Mapping
from pathlib import Path

import numpy as np
from numpy.typing import ArrayLike, NDArray

from meshfl.errors import InputError
from meshfl.readings.posted import (
    MAX_WINDOW_STEPS,
    PostedReadings,
    ReadingConflictError,
)
from meshfl.readings.series import (
    DAY_SECONDS,
    EMPTY_SERIES,
    MAX_LOAD_KW,
    MAX_TIMESTAMP,
    Series,
    SeriesBatch,
)
from meshfl.readings.sources import (
    FileSource,
    FileVersion,
    ReadingSource,
    count_train_steps,
    find_step_range,
    open_source,
)
from meshfl.readings.time_zones import format_timestamp, load_zone

__all__ = ["MAX_WINDOW_STEPS", "ReadingBuffer", "ReadingConflictError", "load_buffer"]

MAX_CLOCK_SKEW_SECONDS = 3600
# The window of a device without readings: one gap, so that no batch has zero columns.
_EMPTY_WINDOW = EMPTY_SERIES.copy_range(0, 1)


class ReadingBuffer:
    def __init__(
        self,
        source: ReadingSource,
        devices: Mapping[int, str],
        *,
        train_fraction: float,
        step_seconds: int,
        time_zone: str,
    ) -> None:
        self.step_seconds = step_seconds
        self.time_zone = time_zone
        self._zone = load_zone(time_zone)
        self._source = source
        self._device_ids = dict(devices)
        # Steps of the source from this one on are held out.
        self._visible_end = MAX_TIMESTAMP // step_seconds
        if train_fraction < 1:
            steps = find_step_range(source, step_seconds)
            self._visible_end = steps.start + count_train_steps(len(steps), train_fraction)
        self._histories: dict[int, Series] = {}
        self._file_versions: dict[str, FileVersion] = {}
        self._posted: dict[int, PostedReadings] = {}
        # Cached windows of the devices in `_posted`.
        self._merged_windows: dict[int, Series] = {}
        # Steps that each device has gained since take_changed_devices last returned it.
        self._gained_steps: dict[int, int] = {}
        self._changed_devices: set[int] = set()

    def get_batches(self, devices: Iterable[int]) -> Iterator[tuple[list[int], SeriesBatch]]:
        """Yield `devices` grouped by time range. Each batch is a copy that the caller owns."""
        devices = list(devices)
        self.load_histories(devices)
        groups: dict[tuple[int, int], tuple[list[int], list[NDArray[np.float32]]]] = {}
        for device in devices:
            first_step, values = self._get_window(device)
            members, rows = groups.setdefault((first_step, len(values)), ([], []))
            members.append(device)
            rows.append(values)
        for (first_step, _), (members, rows) in groups.items():
            yield (
                members,
                SeriesBatch(np.array(rows), first_step, self.step_seconds, self.time_zone),
            )

    def load_histories(self, devices: Iterable[int]) -> None:
        """Read or expand the histories of those of `devices` that are not in memory yet."""
        missing = [device for device in devices if device not in self._histories]
        if missing:
            device_ids = [self._device_ids[device] for device in missing]
            self._find_changed_files(device_ids)
            histories = self._source.load_series(device_ids, self.step_seconds)
            for device in reversed(missing):
                self._histories[device] = self._trim_history(histories.pop())

    def read_changed_files(self) -> dict[str, Series]:
        """Return, by device_id, the histories whose files changed since they were last read.

        This call blocks. It may run in another thread; pass its result to replace_histories.
        """
        device_ids = self._find_changed_files(list(self._device_ids.values()))
        histories = self._source.load_series(device_ids, self.step_seconds) if device_ids else []
        return dict(zip(device_ids, histories, strict=True))

    def replace_histories(self, histories: Mapping[str, Series]) -> None:
        for device, old in self._histories.items() if histories else ():
            if (new := histories.get(self._device_ids[device])) is not None:
                self._histories[device] = self._trim_history(new)
                self._merged_windows.pop(device, None)
                gain = _count_readings(new.clip_range(old.end_step, self._visible_end))
                self._record_gain(device, _count_readings(old), gain)

    def check_readings(
        self, device: int, timestamps: ArrayLike, loads: ArrayLike, now: float | None = None
    ) -> None:
        """Raise InputError or ReadingConflictError if the readings must be refused.

        `now` is the node's Unix time; None skips the test for future timestamps.
        """
        seconds, values = _convert_readings(timestamps, loads)
        if now is not None and len(seconds) and seconds.max() > self._get_time_limit(device, now):
            raise InputError(
                f"timestamp {format_timestamp(seconds.max())} is in the future: the node's "
                f"clock reads {format_timestamp(int(now))}; check the sender's clock and offset"
            )
        posted = self._posted.get(device) or PostedReadings(self.step_seconds)
        if len(conflicts := posted.merge_readings(seconds, values)[2]):
            # The message omits the stored load, because no request may read a reading back.
            raise ReadingConflictError(
                f"timestamp {format_timestamp(conflicts[0])} already has a different load_kw; "
                "a reading cannot be changed"
            )

    def add_readings(self, device: int, timestamps: ArrayLike, loads: ArrayLike) -> None:
        """Add readings at Unix seconds. A timestamp keeps its first load; a NaN load is a gap."""
        seconds, values = _convert_readings(timestamps, loads)
        if not len(seconds):
            return
        self.load_histories([device])
        window = self._get_window(device)
        known_steps = np.flatnonzero(~np.isnan(window.values)) + window.first_step
        steps = np.unique(seconds.astype(np.int64) // self.step_seconds)
        self._posted.setdefault(device, PostedReadings(self.step_seconds)).add_readings(
            seconds, values
        )
        self._merged_windows.pop(device, None)
        self._record_gain(device, len(known_steps), int((~np.isin(steps, known_steps)).sum()))

    def add_device(self, index: int, device_id: str) -> None:
        """Add a device. If `index` had another identifier, its readings are dropped."""
        if self._device_ids.get(index) != device_id:
            self.remove_device(index)
            self._device_ids[index] = device_id

    def remove_device(self, index: int) -> None:
        self._device_ids.pop(index, None)
        self._histories.pop(index, None)
        self._posted.pop(index, None)
        self._merged_windows.pop(index, None)
        self._gained_steps.pop(index, None)
        self._changed_devices.discard(index)

    def reveal_steps(self, step_count: int) -> None:
        """Make the next `step_count` held-out steps visible to every device."""
        self.load_histories(self._device_ids)
        start = self._visible_end
        self._visible_end += step_count
        for device, history in self._histories.items():
            if gain := _count_readings(history.clip_range(start, self._visible_end)):
                self._merged_windows.pop(device, None)
                self._record_gain(device, _count_readings(history.clip_range(0, start)), gain)

    def take_changed_devices(self) -> list[int]:
        """Return, once, the devices that gained a day of readings or just reached two days."""
        changed = sorted(self._changed_devices)
        self._changed_devices.clear()
        for device in changed:
            del self._gained_steps[device]
        return changed

    def _find_changed_files(self, device_ids: list[str]) -> list[str]:
        """Return those of `device_ids` whose file exists and changed since the previous call."""
        if not isinstance(self._source, FileSource):
            return []
        versions = zip(device_ids, self._source.read_file_versions(device_ids), strict=True)
        changed = {
            name: new for name, new in versions if new and new != self._file_versions.get(name)
        }
        self._file_versions.update(changed)
        return list(changed)

    def _record_gain(self, device: int, previous_count: int, gain: int) -> None:
        day_steps = DAY_SECONDS // self.step_seconds
        total_gain = self._gained_steps[device] = self._gained_steps.get(device, 0) + gain
        if total_gain >= day_steps or previous_count < 2 * day_steps <= previous_count + gain:
            self._changed_devices.add(device)

    def _get_window(self, device: int) -> Series:
        if device in self._merged_windows:
            return self._merged_windows[device]
        history = self._histories[device]
        end_step = min(history.end_step, self._visible_end)
        window = history.clip_range(end_step - MAX_WINDOW_STEPS, end_step)
        if device in self._posted:
            window = self._posted[device].build_window(window, self._zone)
            self._merged_windows[device] = window
        return window if len(window.values) else _EMPTY_WINDOW

    def _trim_history(self, history: Series) -> Series:
        """Drop what precedes the window. Start on a day boundary, so that devices share ranges."""
        day_start = history.first_step - history.first_step % (DAY_SECONDS // self.step_seconds)
        first_step = max(day_start, min(history.end_step, self._visible_end) - MAX_WINDOW_STEPS)
        if first_step == history.first_step:
            return history
        return history.copy_range(first_step, history.end_step)

    def _get_time_limit(self, device: int, now: float) -> float:
        self.load_histories([device])
        limit = now + MAX_CLOCK_SKEW_SECONDS
        last_timestamp = (self._histories[device].end_step - 1) * self.step_seconds
        # A history that ends in the future shows that the clock does not apply to this data.
        return last_timestamp + 7 * DAY_SECONDS if last_timestamp > limit else limit


def load_buffer(
    fleet_path: str | os.PathLike[str],
    devices: Mapping[int, str],
    *,
    train_fraction: float,
    step_seconds: int,
    time_zone: str,
) -> ReadingBuffer:
    """Open the readings of `devices`, which maps device indexes to identifiers.

    Files are read now, so that their errors surface at startup. A recipe is expanded on demand.
    """
    source = open_source(Path(fleet_path))
    buffer = ReadingBuffer(
        source,
        devices,
        train_fraction=train_fraction,
        step_seconds=step_seconds,
        time_zone=time_zone,
    )
    if isinstance(source, FileSource):
        buffer.load_histories(devices)
    return buffer


def _count_readings(series: Series) -> int:
    return len(series.values) - int(np.count_nonzero(np.isnan(series.values)))


def _convert_readings(
    timestamps: ArrayLike, loads: ArrayLike
) -> tuple[NDArray[np.float64], NDArray[np.float32]]:
    seconds, values = np.asarray(timestamps, np.float64), np.asarray(loads, np.float64)
    if seconds.ndim != 1 or seconds.shape != values.shape:
        raise InputError(f"got {seconds.size} timestamps for {values.size} loads")
    if not ((seconds >= 0) & (seconds < MAX_TIMESTAMP)).all():
        raise InputError("every timestamp must lie in the years 1970 to 2099")
    if (np.abs(values) > MAX_LOAD_KW).any():
        raise InputError(f"load_kw must be finite, with a magnitude below {MAX_LOAD_KW:.1e}")
    is_present = ~np.isnan(values)
    return seconds[is_present], values[is_present].astype(np.float32)
