"""The fleet's certificate authorities: the first one, and the successor from each rotation.

A history only grows, and only its newest authority can extend it. So a former key can neither undo
nor fork a rotation. For example, `meshfl ca rotate` adds authority 1, which authority 0 endorses.
Once the nodes have new certificates, authority 1 retires authority 0. A history belongs to no
branch of the signed changes and to no data directory, so it outlasts both.
"""

import ssl
from collections.abc import Callable
from typing import TypeVar

from msgspec import Struct
from msgspec.structs import replace

from meshfl.errors import ProtocolError

T = TypeVar("T")
# Takes a signed item and the function that verifies a signature, as `open_change` does.
OpenFunction = Callable[[bytes, Callable[[bytes, bytes], None]], T]


class Successor(Struct, frozen=True):
    """Two certificates in DER of one key: a self-signed one, and one from its predecessor."""

    certificate: bytes
    endorsement: bytes


class Retirement(Struct, frozen=True):
    """Ends the trust in earlier certificate authorities."""

    # The authorities with a lower number are retired.
    count: int = 0
    # Their signatures stay valid on the weather up to this publication.
    last_publication: int = 0


class AuthorityHistory(Struct, frozen=True):
    """The first authority has number 0."""

    first_certificate: bytes
    successors: tuple[Successor, ...] = ()
    retirement: Retirement = Retirement()
    # Those with a lower count, whose bounds still apply to the authorities that they retired.
    earlier_retirements: tuple[Retirement, ...] = ()

    @property
    def certificates(self) -> list[bytes]:
        return [self.first_certificate, *(item.certificate for item in self.successors)]

    @property
    def endorsements(self) -> list[bytes]:
        return [item.endorsement for item in self.successors]

    @property
    def newest_number(self) -> int:
        return len(self.successors)

    def encode_trusted(self) -> bytes:
        """Return the content of ca.crt, the newest authority first."""
        return encode_certificates(self.certificates[self.retirement.count :][::-1]).encode()

    def find_issuer(self, verified_chain: tuple[bytes, ...]) -> int:
        """Return the newest authority on a certificate path that OpenSSL has verified."""
        numbered = enumerate(self.successors, 1)
        paths = set(verified_chain)
        return max((n for n, s in numbered if paths & {s.certificate, s.endorsement}), default=0)

    def find_signer(self, payload: bytes, signature: bytes) -> int:
        """Return the number of the authority that signed `payload`, or raise ProtocolError."""
        # Imported here because most nodes never see a signed change.
        from cryptography import exceptions, x509
        from cryptography.hazmat.primitives import hashes
        from cryptography.hazmat.primitives.asymmetric import ec

        for number, certificate in reversed(list(enumerate(self.certificates))):
            key = x509.load_der_x509_certificate(certificate).public_key()
            assert isinstance(key, ec.EllipticCurvePublicKey)
            try:
                key.verify(signature, payload, ec.ECDSA(hashes.SHA256()))
            except exceptions.InvalidSignature:
                continue
            return number
        raise ProtocolError("the signature is not from this fleet's authority")

    def verify_signature(self, payload: bytes, signature: bytes) -> None:
        """Raise ProtocolError unless the newest authority signed `payload`."""
        if self.find_signer(payload, signature) < self.newest_number:
            raise ProtocolError("the signature is from an authority that `ca rotate` has replaced")

    def has_issued(self, certificate: bytes) -> bool:
        """Return whether the newest authority signed `certificate`."""
        return _is_issued_by(certificate, self.certificates[-1])

    def add_successor(self, successor: Successor) -> "AuthorityHistory":
        """Ignore a `successor` that the newest authority has not endorsed, such as a known one."""
        from cryptography.x509 import load_der_x509_certificate as load_certificate

        own, endorsement = successor.certificate, successor.endorsement
        if not (self.has_issued(endorsement) and _is_issued_by(own, own)):
            return self
        first, second = load_certificate(own), load_certificate(endorsement)
        is_same = (first.subject, first.public_key()) == (second.subject, second.public_key())
        # The authority has also signed each node's certificate, which must not pass for this.
        if not is_same or not _is_authority(endorsement):
            return self
        return replace(self, successors=(*self.successors, successor))

    def add_retirement(self, retirement: Retirement) -> "AuthorityHistory":
        known = {item.count: item for item in (*self.earlier_retirements, self.retirement)}
        if retirement.count in known or not 0 < retirement.count <= self.newest_number:
            return self
        known[retirement.count] = retirement
        *earlier, newest = (known[count] for count in sorted(known) if count)
        return replace(self, retirement=newest, earlier_retirements=tuple(earlier))

    def find_last_publication(self, authority_number: int) -> int | None:
        """Return the bound of an authority's weather, or None unless it is retired."""
        retirements = *self.earlier_retirements, self.retirement
        bounds = (item.last_publication for item in retirements if authority_number < item.count)
        return min(bounds, default=None)

    def is_extended_by(self, other: "AuthorityHistory") -> bool:
        is_prefix = other.certificates[: self.newest_number + 1] == self.certificates
        return is_prefix and other.retirement.count >= self.retirement.count


def open_with_signer(
    open_item: OpenFunction[T], signed: bytes, find_signer: Callable[[bytes, bytes], int]
) -> tuple[T, int]:
    """Verify a change or a body. Return it, and the number of the authority that signed it."""
    signers: list[int] = []
    return open_item(signed, lambda *parts: signers.append(find_signer(*parts))), signers[0]


def encode_certificates(certificates: list[bytes]) -> str:
    return "".join(map(ssl.DER_cert_to_PEM_cert, certificates))


def _is_authority(certificate: bytes) -> bool:
    from cryptography import x509

    values = (item.value for item in x509.load_der_x509_certificate(certificate).extensions)
    return any(isinstance(value, x509.BasicConstraints) and value.ca for value in values)


def _is_issued_by(certificate: bytes, issuer: bytes) -> bool:
    from cryptography import exceptions, x509

    try:
        authority = x509.load_der_x509_certificate(issuer)
        x509.load_der_x509_certificate(certificate).verify_directly_issued_by(authority)
    except (
        ValueError,
        TypeError,
        x509.InvalidVersion,
        exceptions.InvalidSignature,
        exceptions.UnsupportedAlgorithm,
    ):
        return False
    return True
