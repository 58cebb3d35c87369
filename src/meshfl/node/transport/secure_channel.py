"""One end of a mutually authenticated DTLS 1.3 or TLS 1.3 session, on OpenSSL and without I/O."""

from collections.abc import Iterator, Sequence
from contextlib import suppress
from typing import Any

from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.serialization import Encoding
from cryptography.x509 import load_der_x509_certificate
from OpenSSL import SSL, crypto

from meshfl.errors import InputError, ProtocolError
from meshfl.node.config import KEY_FILE
from meshfl.node.credentials import (
    VERIFY_NO_CHECK_TIME,
    Credentials,
    NodeCertificate,
    decode_certificate,
)

# OpenSSL's constants that pyOpenSSL does not name.
DTLS_1_3_VERSION = 0xFEFC
MODE_NO_AUTO_CHAIN = 0x8
# Header, content type and authentication tag, in both protocols.
RECORD_OVERHEAD_BYTES = 22
READ_SIZE_BYTES = 1 << 16


def build_context(
    credentials: Credentials,
    protocol_names: Sequence[bytes],
    *,
    is_datagram: bool,
    accepts_expired_peers: bool = False,
) -> SSL.Context:
    """Offer `protocol_names` through ALPN, the preferred first.

    `accepts_expired_peers` has the effect of that attribute of `credentials`.
    """

    def select_protocol(connection: SSL.Connection, offered_names: list[bytes]) -> Any:
        return next(
            filter(offered_names.__contains__, protocol_names), SSL.NO_OVERLAPPING_PROTOCOLS
        )

    context = SSL.Context(SSL.DTLS_METHOD if is_datagram else SSL.TLS_METHOD)
    try:
        context.set_min_proto_version(DTLS_1_3_VERSION if is_datagram else SSL.TLS1_3_VERSION)
    except SSL.Error:
        raise InputError(
            f"{SSL.OpenSSL_version(SSL.OPENSSL_VERSION).decode()} lacks DTLS 1.3; "
            "install the cryptography package from its wheel, which includes OpenSSL 4.1"
        ) from None
    context.use_certificate(load_der_x509_certificate(credentials.certificate.der_bytes))
    context.use_privatekey_file(credentials.directory / KEY_FILE)
    accepts_expired_peers |= credentials.accepts_expired_peers
    _load_authorities(context, credentials, accepts_expired_peers)
    context.set_verify(SSL.VERIFY_PEER | SSL.VERIFY_FAIL_IF_NO_PEER_CERT)
    context.set_alpn_protos(list(protocol_names))
    context.set_alpn_select_callback(select_protocol)
    # Fast without AES instructions, which small processors lack.
    context.set_tls13_ciphersuites(b"TLS_CHACHA20_POLY1305_SHA256")
    # These keep each flight in one packet. The default group, X25519MLKEM768, adds 2.3 kB.
    context.set_tmp_ecdh(ec.SECP256R1())
    context.set_mode(MODE_NO_AUTO_CHAIN | SSL.MODE_RELEASE_BUFFERS)
    context.set_options(SSL.OP_NO_QUERY_MTU | SSL.OP_NO_TICKET)
    context.set_session_cache_mode(SSL.SESS_CACHE_OFF)
    return context


def _load_authorities(
    context: SSL.Context, credentials: Credentials, accepts_expired_peers: bool
) -> None:
    """Endorsements lengthen each handshake, so they are sent only while a peer may need them."""
    history, trust_store = credentials.authorities, context.get_cert_store()
    assert trust_store is not None
    first_number = 0 if accepts_expired_peers else history.retirement.count
    for certificate in history.certificates[first_number:]:
        trust_store.add_cert(crypto.load_certificate(crypto.FILETYPE_ASN1, certificate))
    issuer_number = history.find_issuer(credentials.certificate.verified_chain)
    for endorsement in reversed(history.endorsements[first_number:issuer_number]):
        context.add_extra_chain_cert(load_der_x509_certificate(endorsement))
    if accepts_expired_peers:
        trust_store.set_flags(VERIFY_NO_CHECK_TIME)


class SecureChannel:
    """Methods raise ProtocolError once the session is unusable."""

    def __init__(self, context: SSL.Context, is_dialer: bool, mtu_bytes: int | None) -> None:
        """`mtu_bytes` limits a DTLS record; it is None for TLS."""
        self._connection = connection = SSL.Connection(context)
        self._is_datagram = mtu_bytes is not None
        connection.set_connect_state() if is_dialer else connection.set_accept_state()
        if mtu_bytes is not None:
            connection.set_ciphertext_mtu(mtu_bytes)

    def get_protocol_name(self) -> bytes:
        """Return the name that both ends offered, or none."""
        return self._connection.get_alpn_proto_negotiated()

    def advance_handshake(self, data: bytes = b"") -> bool:
        """Return whether `data` completed the handshake."""
        try:
            if self._is_datagram:
                # The caller repeats whole flights, so OpenSSL's own retransmission is discarded.
                self._connection.DTLSv1_handle_timeout()
                self.take_output()
            if data:
                self._connection.bio_write(data)
            self._connection.do_handshake()
        except SSL.WantReadError:
            return False
        except SSL.Error as error:
            raise _convert_error(error) from None
        return True

    def read_peer_certificate(self) -> NodeCertificate:
        chain = self._connection.get_verified_chain(as_cryptography=True) or []
        certificate, *issuers = (item.public_bytes(Encoding.DER) for item in chain)
        return decode_certificate(certificate, tuple(issuers))

    def take_output(self) -> bytes:
        with suppress(SSL.WantReadError):
            return self._connection.bio_read(READ_SIZE_BYTES)
        return b""

    def encrypt_record(self, record: bytes) -> bytes:
        try:
            self._connection.send(record)
        except SSL.Error as error:
            raise _convert_error(error) from None
        return self.take_output()

    def decrypt_records(self, data: bytes) -> Iterator[bytes]:
        """Yield the complete records received so far. DTLS skips forged and replayed ones."""
        if data:
            self._connection.bio_write(data)
        while True:
            try:
                record = self._connection.recv(READ_SIZE_BYTES)
            except SSL.WantReadError:
                return
            except SSL.Error as error:
                raise _convert_error(error) from None
            yield record


def _convert_error(error: SSL.Error) -> ProtocolError:
    match error.args:
        case ([(_, _, "certificate verify failed"), *_],):
            return ProtocolError("its certificate has expired or is from another fleet")
        case ([(_, _, reason), *_],):
            return ProtocolError(reason)
    return ProtocolError("the session was closed")
