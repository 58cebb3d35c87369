"""Checks the weight of each device in each saved version, without trusting the protocol's counts.

An update is the list of the devices that it holds, with repetitions. A model ends in that list.
"""

import hashlib
import math
from collections import Counter, defaultdict
from collections.abc import Iterator, Mapping, Sequence

import numpy as np
from pyroaring import BitMap

from meshfl.protocol.history import Collect, Commit, Decide, Propose, Save
from meshfl.protocol.index_sets import decode_indexes
from meshfl.protocol.records import HOLDER_COUNT, get_cluster_number
from meshfl.rounds.sampling import compute_training_stride, is_sampled
from meshfl.simulator.light_fleet import LightAggregation, LightFleet, LightWorkload
from meshfl.simulator.simulation import Simulation

_DIGEST_BYTES = hashlib.sha256().digest_size
# Half of the members have fewer sampled ones in 1 of 30,000 draws.
_MAX_SAMPLE_DEVIATIONS = 4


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
    """Describe each saved version that has a repeated or unsampled update, or lacks a majority."""
    sample_size = simulation.plan.settings.training_sample_size
    events = [entry.event for entry in simulation.entries]
    records = {event.epoch_hash: event for event in events if isinstance(event, Propose)}
    # A later version may repeat a model, so each is judged by the first epoch that committed it.
    decided = [records[event.epoch_hash] for event in events if isinstance(event, Decide)]
    first_records = {
        (get_cluster_number(head.cluster_id), record.min_version, head.model_hash): record
        for record in reversed(decided)
        for head in record.heads
        if head.version == record.epoch
    }
    min_versions = {record.epoch: record.min_version for record in decided}
    voters = {e.epoch_hash: decode_indexes(e.voters) for e in events if isinstance(e, Collect)}
    members: dict[Commit, BitMap] = defaultdict(BitMap)
    for entry in simulation.entries:
        if isinstance(entry.event, Commit):
            members[entry.event].update(entry.devices)
    for save in dict.fromkeys(event for event in events if isinstance(event, Save)):
        # A lost model is left to the durability check. Other workloads list no contributors.
        model = simulation.read_model(save.model_hash) or b""
        if len(model) <= _DIGEST_BYTES:
            continue
        weights = Counter(np.frombuffer(model, np.uint32, offset=_DIGEST_BYTES).tolist())
        [(device, weight)] = weights.most_common(1)
        number = get_cluster_number(save.cluster_id)
        record = first_records[number, min_versions[save.version], save.model_hash]
        if all(head.cluster_id != save.cluster_id for head in record.heads):
            # A generation has renamed the cluster since, and repeats the model.
            continue
        parent = records[record.parent_hash]
        parent_count, new_count = (
            sum(head.member_count for head in heads if head.cluster_id == save.cluster_id)
            for heads in (parent.heads, record.heads)
        )
        member_count = max(parent_count, new_count)
        stride = compute_training_stride(parent_count, None, sample_size)
        unsampled = [index for index in weights if not is_sampled(index, parent.epoch, stride)]
        present = members[Commit(parent.epoch, parent.epoch_hash, save.cluster_id)]
        present = present & voters[record.epoch_hash]
        # Unsampled members count toward the majority, and with a stride above 2 can be one alone.
        excused_count = sum(not is_sampled(index, parent.epoch, stride) for index in present)
        bound = max(member_count / 2 - excused_count, _bound_half_sample(member_count, stride))
        name = f"{save.cluster_id} version {save.version}"
        if weight > 1:
            yield f"{name} holds the update of device index {device} {weight} times"
        elif unsampled:
            yield f"{name} holds the update of device index {unsampled[0]}, which is not sampled"
        elif len(weights) < HOLDER_COUNT or len(weights) <= bound:
            yield (
                f"{name} holds the updates of {len(weights)} of {member_count} members, "
                f"at a training stride of {stride}"
            )


def _bound_half_sample(member_count: int, stride: int) -> float:
    """Return a lower bound on the sampled ones among half of the members; exact at `stride` 1."""
    mean = member_count / 2 / stride
    return mean - _MAX_SAMPLE_DEVIATIONS * math.sqrt(mean * (1 - 1 / stride))
