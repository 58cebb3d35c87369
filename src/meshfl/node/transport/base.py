"""What the stream transport and the field transport have in common."""

import asyncio
import logging
import socket
import time
from abc import ABC, abstractmethod
from collections.abc import Collection, Container, Mapping
from typing import Any, NoReturn, Protocol

from meshfl.client.status import format_names
from meshfl.errors import ProtocolError
from meshfl.host.packet_exchange import FieldLinkOptions
from meshfl.node.addresses import parse_address
from meshfl.node.change_log import ChangeLog
from meshfl.node.config import NodeConfig
from meshfl.node.credentials import Credentials, NodeCertificate
from meshfl.node.renewals import Renewals
from meshfl.node.transport.change_driver import ChangeDriver
from meshfl.node.transport.compatibility import NodeLevels, check_compatibility
from meshfl.node.transport.dialing import resolves_to_host
from meshfl.node.transport.duplicates import DuplicateDetector
from meshfl.node.transport.suspension import PeerSuspension
from meshfl.protocol.health import MAX_REVOKED_PEER_COUNT
from meshfl.protocol.levels import FIRST_LEVEL

# Bounds the log under a flood: at most this many distinct warnings per interval.
MAX_WARNING_COUNT = 100
WARNING_INTERVAL_SECONDS = 600.0
# Time for a revoked node to download its revocation, and to pass it on before it stops.
REVOCATION_GRACE_SECONDS = 20.0
# The fleet's health names a revoked node for this long after its last attempt to connect.
REVOKED_PEER_SECONDS = 24 * 3600.0
# A peer's notice is not signed by the operator, so the node reports it and keeps running.
REVOKED_BY_PEER = (
    "it refuses this node's certificate, which the operator revoked; "
    "stop this node, and start its new directory if it was replaced"
)

logger = logging.getLogger(__name__)


class LinkListener(Protocol):
    def connect_peer(self, name: str, devices: Container[int]) -> None:
        """Called when `name` becomes usable, and again after each change to the access rules."""

    def disconnect_peer(self, name: str) -> None: ...

    def receive_frame(self, name: str, frame: bytes) -> None: ...

    def receive_change(self, signed_change: bytes) -> None: ...

    def add_wire_bytes(self, byte_count: int) -> None:
        """Count bytes that the transport sent on its own account."""


