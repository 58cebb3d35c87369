"""The messages that wait for the devices of one host. Each device gets its own in order.

Depth-first delivery serves the device that last received a message. A wave then finishes one
subtree before the next, while its devices are in the CPU's cache. See journal/round-time.md.
"""

from collections import deque
from collections.abc import Container, Iterator, Set
from itertools import chain

from meshfl.protocol.frames import Envelope
from meshfl.protocol.mesh_messages import Beacon, DetourRequest, PathReply, PathRequest
from meshfl.protocol.messages import LinkDown, LinkUp
from meshfl.protocol.round_messages import (
    CommitNotice,
    HeadRequest,
    HeadTransfer,
    ModelRequest,
    ModelTransfer,
)

# Behind a wave, a repair would wait for all other devices of the host, and so would its subtree.
_REPAIR_TYPES = (
    *(LinkUp, LinkDown, Beacon, PathRequest, PathReply, DetourRequest),
    *(HeadRequest, HeadTransfer, ModelRequest, ModelTransfer),
)


class MessageQueue:
    def __init__(self) -> None:
        # Producers append to this deque directly, which saves a Python call per message.
        self.inbox: deque[Envelope] = deque()
        # By target, messages that are older than those of `inbox`, and their total number.
        self._mailboxes: dict[int, list[Envelope]] = {}
        self._mailbox_message_count = 0
        # One target per message that entered a mailbox, which may have been emptied since.
        self._priority_queue: deque[int] = deque()
        self._repairs: list[int] = []
        self._notices: list[int] = []
        self._stack: list[int] = []
        self._stacks_by_type: dict[type, list[int]] = dict.fromkeys(_REPAIR_TYPES, self._repairs)
        self._stacks_by_type[CommitNotice] = self._notices
        # The next messages. Their targets have no mailbox.
        self._selected: deque[Envelope] = deque()

    def __len__(self) -> int:
        return len(self.inbox) + self._mailbox_message_count + len(self._selected)

    @property
    def has_deferred_messages(self) -> bool:
        return bool(self._mailboxes or self._selected)

    def take_in_arrival_order(self) -> Iterator[Envelope]:
        """Yield the deferred messages, then all others, including those that are sent meanwhile."""
        if self._mailboxes:
            self._selected = deque(chain(*self._mailboxes.values(), self._selected))
            self._mailboxes, self._mailbox_message_count = {}, 0
        for queue in (self._selected, self.inbox):
            while queue:
                yield queue.popleft()

    def take_depth_first(
        self, priority_targets: Container[int], *, is_priority_only: bool
    ) -> Iterator[Envelope]:
        """Yield messages until none is left, including those that are sent meanwhile.

        Those to `priority_targets` go first, then repairs, and then commit notices, which would
        otherwise wait for the next round. With `is_priority_only`, all but the first kind stay
        queued.
        """
        inbox, mailboxes, selected = self.inbox, self._mailboxes, self._selected
        priority_queue, notices, stack = self._priority_queue, self._notices, self._stack
        repairs, stacks_by_type = self._repairs, self._stacks_by_type
        while True:
            while selected:
                yield selected.popleft()
            self._mailbox_message_count += len(inbox)
            while inbox:
                _, target, message = envelope = inbox.popleft()
                if target in mailboxes:
                    mailboxes[target].append(envelope)
                else:
                    mailboxes[target] = [envelope]
                if target in priority_targets:
                    priority_queue.append(target)
                else:
                    stacks_by_type.get(type(message), stack).append(target)
            if priority_queue:
                selected += mailboxes.pop(priority_queue.popleft(), ())
            elif (targets := repairs or notices or stack) and not is_priority_only:
                selected += mailboxes.pop(targets.pop(), ())
            else:
                return
            self._mailbox_message_count -= len(selected)

    def discard_messages(self, targets: Set[int]) -> None:
        for target in self._mailboxes.keys() & targets:
            self._mailbox_message_count -= len(self._mailboxes.pop(target))
        for queue in (self.inbox, self._selected):
            kept = [envelope for envelope in queue if envelope[1] not in targets]
            queue.clear()
            queue.extend(kept)
