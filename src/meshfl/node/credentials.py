"""A node's TLS contexts, and what a certificate says about a peer."""

import hashlib
import logging
import re
import ssl
import time
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from meshfl.errors import InputError, ProtocolError
from meshfl.node.config import CA_CERTIFICATE_FILE, CERTIFICATE_FILE, KEY_FILE
from meshfl.protocol.regions import bind_payload

DEVICE_GRANT_PREFIX = "urn:meshfl:v1:devices:"
# deploy/forecast_alerts.yml uses the same period.
EXPIRY_WARNING_SECONDS = 30 * 86400
# OpenSSL's X509_V_FLAG_NO_CHECK_TIME, which the ssl module does not name.
VERIFY_NO_CHECK_TIME = ssl.VerifyFlags(0x200000)
# A renewal keeps these low bits of the serial number, so that it cannot undo a revocation.
KEY_SERIAL_BITS = 64

logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class NodeCertificate:
    name: str
    serial: int
    # Indexes that `init` placed on the node. Signed changes add and remove others.
    devices: range
    expiry_unix_seconds: float
    der_bytes: bytes

    @property
    def key_serial(self) -> int:
        """The serial number that revocations compare. A renewal up to release 0.3 raised it."""
        return self.serial % (1 << KEY_SERIAL_BITS)

    @property
    def is_expired(self) -> bool:
        return time.time() > self.expiry_unix_seconds

    def has_newer_key(self, other: "NodeCertificate") -> bool:
        """Return False for a renewal of the key of `other`, even if it raised `key_serial`."""
        return self.key_serial > other.key_serial and not self.has_same_key(other)

    def has_same_key(self, other: "NodeCertificate") -> bool:
        # Imported here because most nodes never see a duplicate or a renewal.
        from cryptography.x509 import load_der_x509_certificate

        keys = [load_der_x509_certificate(item.der_bytes).public_key() for item in (self, other)]
        return self.name == other.name and keys[0] == keys[1]

    def describe_expiry(self) -> str | None:
        """Return a warning, from EXPIRY_WARNING_SECONDS before the expiry."""
        if time.time() < self.expiry_unix_seconds - EXPIRY_WARNING_SECONDS:
            return None
        date = time.strftime("%Y-%m-%d", time.gmtime(self.expiry_unix_seconds))
        event = (
            f"expired on {date}, so peers refuse it" if self.is_expired else f"expires on {date}"
        )
        return f"the node's certificate {event}; run `meshfl device renew`"


def format_device_grant(devices: range) -> str:
    return f"{DEVICE_GRANT_PREFIX}{devices.start}-{devices.stop}"


def parse_device_grant(alternative_names: Iterable[str]) -> range:
    for name in alternative_names:
        if match := re.fullmatch(DEVICE_GRANT_PREFIX + r"(\d+)-(\d+)", name):
            return range(int(match[1]), int(match[2]))
    raise ProtocolError("the certificate grants no devices")


def parse_certificate(connection: ssl.SSLObject) -> NodeCertificate:
    """Return the peer's certificate after the handshake of `connection`."""
    fields: dict[str, Any] = connection.getpeercert() or {}
    return NodeCertificate(
        name=dict(fields["subject"][0])["commonName"],
        serial=int(fields["serialNumber"], 16),
        devices=parse_device_grant(value for _, value in fields.get("subjectAltName", ())),
        expiry_unix_seconds=ssl.cert_time_to_seconds(fields["notAfter"]),
        der_bytes=connection.getpeercert(binary_form=True) or b"",
    )


def decode_certificate(der_bytes: bytes) -> NodeCertificate:
    """The fleet's authority must have issued it to a node."""
    from cryptography import x509

    certificate = x509.load_der_x509_certificate(der_bytes)
    names = certificate.extensions.get_extension_for_class(x509.SubjectAlternativeName).value
    (common_name,) = certificate.subject
    return NodeCertificate(
        name=str(common_name.value),
        serial=certificate.serial_number,
        devices=parse_device_grant(names.get_values_for_type(x509.UniformResourceIdentifier)),
        expiry_unix_seconds=certificate.not_valid_after_utc.timestamp(),
        der_bytes=der_bytes,
    )


def hash_certificate(certificate_pem: str) -> str:
    """Identify the first certificate of a file, whatever its line ends."""
    return hashlib.sha256("".join(certificate_pem.split("-----")[2].split()).encode()).hexdigest()


def verify_authority_signature(authority_pem: bytes, payload: bytes, signature: bytes) -> None:
    """Raise ProtocolError unless the fleet's authority signed `payload`."""
    # Imported here because most nodes never see a signed change.
    from cryptography import exceptions, x509
    from cryptography.hazmat.primitives import hashes
    from cryptography.hazmat.primitives.asymmetric import ec

    key = x509.load_pem_x509_certificate(authority_pem).public_key()
    assert isinstance(key, ec.EllipticCurvePublicKey)
    try:
        key.verify(signature, payload, ec.ECDSA(hashes.SHA256()))
    except exceptions.InvalidSignature:
        raise ProtocolError("the signature is not from this fleet's authority") from None


