"""Cut certificates: the conductance of a sweep cut, with its Cheeger bounds."""

import struct
from collections.abc import Iterable
from typing import Literal, get_args

from msgspec import Struct, structs

from meshfl.clustering.encoding import Floats
from meshfl.clustering.spectral import SweepCut

# separated: taken, since a density valley divides the sides.
# heterogeneous: taken without a valley, since one model would fit both sides poorly.
# rejected: the best cut inside a cluster, which meets neither condition.
Verdict = Literal["separated", "heterogeneous", "rejected"]

_VERDICTS: tuple[Verdict, ...] = get_args(Verdict)
_RECORD = struct.Struct("<IIfffB")


class CutCertificate(Struct, frozen=True):
    """A cut of a part of the coarse graph whose normalized Laplacian has the eigenvalue λ₂."""

    # Devices on each side.
    member_counts: tuple[int, int]
    # λ₂ / 2: no cut of the part has a lower conductance.
    lower_bound: float
    conductance: float
    # √(2 λ₂): a Fiedler sweep finds a cut of at most this conductance.
    upper_bound: float
    verdict: Verdict


def build_certificate(cut: SweepCut, counts: Floats, verdict: Verdict) -> CutCertificate:
    return CutCertificate(
        member_counts=(int(counts[cut.first].sum()), int(counts[cut.second].sum())),
        lower_bound=cut.lower_bound,
        conductance=cut.conductance,
        upper_bound=cut.upper_bound,
        verdict=verdict,
    )


def scale_certificate(certificate: CutCertificate, weight: float) -> CutCertificate:
    """Convert the member counts from a sample to the fleet, which has `weight` times as many."""
    first, second = certificate.member_counts
    return structs.replace(
        certificate, member_counts=(round(first * weight), round(second * weight))
    )


def encode_certificates(certificates: Iterable[CutCertificate]) -> bytes:
    return b"".join(
        _RECORD.pack(
            *certificate.member_counts,
            certificate.lower_bound,
            certificate.conductance,
            certificate.upper_bound,
            _VERDICTS.index(certificate.verdict),
        )
        for certificate in certificates
    )


def decode_certificates(data: bytes) -> tuple[CutCertificate, ...]:
    try:
        return tuple(
            CutCertificate((first, second), lower, conductance, upper, _VERDICTS[verdict])
            for first, second, lower, conductance, upper, verdict in _RECORD.iter_unpack(data)
        )
    except (struct.error, IndexError) as error:
        raise ValueError(f"malformed cut certificates of {len(data)} bytes: {error}") from error
