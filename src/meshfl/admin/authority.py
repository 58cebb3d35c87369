"""The fleet's certificate authority. Only the operator's commands import this module."""

import re
import secrets
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta
from functools import cached_property

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.serialization import Encoding
from cryptography.x509.oid import NameOID
from msgspec.structs import replace

from meshfl.errors import InputError
from meshfl.node.addresses import parse_ip_address
from meshfl.node.authorities import AuthorityHistory, OpenFunction, Successor, open_with_signer
from meshfl.node.credentials import format_device_grant
from meshfl.protocol.regions import bind_payload, format_fleet_id

AUTHORITY_VALIDITY_DAYS = 30 * 365
DEFAULT_VALIDITY_DAYS = 5 * 365
# A sensor without a battery-backed clock must be able to connect after a power loss.
VALID_FROM = datetime(1970, 1, 1, tzinfo=UTC)
AUTHORITY_KEY_USAGE = x509.KeyUsage(
    digital_signature=True,
    content_commitment=False,
    key_encipherment=False,
    data_encipherment=False,
    key_agreement=False,
    key_cert_sign=True,
    crl_sign=False,
    encipher_only=False,
    decipher_only=False,
)


@dataclass(frozen=True)
class Authority:
    key: ec.EllipticCurvePrivateKey
    # It ends with the authority of `key`.
    history: AuthorityHistory
    # Signatures are valid in this region only.
    region_name: str = ""

    @cached_property
    def certificate(self) -> x509.Certificate:
        return x509.load_der_x509_certificate(self.history.certificates[-1])

    def is_created_for(self, fleet_id: str) -> bool:
        """Return whether `fleet_id` is that of the region's first generation."""
        first_id = fleet_id.removesuffix(format_fleet_id("", self.region_name))
        first = x509.load_der_x509_certificate(self.history.first_certificate)
        return first.subject == _build_subject(_format_authority_name(first_id))

    def sign_payload(self, payload: bytes) -> bytes:
        return self.key.sign(bind_payload(self.region_name, payload), ec.ECDSA(hashes.SHA256()))

    def verify_signature(self, payload: bytes, signature: bytes) -> None:
        """Accept a former authority too."""
        self._find_payload_signer(payload, signature)

    def verify_own_signature(self, payload: bytes, signature: bytes) -> None:
        self.history.verify_signature(bind_payload(self.region_name, payload), signature)

    def find_signer(self, open_item: OpenFunction[object], signed: bytes) -> int:
        """Return the number of the authority that signed a change or a body."""
        return open_with_signer(open_item, signed, self._find_payload_signer)[1]

    def _find_payload_signer(self, payload: bytes, signature: bytes) -> int:
        return self.history.find_signer(bind_payload(self.region_name, payload), signature)

    def create_successor(self) -> "Authority":
        key = generate_key()
        name = f"meshfl authority {self.history.newest_number + 1} {secrets.token_hex(8)}"
        successor = Successor(
            _certify_authority(name, key, _build_subject(name), key),
            _certify_authority(name, key, self.certificate.subject, self.key),
        )
        return Authority(key, self.history.add_successor(successor), self.region_name)

    def issue_certificate(
        self,
        node_name: str,
        public_key: bytes,
        *,
        serial: int,
        devices: range,
        host: str,
        validity_days: float = DEFAULT_VALIDITY_DAYS,
    ) -> bytes:
        """Return a PEM certificate that lets a node speak for `devices` and serve as `host`.

        It has only the extensions that strict verifiers require: each handshake sends it by radio.
        """
        key = ec.EllipticCurvePublicKey.from_encoded_point(ec.SECP256R1(), public_key)
        alternative_names = [
            x509.UniformResourceIdentifier(format_device_grant(devices)),
            *map(_build_host_name, dict.fromkeys([host, "localhost", "127.0.0.1", "::1"])),
        ]
        issuer_key_id = x509.AuthorityKeyIdentifier.from_issuer_public_key(self.key.public_key())
        return (
            _start_certificate(node_name, key, validity_days)
            .issuer_name(self.certificate.subject)
            .serial_number(serial)
            .add_extension(x509.SubjectAlternativeName(alternative_names), critical=False)
            .add_extension(issuer_key_id, critical=False)
            .sign(self.key, hashes.SHA256())
            .public_bytes(Encoding.PEM)
        )


def generate_key() -> ec.EllipticCurvePrivateKey:
    return ec.generate_private_key(ec.SECP256R1())


def encode_private_key(key: ec.EllipticCurvePrivateKey) -> bytes:
    return key.private_bytes(
        Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    )


def encode_public_key(key: ec.EllipticCurvePrivateKey) -> bytes:
    return key.public_key().public_bytes(Encoding.X962, serialization.PublicFormat.CompressedPoint)


def create_authority(fleet_id: str) -> Authority:
    key, name = generate_key(), _format_authority_name(fleet_id)
    return Authority(
        key, AuthorityHistory(_certify_authority(name, key, _build_subject(name), key))
    )


def decode_authorities(keys_pem: bytes, history: AuthorityHistory) -> list[Authority]:
    """Return the newest authority, and during a rotation also its predecessor."""
    blocks = re.findall(b"-----BEGIN .+?-----END [A-Z ]+-----", keys_pem, re.DOTALL) or [keys_pem]
    keys = [serialization.load_pem_private_key(block, password=None) for block in blocks]
    authorities = []
    for number in range(history.newest_number, history.retirement.count - 1, -1):
        prefix = replace(history, successors=history.successors[:number])
        public_key = x509.load_der_x509_certificate(prefix.certificates[-1]).public_key()
        authorities += [
            Authority(key, prefix)
            for key in keys
            if isinstance(key, ec.EllipticCurvePrivateKey) and key.public_key() == public_key
        ]
        if not authorities:
            raise InputError(
                "ca.key does not match ca.crt; restore operator/ and ca.crt from a backup of this "
                "fleet that is newer than the start of the last `meshfl ca rotate`"
            )
    return authorities


def _certify_authority(
    name: str,
    key: ec.EllipticCurvePrivateKey,
    issuer: x509.Name,
    issuer_key: ec.EllipticCurvePrivateKey,
) -> bytes:
    issuer_key_id = x509.AuthorityKeyIdentifier.from_issuer_public_key(issuer_key.public_key())
    return (
        _start_certificate(name, key.public_key(), AUTHORITY_VALIDITY_DAYS)
        .issuer_name(issuer)
        .serial_number(x509.random_serial_number())
        .add_extension(x509.BasicConstraints(ca=True, path_length=None), critical=True)
        .add_extension(AUTHORITY_KEY_USAGE, critical=True)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(key.public_key()), critical=False)
        .add_extension(issuer_key_id, critical=False)
        .sign(issuer_key, hashes.SHA256())
        .public_bytes(Encoding.DER)
    )


def _format_authority_name(fleet_id: str) -> str:
    return f"meshfl authority {fleet_id}"[:64]


def _build_subject(common_name: str) -> x509.Name:
    return x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, common_name)])


def _build_host_name(host: str) -> x509.GeneralName:
    ip_address = parse_ip_address(host)
    return x509.DNSName(host) if ip_address is None else x509.IPAddress(ip_address)


def _start_certificate(
    common_name: str, key: ec.EllipticCurvePublicKey, validity_days: float
) -> x509.CertificateBuilder:
    return (
        x509.CertificateBuilder()
        .subject_name(_build_subject(common_name))
        .public_key(key)
        .not_valid_before(VALID_FROM)
        .not_valid_after(datetime.now(UTC) + timedelta(days=validity_days))
    )
