"""The transport of one-device nodes: authenticated datagrams, best effort, on lazy sessions.

The host's link layer acknowledges, retransmits and detects failures. This transport dials a peer
when the first datagram for it arrives, and sends nothing on an idle link. It sends on a peer's
newest session, and only a newer authenticated session displaces one. While a peer does not answer,
its address is resolved and dialed again, because either node may have moved.

A node offers one ALPN protocol name for each of its protocol levels: a digest of that level and the
shared settings. So the handshake selects the link's level, and compatible nodes exchange no
greeting. Incompatible nodes complete the handshake and send each other their values, so that both
can name the difference. A session with a node of another region carries only BORDER records.
"""

import asyncio
import hashlib
import logging
import socket
import time
from collections import deque
from collections.abc import Mapping
from contextlib import suppress
from itertools import filterfalse
from typing import Any, NamedTuple

from msgspec import MsgspecError, msgpack

from meshfl.errors import ProtocolError
from meshfl.host.packet_exchange import FieldLinkOptions
from meshfl.node.addresses import Address, parse_address, parse_ip_address
from meshfl.node.agreed_settings import select_shared_settings
from meshfl.node.change_log import ChangeLog
from meshfl.node.config import NodeConfig, TransportName
from meshfl.node.credentials import Credentials
from meshfl.node.transport.base import (
    REVOCATION_GRACE_SECONDS,
    REVOKED_BY_PEER,
    LinkListener,
    Transport,
)
from meshfl.node.transport.carrier import (
    HANDSHAKE_TIMEOUT_SECONDS,
    IPV4_HEADER_BYTES,
    IPV6_HEADER_BYTES,
    Session,
)
from meshfl.node.transport.change_driver import ChangeDriver
from meshfl.node.transport.compatibility import NodeLevels, build_own_levels, describe_old_peer
from meshfl.node.transport.dialing import resolves_to_host
from meshfl.node.transport.dtls_carrier import DtlsCarrier
from meshfl.node.transport.duplicates import DuplicateDetector
from meshfl.node.transport.field_peer import Peer
from meshfl.node.transport.field_records import RecordKind, decode_record, encode_record
from meshfl.node.transport.tls_carrier import TlsCarrier
from meshfl.protocol import levels
from meshfl.protocol.frames import MAX_DATAGRAM_BYTES, WIRE_FORMAT_VERSION

# After simultaneous dials, the two nodes may each send on another session.
SESSIONS_PER_PEER = 2
# Authenticated nodes that are no neighbors yet, and may bring the change that enrolls them.
MAX_UNLISTED_PEER_COUNT = 8
# A datagram after a longer gap is a retransmission of the link layer, and replaces the held ones.
RETRANSMISSION_GAP_SECONDS = 2.0
LAG_INTERVAL_SECONDS = 1.0

logger = logging.getLogger(__name__)


class _Terms(NamedTuple):
    """What an incompatible peer sends. Releases up to 0.4.0 send no levels."""

    wire_format_version: int
    settings: dict[str, Any]
    levels: NodeLevels = NodeLevels()


