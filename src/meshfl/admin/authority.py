"""The fleet's certificate authority. Only the operator's commands import this module."""

from dataclasses import dataclass
from datetime import UTC, datetime, timedelta

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.serialization import Encoding
from cryptography.x509.oid import NameOID

from meshfl.errors import InputError
from meshfl.node.addresses import parse_ip_address
from meshfl.node.credentials import format_device_grant, verify_authority_signature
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
    certificate: x509.Certificate
    # Signatures are valid in this region only.
    region_name: str = ""

    def encode_certificate(self) -> bytes:
        return self.certificate.public_bytes(Encoding.PEM)

    def is_created_for(self, fleet_id: str) -> bool:
        """Return whether `fleet_id` is that of the region's first generation."""
        first_id = fleet_id.removesuffix(format_fleet_id("", self.region_name))
        return self.certificate.subject == _build_subject(_format_authority_name(first_id))

    def sign_payload(self, payload: bytes) -> bytes:
        return self.key.sign(bind_payload(self.region_name, payload), ec.ECDSA(hashes.SHA256()))

    def verify_signature(self, payload: bytes, signature: bytes) -> None:
        payload = bind_payload(self.region_name, payload)
        verify_authority_signature(self.encode_certificate(), payload, signature)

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
    key = generate_key()
    name = _format_authority_name(fleet_id)
    certificate = (
        _start_certificate(name, key.public_key(), AUTHORITY_VALIDITY_DAYS)
        .issuer_name(_build_subject(name))
        .serial_number(x509.random_serial_number())
        .add_extension(x509.BasicConstraints(ca=True, path_length=None), critical=True)
        .add_extension(AUTHORITY_KEY_USAGE, critical=True)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(key.public_key()), critical=False)
        .sign(key, hashes.SHA256())
    )
    return Authority(key, certificate)


def decode_authority(key_pem: bytes, certificate_pem: bytes) -> Authority:
    key = serialization.load_pem_private_key(key_pem, password=None)
    certificate = x509.load_pem_x509_certificate(certificate_pem)
    if isinstance(key, ec.EllipticCurvePrivateKey) and key.public_key() == certificate.public_key():
        return Authority(key, certificate)
    raise InputError("ca.key does not match ca.crt; restore both from this fleet's backup")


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
