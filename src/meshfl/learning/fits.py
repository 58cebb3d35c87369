"""A device's private band and correction, addressed by a digest of all that determines them.

The digest covers the rounded readings, their calendar, the settings, the model and the code. A fit
with a matching digest therefore equals a new one, however old it is and wherever it was stored.
"""

import hashlib
from collections.abc import Collection
from functools import cache, lru_cache
from importlib.resources import files
from typing import Protocol

import numpy as np
from msgspec import Struct, msgpack

from meshfl.learning import forecaster as pipeline
from meshfl.learning.arrays import Floats, Records
from meshfl.learning.forecaster import Forecaster
from meshfl.learning.stages import Stages
from meshfl.learning.training import retain_heap
from meshfl.learning.window import HISTORY_STEPS, MAX_FIT_LIFETIME_STEPS, build_batch_calendar
from meshfl.protocol.settings import FleetSettings
from meshfl.readings.series import SeriesBatch

# A fit needs as much temporary memory as a training batch of this many devices.
_FIT_HEAP_DEVICE_COUNT = 8


class Fit(Struct, frozen=True, array_like=True, gc=False):
    digest: bytes
    # The encoded record types of `band` and `correction`.
    layout: bytes
    band: bytes
    correction: bytes


class FitStore(Protocol):
    """Keeps each device's newest fit across restarts."""

    def take_fit(self, device: int) -> Fit | None:
        """Return, once, the fit that an earlier process stored."""

    def store_fit(self, device: int, fit: Fit) -> None: ...


class Fitter:
    """In all methods, `values` are rounded readings, [device, step], that end at `end_step`."""

    def __init__(self, step_seconds: int, time_zone: str, holidays: str, horizon: int) -> None:
        # A fit sees no other setting of the fleet, so changing one invalidates none.
        self._settings = FleetSettings(
            fleet_id="",
            step_seconds=step_seconds,
            time_zone=time_zone,
            holidays=holidays,
            horizon=horizon,
        )
        self._step_count = pipeline.limit_step_count(HISTORY_STEPS, self._settings)
        # An upgrade can replace the source files later, while this process runs.
        self._code_hash = hash_code()
        self._get_context_hash = lru_cache(2 * MAX_FIT_LIFETIME_STEPS)(self._hash_context)

    def compute_digest(self, values: Floats, end_step: int, model: bytes | None) -> bytes:
        digest = hashlib.sha256(self._get_context_hash(end_step))
        digest.update(values[0, -self._step_count :].data)
        digest.update(model or b"")
        return digest.digest()

    def compute_fit(
        self, digest: bytes, values: Floats, end_step: int, forecaster: Forecaster | None
    ) -> Stages[Fit]:
        retain_heap(_FIT_HEAP_DEVICE_COUNT)
        history = pipeline.trim_history(self.build_batch(values[:, -self._step_count :], end_step))
        band = pipeline.fit_band(self._settings, history)
        yield "fit"
        correction = pipeline.fit_correction(self._settings, history, band, forecaster)
        yield "fit"
        layout = _encode_layout(band.dtype, correction.dtype)
        return Fit(digest, layout, band.tobytes(), correction.tobytes())

    def build_batch(self, values: Floats, end_step: int) -> SeriesBatch:
        settings, first_step = self._settings, end_step - values.shape[1]
        return SeriesBatch(
            values, first_step, settings.step_seconds, settings.time_zone, settings.holidays
        )

    def _hash_context(self, end_step: int) -> bytes:
        """The calendar stands for the installed databases of time zones and holidays."""
        batch = self.build_batch(np.empty((0, self._step_count), np.float32), end_step)
        calendar = build_batch_calendar(batch, self._settings.horizon)
        arrays = [a.tobytes() for a in (calendar.cells, calendar.weekdays, calendar.day_types)]
        context = self._code_hash, self._settings, end_step, arrays, calendar.holidays
        return hashlib.sha256(msgpack.encode(context)).digest()


@cache
def hash_code() -> bytes:
    """Identify this package's source and NumPy's version."""
    digest = hashlib.sha256(np.__version__.encode())
    for path in sorted(files("meshfl.learning").iterdir(), key=str):
        if path.is_file():
            digest.update(path.read_bytes())
    return digest.digest()


def stack_fits(fits: Collection[Fit]) -> tuple[Records, Records]:
    """Return the bands and the corrections of `fits`, which must share one layout."""
    (layout,) = {fit.layout for fit in fits}
    band_type, correction_type = _decode_layout(layout)
    return (
        np.frombuffer(b"".join([fit.band for fit in fits]), band_type),
        np.frombuffer(b"".join([fit.correction for fit in fits]), correction_type),
    )


def decode_fit(encoded: bytes) -> Fit:
    """Invert `msgpack.encode`. Fits with equal layouts share one copy of it."""
    fit = msgpack.decode(encoded, type=Fit)
    return Fit(fit.digest, _intern_layout(fit.layout), fit.band, fit.correction)


@lru_cache(maxsize=8)
def _intern_layout(layout: bytes) -> bytes:
    return layout


@lru_cache(maxsize=8)
def _encode_layout(*record_types: np.dtype[np.void]) -> bytes:
    return msgpack.encode([record_type.descr for record_type in record_types])


@lru_cache(maxsize=8)
def _decode_layout(layout: bytes) -> list[np.dtype[np.void]]:
    return [np.dtype(list(map(tuple, fields))) for fields in msgpack.decode(layout)]
