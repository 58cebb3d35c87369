"""A node's TLS contexts, and what a certificate says about a peer."""

import base64
import hashlib
import logging
import re
import ssl
import time
from collections.abc import Callable, Iterable
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from meshfl.errors import InputError, ProtocolError
from meshfl.node.authorities import AuthorityHistory, encode_certificates
from meshfl.node.authority_files import read_history, write_history
from meshfl.node.config import AUTHORITIES_FILE, CA_CERTIFICATE_FILE, CERTIFICATE_FILE, KEY_FILE
from meshfl.protocol.regions import bind_payload
from meshfl.weather.signatures import MAX_CLOCK_ERROR_SECONDS, decode_min_publication

DEVICE_GRANT_PREFIX = "urn:meshfl:v1:devices:"
# Renewing 400,000 nodes through one gateway takes over 17 days, and a second run for those that
# were down. deploy/forecast_alerts.yml uses the same period.
EXPIRY_WARNING_SECONDS = 90 * 86400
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
    # The certificates in DER through which it was verified.
    verified_chain: tuple[bytes, ...] = ()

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
    # Python 3.13 makes this method public.
    chain = connection._sslobj.get_verified_chain()  # type: ignore[attr-defined]
    return NodeCertificate(
        name=dict(fields["subject"][0])["commonName"],
        serial=int(fields["serialNumber"], 16),
        devices=parse_device_grant(value for _, value in fields.get("subjectAltName", ())),
        expiry_unix_seconds=ssl.cert_time_to_seconds(fields["notAfter"]),
        der_bytes=connection.getpeercert(binary_form=True) or b"",
        verified_chain=tuple(ssl.PEM_cert_to_DER_cert(item.public_bytes()) for item in chain[1:]),
    )


def decode_certificate(der_bytes: bytes, verified_chain: tuple[bytes, ...] = ()) -> NodeCertificate:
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
        verified_chain=verified_chain,
    )


def hash_certificate(der_bytes: bytes) -> str:
    return hashlib.sha256(base64.b64encode(der_bytes)).hexdigest()


