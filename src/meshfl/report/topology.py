"""The mesh as an observer sees it: device names, links and known cuts."""

from collections.abc import Callable, Iterable, Sequence

import numpy as np
from numpy.typing import NDArray

from meshfl.readings.components import label_components

Indexes = NDArray[np.integer]
Mask = NDArray[np.bool_]
# Takes the device indexes at the two ends of each link, and returns which links are cut.
CutPredicate = Callable[[Indexes, Indexes], Mask]
# A device that is cut off can still serve the versions of this many epochs that were in progress.
MAX_PENDING_EPOCH_COUNT = 2


class ObservedTopology:
    """Relates device indexes to the rows of a fleet directory, and finds cut-off devices."""

    def __init__(self, device_ids: Sequence[str], links: Indexes) -> None:
        self._device_ids, self._links = device_ids, links
        self._row_indexes = np.full(len(device_ids), -1, np.int32)
        # The devices that were named since the last use of `row_indexes`. One lookup of all nodes'
        # identifiers takes a quarter of the time of a dictionary.
        self._new_indexes: list[int] = []
        self._new_ids: list[str] = []
        self.is_link_cut: CutPredicate | None = None
        # For each isolated device, the newest epoch at the time when it became isolated.
        self._isolation_epochs: dict[int, int] = {}
        self._devices_with_unknown_links: list[int] = []

    @property
    def row_indexes(self) -> NDArray[np.int32]:
        """The device index of each row; -1 until a history names the device."""
        if self._new_ids:
            from meshfl.readings.topology import find_identifiers

            rows = find_identifiers(self._new_ids, self._device_ids)
            self._row_indexes[rows[rows >= 0]] = np.array(self._new_indexes)[rows >= 0]
            self._new_indexes, self._new_ids = [], []
        return self._row_indexes

    def name_devices(self, indexes: Sequence[int], device_ids: Sequence[str]) -> None:
        self._new_indexes += indexes
        self._new_ids += device_ids

    def detect_unknown_links(self, isolated_devices: Indexes, served_version: int) -> list[int]:
        """Return the devices that must have got `served_version` over a link that was added later.

        They no longer count as isolated. A run with injected cuts has only the initial links.
        """
        if self.is_link_cut is not None:
            return []
        linked = [
            device
            for device in isolated_devices.tolist()
            if served_version > self._isolation_epochs[device] + MAX_PENDING_EPOCH_COUNT
        ]
        self._devices_with_unknown_links += linked
        return linked

    def find_isolated_devices(
        self, is_running: Mask, node_devices: Iterable[Indexes], epoch: int
    ) -> Mask:
        """Return the running devices outside the largest component of the mesh.

        A device that no history has named yet relays as if it were running. A device that was
        enrolled later has no known links; it is isolated if most of its node's other devices are.
        """
        is_named = self.row_indexes >= 0
        # An identifier that was enrolled again has a row, but not that row's links.
        is_initial = is_named & (self.row_indexes < len(is_named))
        is_row_running = ~is_named | (is_initial & is_running[self.row_indexes])
        sources, targets = self._links.T
        is_up = is_row_running[sources] & is_row_running[targets]
        if self.is_link_cut is not None:
            is_up &= ~self.is_link_cut(self.row_indexes[sources], self.row_indexes[targets])
        components = label_components(len(is_named), self._links, is_up)
        largest = np.bincount(components[is_row_running], minlength=1).argmax()
        is_isolated = np.zeros_like(is_running)
        is_isolated[self.row_indexes[is_named & is_row_running & (components != largest)]] = True
        is_enrolled = np.ones_like(is_running)
        is_enrolled[self.row_indexes[is_initial]] = False
        for devices in node_devices if is_enrolled.any() else ():
            running = devices[is_running[devices]]
            others = running[~is_enrolled[running]]
            is_isolated[running[is_enrolled[running]]] = 2 * is_isolated[others].sum() > len(others)
        is_isolated[self._devices_with_unknown_links] = False
        self._isolation_epochs = {
            device: self._isolation_epochs.get(device, epoch)
            for device in np.flatnonzero(is_isolated).tolist()
        }
        return is_isolated
