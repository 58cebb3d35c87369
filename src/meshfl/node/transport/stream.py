"""The transport of nodes with many devices: batched frames on permanent TLS connections.

Each node dials every peer and sends only on the connection that it dialed. A link is such a pair
of connections, so it is up only while the `[peers]` entries of both nodes work.

1. The acceptor sends a GREETING. The dialer answers with its own, which holds a random connection
   identifier. The connection joins the link once both ends have exchanged their signed changes.
2. A node that has both connections echoes the inbound one's identifier in an OPEN frame.
3. The link is up when the node receives the identifier of its present outbound connection.

A full-size packet precedes the dialer's GREETING. A link that passes only short packets thus stays
down, instead of carrying an election and then stalling each round.

Losing or replacing either connection takes the link down on both nodes and repeats step 2. Frames
are thus delivered in order and without loss for as long as a link is up.

The connections to a node of another region skip these steps, and carry only BORDER frames.
"""

import asyncio
import logging
import random
import secrets
import socket
import ssl
from collections.abc import Collection
from contextlib import suppress
from dataclasses import dataclass, field
from typing import Annotated, Any

from msgspec import Meta, MsgspecError, Struct, msgpack

from meshfl.errors import ProtocolError
from meshfl.node.addresses import Address, parse_address
from meshfl.node.agreed_settings import select_shared_settings
from meshfl.node.change_log import ChangeLog
from meshfl.node.config import NodeConfig
from meshfl.node.credentials import Credentials, NodeCertificate
from meshfl.node.transport.base import (
    REVOCATION_GRACE_SECONDS,
    REVOKED_BY_PEER,
    LinkListener,
    Transport,
)
from meshfl.node.transport.change_driver import ChangeDriver
from meshfl.node.transport.compatibility import NodeLevels, build_own_levels, describe_old_peer
from meshfl.node.transport.connection import Connection, FrameKind
from meshfl.node.transport.dialing import Resolver, connect_socket, dial_any_address
from meshfl.node.transport.duplicates import DuplicateDetector
from meshfl.node.transport.peer_timeout import TICKS_PER_TIMEOUT, PeerTimeout
from meshfl.node.transport.suspension import PeerSuspension
from meshfl.protocol.frames import WIRE_FORMAT_VERSION

# An accepted connection carries nothing else. A dialed one gets a keepalive in every tick.
TICKS_PER_KEEPALIVE = 3
MIN_REDIAL_SECONDS = 0.05
MAX_REDIAL_SECONDS = 1.0
HANDSHAKE_TIMEOUT_SECONDS = 15.0
# One chunk of signed changes. At 1 Mbit/s, it arrives before its request is repeated.
CHANGE_MESSAGE_BYTES = 200_000
# The delay between the dials of a name's IP addresses that RFC 8305 recommends.
NEXT_ADDRESS_SECONDS = 0.25

logger = logging.getLogger(__name__)


class Greeting(Struct, frozen=True, omit_defaults=True):
    """The first frame of a stream connection."""

    wire_format_version: int
    fleet_id: Annotated[str, Meta(max_length=256)]
    connection_id: Annotated[bytes, Meta(max_length=16)]
    change_count: Annotated[int, Meta(ge=0)]
    # Only the dialer sends them, so that a dialer of any release can read the acceptor's version.
    settings: dict[str, Any] = {}
    levels: NodeLevels = NodeLevels()


@dataclass(eq=False)
class Link:
    name: str
    outbound: Connection | None = None
    inbound: Connection | None = None
    is_up: bool = False
    # Set to skip the delay before the next dial.
    redial: asyncio.Event = field(default_factory=asyncio.Event)


