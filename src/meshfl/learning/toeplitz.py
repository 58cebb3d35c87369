"""Symmetric Toeplitz matrices of even size, as two independent blocks of half that size.

Such a matrix maps a symmetric vector to a symmetric one, and an antisymmetric vector to an
antisymmetric one. Either is determined by its second half. Solving both blocks takes half the time.
"""

from functools import cache

import numpy as np
from numpy.typing import NDArray

Reals = NDArray[np.floating]


def split_toeplitz(first_rows: Reals) -> Reals:
    """Return [..., parity, half, half]: the blocks for symmetric and for antisymmetric vectors."""
    near, far = (first_rows.take(lags, axis=-1) for lags in _build_lags(first_rows.shape[-1] // 2))
    return np.concatenate([near + far, near - far], axis=-3)


def solve_toeplitz(first_rows: Reals, right_sides: Reals) -> Reals:
    """Solve for each row of `right_sides`, which is [..., row, size] like the result."""
    half = first_rows.shape[-1] // 2
    head, tail = right_sides[..., None, :, half - 1 :: -1], right_sides[..., None, :, half:]
    parts = np.concatenate([tail + head, tail - head], axis=-3)
    solutions = np.linalg.solve(split_toeplitz(2 * first_rows), parts.mT).mT
    even, odd = solutions[..., 0, :, :], solutions[..., 1, :, :]
    return np.concatenate([(even - odd)[..., ::-1], even + odd], axis=-1)


@cache
def _build_lags(half: int) -> tuple[NDArray[np.intp], NDArray[np.intp]]:
    """Return the lags within the second half, and those from it to the mirrored first half."""
    indexes = np.arange(half)
    return np.abs(indexes[None, :, None] - indexes), indexes[None, :, None] + indexes + 1
