"""Finds the devices on whose recent readings the cluster's model is clearly worse than the private.

The private model is the shipped network without a cluster's adapter or expert. The decision is a
function of the readings and the version. A comparison costs REPLAY_COUNT forecasts, so it runs only
where both models disagree now; elsewhere the choice between them hardly matters.
"""

from collections.abc import Callable
from dataclasses import replace

import numpy as np

from meshfl.learning.analog.forecast import MODEL_ORIGIN_COUNT, stage_loads
from meshfl.learning.analog.network import LOWER, UPPER
from meshfl.learning.analog.reductions import compute_mean, compute_quantiles
from meshfl.learning.analog.windows import Indexes
from meshfl.learning.arrays import Floats, count_steps
from meshfl.learning.calendar import count_slots
from meshfl.learning.codec import Parameters
from meshfl.learning.stages import Stages
from meshfl.readings.series import SeriesBatch

# With less history, the private model has too few analogs to judge the cluster's.
MIN_HISTORY_DAYS = 14
# Both models are compared at this many leads, which are spread over the horizon.
_LEAD_COUNT = 4
# The models disagree if their outputs differ by this share of the narrower interval, on average.
_MIN_DISAGREEMENT = 0.2
# The replayed origins are spread over this many days, or are the newest ones at coarse steps.
REPLAY_COUNT, _REPLAY_DAYS = 24, 2
# An origin needs 0.3 MB of temporary arrays, so more would raise a one-device node's peak memory.
# Beside a batch of more rows, they raise no peak, and one chunk takes 0.6 of the time of four.
_MIN_CHUNK_SIZE = 6
# The cluster's loss is clearly higher if it exceeds both this ratio and these standard errors.
_MIN_LOSS_RATIO, _MIN_STANDARD_ERRORS = 1.1, 1.5
# Losses and their differences are clipped to this multiple of the upper quartile of the losses.
_MAX_LOSS_QUARTILES = 3
# For the mean, the median and the two bounds.
_QUANTILE_LEVELS = np.array([0.5, 0.5, 0.1, 0.9], np.float32)


def compute_pinball_losses(errors: Floats) -> Floats:
    """Sum over the last axis of `errors`, which holds the target minus each output."""
    return np.asarray((errors * (_QUANTILE_LEVELS - (errors < 0))).sum(axis=-1))


def select_compared_leads(horizon: int) -> Indexes:
    return np.linspace(0, horizon - 1, min(_LEAD_COUNT, horizon)).astype(np.intp)


def find_disagreements(loads: Floats, private_loads: Floats, batch: SeriesBatch) -> Indexes:
    """Return the rows of `batch` to replay. Both forecasts are [output, row, compared lead]."""
    widths = np.minimum(*((x[UPPER] - x[LOWER]).sum(1) for x in (loads, private_loads)))
    distances = sum(np.abs(loads - private_loads).sum(2)) / len(loads)
    (rows,) = (distances > _MIN_DISAGREEMENT * widths).nonzero()
    reading_counts = count_steps(np.isfinite(batch.values[rows]))
    return np.asarray(rows[reading_counts >= MIN_HISTORY_DAYS * count_slots(batch.step_seconds)])


def is_cluster_worse(
    parameters: Parameters,
    history: SeriesBatch,
    horizon: int,
    predict_model: Callable[[SeriesBatch, int], Floats],
    batch_size: int,
) -> Stages[bool]:
    """Replay both models on the one row of `history`, which is from a batch of `batch_size` rows.

    `predict_model` returns the expert's forecasts from a given number of the newest origins.
    """
    (readings,) = history.values
    span = _REPLAY_DAYS * count_slots(history.step_seconds)
    candidates = np.flatnonzero(np.isfinite(readings[:-1]))[-max(span, REPLAY_COUNT) :]
    origins = candidates[np.linspace(0, len(candidates) - 1, REPLAY_COUNT).astype(np.intp)]
    forecasts = predict_model(history, len(readings) - origins[0] + MODEL_ORIGIN_COUNT - 1)[0]
    leads, parts = select_compared_leads(horizon), []
    for chunk in np.array_split(origins, -(-REPLAY_COUNT // max(batch_size, _MIN_CHUNK_SIZE))):
        copies = replace(history, values=np.broadcast_to(readings, (len(chunk), len(readings))))
        columns = (chunk - origins[0])[:, None] + np.arange(MODEL_ORIGIN_COUNT)
        model_forecasts = forecasts[:, columns].swapaxes(0, 1)
        stages = stage_loads(
            parameters, copies, horizon, model_forecasts, chunk, leads, np.arange(len(leads))
        )
        parts.append((yield from stages))
    targets = np.pad(readings, (0, horizon), constant_values=np.nan)[origins[:, None] + 1 + leads]
    errors = targets[..., None] - np.moveaxis(np.concatenate(parts, 2), 1, -1)
    with np.errstate(invalid="ignore"):
        losses = compute_mean(compute_pinball_losses(errors))
    return _is_clearly_higher(losses[:, np.isfinite(losses).all(0)])


def _is_clearly_higher(losses: Floats) -> bool:
    """Compare the first row of `losses`, [model, origin], with the second."""
    if losses.shape[1] < REPLAY_COUNT / 2:
        return False
    # One faulty reading would otherwise dominate both losses.
    limit = _MAX_LOSS_QUARTILES * compute_quantiles(losses, [0.75]).mean()
    excess = (losses[0] - losses[1]).clip(-limit, limit)
    min_excess = max(
        (_MIN_LOSS_RATIO - 1) * np.minimum(losses[1], limit).mean(),
        _MIN_STANDARD_ERRORS * excess.std() / (len(excess) - 1) ** 0.5,
    )
    return bool(excess.mean() > min_excess)
