"""Groups equal history events of different devices into one entry."""

from collections.abc import Callable

from meshfl.protocol.history import Event

RecordCallback = Callable[[list[int], Event], None]


class Recorder:
    def __init__(self, callback: RecordCallback | None) -> None:
        self._callback = callback
        self._entries: list[tuple[list[int], Event]] = []
        # Positions in _entries of each event's and each device's newest entry.
        self._event_positions: dict[Event, int] = {}
        self._device_positions: dict[int, int] = {}

    def add_event(self, index: int, event: Event) -> None:
        if self._callback is None:
            return
        position = self._event_positions.get(event, -1)
        # Joining an entry before the device's newest would reorder its events.
        if position <= self._device_positions.get(index, -1):
            position = self._event_positions[event] = len(self._entries)
            self._entries.append(([], event))
        self._entries[position][0].append(index)
        self._device_positions[index] = position

    def write_entry(self, devices: list[int], event: Event) -> None:
        """Record `event` at once, after all earlier events."""
        if self._callback is not None:
            self.flush_entries()
            self._callback(devices, event)

    def flush_entries(self) -> None:
        if self._entries and self._callback is not None:
            entries, self._entries = self._entries, []
            self._event_positions, self._device_positions = {}, {}
            for devices, event in entries:
                self._callback(sorted(devices), event)
