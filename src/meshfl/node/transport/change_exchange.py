"""Spreads signed changes over the sessions that exist, without periodic messages.

Every record states its sender's count of changes, so a node that was down or cut off learns that
it is behind from the first packet that it receives. It then downloads from one peer at a time:
each REQUEST names a position in the length-prefixed changes, and a CHUNK holds what follows there.

A node with news repeats an ANNOUNCEMENT on each session, until the peer's count has caught up or
an ACKNOWLEDGMENT repeats the announced count. A peer whose certificate gets revoked can download
the changes up to that one, which makes it stop.
"""

import asyncio
import struct
from collections.abc import Callable
from dataclasses import dataclass, field

from meshfl.errors import ProtocolError
from meshfl.node.changes import SignedChanges
from meshfl.node.transport.carrier import Session
from meshfl.node.transport.field_records import RecordKind, encode_record
from meshfl.protocol.frames import MAX_DATAGRAM_BYTES, MAX_FRAME_BYTES

# A change's sequence number, and an offset from the start of its length prefix.
POSITION = struct.Struct(">II")
LENGTH_BYTES = 4
CHUNK_BYTES = MAX_DATAGRAM_BYTES - POSITION.size
# The nth attempt waits n times RETRY_SECONDS. At 10% loss, all attempts fail once in 20,000
# exchanges; the next packet on that session then resumes the exchange.
ATTEMPT_COUNT = 6
RETRY_SECONDS = 2.0


@dataclass
class PeerProgress:
    # The peer's count, and the highest count of this node that it has acknowledged.
    change_count: int = 0
    acknowledged_count: int = 0
    # Set once the peer is revoked.
    visible_count: int | None = None
    timer: asyncio.TimerHandle | None = None


@dataclass
class Download:
    session: Session
    # `buffer` starts with the length prefix of this change.
    sequence: int
    buffer: bytearray = field(default_factory=bytearray)
    timer: asyncio.TimerHandle | None = None

    def encode_position(self) -> bytes:
        return POSITION.pack(self.sequence, len(self.buffer))


