"""One node's part in the operator's search for enrollment bodies.

The search floods the sessions once. Each node passes the bodies that it has, and those that it
receives, to the peer from which the search first came, and passes each at most once. A node takes
part in one search at a time: that with the highest number, until its time has run out.
"""

from collections import deque
from collections.abc import Hashable, Iterable

from pyroaring import BitMap

from meshfl.node.changes import skip_verification
from meshfl.node.enrollment_store import EnrollmentStore
from meshfl.node.enrollments import open_body
from meshfl.node.transport.change_messages import PART_OVERHEAD_BYTES
from meshfl.protocol.index_gaps import decode_set

# With this many bodies in its queue, a node delays its receipts.
MAX_QUEUED_COUNT = 256


class EnrollmentSearch:
    def __init__(
        self,
        store: EnrollmentStore,
        number: int,
        query: bytes,
        end_time: float,
        source: Hashable | None,
    ) -> None:
        """`query` is from encode_set. `source` is None on the operator's gateway."""
        self.number, self.query, self.end_time, self.source = number, query, end_time, source
        # The number of bodies that `remove_bodies` has removed.
        self.removed_count = 0
        self._store = store
        self._unseen = BitMap(decode_set(query))
        self._own_indexes = self._unseen & store.indexes
        self._unseen -= self._own_indexes
        self._queue: deque[bytes] = deque()

    @property
    def is_full(self) -> bool:
        return len(self._queue) >= MAX_QUEUED_COUNT

    @property
    def is_complete(self) -> bool:
        return not self._unseen

    def add_bodies(self, signed_bodies: Iterable[bytes]) -> None:
        """Only the operator verifies them. One of another branch must not hide the right one."""
        for signed_body in signed_bodies:
            body = open_body(signed_body, skip_verification)
            is_ahead = body.sequence >= self._store.chain.change_count
            if is_ahead or self._store.is_on_chain(body):
                index = body.spec.index
                if 0 <= index < 1 << 32 and index in self._unseen:
                    self._unseen.remove(index)
                    self._queue.append(signed_body)

    def list_bodies(self, max_bytes: int) -> list[bytes]:
        """Return the first bodies of the queue."""
        while self._own_indexes and not self.is_full:
            self._own_indexes.remove(index := self._own_indexes.min())
            if index in self._store.indexes:
                self._queue.append(self._store.read_body(index))
        bodies = []
        for signed_body in self._queue:
            if (max_bytes := max_bytes - len(signed_body) - PART_OVERHEAD_BYTES) < 0:
                break
            bodies.append(signed_body)
        return bodies

    def remove_bodies(self, count: int) -> None:
        for _ in range(min(count, len(self._queue))):
            self._queue.popleft()
            self.removed_count += 1