class FieldTransport(Transport):
    """Implements carrier.SessionListener. Create it inside a running event loop."""

    # One hop of Wi-SUN.
    hop_seconds = 0.065

    def __init__(
        self,
        config: NodeConfig,
        credentials: Credentials,
        changes: ChangeLog,
        listener: LinkListener,
        initial_devices: Mapping[str, tuple[int, int]],
    ) -> None:
        """`initial_devices` holds the index range that the certificate of each peer grants."""
        super().__init__(config, credentials, changes, listener)
        self._initial_devices = initial_devices
        self._terms = WIRE_FORMAT_VERSION, select_shared_settings(config.settings)
        own_levels = reversed(range(levels.MIN_LEVEL, levels.MAX_LEVEL + 1))
        self._levels_by_name = {self._build_protocol_name(level): level for level in own_levels}
        carrier_class = DtlsCarrier if config.transport is TransportName.DTLS else TlsCarrier
        self._carrier = carrier_class(credentials, list(self._levels_by_name), self)
        self.change_driver = ChangeDriver(
            changes, MAX_DATAGRAM_BYTES, listener.receive_change, self._send_change_message
        )
        self._exchange = self.change_driver.exchange
        self.duplicates = DuplicateDetector[Session](
            self._send_duplicate_message,
            lambda session: session.close(),
            lambda name: self._start_dialer(self._get_peer(name)),
            self._leave_mesh,
            self._is_configured_host,
        )
        is_ipv6 = parse_address(config.mesh_listen).is_ipv6
        self._ip_header_bytes = IPV6_HEADER_BYTES if is_ipv6 else IPV4_HEADER_BYTES
        # Bytes of discarded datagrams, which the host has counted as sent.
        self._unsent_bytes = 0
        self._addresses: dict[str, str] = {}
        # Only nodes that have been dialed or have dialed.
        self._peers: dict[str, Peer] = {}
        # These wait for the peer's INCOMPATIBLE record, which may be lost.
        self._incompatible_sessions: deque[Session] = deque()
        self._is_listening = asyncio.Event()
        record_header = encode_record(RecordKind.HOST, len(changes.signed_changes))
        self.field_links = FieldLinkOptions(
            self._ip_header_bytes + self._carrier.packet_overhead_bytes + len(record_header)
        )

    async def run(self, listening_socket: socket.socket) -> None:
        was_revoked = self._changes.is_revoked(self._credentials.certificate)
        await self._carrier.start(listening_socket)
        self._is_listening.set()
        try:
            while True:
                await self._measure_loop_lag(LAG_INTERVAL_SECONDS)
                self._close_invalid_sessions()
        finally:
            if not was_revoked:
                await self._pass_on_own_revocation()
            for peer in list(self._peers.values()):
                self._remove_peer(peer)
            self._carrier.close()

    def get_link_states(self) -> dict[str, bool]:
        """Tell for each link in use whether it has a session."""
        peers = self._peers.items()
        return {name: bool(peer.sessions) for name, peer in peers if name in self._addresses}

    def send_frame(self, name: str, frame: bytes) -> None:
        if name in self._send_blocked or name not in self._addresses:
            return
        if is_border := name in self._border_peers:
            record = encode_record(RecordKind.BORDER, 0, frame)
        else:
            record = encode_record(RecordKind.HOST, len(self._changes.signed_changes), frame)
        peer = self._get_peer(name)
        if peer.sessions:
            session = peer.sessions[-1]
            if not is_border:
                session = min(reversed(peer.sessions), key=self._exchange.may_share_identities)
            session.send_record(record)
            peer.record_request()
            if peer.is_unanswered() and not self._has_fixed_path(session):
                self.redial_peer(session, record)
        else:
            self._hold_record(peer, record)

    def broadcast_change(self, signed_change: bytes) -> None:
        self.change_driver.schedule_messages()

    def apply_access_rules(self) -> None:
        self._close_invalid_sessions()
        previous_addresses = self._addresses
        self._addresses = self._get_addresses()
        for peer in list(self._peers.values()):
            if peer.dialer and self._addresses.get(peer.name) != previous_addresses.get(peer.name):
                peer.dialer.cancel()
            for session in list(peer.sessions):
                if self._changes.is_revoked(session.certificate):
                    self._revoke_session(peer, session)
        for name in previous_addresses.keys() - self._addresses.keys() - self._border_peers.keys():
            self._listener.disconnect_peer(name)
        initial_devices = {**self._initial_devices, **self._changes.initial_devices}
        for name in filterfalse(self._border_peers.__contains__, self._addresses):
            devices = self._changes.get_devices(name, range(*initial_devices.get(name, (0, 0))))
            self._listener.connect_peer(name, devices)

    def dial_peers(self) -> None:
        for peer in map(self._get_peer, self._addresses):
            self._request_session(peer)

    def announce_certificate(self) -> None:
        assert self.renewals is not None
        record = encode_record(RecordKind.RENEWAL, 0, self.renewals.encode_own_certificate())
        for session in self._list_sessions():
            self._send_control_record(session, record)

    def admit_session(self, session: Session) -> None:
        link_level = self._get_link_level(session)
        if link_level and self._changes.is_revoked(session.certificate):
            self._send_control_record(session, encode_record(RecordKind.REVOKED, 0))
        for renewal in self._list_renewals(session.certificate):
            self._send_control_record(session, encode_record(RecordKind.RENEWAL, 0, renewal))
        try:
            self._check_identity(session.certificate, session.dialed_name)
        except ProtocolError as error:
            self._refuse_session(session, str(error))
            return
        is_border = session.certificate.name in self._border_peers
        if link_level < self._level and not is_border:
            self._reject_session(session)
            return
        peer = self._get_peer(session.certificate.name)
        logger.info("opened a session with %s", peer.name)
        peer.sessions.append(session)
        peer.record_answer()
        self._unreachable_names.discard(peer.name)
        if not is_border:
            self.change_driver.add_session(session)
        while peer.held_records:
            session.send_record(peer.held_records.popleft())
        if len(peer.sessions) > SESSIONS_PER_PEER:
            peer.sessions[0].close()
        if is_border:
            return
        self._compare_sessions(peer)
        is_checking = peer.host_check is not None and not peer.host_check.done()
        if session.dialed_name is not None:
            peer.dialed_session_time = time.monotonic()
        elif peer.name in self._addresses and not (is_checking or peer.has_recent_dial()):
            address = parse_address(self._addresses[peer.name])
            peer.host_check = asyncio.create_task(self._check_host(peer, session, address))
        unlisted_names = [name for name in self._peers if name not in self._addresses]
        for name in unlisted_names[:-MAX_UNLISTED_PEER_COUNT]:
            self._remove_peer(self._peers[name])

    def receive_record(self, session: Session, record: bytes) -> None:
        name = session.certificate.name
        if name in self._receive_blocked:
            return
        try:
            kind, change_count, payload = decode_record(record)
            if kind == RecordKind.RENEWAL and self.renewals:
                session.certificate = self.renewals.receive_renewal(payload, session.certificate)
                return
            if name in self._border_peers:
                if session in (peer := self._get_peer(name)).sessions:
                    self._receive_border_frame(name, payload if kind == RecordKind.BORDER else None)
                    peer.dial_count = 0
                    peer.record_answer()
                return
            link_level = self._get_link_level(session)
            if kind == RecordKind.INCOMPATIBLE or not link_level:
                self._reject_terms(name, payload)
            if link_level < self._level:
                # The peer still uses the session, so it has missed these.
                self._send_terms(session)
                return
            if kind == RecordKind.REVOKED:
                self._reject_link(name, REVOKED_BY_PEER)
            self._link_problems.pop(name, None)
            if session not in self._exchange.peers:
                return
            if kind == RecordKind.CHANGE:
                self.change_driver.receive_message(session, payload)
            elif kind == RecordKind.DUPLICATE and name in self._addresses:
                self.duplicates.receive_payload(session, payload)
            elif kind == RecordKind.HOST:
                self.change_driver.reset_backoff(session, change_count)
                if not self._may_share_identities(session, change_count):
                    self._receive_frame(session, change_count, payload)
        except ProtocolError as error:
            self._refuse_session(session, f"{name}: {error}")

    def remove_session(self, session: Session) -> None:
        self.change_driver.remove_session(session)
        peer = self._peers.get(session.certificate.name) if session.is_established else None
        if peer and session in peer.sessions:
            peer.sessions.remove(session)

    def redial_peer(self, session: Session, lost_record: bytes) -> None:
        peer = self._peers.get(session.certificate.name)
        if peer is None or peer.name not in self._addresses or session not in peer.sessions:
            return
        if decode_record(lost_record)[0] not in (RecordKind.HOST, RecordKind.BORDER):
            # Revisions and verdicts are valid only on their own session, so these are not resent.
            if session is peer.sessions[-1]:
                self._request_session(peer)
            return
        self.count_packet(self._carrier.packet_overhead_bytes + len(lost_record))
        if session is peer.sessions[-1]:
            self._hold_record(peer, lost_record)
        else:
            peer.sessions[-1].send_record(lost_record)

    def count_packet(self, payload_bytes: int) -> None:
        byte_count = self._ip_header_bytes + payload_bytes - self._unsent_bytes
        self._unsent_bytes = max(-byte_count, 0)
        self._listener.add_wire_bytes(max(byte_count, 0))

    def _has_fixed_path(self, session: Session) -> bool:
        """Another dial would then take the same path. A restarted peer answers with a reset."""
        if session.dialed_name is None or not self._carrier.is_datagram:
            return False
        host = parse_address(self._addresses[session.dialed_name]).host
        # A zone names an interface, whose index changes when it is recreated.
        return parse_ip_address(host) is not None and "%" not in host

    def _get_peer(self, name: str) -> Peer:
        return self._peers.get(name) or self._peers.setdefault(name, Peer(name))

    def _remove_peer(self, peer: Peer) -> None:
        for task in filter(None, (peer.dialer, peer.host_check)):
            task.cancel()
        for session in list(peer.sessions):
            session.close()
        del self._peers[peer.name]

    def _list_sessions(self) -> list[Session]:
        return [session for peer in self._peers.values() for session in peer.sessions]

    def _close_invalid_sessions(self) -> None:
        """The next datagram starts a handshake, which succeeds if the peer has renewed."""
        for session in self._list_sessions():
            certificate = session.certificate
            if certificate.is_expired or self._credentials.is_retired(certificate):
                cause = "has expired" if certificate.is_expired else "is from a retired authority"
                logger.info(
                    "closing a session with %s: its certificate %s", certificate.name, cause
                )
                session.close()

    def _hold_record(self, peer: Peer, record: bytes) -> None:
        if time.monotonic() - peer.held_time > RETRANSMISSION_GAP_SECONDS:
            self._discard_held_records(peer)
        peer.held_time = time.monotonic()
        if record not in peer.held_records:
            peer.held_records.append(record)
        self._start_dialer(peer)

    def _request_session(self, peer: Peer) -> None:
        peer.mismatch_time = time.monotonic()
        self._start_dialer(peer)

    def _start_dialer(self, peer: Peer) -> None:
        if peer.name in self._addresses and (peer.dialer is None or peer.dialer.done()):
            peer.dialer = asyncio.create_task(self._dial_peer(peer, self._addresses[peer.name]))

    async def _dial_peer(self, peer: Peer, address: str) -> None:
        await self._is_listening.wait()
        await peer.wait_after_refusals()
        target = parse_address(address)
        while True:
            try:
                async with asyncio.timeout(HANDSHAKE_TIMEOUT_SECONDS):
                    await self._carrier.dial_peer(peer.name, target, peer.needs_session)
                peer.dial_count += 1
            except OSError as error:
                self._record_dial_failure(peer.name, address, error)
                if isinstance(error, TimeoutError) and peer.needs_session():
                    # A datagram that arrived just before the timeout has had no attempt.
                    continue
            break
        self._discard_held_records(peer)

    def _discard_held_records(self, peer: Peer) -> None:
        overhead_bytes = self._ip_header_bytes + self._carrier.packet_overhead_bytes
        self._unsent_bytes += sum(overhead_bytes + len(record) for record in peer.held_records)
        peer.held_records.clear()

    def _send_control_record(self, session: Session, record: bytes) -> None:
        if session.certificate.name not in self._send_blocked:
            self.count_packet(self._carrier.packet_overhead_bytes + len(record))
            session.send_record(record)

    def _send_change_message(self, session: Session, message: bytes) -> None:
        self._send_control_record(session, encode_record(RecordKind.CHANGE, 0, message))

    def _send_duplicate_message(self, session: Session, message: bytes) -> None:
        self._send_control_record(session, encode_record(RecordKind.DUPLICATE, 0, message))

    async def _check_host(self, peer: Peer, session: Session, address: Address) -> None:
        """Dial a peer that has dialed from another host than `address`, where a copy may run."""
        with suppress(OSError):
            if not await resolves_to_host(address, session.get_remote_host()):
                self._request_session(peer)

    def _compare_sessions(self, peer: Peer) -> None:
        if len(peer.sessions) == SESSIONS_PER_PEER:
            self.duplicates.compare_sessions(peer.sessions)

    def _may_share_identities(self, session: Session, change_count: int) -> bool:
        if change_count and not self._exchange.has_claim(session):
            return self._changes.identity_count > 0
        return self._exchange.may_share_identities(session)

    def _receive_frame(self, session: Session, change_count: int, frame: bytes) -> None:
        name = session.certificate.name
        if name in self._addresses and not self._changes.is_revoked(session.certificate):
            peer = self._get_peer(name)
            peer.dial_count = 0
            if session in peer.sessions[:-1]:
                self._compare_sessions(peer)
            peer.record_answer()
            try:
                self._listener.receive_frame(name, frame)
            except ProtocolError:
                # Otherwise the frame may depend on a change that is still to arrive.
                if change_count <= len(self._changes.signed_changes):
                    raise

    def _encode_terms(self, own_levels: NodeLevels) -> bytes:
        return msgpack.encode(_Terms(*self._terms, own_levels), order="sorted")

    def _build_protocol_name(self, level: int) -> bytes:
        """Hash the terms of a node with only `level`. It guards against mistakes, so 64 bits do."""
        return hashlib.sha256(self._encode_terms(NodeLevels(level, level, level))).digest()[:8]

    def _get_link_level(self, session: Session) -> int:
        """Return 0 if the peer has other settings, or none of this release's levels."""
        return self._levels_by_name.get(session.channel.get_protocol_name(), 0)

    def _close_outdated_links(self) -> None:
        """A session may precede the peer's upgrade, so only a new handshake names a cause."""
        for session in self._list_sessions():
            if self._get_link_level(session) < self._level:
                session.close()

    def _send_terms(self, session: Session) -> None:
        terms = self._encode_terms(build_own_levels(self._level))
        self._send_control_record(session, encode_record(RecordKind.INCOMPATIBLE, 0, terms))

    def _reject_session(self, session: Session) -> None:
        if link_level := self._get_link_level(session):
            name, cause = session.certificate.name, describe_old_peer(link_level, self._level)
            self._link_problems[name] = cause
            self.record_refusal(f"{name}: {cause}")
        self._send_terms(session)
        self._incompatible_sessions.append(session)
        if len(self._incompatible_sessions) > MAX_UNLISTED_PEER_COUNT:
            self._incompatible_sessions.popleft().close()

    def _reject_terms(self, name: str, payload: bytes) -> None:
        try:
            version, settings, peer_levels = msgpack.decode(payload, type=_Terms)
        except (MsgspecError, UnicodeDecodeError):
            self._reject_link(name, "it uses an unknown wire format")
        self._check_compatibility(name, version, settings, peer_levels)
        self._reject_link(name, "its release has other settings; run the same release on all nodes")

    def _refuse_session(self, session: Session, reason: str) -> None:
        self.record_refusal(reason)
        session.close()

    def _revoke_session(self, peer: Peer, session: Session) -> None:
        self.record_refusal(f"the certificate of {peer.name} is revoked")
        if peer.name in self._border_peers:
            session.close()
            return
        peer.sessions.remove(session)
        self._exchange.revoke_peer(session)
        asyncio.get_running_loop().call_later(REVOCATION_GRACE_SECONDS, session.close)

    async def _pass_on_own_revocation(self) -> None:
        """A peer whose only session is with this node would otherwise keep trusting its key."""
        deadline = time.monotonic() + REVOCATION_GRACE_SECONDS
        is_revoked = self._changes.is_revoked(self._credentials.certificate)
        while is_revoked and self._exchange.has_lagging_peer and time.monotonic() < deadline:
            await asyncio.sleep(0.05)
