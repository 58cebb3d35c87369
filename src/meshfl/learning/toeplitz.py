"""Symmetric Toeplitz matrices of even size, as two independent blocks of half that size.

Such a matrix maps a symmetric vector to a symmetric one, and an antisymmetric vector to an
antisymmetric one. Either is determined by its second half. Solving both blocks takes half the time.
"""

from functools import cache

import numpy as np
from numpy.typing import NDArray

Reals = NDArray[np.floating]

# Relative to the first pivot. A smaller one would cost float32 over half of its digits.
_MIN_RELATIVE_PIVOT = 1e-3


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


def invert_blocks(blocks: Reals) -> Reals:
    """Invert symmetric matrices, [..., size, size].

    LAPACK takes 4 us for each small matrix. Gauss-Jordan elimination across all of them takes a
    fifth of that, but has no pivoting, so it serves only those that are positive definite.
    """
    size = blocks.shape[-1]
    matrices = blocks.reshape(-1, size, size)
    # [row, column, matrix]
    inverses = matrices.transpose(1, 2, 0).copy()
    min_pivots, products = _MIN_RELATIVE_PIVOT * np.abs(inverses[0, 0]), np.empty_like(inverses)
    is_definite = np.ones(len(matrices), np.bool_)
    for index in range(size):
        is_definite &= inverses[index, index] > min_pivots
        # This factor of 0 keeps the other matrices finite.
        factors = is_definite / np.where(is_definite, inverses[index, index], 1)
        column = inverses[:, index].copy()
        inverses[:, index] = 0
        inverses[index, index] = 1
        row = inverses[index] * factors
        inverses -= np.multiply(column[:, None], row, out=products)
        inverses[index] = row
    results = inverses.transpose(2, 0, 1).copy()
    if not is_definite.all():
        results[~is_definite] = np.linalg.inv(matrices[~is_definite])
    return results.reshape(blocks.shape)


@cache
def _build_lags(half: int) -> tuple[NDArray[np.intp], NDArray[np.intp]]:
    """Return the lags within the second half, and those from it to the mirrored first half."""
    indexes = np.arange(half)
    return np.abs(indexes[None, :, None] - indexes), indexes[None, :, None] + indexes + 1