class Transport(ABC):
    # A low estimate of one hop's latency.
    hop_seconds = 0.002
    # None if frames arrive in order and without loss while a link is up.
    field_links: FieldLinkOptions | None = None
    change_driver: ChangeDriver[Any]
    duplicates: DuplicateDetector[Any]
    # None on field links, where the link layer reports each stalled neighbor.
    suspension: PeerSuspension | None = None
    renewals: Renewals | None = None

    def __init__(
        self,
        config: NodeConfig,
        credentials: Credentials,
        changes: ChangeLog,
        listener: LinkListener,
    ) -> None:
        self.refusal_count = 0
        self.link_failure_count = 0
        self.loop_lag_seconds = 0.0
        self._config, self._credentials = config, credentials
        self._changes, self._listener = changes, listener
        # Nodes of other regions. Their sessions carry only border frames, without any guarantee.
        # A former one stays in `_border_peers`, so that it is never taken for a mesh peer.
        self._border_peers = dict(config.border_peers)
        self._border_addresses = config.border_peers
        self._level = FIRST_LEVEL
        self._logged_warnings: set[str] = set()
        self._warning_reset_time = time.monotonic()
        self._unreachable_names: set[str] = set()
        # By peer name, why the last attempt at a link failed although the peer answered.
        self._link_problems: dict[str, str] = {}
        # By node name, when a revoked certificate was last refused.
        self._revoked_peer_times: dict[str, float] = {}
        self._send_blocked: Collection[str] = ()
        self._receive_blocked: Collection[str] = ()

    @abstractmethod
    async def run(self, listening_socket: socket.socket) -> None:
        """Serve the peers until cancelled."""

    @abstractmethod
    def get_link_states(self) -> dict[str, bool]: ...

    @abstractmethod
    def send_frame(self, name: str, frame: bytes) -> None: ...

    @abstractmethod
    def broadcast_change(self, signed_change: bytes) -> None:
        """Pass on the change that was just appended to the change log."""

    @abstractmethod
    def apply_access_rules(self) -> None:
        """Make the sessions, the dialed addresses and the grants follow the change log.

        Call this before `run`, and after each change.
        """

    @abstractmethod
    def dial_peers(self) -> None:
        """Contact each peer now, although no frame waits for it."""

    @abstractmethod
    def announce_certificate(self) -> None:
        """Send the node's certificate on its sessions, so that they outlast a retirement."""

    @abstractmethod
    def _close_outdated_links(self) -> None:
        """Stop using each link whose level is below that of this node."""

    def raise_level(self, level: int) -> None:
        """Take the protocol level of the node's newest epoch."""
        if level > self._level:
            self._level = level
            self._close_outdated_links()

    def block_peers(self, send: Collection[str], receive: Collection[str]) -> None:
        """Inject a partition: silently drop the bytes to and from the named nodes."""
        self._send_blocked, self._receive_blocked = send, receive

    def record_refusal(self, reason: str) -> None:
        self.refusal_count += 1
        self._warn_once(f"refused a connection: {reason}")

    def list_revoked_peers(self) -> tuple[str, ...]:
        """Return the first names of the nodes whose revoked certificates were recently refused."""
        min_time = time.monotonic() - REVOKED_PEER_SECONDS
        names = (
            name for name, last_time in self._revoked_peer_times.items() if last_time > min_time
        )
        return tuple(sorted(names)[:MAX_REVOKED_PEER_COUNT])

    def set_border_peers(self, addresses: dict[str, str]) -> None:
        """The next `apply_access_rules` dials them."""
        self._border_peers.update(addresses)
        self._border_addresses = addresses

    def describe_link_problem(self) -> str | None:
        """Return why running peers have no link to this node. Of several causes, return one."""
        if not self._link_problems:
            return None
        peers = self._changes.get_peers(self._config.name, self._config.peers)
        names_by_cause: dict[str, list[str]] = {}
        for name in sorted(self._link_problems.keys() & peers.keys()):
            names_by_cause.setdefault(self._link_problems[name], []).append(name)
        if not names_by_cause:
            return None
        cause = max(names_by_cause, key=lambda key: len(names_by_cause[key]))
        return f"no link to {format_names(names_by_cause[cause])}: {cause}"

    def _check_compatibility(
        self, name: str, version: int, settings: Mapping[str, Any], peer_levels: NodeLevels
    ) -> None:
        try:
            check_compatibility(self._config.settings, self._level, version, settings, peer_levels)
        except ProtocolError as error:
            self._reject_link(name, str(error))

    def _reject_link(self, name: str, cause: str) -> NoReturn:
        """Raise a ProtocolError, and report `cause` until `name` is linked or unreachable."""
        self._link_problems[name] = cause
        raise ProtocolError(cause) from None

    def _receive_border_frame(self, name: str, frame: bytes | None) -> None:
        """`frame` is None for anything else that the node `name` of another region has sent."""
        if frame is None:
            raise ProtocolError("it does not accept this node as a border peer")
        self._listener.receive_frame(name, frame)

    def _leave_mesh(self) -> None:
        names = self._get_addresses()
        self.block_peers(names, names)

    def _get_addresses(self) -> dict[str, str]:
        """Return the address of each node to dial, in this region or across a border."""
        peers = self._changes.get_peers(self._config.name, self._config.peers)
        return peers | self._changes.update_addresses(self._border_addresses)

    async def _is_configured_host(self, name: str, host: str) -> bool:
        """Return whether the address of node `name` is known to resolve to `host` now."""
        address = self._changes.get_peers(self._config.name, self._config.peers).get(name)
        try:
            return address is not None and await resolves_to_host(parse_address(address), host)
        except OSError:
            return False

    def _warn_once(self, warning: str) -> None:
        if warning in self._logged_warnings:
            return
        if len(self._logged_warnings) >= MAX_WARNING_COUNT:
            if (now := time.monotonic()) < self._warning_reset_time + WARNING_INTERVAL_SECONDS:
                return
            self._logged_warnings, self._warning_reset_time = set(), now
        self._logged_warnings.add(warning)
        logger.warning("%s", warning)

    def _record_dial_failure(self, name: str, address: str, error: OSError) -> None:
        """Log the first failure since `name` was last reached."""
        level = logging.DEBUG if name in self._unreachable_names else logging.INFO
        self._unreachable_names.add(name)
        self._link_problems.pop(name, None)
        if isinstance(error, socket.gaierror):
            self.record_refusal(f"cannot resolve {address} of {name}: {error.strerror}")
        else:
            logger.log(level, "cannot reach %s at %s: %s", name, address, str(error) or "no answer")

    def _list_renewals(self, certificate: NodeCertificate) -> list[bytes]:
        """A renewal cannot undo a revocation, but a revoked peer gets none anyway."""
        if self.renewals is None or self._changes.is_revoked(certificate):
            return []
        return self.renewals.list_renewals(certificate)

    def _check_identity(self, certificate: NodeCertificate, dialed_name: str | None) -> None:
        if dialed_name not in (None, certificate.name):
            raise ProtocolError(f"{certificate.name} answered at the address of {dialed_name}")
        if certificate.name == self._config.name:
            raise ProtocolError("the peer has this node's own name")
        if self._changes.is_revoked(certificate):
            # A retired key could certify any name, and the certificate of another region's node
            # grants that region's indexes. So only a key that is known here is reported.
            if self._changes.is_key_revoked(certificate.name, certificate.key_serial) or (
                certificate.name in self._config.peers
                and not self._credentials.is_retired(certificate)
            ):
                self._revoked_peer_times[certificate.name] = time.monotonic()
            raise ProtocolError(f"the certificate of {certificate.name} is revoked")
        if self._credentials.is_retired(certificate):
            raise ProtocolError(
                f"the certificate of {certificate.name} is from a retired authority"
            )
        if certificate.is_expired:
            raise ProtocolError(f"the certificate of {certificate.name} has expired")

    async def _measure_loop_lag(self, sleep_seconds: float) -> None:
        loop = asyncio.get_running_loop()
        expected_time = loop.time() + sleep_seconds
        await asyncio.sleep(sleep_seconds)
        self.loop_lag_seconds = max(loop.time() - expected_time, 0.0)
