"""The host's side of protocol.effects.Port: queues a device's effects."""

import heapq
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field

from meshfl.host.group_commit import GroupCommit
from meshfl.host.jobs import Callback, JobQueue
from meshfl.host.recorder import Recorder
from meshfl.host.router import ENVELOPE_BYTES, Router, Routes
from meshfl.protocol.effects import DurableState, Job
from meshfl.protocol.frames import encode_message
from meshfl.protocol.history import Event
from meshfl.protocol.messages import Message


@dataclass(slots=True)
class HostQueues:
    """What the devices of a host share."""

    router: Router
    storage: GroupCommit
    jobs: JobQueue
    recorder: Recorder
    now: float = 0.0
    # A heap by due time, then by order of creation.
    timers: list[tuple[float, int, "DevicePort", Callable[[], None]]] = field(default_factory=list)
    timer_count: int = 0
    message_count: int = 0
    byte_count: int = 0


class DevicePort:
    """Belongs to one boot of one device."""

    __slots__ = ("_queues", "_routes", "index", "sent_bytes")

    def __init__(self, index: int, routes: Routes, queues: HostQueues, sent_bytes: int) -> None:
        self.index = index
        self.sent_bytes = sent_bytes
        self._routes = routes
        self._queues = queues

    def get_time(self) -> float:
        return self._queues.now

    def send(self, target: int, message: Message) -> None:
        self.multicast((target,), message)

    def multicast(self, targets: Iterable[int], message: Message) -> None:
        queues, routes, source = self._queues, self._routes, self.index
        router = queues.router
        is_direct = router.link_model is None and router.capture is None
        encoded = encode_message(message)
        count = 0
        for target in targets:
            if target in routes:
                count += 1
                if is_direct:
                    routes[target].append((source, target, message))
                else:
                    router.send_observed(routes, (source, target, message), encoded, queues.now)
        byte_count = count * (len(encoded) + ENVELOPE_BYTES)
        self.sent_bytes += byte_count
        queues.byte_count += byte_count
        queues.message_count += count

    def call_later(self, delay_seconds: float, callback: Callable[[], None]) -> None:
        queues = self._queues
        queues.timer_count += 1
        timer = (queues.now + delay_seconds, queues.timer_count, self, callback)
        heapq.heappush(queues.timers, timer)

    def persist(self, state: DurableState) -> None:
        self._queues.storage.queue_state(self.index, state)

    def is_storage_failing(self) -> bool:
        return self._queues.storage.retry_time is not None

    def compute(self, job: Job, callback: Callback, operand: bytes = b"") -> None:
        self._queues.jobs.add_job(self.index, job, callback, operand)

    def record(self, event: Event) -> None:
        self._queues.recorder.add_event(self.index, event)
