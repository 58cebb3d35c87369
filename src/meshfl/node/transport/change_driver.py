"""Runs the exchange of signed changes on an event loop, for either transport."""

import asyncio
import logging
import math
from collections.abc import Callable, Container, Hashable
from typing import Generic, Protocol, TypeVar

from meshfl.node.change_log import ChangeLog
from meshfl.node.config import parse_node_number
from meshfl.node.credentials import NodeCertificate
from meshfl.node.enrollment_store import Holder, build_holder
from meshfl.node.transport.enrollment_exchange import EnrollmentExchange

logger = logging.getLogger(__name__)


class PeerSession(Hashable, Protocol):
    @property
    def certificate(self) -> NodeCertificate: ...


SessionType = TypeVar("SessionType", bound=PeerSession)


def describe_conflict(subject: str) -> str:
    return (
        f"this node's signed changes conflict with those of {subject}; end that with "
        "`meshfl device publish --keep local` in the copy of the state directory that is right"
    )


def _get_holder(session: PeerSession) -> Holder:
    return build_holder(parse_node_number(session.certificate.name), session.certificate.devices)


class ChangeDriver(Generic[SessionType]):
    """Create it inside a running event loop."""

    def __init__(
        self,
        chain: ChangeLog,
        max_message_bytes: int,
        receive_change: Callable[[bytes], None],
        send_message: Callable[[SessionType, bytes], None],
    ) -> None:
        """`receive_change` verifies a change, and adds it to `chain`."""
        self.exchange = EnrollmentExchange[SessionType](
            chain.enrollments, max_message_bytes, _get_holder
        )
        self._chain, self._receive_change, self._send_message = chain, receive_change, send_message
        # By node name, the term of its conflict. An entry outlives the session that revealed it.
        self._conflict_terms: dict[str, int] = {}
        self._loop = asyncio.get_running_loop()
        self._timer: asyncio.Handle | None = None

    def list_conflicting_peers(self) -> list[str]:
        return [name for name, term in self._conflict_terms.items() if term == self._chain.term]

    def add_session(self, session: SessionType) -> None:
        self.exchange.add_peer(session)
        self.send_messages()

    def receive_message(self, session: SessionType, message: bytes) -> None:
        """On ProtocolError, close `session`."""
        self.schedule_messages()
        for signed_change in self.exchange.receive_message(session, message, self._loop.time()):
            self._receive_change(signed_change)
        if session in self.exchange.peers:
            self._update_conflict(session)
        self.send_messages()

    def reset_backoff(self, session: SessionType, change_count: int) -> None:
        if self.exchange.reset_backoff(session, self._loop.time(), change_count):
            self.schedule_messages()

    def schedule_messages(self, delay_seconds: float = 0.0) -> None:
        if self._timer:
            self._timer.cancel()
        if delay_seconds < math.inf:
            self._timer = self._loop.call_later(delay_seconds, self.send_messages)

    def send_messages(self, pushed_sessions: Container[SessionType] = ()) -> None:
        now = self._loop.time()
        for session, message in self.exchange.take_messages(now, pushed_sessions):
            self._send_message(session, message)
        self.schedule_messages(max(self.exchange.next_deadline - now, 0.0))

    def remove_session(self, session: SessionType) -> None:
        self.exchange.remove_peer(session)
        self.schedule_messages()

    def _update_conflict(self, session: SessionType) -> None:
        name, sequence = session.certificate.name, self.exchange.get_conflict(session)
        if self.exchange.has_same_chain(session):
            self._conflict_terms.pop(name, None)
        elif sequence is not None and name not in self.list_conflicting_peers():
            self._conflict_terms[name] = self._chain.term
            logger.error("from change %d on, %s", sequence, describe_conflict(name))
