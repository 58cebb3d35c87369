"""Renewed certificates that arrive through the mesh: the node's own, and those of absent peers.

A node installs only a later certificate of its own key, so no message can change its identity. For
example, `node-3` is down during a renewal. Its neighbors hold its certificate, and pass it on at
the next handshake, also if the former one has expired by then. They refuse that session as usual.
After a rotation, the successors of the authority that `node-3` knows precede the certificate.
"""

import asyncio
import logging
import ssl
from collections.abc import Callable

from msgspec import MsgspecError, msgpack

from meshfl.errors import InputError, MeshflError, ProtocolError, StorageError
from meshfl.node.authorities import Successor
from meshfl.node.authority_files import read_history, write_history
from meshfl.node.config import CERTIFICATE_FILE
from meshfl.node.credentials import Credentials, NodeCertificate, decode_certificate
from meshfl.protocol.store import Store, WriteBatch
from meshfl.storage.files import sync_directory, write_file

RENEWAL_KEY_PREFIX = b"node/renewal/"

logger = logging.getLogger(__name__)


class Renewals:
    def __init__(
        self,
        credentials: Credentials,
        store: Store,
        submit_batch: Callable[[WriteBatch], asyncio.Future[bool]],
    ) -> None:
        self._credentials, self._submit_batch = credentials, submit_batch
        held = (decode_certificate(row) for _, row in store.scan_prefix(RENEWAL_KEY_PREFIX))
        # By the name of a peer.
        self._held = {certificate.name: certificate for certificate in held}
        credentials.accept_expired_peers(bool(self._held))
        # Called once the node's certificate is from a later authority.
        self.on_new_authority: Callable[[], None] = lambda: None
        self._issuer_number = self._find_issuer(credentials.certificate)
        credentials.renewal_callbacks.append(self._check_issuer)

    def install_certificate(self, renewed: NodeCertificate) -> None:
        """Replace the node's file with a verified certificate, unless it has a later one."""
        credentials = self._credentials
        credentials.reload_certificate()
        if not renewed.has_same_key(credentials.certificate):
            raise InputError(f"the certificate is for another key of {renewed.name}")
        if self._get_rank(renewed) <= self._get_rank(credentials.certificate):
            return
        if renewed.is_expired:
            raise InputError(f"the certificate has expired by the clock of {renewed.name}")
        path = credentials.directory / CERTIFICATE_FILE
        try:
            if credentials.authorities != read_history(path.parent):
                write_history(credentials.authorities, path.parent)
            write_file(path, ssl.DER_cert_to_PEM_cert(renewed.der_bytes).encode())
            sync_directory(path.parent)
        except OSError as error:
            raise StorageError(f"{renewed.name} cannot write {path}: {error.strerror}") from None
        credentials.reload_certificate()
        if credentials.certificate.der_bytes != renewed.der_bytes:
            raise InputError(f"{renewed.name} cannot use the certificate; its log has the cause")

    def receive_renewal(self, payload: bytes, sender: NodeCertificate) -> NodeCertificate:
        """Handle a Successor, or a certificate of either end. Return the sender's newest one.

        A peer may know more or fewer authorities, so what is not valid here is only logged.
        """
        credentials = self._credentials
        try:
            item: Successor | bytes = msgpack.decode(payload, type=Successor | bytes)
        except (MsgspecError, UnicodeDecodeError):
            raise ProtocolError("malformed renewal") from None
        try:
            if isinstance(item, Successor):
                credentials.update_authorities(credentials.authorities.add_successor(item))
            elif (renewed := credentials.verify_certificate(item)).has_same_key(sender):
                return max(sender, renewed, key=self._get_rank)
            else:
                self.install_certificate(renewed)
        except MeshflError as error:
            logger.error("ignoring a renewal from %s: %s", sender.name, error)
        return sender

    async def hold_certificate(self, renewed: NodeCertificate) -> None:
        """Keep a verified certificate of a peer, unless a later one is held."""
        held = self._get_held(renewed.name) or renewed
        self._held[renewed.name] = held = max(held, renewed, key=lambda item: item.serial)
        self._credentials.accept_expired_peers(True)
        if not await self._submit_batch({_build_key(held.name): held.der_bytes}):
            raise StorageError("the certificate was not stored: the disk is full or failing")

    def list_renewals(self, presented: NodeCertificate) -> list[bytes]:
        """Return what a peer may lack: later authorities, and a later certificate of its key."""
        credentials = self._credentials
        items: list[Successor | bytes] = [
            *credentials.authorities.successors[self._find_issuer(presented) :]
        ]
        if held := self._get_held(presented.name):
            if (items or held.serial > presented.serial) and held.has_same_key(presented):
                items.append(held.der_bytes)
            elif not items and held.key_serial <= presented.key_serial:
                self._delete_certificate(held.name)
        return list(map(msgpack.encode, items))

    def encode_own_certificate(self) -> bytes:
        return msgpack.encode(self._credentials.certificate.der_bytes)

    def delete_revoked(self, is_revoked: Callable[[NodeCertificate], bool]) -> None:
        for certificate in list(filter(is_revoked, self._held.values())):
            self._delete_certificate(certificate.name)

    def _get_held(self, name: str) -> NodeCertificate | None:
        """Delete a certificate that was delivered before the last rotation."""
        held = self._held.get(name)
        if held and not self._credentials.authorities.has_issued(held.der_bytes):
            self._delete_certificate(name)
        return self._held.get(name)

    def _find_issuer(self, certificate: NodeCertificate) -> int:
        return self._credentials.authorities.find_issuer(certificate.verified_chain)

    def _get_rank(self, certificate: NodeCertificate) -> tuple[int, int]:
        return self._find_issuer(certificate), certificate.serial

    def _check_issuer(self) -> None:
        if (number := self._find_issuer(self._credentials.certificate)) > self._issuer_number:
            self._issuer_number = number
            self.on_new_authority()

    def _delete_certificate(self, name: str) -> None:
        del self._held[name]
        self._credentials.accept_expired_peers(bool(self._held))
        self._submit_batch({_build_key(name): None})


def _build_key(name: str) -> bytes:
    return RENEWAL_KEY_PREFIX + name.encode()
