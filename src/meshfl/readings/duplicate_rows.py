"""Keeps the last row of each timestamp of a reading file, also across the chunks of its pass.

The pass keeps no rows, so it only notes the steps to which a chunk returns (see averaging.py).
Their rows are read again here.
"""

from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping

import numpy as np
from numpy.typing import NDArray

from meshfl.readings.averaging import RowBuffer, StepAverager

# Bounds the memory of one further pass to about 250 MB.
MAX_ROWS_PER_PASS = 4_000_000

# Ascending steps, by device_id.
DeviceSteps = dict[str, NDArray[np.int64]]
# The device_id, Unix microseconds and loads.
DeviceRows = tuple[str, NDArray[np.int64], NDArray[np.float64]]


def rebuild_revisited_steps(
    averagers: Mapping[str, StepAverager], read_rows: Callable[[DeviceSteps], Iterable[DeviceRows]]
) -> None:
    """`read_rows` yields at least the added rows of the given steps, in the file's order."""
    end_steps = {a: a.get_end_step() for a in averagers.values() if len(a.revisited_steps)}
    _rebuild_steps(averagers, read_rows)
    for averager, previous_end_step in end_steps.items():
        # After a withdrawal of the last step, the cadence needs the timestamps of the two before.
        if (end_step := averager.get_end_step()) < previous_end_step:
            averager.revisited_steps = np.arange(end_step - 2, end_step)
    _rebuild_steps(averagers, read_rows)


def _rebuild_steps(
    averagers: Mapping[str, StepAverager], read_rows: Callable[[DeviceSteps], Iterable[DeviceRows]]
) -> None:
    for steps in _split_passes(averagers):
        buffers: dict[str, RowBuffer] = defaultdict(RowBuffer)
        for device_id, timestamps_us, loads in read_rows(steps):
            rows = np.isin(timestamps_us // averagers[device_id].step_us, steps[device_id])
            buffers[device_id].add_last_rows(timestamps_us[rows], loads[rows])
        for device_id, device_steps in steps.items():
            averagers[device_id].remove_steps(device_steps)
            averagers[device_id].add_readings(*buffers[device_id].get_rows())


def _split_passes(averagers: Mapping[str, StepAverager]) -> Iterator[DeviceSteps]:
    selection: DeviceSteps = {}
    row_count = 0
    for device_id, averager in averagers.items():
        steps = averager.revisited_steps
        while len(steps):
            totals = row_count + averager.get_counts(steps).cumsum()
            stop = min(int(totals.searchsorted(MAX_ROWS_PER_PASS)) + 1, len(steps))
            selection[device_id], steps = steps[:stop], steps[stop:]
            if (row_count := int(totals[stop - 1])) >= MAX_ROWS_PER_PASS:
                yield selection
                selection, row_count = {}, 0
    if selection:
        yield selection
