"""The messages that wait for the devices of one host. Each device gets its own in order."""

from collections import deque
from collections.abc import Iterator, Set
from operator import itemgetter

from meshfl.protocol.frames import Envelope

_get_target = itemgetter(1)


class MessageQueue:
    def __init__(self) -> None:
        # Producers append to this deque directly, which saves a Python call per message.
        self.inbox: deque[Envelope] = deque()
        # Messages that others have overtaken. All are older than those of `inbox`.
        self._deferred: deque[Envelope] = deque()

    def __len__(self) -> int:
        return len(self.inbox) + len(self._deferred)

    @property
    def can_change_priorities(self) -> bool:
        """A device with a deferred message must not become a priority target."""
        return not self._deferred

    def take_messages(
        self, priority_targets: Set[int], *, is_priority_only: bool = False
    ) -> Iterator[Envelope]:
        """Yield messages until none is left, including those that are sent meanwhile.

        Those to `priority_targets` go first. If it is empty, the order is that of arrival.
        With `is_priority_only`, the messages to other targets stay queued.
        """
        inbox, deferred = self.inbox, self._deferred
        if not priority_targets:
            for queue in (deferred, inbox):
                while queue:
                    yield queue.popleft()
        while True:
            while inbox:
                envelope = inbox.popleft()
                if envelope[1] in priority_targets:
                    yield envelope
                else:
                    deferred.append(envelope)
            if is_priority_only or not deferred:
                return
            yield deferred.popleft()

    def discard_messages(self, targets: Set[int]) -> None:
        for queue in (self.inbox, self._deferred):
            if targets.isdisjoint(map(_get_target, queue)):
                continue
            kept = [envelope for envelope in queue if envelope[1] not in targets]
            queue.clear()
            queue.extend(kept)
