"""Stacks the windows of devices into batches, as signatures and models see them."""

from collections.abc import Mapping

import numpy as np
from numpy.typing import NDArray

from meshfl.readings.coarse_readings import find_coarse_rows, repeat_readings
from meshfl.readings.series import Series, SeriesBatch

# Each batch follows its devices.
Batches = list[tuple[list[int], SeriesBatch]]


def build_batches(windows: Mapping[int, Series], step_seconds: int, time_zone: str) -> Batches:
    """Copy `windows` into one batch per time range, and repeat coarse readings."""
    batches = _group_windows(windows, step_seconds, time_zone)
    repeated = {
        devices[row]: repeat_readings(windows[devices[row]], step_seconds).series
        for devices, batch in batches
        for row in find_coarse_rows(batch.values)
    }
    return _group_windows({**windows, **repeated}, step_seconds, time_zone) if repeated else batches


def _group_windows(windows: Mapping[int, Series], step_seconds: int, time_zone: str) -> Batches:
    groups: dict[tuple[int, int], tuple[list[int], list[NDArray[np.float32]]]] = {}
    for device, (first_step, values) in windows.items():
        devices, rows = groups.setdefault((first_step, len(values)), ([], []))
        devices.append(device)
        rows.append(values)
    return [
        (devices, SeriesBatch(np.array(rows), first_step, step_seconds, time_zone))
        for (first_step, _), (devices, rows) in groups.items()
    ]
