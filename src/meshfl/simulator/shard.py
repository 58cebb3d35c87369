"""A set of nodes that one process runs, a time window at a time."""

import math
from collections.abc import Callable, Iterable

from meshfl.checker.capture import CaptureWriter
from meshfl.protocol.history import Entry
from meshfl.simulator.events import Envelope
from meshfl.simulator.node import SimulatedNode
from meshfl.simulator.outcome import NodeOutcome
from meshfl.simulator.plan import SimulationPlan


class Shard:
    def __init__(self, plan: SimulationPlan, node_numbers: Iterable[int]) -> None:
        # The earliest time at which one of the nodes has something to do.
        self.next_time = math.inf
        # Events for the nodes of other shards; the caller removes them.
        self.remote_envelopes: list[Envelope] = []
        self._entries: list[Entry] = []
        self._outbox: list[Envelope] = []
        directory = plan.options.capture_directory
        self._capture = CaptureWriter(directory, "simulation") if directory else None
        self.nodes = {
            number: SimulatedNode(
                number, plan.select_region(number), self._entries, self._outbox, self._capture
            )
            for number in node_numbers
        }

    def add_event(self, envelope: Envelope) -> None:
        if node := self.nodes.get(envelope[3]):
            node.add_event(envelope)
            self.next_time = min(self.next_time, envelope[0])
        else:
            self.remote_envelopes.append(envelope)

    def run_window(self, end_time: float, concurrent_task: Callable[[], None] | None) -> None:
        """`concurrent_task` runs before the entries of this window are available."""
        if concurrent_task:
            concurrent_task()
        next_time = math.inf
        for node in self.nodes.values():
            if node.next_time < end_time:
                node.run_until(end_time)
            if node.next_time < next_time:
                next_time = node.next_time
        self.next_time = next_time
        for envelope in self._outbox:
            self.add_event(envelope)
        self._outbox.clear()

    def take_entries(self) -> list[Entry]:
        entries = self._entries.copy()
        self._entries.clear()
        return entries

    def record_traffic(self, time: float) -> None:
        for node in self.nodes.values():
            node.record_traffic(time)

    def finish_run(self, time: float) -> dict[int, NodeOutcome]:
        return {number: node.finish_run(time) for number, node in self.nodes.items()}

    def close(self) -> None:
        if self._capture:
            self._capture.close()
