"""Renewed certificates that arrive through the mesh: the node's own, and those of absent peers.

A node installs only a later certificate of its own key, so no message can change its identity. For
example, `node-3` is down during a renewal. Its neighbors hold its certificate, and pass it on at
the next handshake, also if the former one has expired by then. They refuse that session as usual.
"""

import asyncio
import logging
import ssl
from collections.abc import Callable

from meshfl.errors import InputError, MeshflError, StorageError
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

    def install_certificate(self, renewed: NodeCertificate) -> None:
        """Replace the node's file with a verified certificate, unless it has a later one."""
        credentials = self._credentials
        credentials.reload_certificate()
        if not renewed.has_same_key(credentials.certificate):
            raise InputError(f"the certificate is for another key of {renewed.name}")
        if renewed.serial <= credentials.certificate.serial:
            return
        if renewed.is_expired:
            raise InputError(f"the certificate has expired by the clock of {renewed.name}")
        path = credentials.directory / CERTIFICATE_FILE
        try:
            write_file(path, ssl.DER_cert_to_PEM_cert(renewed.der_bytes).encode())
            sync_directory(path.parent)
        except OSError as error:
            raise StorageError(f"{renewed.name} cannot write {path}: {error.strerror}") from None
        credentials.reload_certificate()

    def receive_certificate(self, der_bytes: bytes) -> None:
        """Install what a peer has held. Raise ProtocolError unless the authority has signed it."""
        renewed = self._credentials.verify_certificate(der_bytes)
        try:
            self.install_certificate(renewed)
        except MeshflError as error:
            logger.error("ignoring a renewal from a peer: %s", error)

    async def hold_certificate(self, renewed: NodeCertificate) -> None:
        """Keep a verified certificate of a peer, unless a later one is held."""
        held = self._held.get(renewed.name, renewed)
        self._held[renewed.name] = held = max(held, renewed, key=lambda item: item.serial)
        self._credentials.accept_expired_peers(True)
        if not await self._submit_batch({_build_key(held.name): held.der_bytes}):
            raise StorageError("the certificate was not stored: the disk is full or failing")

    def find_renewal(self, presented: NodeCertificate) -> bytes | None:
        """Return the certificate for a peer that presents an earlier one of the same key."""
        if (held := self._held.get(presented.name)) is None:
            return None
        if held.serial > presented.serial and held.has_same_key(presented):
            return held.der_bytes
        if held.key_serial <= presented.key_serial:
            self._delete_certificate(held.name)
        return None

    def delete_revoked(self, is_revoked: Callable[[NodeCertificate], bool]) -> None:
        for certificate in list(filter(is_revoked, self._held.values())):
            self._delete_certificate(certificate.name)

    def _delete_certificate(self, name: str) -> None:
        del self._held[name]
        self._credentials.accept_expired_peers(bool(self._held))
        self._submit_batch({_build_key(name): None})


def _build_key(name: str) -> bytes:
    return RENEWAL_KEY_PREFIX + name.encode()