class ChangeExchange:
    def __init__(
        self,
        signed_changes: SignedChanges,
        receive_change: Callable[[bytes], None],
        send_record: Callable[[Session, bytes], None],
    ) -> None:
        """`receive_change` verifies a change, and appends it to `signed_changes`."""
        self._signed_changes = signed_changes
        self._receive_change, self._send_record = receive_change, send_record
        self._peers: dict[Session, PeerProgress] = {}
        self._download: Download | None = None
        self._call_later = asyncio.get_running_loop().call_later

    @property
    def has_lagging_peer(self) -> bool:
        return any(peer.change_count < self._get_count(peer) for peer in self._peers.values())

    def has_session(self, session: Session) -> bool:
        return session in self._peers

    def add_session(self, session: Session) -> None:
        self._peers[session] = PeerProgress()
        # The datagrams that the session was dialed for usually make this unnecessary.
        self._schedule_announcement(session, RETRY_SECONDS)

    def revoke_session(self, session: Session) -> None:
        self._peers[session].visible_count = len(self._signed_changes)
        # The peer delays its exit until it hears that this node has the revocation.
        self._send_acknowledgment(session)

    def remove_session(self, session: Session) -> None:
        if (peer := self._peers.pop(session, None)) and peer.timer:
            peer.timer.cancel()
        if self._download and self._download.session is session:
            self._restart_download()

    def announce_changes(self) -> None:
        for session in self._peers:
            self._schedule_announcement(session, 0)

    def receive_record(
        self, session: Session, kind: RecordKind, count: int, payload: bytes
    ) -> None:
        """Take the count from a record of any kind. On ProtocolError, close `session`."""
        peer = self._peers[session]
        peer.change_count = max(peer.change_count, count)
        if kind == RecordKind.REQUEST:
            self._send(session, RecordKind.CHUNK, payload + self._read_chunk(peer, payload))
        elif kind == RecordKind.CHUNK and self._download and self._download.session is session:
            self._receive_chunk(self._download, payload)
        if self._download is None and self._is_ahead(peer):
            self._restart_download()
        elif kind == RecordKind.ANNOUNCEMENT:
            self._send_acknowledgment(session)
        if kind == RecordKind.ACKNOWLEDGMENT:
            peer.acknowledged_count = max(peer.acknowledged_count, int.from_bytes(payload))

    def _get_count(self, peer: PeerProgress) -> int:
        return len(self._signed_changes) if peer.visible_count is None else peer.visible_count

    def _is_ahead(self, peer: PeerProgress) -> bool:
        return peer.visible_count is None and peer.change_count > len(self._signed_changes)

    def _send(self, session: Session, kind: RecordKind, payload: bytes = b"") -> None:
        count = self._get_count(self._peers[session])
        self._send_record(session, encode_record(kind, count, payload))

    def _send_acknowledgment(self, session: Session) -> None:
        self._send(
            session, RecordKind.ACKNOWLEDGMENT, self._peers[session].change_count.to_bytes(8)
        )

    def _schedule_announcement(
        self, session: Session, delay_seconds: float, attempt: int = 1
    ) -> None:
        peer = self._peers[session]
        if peer.timer:
            peer.timer.cancel()
        peer.timer = self._call_later(delay_seconds, self._send_announcement, session, attempt)

    def _send_announcement(self, session: Session, attempt: int) -> None:
        peer = self._peers[session]
        if max(peer.change_count, peer.acknowledged_count) < self._get_count(peer):
            if attempt < ATTEMPT_COUNT:
                self._schedule_announcement(session, attempt * RETRY_SECONDS, attempt + 1)
            self._send(session, RecordKind.ANNOUNCEMENT)

    def _read_chunk(self, peer: PeerProgress, position: bytes) -> bytes:
        if len(position) != POSITION.size:
            raise ProtocolError("malformed request for signed changes")
        first_sequence, offset = POSITION.unpack(position)
        chunk = b""
        for sequence in range(first_sequence, self._get_count(peer)):
            change = self._signed_changes[sequence]
            for part in (len(change).to_bytes(LENGTH_BYTES), change):
                chunk += part[offset : offset + CHUNK_BYTES - len(chunk)]
                offset = max(offset - len(part), 0)
            if len(chunk) == CHUNK_BYTES:
                break
        return chunk

    def _restart_download(self) -> None:
        """End the present download, and start one from any peer that is ahead."""
        if self._download and self._download.timer:
            self._download.timer.cancel()
        self._download = None
        for session, peer in reversed(self._peers.items()):
            if self._is_ahead(peer):
                self._download = Download(session, len(self._signed_changes))
                self._request_chunk(self._download)
                return

    def _request_chunk(self, download: Download, attempt: int = 1) -> None:
        if download.timer:
            download.timer.cancel()
        if attempt > ATTEMPT_COUNT:
            self._peers[download.session].change_count = len(self._signed_changes)
            self._restart_download()
            return
        delay_seconds = attempt * RETRY_SECONDS
        download.timer = self._call_later(delay_seconds, self._request_chunk, download, attempt + 1)
        self._send(download.session, RecordKind.REQUEST, download.encode_position())

    def _receive_chunk(self, download: Download, payload: bytes) -> None:
        if not payload.startswith(download.encode_position()) or len(payload) == POSITION.size:
            return
        buffer = download.buffer
        buffer += payload[POSITION.size :]
        while len(buffer) >= LENGTH_BYTES and self._download is download:
            end = LENGTH_BYTES + int.from_bytes(buffer[:LENGTH_BYTES])
            if end > MAX_FRAME_BYTES:
                raise ProtocolError(f"a change has {end} bytes; the limit is {MAX_FRAME_BYTES}")
            if len(buffer) < end:
                break
            self._receive_change(bytes(buffer[LENGTH_BYTES:end]))
            del buffer[:end]
            download.sequence += 1
            if download.sequence > len(self._signed_changes):
                raise ProtocolError("it sent a signed change out of sequence")
        if self._download is not download:
            return
        if download.sequence < len(self._signed_changes):
            # The operator posted these changes meanwhile.
            download.sequence = len(self._signed_changes)
            buffer.clear()
        if self._is_ahead(self._peers[download.session]):
            self._request_chunk(download)
        else:
            self._send_acknowledgment(download.session)
            self._restart_download()
