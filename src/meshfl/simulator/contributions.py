"""Checks the weight of each device in each saved version, without trusting the protocol's counts.

An update is the list of the devices that it holds, with repetitions. A model ends in that list.
"""

import hashlib
from collections import Counter
from collections.abc import Iterator, Mapping, Sequence

import numpy as np

from meshfl.protocol.history import Decide, Propose, Save
from meshfl.protocol.records import WITNESS_COUNT
from meshfl.simulator.light_fleet import LightAggregation, LightFleet, LightWorkload
from meshfl.simulator.simulation import Simulation

_DIGEST_BYTES = hashlib.sha256().digest_size


class ContributorAggregation(LightAggregation):
    def merge_updates(self, updates: Sequence[bytes]) -> bytes:
        return b"".join(updates)

    def mix_updates(self, current: bytes, sent: bytes, received: bytes) -> bytes:
        return current + received

    def build_candidate(self, model: bytes | None, update: bytes) -> bytes:
        return super().build_candidate(model, update) + update

    def build_blends(self, candidate: bytes, update: bytes, donors: Sequence[bytes]) -> list[bytes]:
        return [self.build_candidate(candidate + donor, update) for donor in donors[:2]]


class ContributorWorkload(LightWorkload):
    def __init__(
        self,
        fleet: LightFleet,
        pool: list[list[bytes | None]],
        seed: int,
        device_ids: Mapping[int, str],
    ) -> None:
        super().__init__(fleet, pool, seed, device_ids)
        self.aggregation = ContributorAggregation(fleet.has_local_steps)

    def compute_updates(
        self, devices: Sequence[int], model: bytes | None, round_number: int, member_count: int = 1
    ) -> list[bytes]:
        return [np.uint32(device).tobytes() for device in devices]


def find_wrong_weights(simulation: Simulation) -> Iterator[str]:
    """Describe each saved version that counts a device twice or lacks a majority of updates."""
    events = [entry.event for entry in simulation.entries]
    records = {event.epoch_hash: event for event in events if isinstance(event, Propose)}
    # A later version may repeat a model, so each is judged by the first epoch that committed it.
    decided = [records[event.epoch_hash] for event in events if isinstance(event, Decide)]
    first_records = {
        (head.cluster_id, head.model_hash): record
        for record in reversed(decided)
        for head in record.heads
        if head.version == record.epoch
    }
    for save in dict.fromkeys(event for event in events if isinstance(event, Save)):
        # A lost model is left to the durability check. Other workloads list no contributors.
        model = simulation.read_model(save.model_hash) or b""
        if len(model) <= _DIGEST_BYTES:
            continue
        weights = Counter(np.frombuffer(model, np.uint32, offset=_DIGEST_BYTES).tolist())
        [(device, weight)] = weights.most_common(1)
        record = first_records[save.cluster_id, save.model_hash]
        heads = record.heads + records[record.parent_hash].heads
        member_count = max(h.member_count for h in heads if h.cluster_id == save.cluster_id)
        name = f"{save.cluster_id} version {save.version}"
        if weight > 1:
            yield f"{name} holds the update of device index {device} {weight} times"
        elif len(weights) < WITNESS_COUNT or 2 * len(weights) <= member_count:
            yield f"{name} holds the updates of {len(weights)} of {member_count} members"
