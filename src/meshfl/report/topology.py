"""The mesh as an observer sees it: device names, links and known cuts."""

from collections.abc import Callable, Iterable, Sequence
from functools import cached_property

import numpy as np
from numpy.typing import NDArray

from meshfl.readings.components import label_components

Indexes = NDArray[np.integer]
Mask = NDArray[np.bool_]
# Takes the device indexes at the two ends of each link, and returns which links are cut.
CutPredicate = Callable[[Indexes, Indexes], Mask]


class ObservedTopology:
    """Relates device indexes to the rows of a fleet directory, and finds cut-off devices."""

    def __init__(self, device_ids: Sequence[str], links: Indexes) -> None:
        self._device_ids, self._links = device_ids, links
        # Device index of each row; -1 until a history names the device.
        self.row_indexes = np.full(len(device_ids), -1, np.int32)
        self.is_link_cut: CutPredicate | None = None

    @cached_property
    def _rows_by_id(self) -> dict[str, int]:
        return {device_id: row for row, device_id in enumerate(self._device_ids)}

    def name_devices(self, indexes: Sequence[int], device_ids: Sequence[str]) -> None:
        rows = np.array([self._rows_by_id.get(device_id, -1) for device_id in device_ids], int)
        self.row_indexes[rows[rows >= 0]] = np.array(indexes, int)[rows >= 0]

    def find_isolated_devices(self, is_running: Mask, node_devices: Iterable[Indexes]) -> Mask:
        """Return the running devices outside the largest component of the mesh.

        A device that no history has named yet relays as if it were running. A device that was
        enrolled later has no known links; it is isolated if most of its node's other devices are.
        """
        is_named = self.row_indexes >= 0
        is_row_running = ~is_named | is_running[self.row_indexes]
        sources, targets = self._links.T
        is_up = is_row_running[sources] & is_row_running[targets]
        if self.is_link_cut is not None:
            is_up &= ~self.is_link_cut(self.row_indexes[sources], self.row_indexes[targets])
        components = label_components(len(is_named), self._links, is_up)
        largest = np.bincount(components[is_row_running], minlength=1).argmax()
        is_isolated = np.zeros_like(is_running)
        is_isolated[self.row_indexes[is_named & is_row_running & (components != largest)]] = True
        is_enrolled = np.ones_like(is_running)
        is_enrolled[self.row_indexes[is_named]] = False
        for devices in node_devices if is_enrolled.any() else ():
            running = devices[is_running[devices]]
            others = running[~is_enrolled[running]]
            is_isolated[running[is_enrolled[running]]] = 2 * is_isolated[others].sum() > len(others)
        return is_isolated
