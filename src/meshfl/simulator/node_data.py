"""The readings behind a simulated node. They survive its restarts and disk replacements."""

from collections.abc import Callable, Mapping
from pathlib import Path
from typing import Protocol

from meshfl.faults.replay import Replay
from meshfl.learning.workload import ForecastWorkload
from meshfl.protocol.records import Epoch
from meshfl.protocol.settings import FleetSettings
from meshfl.protocol.workload import Workload
from meshfl.readings.buffer import load_buffer


class NodeData(Protocol):
    @property
    def workload(self) -> Workload: ...

    def reveal_readings(self, newest_epoch: Epoch) -> None: ...

    def transfer_readings(self, retired_index: int, new_index: int) -> None: ...


# Takes the identifier of each of a node's device indexes.
NodeDataFactory = Callable[[Mapping[int, str]], NodeData]


class FleetData:
    """Implements NodeData with the readings of a fleet directory and the real models."""

    def __init__(
        self,
        fleet_path: Path,
        settings: FleetSettings,
        replay_steps: int,
        device_ids: Mapping[int, str],
    ) -> None:
        self._device_ids = dict(device_ids)
        self._buffer = load_buffer(
            fleet_path,
            device_ids,
            train_fraction=settings.train_fraction,
            step_seconds=settings.step_seconds,
            time_zone=settings.time_zone,
        )
        self._replay = Replay(self._buffer.reveal_steps, replay_steps)
        self.workload = ForecastWorkload(settings, self._buffer)

    def reveal_readings(self, newest_epoch: Epoch) -> None:
        self._replay.advance(newest_epoch)

    def transfer_readings(self, retired_index: int, new_index: int) -> None:
        self._device_ids[new_index] = self._device_ids[retired_index]
        self._buffer.add_device(new_index, self._device_ids[new_index])
