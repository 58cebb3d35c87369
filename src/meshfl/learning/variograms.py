"""Variograms of series with gaps."""

import numpy as np

from meshfl.learning.arrays import Floats, pad_steps, stack_shifts, sum_steps


def compute_variograms(series: Floats, mask: Floats, lag_count: int) -> tuple[Floats, Floats]:
    """Return the mean square, [device, 1], and half the mean squared difference, [device, lag].

    `mask` is 1 at readings. At gaps, both it and `series` are 0. From one lag to the next, a sum
    over pairs of readings changes only at the edges of gaps, so only those are visited.
    """
    margin, step_count = lag_count - 1, series.shape[1]
    padded_series, padded_mask = (pad_steps(rows, margin, margin) for rows in (series, mask))
    products = np.vecdot(series[:, None], stack_shifts(padded_series, 2 * margin + 1)[:, margin:])
    energies, counts = products[:, :1], sum_steps(mask)[:, None]

    changes = (
        padded_mask[:, margin : margin + step_count + 1] - padded_mask[:, margin - 1 : -margin]
    )
    is_edge = changes != 0
    # This gives every device a range for reduceat.
    is_edge[:, 0] = True
    devices, steps = np.divmod(np.flatnonzero(is_edge), step_count + 1)
    squares = np.square(stack_shifts(padded_series, step_count + 1)[devices, steps])
    terms = np.empty((2, margin, len(steps)), np.float32)
    terms[0] = (squares[:, margin - 1 :: -1] - squares[:, margin:]).T
    terms[1] = stack_shifts(padded_mask, step_count + 1)[devices, steps, :margin].T[::-1]
    terms *= changes[devices, steps]
    increments = np.add.reduceat(terms, np.flatnonzero(steps == 0), axis=2)
    energy_changes, count_changes = increments.cumsum(axis=1).mT

    variograms = energies - products
    variograms[:, 1:] += energy_changes / 2
    variograms[:, 1:] /= np.maximum(counts + count_changes, 1)
    return energies / np.maximum(counts, 1), variograms
