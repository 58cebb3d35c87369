"""Groups equal history events of different devices into one entry."""

from collections.abc import Callable

from meshfl.protocol.history import Event

RecordCallback = Callable[[list[int], Event], None]


class Recorder:
    def __init__(self, callback: RecordCallback | None) -> None:
        self._callback = callback
        # Each device's index with its event, in order. Ports append directly, which saves a call.
        self.events: list[tuple[int, Event]] = []

    def add_event(self, index: int, event: Event) -> None:
        self.events.append((index, event))

    def write_entry(self, devices: list[int], event: Event) -> None:
        """Record `event` at once, after all earlier events."""
        if self._callback is not None:
            self.flush_entries()
            self._callback(devices, event)

    def flush_entries(self) -> None:
        if self.events:
            events, self.events = self.events, []
            if self._callback is not None:
                for devices, event in _group_events(events):
                    self._callback(sorted(devices), event)


def _group_events(events: list[tuple[int, Event]]) -> list[tuple[list[int], Event]]:
    entries: list[tuple[list[int], Event]] = []
    # Positions in `entries` of each event's and each device's newest entry.
    event_positions: dict[Event, int] = {}
    device_positions: dict[int, int] = {}
    for index, event in events:
        position = event_positions.get(event, -1)
        # Joining an entry before the device's newest would reorder its events.
        if position <= device_positions.get(index, -1):
            position = event_positions[event] = len(entries)
            entries.append(([], event))
        entries[position][0].append(index)
        device_positions[index] = position
    return entries
