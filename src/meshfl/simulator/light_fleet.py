"""An in-memory fleet with real signatures and a trivial model, for testing the protocol.

Training costs almost nothing. A model is a hash of its parent and of the set of contributors, so
two sides that trained separately always hold different models.
"""

import hashlib
import tempfile
import zlib
from collections import defaultdict
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from functools import cache, partial
from pathlib import Path
from random import Random

import numpy as np

from meshfl.admin.placement import Coordinates, Integers, plan_placement
from meshfl.admin.region_division import divide_mesh
from meshfl.learning.signature import compute_signatures
from meshfl.protocol.records import Epoch
from meshfl.protocol.regions import Region
from meshfl.protocol.settings import AggregationMode, FleetSettings
from meshfl.readings.link_survey import NO_SURVEY, LinkSurvey
from meshfl.simulator.node_data import NodeDataFactory
from meshfl.simulator.plan import (
    REGION_SEED_STRIDE,
    SimulationOptions,
    SimulationPlan,
    plan_simulation,
)
from meshfl.synthetic.generator import generate_fleet
from meshfl.synthetic.geometry import generate_mesh
from meshfl.synthetic.scenarios import Territory
from meshfl.synthetic.weather import assign_weather_zones

POOL_DEVICE_COUNT = 1000
UPDATE_BYTES = 8
MAX_SIGNATURE_EPOCH = 10


@dataclass(frozen=True)
class LightFleet:
    device_count: int
    node_count: int
    # From 1 to 7.
    group_count: int = 2
    territory: Territory = "square"
    mean_degree: float = 20
    nodes_per_domain: int = 1
    round_interval_seconds: float = 1.0
    # At this epoch, a third of the devices change to a new group, which causes a repartition.
    drift_epoch: int | None = None
    # Members exchange estimates between local steps, as with the mlp model.
    has_local_steps: bool = False
    aggregation_mode: AggregationMode = "shared-tree"
    # This share of the signatures lies a random part of the way to that new group.
    partial_drift_share: float = 0.0
    # This share of the devices has no signature until a random epoch.
    late_signature_share: float = 0.0
    region_size: int | None = None
    # The territory has the square of this many weather zones, named "0", "1" and so on.
    zones_per_axis: int = 0
    training_sample_size: int = FleetSettings(fleet_id="").training_sample_size


@dataclass(frozen=True)
class Mesh:
    device_ids: list[str]
    positions: Coordinates
    links: Integers
    link_survey: LinkSurvey = NO_SURVEY


