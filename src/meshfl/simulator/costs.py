"""The virtual time that computation takes on one server core.

The costs are constants, not measurements of the run, so that one seed gives one trace.
"""

from collections.abc import Callable, Sequence

from meshfl.protocol.workload import Workload

SLICE_SECONDS = 20e-6
# Encoding, decoding and merging one message.
MESSAGE_SECONDS = 10e-6
# Per device.
SIGNATURE_SECONDS = 400e-6
UPDATE_SECONDS = 500e-6
REFINE_SECONDS = 20e-6
# Per device and model.
SCORE_SECONDS = 250e-6


class MeteredWorkload:
    """Implements Workload. It reports the seconds per device of each call to `charge_devices`."""

    def __init__(
        self, workload: Workload, charge_devices: Callable[[Sequence[int], float], None]
    ) -> None:
        self.aggregation = workload.aggregation
        self.batch_size = workload.batch_size
        self._workload = workload
        self._charge_devices = charge_devices

    def compute_signatures(self, devices: Sequence[int]) -> Sequence[bytes | None]:
        self._charge_devices(devices, SIGNATURE_SECONDS)
        return self._workload.compute_signatures(devices)

    def compute_updates(
        self, devices: Sequence[int], model: bytes | None, round_number: int, member_count: int = 1
    ) -> Sequence[bytes | None]:
        self._charge_devices(devices, UPDATE_SECONDS)
        return self._workload.compute_updates(devices, model, round_number, member_count)

    def refine_updates(
        self,
        devices: Sequence[int],
        model: bytes | None,
        round_number: int,
        gossip_step: int,
        updates: Sequence[bytes],
    ) -> Sequence[bytes]:
        self._charge_devices(devices, REFINE_SECONDS)
        return self._workload.refine_updates(devices, model, round_number, gossip_step, updates)

    def score_models(
        self, devices: Sequence[int], models: Sequence[bytes]
    ) -> Sequence[tuple[float, ...] | None]:
        self._charge_devices(devices, SCORE_SECONDS * len(models))
        return self._workload.score_models(devices, models)

    def take_changed_devices(self) -> Sequence[int]:
        return self._workload.take_changed_devices()