class StreamTransport(Transport):
    suspension: PeerSuspension

    def __init__(
        self,
        config: NodeConfig,
        credentials: Credentials,
        changes: ChangeLog,
        listener: LinkListener,
    ) -> None:
        super().__init__(config, credentials, changes, listener)
        self._links: dict[str, Link] = {}
        self._dialers: dict[tuple[str, str], asyncio.Task[None]] = {}
        self._connections: set[Connection] = set()
        # Those of revoked peers, which may only download the changes up to their revocation.
        self._revoked_connections: set[Connection] = set()
        self.change_driver = ChangeDriver[Connection](
            changes,
            CHANGE_MESSAGE_BYTES,
            listener.receive_change,
            lambda connection, message: connection.send_frame(FrameKind.CHANGE, message),
        )
        self.duplicates = DuplicateDetector[Connection](
            lambda connection, message: connection.send_frame(FrameKind.DUPLICATE, message),
            lambda connection: connection.refuse_peer(f"a copy of {connection.certificate.name}"),
            lambda name: self._get_link(name).redial.set(),
            self._leave_mesh,
            self._is_configured_host,
        )
        self.suspension = PeerSuspension(self._send_status, self._set_peer_active)
        self._resolver = Resolver()
        self._dial_timeout = PeerTimeout()

    async def run(self, listening_socket: socket.socket) -> None:
        """Accept, dial and monitor connections until cancelled."""
        server = await asyncio.get_running_loop().create_server(
            lambda: Connection(self),
            sock=listening_socket,
            ssl=self._credentials.accept_context,
            ssl_handshake_timeout=HANDSHAKE_TIMEOUT_SECONDS,
        )
        try:
            await self._monitor_connections()
        finally:
            server.close()
            for dialer in self._dialers.values():
                dialer.cancel()
            for connection in list(self._connections):
                connection.abort("this node is stopping")

    def get_link_states(self) -> dict[str, bool]:
        names = (name for name, _ in self._dialers if name not in self._border_peers)
        return {name: self._get_link(name).is_up for name in names}

    def send_frame(self, name: str, frame: bytes) -> None:
        link = self._get_link(name)
        if link.is_up and link.outbound:
            link.outbound.send_frame(FrameKind.HOST, frame)
        elif name in self._border_peers and (connection := link.outbound or link.inbound):
            # The change that states a foreign node's new address may have to cross this link.
            connection.send_frame(FrameKind.BORDER, frame)

    def broadcast_change(self, signed_change: bytes) -> None:
        # Peers get the change before any frame that depends on it.
        self.change_driver.send_messages([link.outbound for link in self._links.values()])

    def apply_access_rules(self) -> None:
        for connection in self._connections - self._revoked_connections:
            try:
                self._check_identity(connection.certificate, connection.dialed_name)
            except ProtocolError as error:
                self._refuse_connection(connection, str(error))
        # Attaching a successor's connection first would abort that of the revoked key.
        for connection in self._connections - self._revoked_connections:
            self._update_attachment(connection)
        peers = self._get_addresses().items()
        for peer in self._dialers.keys() - peers:
            self._dialers.pop(peer).cancel()
        for peer in peers - self._dialers.keys():
            self._dialers[peer] = asyncio.create_task(self._maintain_outbound(*peer))
        for link in self._links.values():
            if self.suspension.is_active(link.name) and link.inbound:
                self._connect_peer(link.inbound.certificate)

    def block_peers(self, send: Collection[str], receive: Collection[str]) -> None:
        super().block_peers(send, receive)
        for connection in list(self._connections):
            self._apply_blocks(connection)
        self.dial_peers()

    def dial_peers(self) -> None:
        for link in self._links.values():
            link.redial.set()

    def announce_certificate(self) -> None:
        assert self.renewals is not None
        for connection in list(self._connections):
            connection.send_frame(FrameKind.RENEWAL, self.renewals.encode_own_certificate())

    def _close_outdated_links(self) -> None:
        """The greetings of the next connections name the cause at both ends."""
        for connection in list(self._connections):
            if (max_level := connection.peer_max_level) is not None and max_level < self._level:
                connection.abort(describe_old_peer(max_level, self._level))

    def admit_connection(self, connection: Connection) -> None:
        self._apply_blocks(connection)
        if self._changes.is_revoked(connection.certificate):
            connection.send_frame(FrameKind.REVOKED)
        for renewal in self._list_renewals(connection.certificate):
            connection.send_frame(FrameKind.RENEWAL, renewal)
        self._check_identity(connection.certificate, connection.dialed_name)
        self._connections.add(connection)
        if (name := connection.certificate.name) in self._border_peers:
            if connection.dialed_name:
                self._get_link(name).outbound = connection
            else:
                self._get_link(name).inbound = connection
                self._get_link(name).redial.set()
        elif connection.dialed_name is None:
            self._send_greeting(connection)

    def receive_frame(self, connection: Connection, kind: FrameKind, payload: bytes) -> None:
        link = self._get_link(connection.certificate.name)
        if kind == FrameKind.RENEWAL:
            if renewals := self.renewals:
                connection.certificate = renewals.receive_renewal(payload, connection.certificate)
        elif link.name in self._border_peers:
            self._receive_border_frame(link.name, payload if kind == FrameKind.BORDER else None)
        elif connection in self._revoked_connections:
            if kind == FrameKind.CHANGE:
                self.change_driver.receive_message(connection, payload)
        elif kind == FrameKind.HOST and connection is link.inbound:
            connection.timeout.record_traffic()
            if self.suspension.is_active(link.name):
                self._listener.receive_frame(link.name, payload)
        elif kind == FrameKind.STATUS and connection is link.inbound:
            if link.is_up:
                self.suspension.receive_status(link.name, payload)
        elif kind == FrameKind.GREETING and connection.greeted_change_count is None:
            self._receive_greeting(connection, self._decode_greeting(link.name, payload))
        elif kind == FrameKind.CHANGE and connection.greeted_change_count is not None:
            self.change_driver.receive_message(connection, payload)
            self._update_attachment(connection)
        elif kind == FrameKind.DUPLICATE and connection.greeted_change_count is not None:
            self.duplicates.receive_payload(connection, payload)
        elif kind == FrameKind.OPEN and connection.greeted_change_count is not None:
            connection.opened_id = payload
            self._open_link(link)
        elif kind == FrameKind.REVOKED:
            self._reject_link(link.name, REVOKED_BY_PEER)
        else:
            raise ProtocolError(f"unexpected {kind.name} frame")

    def remove_connection(self, connection: Connection) -> None:
        if connection not in self._connections:
            return
        self._connections.remove(connection)
        self._revoked_connections.discard(connection)
        self.change_driver.remove_session(connection)
        self._detach_connection(connection, connection.close_reason)

    def _refuse_connection(self, connection: Connection, reason: str) -> None:
        """`broadcast_change` pushes only one change, so a peer that lacks more must download."""
        changes, exchange = self._changes, self.change_driver.exchange
        peer = exchange.peers.get(connection)
        if (
            peer is None
            or connection.dialed_name
            or not changes.is_revoked(connection.certificate)
            or peer.claim.head_hash == changes.get_hash(changes.change_count - 1)
        ):
            connection.refuse_peer(reason)
            return
        self._revoked_connections.add(connection)
        exchange.revoke_peer(connection)
        self._detach_connection(connection, reason)
        self.record_refusal(reason)
        asyncio.get_running_loop().call_later(REVOCATION_GRACE_SECONDS, connection.abort, reason)

    def _detach_connection(self, connection: Connection, reason: str) -> None:
        link = self._get_link(connection.certificate.name)
        if connection is link.outbound:
            link.outbound = None
        elif connection is link.inbound:
            link.inbound = None
        else:
            return
        self._close_link(link, reason)

    def _get_link(self, name: str) -> Link:
        return self._links.get(name) or self._links.setdefault(name, Link(name))

    def _apply_blocks(self, connection: Connection) -> None:
        name = connection.certificate.name
        drops_output, drops_input = name in self._send_blocked, name in self._receive_blocked
        if connection.drops_output > drops_output or connection.drops_input > drops_input:
            connection.abort("bytes were dropped during a partition")
        connection.drops_output, connection.drops_input = drops_output, drops_input

    def _connect_peer(self, certificate: NodeCertificate) -> None:
        devices = self._changes.get_devices(certificate.name, certificate.devices)
        self._listener.connect_peer(certificate.name, devices)

    def _set_peer_active(self, name: str, is_active: bool) -> None:
        if not is_active:
            self._listener.disconnect_peer(name)
        elif inbound := self._links[name].inbound:
            self._connect_peer(inbound.certificate)

    def _send_status(self, name: str, status: bytes) -> None:
        if outbound := self._links[name].outbound:
            outbound.send_frame(FrameKind.STATUS, status)

    def _send_greeting(self, connection: Connection) -> None:
        greeting = Greeting(
            WIRE_FORMAT_VERSION,
            self._config.settings.fleet_id,
            connection.connection_id,
            len(self._changes.signed_changes),
            select_shared_settings(self._config.settings) if connection.dialed_name else {},
            build_own_levels(self._level),
        )
        connection.send_frame(FrameKind.GREETING, msgpack.encode(greeting))

    def _decode_greeting(self, name: str, payload: bytes) -> Greeting:
        try:
            greeting = msgpack.decode(payload, type=Greeting)
        except (MsgspecError, UnicodeDecodeError):
            raise ProtocolError("malformed greeting") from None
        peer_settings = greeting.settings | {"fleet_id": greeting.fleet_id}
        self._check_compatibility(
            name, greeting.wire_format_version, peer_settings, greeting.levels
        )
        return greeting

    def _receive_greeting(self, connection: Connection, greeting: Greeting) -> None:
        connection.greeted_change_count = greeting.change_count
        connection.peer_max_level = greeting.levels.max_level
        if connection.dialed_name is None:
            connection.connection_id = greeting.connection_id
        else:
            connection.connection_id = secrets.token_bytes(8)
            connection.send_mtu_probe()
            self._send_greeting(connection)
        self.change_driver.add_session(connection)
        self._update_attachment(connection)

    def _update_attachment(self, connection: Connection) -> None:
        """Conflicting changes keep a link down only if two devices could share an identity."""
        exchange, link = self.change_driver.exchange, self._get_link(connection.certificate.name)
        count = connection.greeted_change_count
        if (
            count is None
            or not connection.is_open
            or (count and not exchange.has_claim(connection))
        ):
            return
        has_conflict = exchange.get_conflict(connection) is not None
        is_attached = connection in (link.inbound, link.outbound)
        if has_conflict and exchange.may_share_identities(connection):
            if is_attached:
                connection.abort("the signed changes conflict")
        elif not is_attached and (has_conflict or exchange.has_same_chain(connection)):
            self._attach_connection(link, connection)

    def _attach_connection(self, link: Link, connection: Connection) -> None:
        self._close_link(link, "the peer reconnected")
        if connection.dialed_name is None:
            replaced, link.inbound = link.inbound, connection
            link.redial.set()
        else:
            replaced, link.outbound = link.outbound, connection
        if replaced:
            replaced.abort("a newer connection replaced it")
        if link.outbound and link.inbound:
            if replaced:
                self.duplicates.compare_sessions((link.outbound, link.inbound))
            link.outbound.send_frame(FrameKind.OPEN, link.inbound.connection_id)
            self._open_link(link)

    def _open_link(self, link: Link) -> None:
        inbound, outbound = link.inbound, link.outbound
        if inbound and outbound and inbound.opened_id == outbound.connection_id and not link.is_up:
            link.is_up = True
            self._unreachable_names.discard(link.name)
            self._link_problems.pop(link.name, None)
            logger.info("link to %s is up", link.name)
            self.suspension.add_link(link.name)

    def _close_link(self, link: Link, reason: str) -> None:
        if link.is_up:
            link.is_up = False
            self.link_failure_count += 1
            logger.info("link to %s is down: %s", link.name, reason)
            self.suspension.remove_link(link.name)

    async def _maintain_outbound(self, name: str, address: str) -> None:
        link, loop = self._get_link(name), asyncio.get_running_loop()
        delay_seconds = MIN_REDIAL_SECONDS
        while True:
            link.redial.clear()
            start_time = loop.time()
            if connection := await self._dial_peer(name, address):
                try:
                    await connection.closed.wait()
                finally:
                    connection.abort("the address is no longer dialed")
            if loop.time() - start_time > MAX_REDIAL_SECONDS:
                delay_seconds = MIN_REDIAL_SECONDS
            with suppress(TimeoutError):
                async with asyncio.timeout(delay_seconds * random.uniform(0.5, 1)):
                    await link.redial.wait()
            delay_seconds = min(2 * delay_seconds, MAX_REDIAL_SECONDS)

    async def _dial_peer(self, name: str, address: str) -> Connection | None:
        async def dial_address(ip_address: Address) -> Connection:
            lag_factor = self._dial_timeout.timeout_ticks / TICKS_PER_TIMEOUT
            async with asyncio.timeout(self._config.peer_timeout_seconds * lag_factor):
                _, connection = await asyncio.get_running_loop().create_connection(
                    lambda: Connection(self, name),
                    sock=await connect_socket(ip_address),
                    ssl=self._credentials.dial_context,
                    server_hostname="",
                )
            return connection

        try:
            addresses = await self._resolver.resolve_address(parse_address(address))
            return await dial_any_address(addresses, dial_address, NEXT_ADDRESS_SECONDS)
        except ssl.SSLCertVerificationError as error:
            self.record_refusal(f"{name} at {address}: {error.verify_message}")
        except OSError as error:
            self._record_dial_failure(name, address, error)
        return None

    def _abort_silent_connection(self, connection: Connection) -> None:
        is_probed = not (
            connection.dialed_name or connection.certificate.name in self._border_peers
        )
        if is_probed and not (connection.connection_id or connection.drops_input):
            self._warn_once(
                f"{connection.certificate.name} completed the handshake, but its first full-size "
                "packet did not arrive; if the link stays down, check the MTU of the path"
            )
        connection.abort("the peer is silent")

    async def _monitor_connections(self) -> None:
        tick_seconds = self._config.peer_timeout_seconds / TICKS_PER_TIMEOUT
        tick = 0
        while True:
            await self._measure_loop_lag(tick_seconds)
            tick += 1
            lag_ticks = self.loop_lag_seconds / tick_seconds
            self._dial_timeout.advance_tick(lag_ticks)
            for connection in list(self._connections):
                if connection.timeout.advance_tick(lag_ticks):
                    self._abort_silent_connection(connection)
                elif connection.certificate.is_expired:
                    connection.abort("the certificate of its handshake has expired")
                elif self._credentials.is_retired(connection.certificate):
                    connection.abort("its certificate is from a retired authority")
                elif connection.dialed_name or tick % TICKS_PER_KEEPALIVE == 0:
                    connection.send_frame(FrameKind.KEEPALIVE)
