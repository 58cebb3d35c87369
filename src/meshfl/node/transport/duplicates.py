"""Finds two running copies of one node, which could give both sides of a cut a quorum.

A node that has two sessions with one peer sends a challenge on both. The transports open a second
one if the first comes from an unexpected host. Answers from two different boots prove that both ran
at once. The copy that answers at the configured address is the node. The other one is refused, and
exchanges nothing with any peer until it is restarted.

The node of a replacement is never refused for the earlier key, which a neighbor dials until it has
downloaded the revocation.

If a copy has met a fork, either may be part of the quorum that continues, so neither is refused.
"""

import asyncio
import logging
import math
import secrets
import time
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass, field
from typing import Generic, Protocol, TypeVar

from msgspec import MsgspecError, msgpack

from meshfl.errors import ProtocolError
from meshfl.node.credentials import NodeCertificate
from meshfl.protocol.wire import WireStruct

# Other nodes report a duplicate for four default rounds, so that the fleet's health has it.
REPORT_SECONDS = 3600.0
# A challenge that lacks an answer is repeated at most this often.
RETRY_SECONDS = 2.0

logger = logging.getLogger(__name__)


class Challenge(WireStruct, frozen=True, tag=1):
    """Asks a peer for its boot identifier, to detect a second running copy."""

    nonce: int


class Response(WireStruct, frozen=True, tag=2):
    """The sender's boot identifier, in answer to a Challenge."""

    nonce: int
    boot_id: int
    # None unless this boot has met a fork.
    is_halted: bool | None


class Verdict(WireStruct, frozen=True, tag=3):
    """The receiver has a running copy."""

    refused_boot_id: int | None


class PeerSession(Protocol):
    @property
    def certificate(self) -> NodeCertificate: ...

    @property
    def dialed_name(self) -> str | None: ...

    def get_remote_host(self) -> str: ...


SessionT = TypeVar("SessionT", bound=PeerSession)
_DECODER = msgpack.Decoder(Challenge | Response | Verdict)


@dataclass
class Comparison(Generic[SessionT]):
    sessions: tuple[SessionT, ...]
    nonce: int
    start_time: float
    responses: dict[SessionT, Response] = field(default_factory=dict)
    # The IP address that each response came from.
    hosts: dict[SessionT, str] = field(default_factory=dict)


class DuplicateDetector(Generic[SessionT]):
    def __init__(
        self,
        send_payload: Callable[[SessionT, bytes], None],
        close_session: Callable[[SessionT], None],
        dial_peer: Callable[[str], None],
        leave_mesh: Callable[[], None],
        is_configured_host: Callable[[str, str], Awaitable[bool]],
    ) -> None:
        """`is_configured_host` takes a node name and an IP address."""
        self.is_halted: Callable[[], bool | None] = lambda: None
        self.is_refused = False
        # False in a process that runs no devices.
        self.answers_challenges = True
        self._send_payload, self._close_session = send_payload, close_session
        self._dial_peer, self._leave_mesh = dial_peer, leave_mesh
        self._is_configured_host = is_configured_host
        self._verdict_tasks: dict[str, asyncio.Task[None]] = {}
        self._boot_id = secrets.randbits(63)
        self._comparisons: dict[str, Comparison[SessionT]] = {}
        self._reason, self._report_time = "", -math.inf

    def get_reason(self) -> str | None:
        """Return what local clients are told about a duplicate of this node or of a peer."""
        is_current = self.is_refused or time.monotonic() < self._report_time + REPORT_SECONDS
        return self._reason if is_current else None

    def compare_sessions(self, sessions: Sequence[SessionT]) -> None:
        """Challenge two sessions of one peer, the older first, unless both have answered."""
        name, now = sessions[0].certificate.name, time.monotonic()
        last = self._comparisons.get(name)
        is_same = last is not None and last.sessions == tuple(sessions)
        if last and is_same and (len(last.responses) > 1 or now < last.start_time + RETRY_SECONDS):
            return
        self._comparisons[name] = Comparison(tuple(sessions), nonce := secrets.randbits(32), now)
        for session in tuple(sessions):
            self._send_payload(session, msgpack.encode(Challenge(nonce)))

    def receive_payload(self, session: SessionT, payload: bytes) -> None:
        name = session.certificate.name
        try:
            message = _DECODER.decode(payload)
        except MsgspecError as error:
            raise ProtocolError(f"malformed duplicate check: {error}") from None
        match message:
            case Challenge(nonce) if self.answers_challenges:
                response = Response(nonce, self._boot_id, self.is_halted())
                self._send_payload(session, msgpack.encode(response))
            case Response(nonce):
                last = self._comparisons.get(name)
                if last and last.nonce == nonce and session in {*last.sessions} - {*last.responses}:
                    last.responses[session] = message
                    last.hosts[session] = session.get_remote_host()
                    if len({response.boot_id for response in last.responses.values()}) > 1:
                        task = asyncio.create_task(self._handle_duplicate(name, last))
                        self._verdict_tasks[name] = task
            case Verdict(refused_boot_id) if refused_boot_id == self._boot_id:
                self._report_duplicate(
                    f"halted: duplicate: {name} reaches another copy of this node at its "
                    "configured address; stop one of the two"
                )
                self.is_refused = True
                self._leave_mesh()
            case Verdict():
                self._report_duplicate("duplicate: this node runs twice; stop the second copy")

    async def _handle_duplicate(self, name: str, comparison: Comparison[SessionT]) -> None:
        # The host name may have moved since a session was dialed.
        ranks = {
            session: (await self._is_configured_host(name, host), session.dialed_name is not None)
            for session, host in comparison.hosts.items()
        }
        other, preferred = sorted(comparison.sessions, key=ranks.__getitem__)
        if other.certificate.has_newer_key(preferred.certificate):
            return
        self._report_duplicate(f"duplicate: {name} runs twice; stop the second copy")
        responses = comparison.responses
        has_fork = any(response.is_halted is not None for response in responses.values())
        has_dialed = any(session.dialed_name is not None for session in responses)
        is_decided = ranks[preferred][0] and has_dialed and not has_fork
        verdict = Verdict(responses[other].boot_id if is_decided else None)
        for session, response in responses.items():
            self._send_payload(session, msgpack.encode(verdict))
            if (is_decided and session is other) or response.is_halted:
                self._close_session(session)
        if not (is_decided or has_fork):
            self._dial_peer(name)

    def _report_duplicate(self, reason: str) -> None:
        if not self.is_refused:
            if reason != self.get_reason():
                logger.error("%s", reason)
            self._reason, self._report_time = reason, time.monotonic()
