"""Arithmetic on encoded updates and models. Nothing here reaches readings."""

from collections.abc import Sequence
from contextlib import suppress
from functools import lru_cache

import numpy as np

from meshfl.learning import codec
from meshfl.learning.arrays import Floats
from meshfl.learning.codec import Parameters, decode_update, encode_sum
from meshfl.learning.model import (
    FederatedModel,
    ForecastModel,
    flatten_parameters,
    interpolate_parameters,
)
from meshfl.learning.registry import BUILT_IN_MODELS
from meshfl.protocol.settings import FleetSettings

# Shares of the donor in the two blends: the nearest donor, and the mean of all donors.
NEAREST_DONOR_FRACTION = 0.5
MEAN_DONOR_FRACTION = 0.25
MAX_HALVING_COUNT = 12
# No node checks the length of an update with this model tag.
_UNCHECKED_MODEL_TAG = b"\xff\xff"


def _compute_model_tag(settings: FleetSettings) -> bytes:
    """Return a tag that no other `model` and `horizon` have, or _UNCHECKED_MODEL_TAG."""
    names = list(BUILT_IN_MODELS)
    if settings.model not in names:
        return _UNCHECKED_MODEL_TAG
    number = settings.horizon * len(names) + names.index(settings.model)
    return min(number, int.from_bytes(_UNCHECKED_MODEL_TAG)).to_bytes(2)


class ModelAggregation:
    """Implements protocol.workload.Aggregation for any FederatedModel."""

    def __init__(self, model: FederatedModel) -> None:
        self._model = model
        refine_updates = getattr(type(model), "refine_updates", None)
        self.has_local_steps = refine_updates not in (None, ForecastModel.refine_updates)
        self._initial_parameters = {
            name: np.ascontiguousarray(tensor) for name, tensor in model.create_parameters().items()
        }
        self._initial_model = codec.encode_model(self._initial_parameters)
        # An entry takes up to 10 kB. A batch of devices decodes its model once, in under 0.1 ms.
        self.decode_model = lru_cache(maxsize=32)(self._decode_model)
        self._check_value_count = lru_cache(maxsize=8)(self._apply_zero_update)
        self._model_tag = _compute_model_tag(model.settings)

    def _decode_model(self, model: bytes | None) -> Parameters:
        encoded = self._initial_model if model is None else model
        return codec.decode_model(encoded, self._initial_parameters)

    def encode_updates(self, vectors: Floats) -> list[bytes | None]:
        """Clip and encode one vector per device. A vector that is not finite gives None."""
        max_norm = self._model.max_update_norm
        with np.errstate(all="ignore"):
            norms = np.sqrt(np.vecdot(vectors, vectors))
            if not norms.max(initial=0) <= max_norm:
                vectors = vectors * (max_norm / np.maximum(norms, max_norm))[:, None]
            updates = codec.encode_updates(
                vectors, quantize=self._model.quantize_updates, model_tag=self._model_tag
            )
        return [
            update if is_finite else None
            for update, is_finite in zip(updates, np.isfinite(norms).tolist(), strict=True)
        ]

    def check_update(self, update: bytes) -> None:
        """Only the sizes of this model are known, and only if it is built in.

        While the settings change, a correct neighbor can send an update with another model tag.
        """
        value_count = len(decode_update(update)) - 1
        is_own_model = codec.get_model_tag(update) in (self._model_tag, codec.NO_MODEL_TAG)
        if is_own_model and self._model_tag != _UNCHECKED_MODEL_TAG:
            self._check_value_count(value_count)

    def _apply_zero_update(self, value_count: int) -> None:
        """Raise ValueError if no update of the model has `value_count` values."""
        with np.errstate(all="ignore"), suppress(np.linalg.LinAlgError):
            self._model.apply_update(self.decode_model(None), np.zeros(value_count, np.float32), 1)

    def merge_updates(self, updates: Sequence[bytes]) -> bytes:
        total, *others = _decode_operands(updates)
        for other in others:
            total = total + other
        return encode_sum(total, updates[0])

    def compact_update(self, update: bytes) -> bytes:
        return codec.compact_update(update) if self._model.compact_updates else update

    def mix_updates(self, current: bytes, sent: bytes, received: bytes) -> bytes:
        current_sum, sent_sum, received_sum = _decode_operands([current, sent, received])
        return encode_sum(current_sum + (received_sum - sent_sum) * np.float32(0.5), current)

    def add_local_steps(self, update: bytes, start: bytes, end: bytes) -> bytes:
        own_sum, start_sum, end_sum = _decode_operands([update, start, end])
        return self.encode_updates((own_sum + (end_sum - start_sum))[None, 1:])[0] or update

    def build_candidate(self, model: bytes | None, update: bytes) -> bytes | None:
        parameters = self.decode_model(model)
        total = decode_update(update)
        if not (np.isfinite(total).all() and total[0] > 0):
            return None
        with np.errstate(all="ignore"):
            try:
                mean_update = total[1:] / total[0]
                successor = self._model.apply_update(parameters, mean_update, float(total[0]))
            except np.linalg.LinAlgError:
                return None
            return self._encode_finite_model(successor)

    def build_damped_candidate(self, model: bytes, candidate: bytes, retry_count: int) -> bytes:
        fraction = 0.5 ** ((retry_count - 1) % MAX_HALVING_COUNT + 1)
        start, end = self.decode_model(model), self.decode_model(candidate)
        return self._encode_finite_model(interpolate_parameters(start, end, fraction)) or model

    def build_blends(self, candidate: bytes, update: bytes, donors: Sequence[bytes]) -> list[bytes]:
        own = self.decode_model(candidate)
        others = [self.decode_model(donor) for donor in donors]
        if not others:
            return []
        own_vector = flatten_parameters(own)
        toward_each = [
            self._model.blend_parameters(own, other, NEAREST_DONOR_FRACTION) for other in others
        ]
        toward_nearest = min(
            toward_each,
            key=lambda blend: float(np.linalg.norm(flatten_parameters(blend) - own_vector)),
        )
        mean_donor = {name: np.mean([other[name] for other in others], axis=0) for name in own}
        toward_mean = self._model.blend_parameters(own, mean_donor, MEAN_DONOR_FRACTION)
        blends = dict.fromkeys(map(self._encode_finite_model, [toward_nearest, toward_mean]))
        return [blend for blend in blends if blend is not None and blend != candidate]

    def _encode_finite_model(self, parameters: Parameters) -> bytes | None:
        tensors = {}
        for name, initial in self._initial_parameters.items():
            values = parameters[name] if initial.dtype.kind == "f" else np.rint(parameters[name])
            tensors[name] = np.asarray(values, initial.dtype).reshape(initial.shape)
        return codec.encode_model(tensors) if codec.is_finite(tensors) else None


def _decode_operands(updates: Sequence[bytes]) -> list[Floats]:
    operands = list(map(decode_update, updates))
    sizes = set(map(len, operands))
    if len(sizes) != 1:
        raise ValueError(f"updates must have one size, but have {sorted(sizes)} values")
    return operands
