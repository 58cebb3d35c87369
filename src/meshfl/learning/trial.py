"""Runs a model once on made-up readings, before a fleet ends its chains for that model."""

import sys
from collections.abc import Sequence
from dataclasses import replace
from importlib import invalidate_caches

import numpy as np

from meshfl.errors import InputError
from meshfl.learning.registry import check_new_model, load_model
from meshfl.learning.training import split_training_windows
from meshfl.learning.workload import ForecastWorkload
from meshfl.protocol.settings import FleetSettings
from meshfl.protocol.workload import MODEL_ERRORS
from meshfl.readings.buffer import ReadingBuffer
from meshfl.readings.series import DAY_SECONDS, DEFAULT_STEP_SECONDS, Series

# A cluster has at least this many members.
_DEVICES = range(3)
_DAY_COUNT = 28
# Monday, 2024-01-08, 00:00 UTC.
_START_SECONDS = 1_704_672_000


class _TrialSource:
    """A positive load with a daily cycle and noise."""

    def infer_step_and_zone(self) -> tuple[int, str]:
        return DEFAULT_STEP_SECONDS, "UTC"

    def find_time_range(self) -> tuple[int, int]:
        return _START_SECONDS, _START_SECONDS + _DAY_COUNT * DAY_SECONDS

    def load_series(self, device_ids: Sequence[str], step_seconds: int) -> list[Series]:
        days = np.arange(0, _DAY_COUNT * DAY_SECONDS, step_seconds) / DAY_SECONDS
        noise = np.random.default_rng(0).random((len(device_ids), len(days)))
        loads = (10 + 4 * np.sin(2 * np.pi * days) + noise).astype(np.float32)
        return [Series(_START_SECONDS // step_seconds, values) for values in loads]


def run_trial(settings: FleetSettings) -> None:
    """Raise InputError unless this process can load, train, validate and serve under `settings`.

    The message may leave the node, since no reading has reached the model.
    """
    # The operator may have installed the module since an earlier trial.
    invalidate_caches()
    module_name = settings.model.partition(":")[0]
    was_imported = module_name in sys.modules
    try:
        check_new_model(settings)
        _run_first_round(settings)
    except InputError:
        raise
    except MODEL_ERRORS as error:
        raise InputError(
            f"model {settings.model!r} raised {type(error).__name__} in a trial round: {error}"
        ) from error
    finally:
        if not was_imported:
            # After a refusal, the operator may correct the module and repeat the change.
            sys.modules.pop(module_name, None)


def _run_first_round(settings: FleetSettings) -> None:
    buffer = ReadingBuffer(
        _TrialSource(),
        {index: str(index) for index in _DEVICES},
        train_fraction=1,
        step_seconds=settings.step_seconds,
        time_zone=settings.time_zone,
    )
    workload = ForecastWorkload(settings, buffer)
    updates = list(filter(None, workload.compute_updates(_DEVICES, None, 1)))
    if settings.gossip_steps:
        workload.refine_updates(_DEVICES, None, 1, 1, updates)
    aggregation = workload.aggregation
    total = aggregation.merge_updates(updates)
    if (model := aggregation.build_candidate(None, total)) is None:
        raise FloatingPointError("the next parameters are not finite")
    if settings.exchange_interval_rounds:
        aggregation.build_blends(model, total, [model])
    workload.score_models(_DEVICES[:1], [model])
    workload.compute_forecast(_DEVICES[0], model)
    # A served forecast hides an exception of the model, and a value that is not finite.
    [(_, batch)] = buffer.get_batches(_DEVICES[:1])
    [(_, window)] = split_training_windows(
        replace(batch, holidays=settings.holidays), settings.horizon
    )
    loads = load_model(settings).predict_newest_loads(aggregation.decode_model(model), window, 1)
    if not np.isfinite(loads).all():
        raise FloatingPointError("the forecast is not finite")
