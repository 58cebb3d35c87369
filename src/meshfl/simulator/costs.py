"""The virtual time that computation takes on one server core.

The costs are constants, not measurements of the run, so that one seed gives one trace.
"""

from collections.abc import Callable, Sequence
from typing import NamedTuple

from meshfl.protocol.workload import Workload

SLICE_SECONDS = 20e-6


class KernelCost(NamedTuple):
    """Rounded from learning_kernels.py with 28 days of readings, on a busy machine."""

    # NumPy's overhead, which the devices of a batch share. A field device pays it alone.
    call_seconds: float
    device_seconds: float


SIGNATURE_COST = KernelCost(1000e-6, 120e-6)
UPDATE_COST = KernelCost(600e-6, 450e-6)
REFINE_COST = KernelCost(0.0, 20e-6)
# Per model.
SCORE_COST = KernelCost(350e-6, 250e-6)


class MeteredWorkload:
    """Implements Workload. It reports the cost of each call to `charge_devices`."""

    def __init__(
        self, workload: Workload, charge_devices: Callable[[Sequence[int], KernelCost], None]
    ) -> None:
        self.aggregation = workload.aggregation
        self.batch_size = workload.batch_size
        self._workload = workload
        self._charge_devices = charge_devices

    def compute_signatures(self, devices: Sequence[int]) -> Sequence[bytes | None]:
        self._charge_devices(devices, SIGNATURE_COST)
        return self._workload.compute_signatures(devices)

    def compute_updates(
        self, devices: Sequence[int], model: bytes | None, round_number: int, member_count: int = 1
    ) -> Sequence[bytes | None]:
        self._charge_devices(devices, UPDATE_COST)
        return self._workload.compute_updates(devices, model, round_number, member_count)

    def refine_updates(
        self,
        devices: Sequence[int],
        model: bytes | None,
        round_number: int,
        gossip_step: int,
        updates: Sequence[bytes],
    ) -> Sequence[bytes]:
        self._charge_devices(devices, REFINE_COST)
        return self._workload.refine_updates(devices, model, round_number, gossip_step, updates)

    def score_models(
        self, devices: Sequence[int], models: Sequence[bytes]
    ) -> Sequence[tuple[float, ...] | None]:
        for _ in models:
            self._charge_devices(devices, SCORE_COST)
        return self._workload.score_models(devices, models)

    def take_changed_devices(self) -> Sequence[int]:
        return self._workload.take_changed_devices()