class Credentials:
    """The key and certificates of a node directory. They trust only the fleet's authorities."""

    def __init__(self, directory: Path, region_name: str = "") -> None:
        self.directory, self._region_name = directory, region_name
        self.renewal_callbacks: list[Callable[[], None]] = []
        # Whether a handshake completes with an expired or retired certificate, which the transport
        # then refuses.
        self.accepts_expired_peers = False
        self._logged_warning: str | None = None
        try:
            self.authorities = read_history(directory)
            self._certificate_pem = (directory / CERTIFICATE_FILE).read_bytes()
            self.dial_context = self._build_mutual_context(ssl.PROTOCOL_TLS_CLIENT)
            self.accept_context = self._build_mutual_context(ssl.PROTOCOL_TLS_SERVER)
            self.accept_context.num_tickets = 0
            self.api_context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
            self._load_trust_anchors(self.api_context)
            self._load_chain(self.api_context)
            self.certificate = self._verify_own_certificate()
        except (OSError, ValueError, InputError) as error:
            raise InputError(
                f"cannot use {CERTIFICATE_FILE}, {KEY_FILE} and {CA_CERTIFICATE_FILE} in "
                f"{directory}: {error}; restore them"
            ) from None

    def log_expiry(self) -> None:
        """Log each new warning about the certificate once."""
        previous, self._logged_warning = self._logged_warning, self.describe_problem()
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
            stored = Credentials(self.directory)
            renewed, history = stored.certificate, stored.authorities
            if history != self.authorities and self.authorities.is_extended_by(history):
                self._load_authorities(history)
            if not history.is_extended_by(self.authorities):
                raise InputError("its authority is not this node's; restart the node to use it")
            if self.is_retired(renewed):
                raise InputError("it is from a retired authority")
            if renewed.name != self.certificate.name:
                raise InputError(f"it is the certificate of {renewed.name}")
            if renewed.is_expired and not self.certificate.is_expired:
                raise InputError("it has expired")
        except InputError as error:
            logger.error("ignoring the changed %s: %s", CERTIFICATE_FILE, error)
            return
        for context in (self.dial_context, self.accept_context, self.api_context):
            self._load_chain(context)
        self.certificate = renewed
        self._run_callbacks()
        logger.info("loaded the certificate with serial number %d", renewed.serial)

    def accept_expired_peers(self, is_accepted: bool) -> None:
        if is_accepted != self.accepts_expired_peers:
            self.accepts_expired_peers = is_accepted
            for context in (self.dial_context, self.accept_context):
                context.verify_flags ^= VERIFY_NO_CHECK_TIME
            self._run_callbacks()

    def update_authorities(self, history: AuthorityHistory) -> None:
        """Follow and store an extension of `authorities`. It takes effect even on a full disk."""
        if history == self.authorities:
            return
        try:
            write_history(history, self.directory)
        except OSError as error:
            logger.error("cannot write %s: %s", self.directory / AUTHORITIES_FILE, error.strerror)
        self._load_authorities(history)

    def is_retired(self, certificate: NodeCertificate) -> bool:
        """Return whether only a retired authority vouches for the `certificate` of a handshake."""
        history = self.authorities
        return history.find_issuer(certificate.verified_chain) < history.retirement.count

    def describe_problem(self) -> str | None:
        """Return a warning about the node's own certificate."""
        if self.is_retired(self.certificate):
            return (
                "the node's certificate is from a retired authority, so peers refuse it; run "
                "`meshfl device renew`"
            )
        return self.certificate.describe_expiry()

    def verify_certificate(self, der_bytes: bytes) -> NodeCertificate:
        """Raise ProtocolError unless the newest authority issued it to a node."""
        from cryptography.x509 import ExtensionNotFound

        if self.authorities.has_issued(der_bytes):
            with suppress(ValueError, ExtensionNotFound):
                return decode_certificate(der_bytes, (self.authorities.certificates[-1],))
        raise ProtocolError("this is no certificate of a node from this fleet's newest authority")

    def find_signer(self, payload: bytes, signature: bytes) -> int:
        return self.authorities.find_signer(bind_payload(self._region_name, payload), signature)

    def verify_signature(self, payload: bytes, signature: bytes) -> None:
        """Raise ProtocolError unless the newest authority signed `payload` for this region."""
        self.authorities.verify_signature(bind_payload(self._region_name, payload), signature)

    def verify_relayed_weather(self, payload: bytes, signature: bytes) -> None:
        """A peer may still pass on what a former authority had published before its retirement.

        Until that, the clock is the bound, since a publication in the future hides all others.
        """
        history = self.authorities
        if (signer := history.find_signer(payload, signature)) == history.newest_number:
            return
        if (bound := history.find_last_publication(signer)) is None:
            bound = int(time.time()) + MAX_CLOCK_ERROR_SECONDS
        if decode_min_publication(payload) > bound:
            raise ProtocolError("the weather is from a replaced or retired authority")

    def _load_authorities(self, history: AuthorityHistory) -> None:
        self.authorities = history
        for context in (self.dial_context, self.accept_context, self.api_context):
            self._load_trust_anchors(context)
        self._run_callbacks()
        counts = history.newest_number, history.retirement.count
        logger.info("following authority %d; the first %d are retired", *counts)

    def _run_callbacks(self) -> None:
        for callback in self.renewal_callbacks:
            callback()

    def _load_trust_anchors(self, context: ssl.SSLContext) -> None:
        """OpenSSL sends these along, so whoever has an earlier ca.crt can verify this node.

        It cannot remove one, so the transport refuses the certificates of a retired authority.
        """
        anchors = [self.authorities.first_certificate, *self.authorities.endorsements]
        context.load_verify_locations(cadata=encode_certificates(anchors))

    def _load_chain(self, context: ssl.SSLContext) -> None:
        context.load_cert_chain(self.directory / CERTIFICATE_FILE, self.directory / KEY_FILE)

    def _build_mutual_context(self, protocol: int) -> ssl.SSLContext:
        context = ssl.SSLContext(protocol)
        context.minimum_version = ssl.TLSVersion.TLSv1_3
        # The transport compares node names instead, so that an address may be a proxy's.
        context.check_hostname = False
        context.verify_mode = ssl.CERT_REQUIRED
        # A successor stays valid after the first authority has expired.
        context.verify_flags |= ssl.VERIFY_X509_PARTIAL_CHAIN
        self._load_trust_anchors(context)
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