class Credentials:
    """The key and certificates of a node directory. They trust the fleet's authority alone."""

    def __init__(self, directory: Path, region_name: str = "") -> None:
        self.directory, self._region_name = directory, region_name
        self.renewal_callbacks: list[Callable[[], None]] = []
        # Whether a handshake completes with an expired peer, which the transport then refuses.
        self.accepts_expired_peers = False
        self._logged_warning: str | None = None
        try:
            self.authority_pem = (directory / CA_CERTIFICATE_FILE).read_text()
            self._certificate_pem = (directory / CERTIFICATE_FILE).read_bytes()
            self.dial_context = self._build_mutual_context(ssl.PROTOCOL_TLS_CLIENT)
            self.accept_context = self._build_mutual_context(ssl.PROTOCOL_TLS_SERVER)
            self.accept_context.num_tickets = 0
            self.api_context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
            self._load_chain(self.api_context)
            self.certificate = self._verify_own_certificate()
        except (OSError, ValueError) as error:
            raise InputError(
                f"cannot use {CERTIFICATE_FILE}, {KEY_FILE} and {CA_CERTIFICATE_FILE} in "
                f"{directory}: {error}; restore them"
            ) from None

    def log_expiry(self) -> None:
        """Log each new warning about the certificate's expiry once."""
        previous, self._logged_warning = self._logged_warning, self.certificate.describe_expiry()
        if self._logged_warning not in (None, previous):
            logger.warning("%s", self._logged_warning)

    def reload_certificate(self) -> None:
        """Use a renewed certificate file for new connections. Ignore an unusable one."""
        try:
            certificate_pem = (self.directory / CERTIFICATE_FILE).read_bytes()
        except OSError:
            return
        if certificate_pem == self._certificate_pem:
            return
        self._certificate_pem = certificate_pem
        try:
            renewed = Credentials(self.directory).certificate
            if renewed.name != self.certificate.name:
                raise InputError(f"it is the certificate of {renewed.name}")
            if renewed.is_expired and not self.certificate.is_expired:
                raise InputError("it has expired")
        except InputError as error:
            logger.error("ignoring the changed %s: %s", CERTIFICATE_FILE, error)
            return
        for context in (self.dial_context, self.accept_context, self.api_context):
            self._load_chain(context)
        for callback in self.renewal_callbacks:
            callback()
        self.certificate = renewed
        logger.info("loaded the certificate with serial number %d", renewed.serial)

    def accept_expired_peers(self, is_accepted: bool) -> None:
        if is_accepted != self.accepts_expired_peers:
            self.accepts_expired_peers = is_accepted
            for context in (self.dial_context, self.accept_context):
                context.verify_flags ^= VERIFY_NO_CHECK_TIME
            for callback in self.renewal_callbacks:
                callback()

    def verify_certificate(self, der_bytes: bytes) -> NodeCertificate:
        """Raise ProtocolError unless the fleet's authority issued it to a node."""
        from cryptography import exceptions, x509

        authority = x509.load_pem_x509_certificate(self.authority_pem.encode())
        try:
            x509.load_der_x509_certificate(der_bytes).verify_directly_issued_by(authority)
            return decode_certificate(der_bytes)
        except (
            ValueError,
            TypeError,
            x509.InvalidVersion,
            x509.ExtensionNotFound,
            exceptions.InvalidSignature,
            exceptions.UnsupportedAlgorithm,
        ):
            raise ProtocolError("this is no certificate of a node of this fleet") from None

    def verify_signature(self, payload: bytes, signature: bytes) -> None:
        payload = bind_payload(self._region_name, payload)
        verify_authority_signature(self.authority_pem.encode(), payload, signature)

    def _load_chain(self, context: ssl.SSLContext) -> None:
        context.load_cert_chain(self.directory / CERTIFICATE_FILE, self.directory / KEY_FILE)

    def _build_mutual_context(self, protocol: int) -> ssl.SSLContext:
        context = ssl.SSLContext(protocol)
        context.minimum_version = ssl.TLSVersion.TLSv1_3
        # The transport compares node names instead, so that an address may be a proxy's.
        context.check_hostname = False
        context.verify_mode = ssl.CERT_REQUIRED
        context.load_verify_locations(cadata=self.authority_pem)
        self._load_chain(context)
        return context

    def _verify_own_certificate(self) -> NodeCertificate:
        """Run a handshake in memory, so that the node checks its certificate as its peers will.

        An expired certificate passes, since the node must still take readings and forecast.
        """
        contexts = self.dial_context, self.accept_context
        for context in contexts:
            context.verify_flags |= VERIFY_NO_CHECK_TIME
        to_server, to_client = ssl.MemoryBIO(), ssl.MemoryBIO()
        client = self.dial_context.wrap_bio(to_client, to_server)
        server = self.accept_context.wrap_bio(to_server, to_client, server_side=True)
        # `client` and `server` have copied the flags.
        for context in contexts:
            context.verify_flags ^= VERIFY_NO_CHECK_TIME
        for side in (client, server, client):
            try:
                side.do_handshake()
            except ssl.SSLWantReadError:
                continue
        return parse_certificate(client)
