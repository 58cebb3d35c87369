"""Wire formats of a signature and of the supernodes in a summary."""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

SIGNATURE_FORMAT_VERSION = 2
SUMMARY_FORMAT_VERSION = 3
SIGNATURE_HEADER = bytes([SIGNATURE_FORMAT_VERSION])

# Coordinate count of each block of a signature, in wire order.
BLOCK_SIZES = {
    "daily": 16,
    "weekend": 8,
    "weekday": 7,
    "dynamics": 9,
    "level": 2,
    "moments": 4,
    "history": 2,
}
BLOCK_COUNT = len(BLOCK_SIZES)
DIMENSION = sum(BLOCK_SIZES.values())
# The history block: the standard error of the daily profile, and how unevenly the readings cover
# the days of the week (0 to 1).
UNCERTAINTY_INDEX, IMBALANCE_INDEX = DIMENSION - 2, DIMENSION - 1
# The uncertainty of a sensor that reports one constant, in units of RESOLUTION.
MAX_UNCERTAINTY = 5.0
# The sketch is a random projection of the residuals, so devices under the same weather have similar
# sketches. It follows the coordinates and is no part of any distance.
SKETCH_SIZE = 4
SIGNATURE_BYTES = 1 + DIMENSION + SKETCH_SIZE
# [coordinate, block]: 1 where the coordinate belongs to the block.
BLOCK_MEMBERSHIP = np.repeat(np.eye(BLOCK_COUNT, dtype=np.float32), [*BLOCK_SIZES.values()], axis=0)

# The unit of distance, in quantization steps: a difference in behavior that clearly justifies a
# second model. Each block is scaled to it; see meshfl.learning.signature.
RESOLUTION = 24.0

# `radii` holds, per block, the root mean square distance of the members from the centroid.
SUPERNODE = np.dtype(
    [
        ("centroid", "i1", DIMENSION),
        ("sketch", "i1", SKETCH_SIZE),
        ("count", "<u4"),
        ("radii", "u1", BLOCK_COUNT),
    ]
)
RADIUS_SCALE = 4.0

Floats = NDArray[np.floating]
Indexes = NDArray[np.intp]


def encode_signatures(coordinates: Floats, sketches: Floats | float = 0.0) -> list[bytes]:
    """Quantize each row of `coordinates` and `sketches`, which are in units of RESOLUTION."""
    rows = np.hstack([coordinates, np.broadcast_to(sketches, (len(coordinates), SKETCH_SIZE))])
    quantized = np.rint(np.clip(rows * RESOLUTION, -127, 127)).astype(np.int8)
    return [SIGNATURE_HEADER + row.tobytes() for row in quantized]


def check_signature(signature: bytes) -> None:
    if len(signature) != SIGNATURE_BYTES or signature[0] != SIGNATURE_FORMAT_VERSION:
        raise ValueError(
            f"expected a signature of {SIGNATURE_BYTES} bytes in format {SIGNATURE_FORMAT_VERSION},"
            f" got {len(signature)} bytes with header {signature[:1]!r}"
        )


def decode_signatures(signatures: Sequence[bytes]) -> NDArray[np.float32]:
    """Return the coordinates in quantization steps, one row per signature."""
    for signature in signatures:
        check_signature(signature)
    rows = np.frombuffer(b"".join(signatures), np.int8).reshape(-1, SIGNATURE_BYTES)
    return rows[:, 1 : 1 + DIMENSION].astype(np.float32)
