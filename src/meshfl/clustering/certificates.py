"""Cut certificates: the conductance of a sweep cut, with its Cheeger bounds."""

import struct
from collections.abc import Iterable
from typing import Literal, get_args

from msgspec import Struct

from meshfl.clustering.encoding import Floats
from meshfl.clustering.spectral import SweepCut

# separated: taken, since a density valley divides the sides.
# heterogeneous: taken without a valley, since one model would fit both sides poorly.
# rejected: the best cut inside a cluster, which meets neither condition.
Verdict = Literal["separated", "heterogeneous", "rejected"]

_VERDICTS: tuple[Verdict, ...] = get_args(Verdict)
_RECORD = struct.Struct("<IIfffB")
# The lower bound is tight on two supernodes, so it is reduced by the eigensolver's error.
_EIGENVALUE_ERROR = 1e-12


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
        lower_bound=max(0.0, cut.eigenvalue - _EIGENVALUE_ERROR) / 2,
        conductance=cut.conductance,
        upper_bound=(2 * (cut.eigenvalue + _EIGENVALUE_ERROR)) ** 0.5,
        verdict=verdict,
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