def plan_light_fleet(fleet: LightFleet, options: SimulationOptions | None = None) -> SimulationPlan:
    options = options or SimulationOptions()
    positions, links = generate_mesh(
        fleet.device_count, fleet.territory, np.random.default_rng(options.seed), fleet.mean_degree
    )
    mesh = Mesh([f"d{row}" for row in range(fleet.device_count)], positions, links)
    domains = [node // fleet.nodes_per_domain for node in range(fleet.node_count)]
    settings = FleetSettings(
        fleet_id="light",
        round_interval_seconds=fleet.round_interval_seconds,
        aggregation_mode=fleet.aggregation_mode,
        training_sample_size=fleet.training_sample_size,
    )

    def create_factory(region: Region) -> NodeDataFactory:
        seed = options.seed + REGION_SEED_STRIDE * region.number
        return partial(LightWorkload, fleet, compute_signature_pool(), seed)

    division = divide_mesh(mesh, fleet.region_size)
    zones = {}
    if fleet.zones_per_axis:
        numbers = assign_weather_zones(positions, fleet.zones_per_axis).tolist()
        zones = dict(zip(mesh.device_ids, map(str, numbers), strict=True))
    place_mesh = partial(plan_placement, weather_zones=zones)
    return plan_simulation(division, domains, settings, create_factory, options, place_mesh)


@cache
def compute_signature_pool() -> list[list[bytes | None]]:
    """Return the signatures of each group of a generated fleet, the largest group first."""
    with tempfile.TemporaryDirectory() as directory:
        fleet = generate_fleet(Path(directory, "fleet"), POOL_DEVICE_COUNT, days=14)
        signatures = compute_signatures(fleet.load_series(range(POOL_DEVICE_COUNT)), 0)
        groups = defaultdict(list)
        for label, signature in zip(fleet.load_labels() or (), signatures, strict=True):
            groups[label].append(signature)
    return sorted(groups.values(), key=len, reverse=True)


class LightAggregation:
    """Implements Aggregation on integers, whose sums are exact."""

    def __init__(self, has_local_steps: bool) -> None:
        self.has_local_steps = has_local_steps

    def check_update(self, update: bytes) -> None:
        _decode_update(update)

    def merge_updates(self, updates: Sequence[bytes]) -> bytes:
        return _encode_update(sum(map(_decode_update, updates)))

    def compact_update(self, update: bytes) -> bytes:
        return update

    def mix_updates(self, current: bytes, sent: bytes, received: bytes) -> bytes:
        change = _decode_update(received) // 2 - _decode_update(sent) // 2
        return _encode_update(_decode_update(current) + change)

    def add_local_steps(self, update: bytes, start: bytes, end: bytes) -> bytes:
        """LightWorkload.refine_updates takes steps of length 0."""
        return update

    def build_candidate(self, model: bytes | None, update: bytes) -> bytes:
        return hashlib.sha256((model or b"") + update).digest()

    def build_damped_candidate(self, model: bytes, candidate: bytes, retry_count: int) -> bytes:
        return candidate

    def build_blends(self, candidate: bytes, update: bytes, donors: Sequence[bytes]) -> list[bytes]:
        return [self.build_candidate(candidate, donor) for donor in donors[:2]]


class LightWorkload:
    """Implements both NodeData and Workload."""

    batch_size = 64

    def __init__(
        self,
        fleet: LightFleet,
        pool: list[list[bytes | None]],
        seed: int,
        device_ids: Mapping[int, str],
    ) -> None:
        self.workload = self
        self.aggregation = LightAggregation(fleet.has_local_steps)
        self._drift_epoch = fleet.drift_epoch
        self._drift_signatures = pool[fleet.group_count]
        self._random = random = Random(f"{seed}/readings/{min(device_ids)}")
        groups = pool[: fleet.group_count]
        drawn_groups = random.choices(groups, [len(group) for group in groups], k=len(device_ids))
        self._signatures = dict(zip(device_ids, map(random.choice, drawn_groups), strict=True))
        self._changed_devices: list[int] = []
        # A separate generator leaves the other signatures of each seed unchanged.
        random = Random(f"{seed}/partial_drift/{min(device_ids)}")
        for device, signature in self._signatures.items():
            if random.random() < fleet.partial_drift_share:
                target = random.choice(self._drift_signatures)
                self._signatures[device] = _blend_signatures(signature, target, random.random())
        random = Random(f"{seed}/late_signatures/{min(device_ids)}")
        self._signature_epochs = {
            device: random.randint(1, MAX_SIGNATURE_EPOCH)
            for device in device_ids
            if random.random() < fleet.late_signature_share
        }

    def reveal_readings(self, newest_epoch: Epoch) -> None:
        epoch_count = newest_epoch.record.ancestor_count
        if self._drift_epoch is not None and epoch_count >= self._drift_epoch:
            self._drift_epoch = None
            self._changed_devices = list(self._signatures)
            for device in self._changed_devices:
                if device % 3 == 0:
                    self._signatures[device] = self._random.choice(self._drift_signatures)
        for device, signature_epoch in list(self._signature_epochs.items()):
            if epoch_count >= signature_epoch:
                del self._signature_epochs[device]
                self._changed_devices.append(device)

    def transfer_readings(self, retired_index: int, new_index: int) -> None:
        self._signatures[new_index] = self._signatures[retired_index]

    def compute_signatures(self, devices: Sequence[int]) -> list[bytes | None]:
        return [None if d in self._signature_epochs else self._signatures[d] for d in devices]

    def compute_updates(
        self, devices: Sequence[int], model: bytes | None, round_number: int, member_count: int = 1
    ) -> list[bytes]:
        return [_encode_update(zlib.crc32(device.to_bytes(4), round_number)) for device in devices]

    def refine_updates(
        self,
        devices: Sequence[int],
        model: bytes | None,
        round_number: int,
        gossip_step: int,
        updates: Sequence[bytes],
    ) -> Sequence[bytes]:
        return updates

    def score_models(
        self, devices: Sequence[int], models: Sequence[bytes]
    ) -> list[tuple[float, ...]]:
        return [tuple(0.1 + model[0] * 1e-6 for model in models)] * len(devices)

    def take_changed_devices(self) -> list[int]:
        changed_devices, self._changed_devices = self._changed_devices, []
        return changed_devices


def _blend_signatures(source: bytes | None, target: bytes | None, weight: float) -> bytes | None:
    if source is None or target is None:
        return source
    blended = (1 - weight) * np.frombuffer(source, np.int8) + weight * np.frombuffer(
        target, np.int8
    )
    return np.rint(blended).astype(np.int8).tobytes()


def _encode_update(value: int) -> bytes:
    return value.to_bytes(UPDATE_BYTES, signed=True)


def _decode_update(update: bytes) -> int:
    return int.from_bytes(update, signed=True)
