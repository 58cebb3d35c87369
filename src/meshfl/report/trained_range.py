"""Keeps the readings that any node could train on out of the held-out range."""

from collections.abc import Iterable
from pathlib import Path

from msgspec.structs import replace

from meshfl.checker.files import decode_entry
from meshfl.protocol.history import VisibleRange
from meshfl.protocol.settings import FleetSettings
from meshfl.readings.fleet import Fleet


class TrainedRange:
    def __init__(self) -> None:
        # The highest revealed_step_count of each train_fraction.
        self._revealed_counts: dict[float, int] = {}

    def add_range(self, event: VisibleRange) -> None:
        known_count = self._revealed_counts.get(event.train_fraction, 0)
        self._revealed_counts[event.train_fraction] = max(known_count, event.revealed_step_count)

    def add_histories(self, paths: Iterable[Path]) -> None:
        """Add the ranges of earlier runs, without decoding their other entries."""
        tag = f'"{VisibleRange.__struct_config__.tag}"'.encode()
        for path in paths:
            with path.open("rb") as file:
                for entry in (decode_entry(line) for line in file if tag in line):
                    if entry and isinstance(entry.event, VisibleRange):
                        self.add_range(entry.event)

    def override_settings(self, settings: FleetSettings, fleet: Fleet) -> FleetSettings:
        """Raise `train_fraction` to cover all ranges; to 1 if less than a horizon remains."""
        if settings.train_fraction == 1:
            return settings
        ranges = {settings.train_fraction: 0} | self._revealed_counts
        step_count = max(fleet.get_train_step_count(key) + count for key, count in ranges.items())
        has_held_out_range = step_count + settings.horizon <= fleet.step_count
        train_fraction = step_count / fleet.step_count if has_held_out_range else 1.0
        return replace(settings, train_fraction=train_fraction)
