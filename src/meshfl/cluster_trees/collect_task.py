"""The task of the collect wave in a fleet with a tree per cluster.

Votes and member counts stay on the shared tree, so the majority gate sees what it sees without
cluster trees. A member's update leaves on its cluster's tree, and returns to the shared tree as
part of a hub's sum. The path to a cluster's aggregator retains that sum for the validation wave.
"""

from collections import Counter
from collections.abc import Sequence
from typing import Protocol

from msgspec import field
from msgspec.structs import replace

from meshfl.cluster_trees.wire.messages import Retain
from meshfl.device.tasks.base import READY
from meshfl.device.tasks.collect import CollectTask
from meshfl.protocol.answers import Answer, CollectAnswer
from meshfl.protocol.wire import NO_DEVICE
from meshfl.rounds.wire.reports import ClusterSum


class Relays(Protocol):
    def open_wave(self) -> None: ...

    def add_own_sum(self, own_sum: ClusterSum) -> None: ...

    def end_training(self) -> None: ...


class ClusterCollectTask(CollectTask, kw_only=True):
    relays: Relays
    # By cluster index: the child toward the aggregator, as the newest election has planned it.
    planned_routes: dict[int, int]
    # Those of them that were told to retain sums in this wave.
    retaining_children: dict[int, int] = field(default_factory=dict)
    # By cluster index, for each cluster that this device retains.
    retained_sums: dict[int, list[ClusterSum]] = field(default_factory=dict)
    # TrainingReport.diverted_counts that were not yet forwarded.
    diverted_counts: Counter[int] = field(default_factory=Counter)
    # By child and cluster index.
    update_counts: Counter[tuple[int, int]] = field(default_factory=Counter)
    is_started: bool = False
    # It leaves after the task's state has advanced, since a hub then takes its answer at once.
    own_sum: ClusterSum | None = None

    def resume(self) -> None:
        if not self.is_started:
            self.is_started = True
            self.relays.open_wave()
        super().resume()
        own_sum, self.own_sum = self.own_sum, None
        if own_sum is not None:
            self.relays.add_own_sum(own_sum)
        if self.state >= READY:
            self.relays.end_training()

    def retain_sums(self, cluster_mask: int) -> None:
        child_masks: Counter[int] = Counter()
        for index in range(cluster_mask.bit_length()):
            if cluster_mask >> index & 1:
                if not self.waves.position.is_root:
                    self.retained_sums.setdefault(index, [])
                if (child := self.planned_routes.get(index, NO_DEVICE)) in self.waves.children:
                    self.retaining_children[index] = child
                    child_masks[child] |= 1 << index
        for child, child_mask in child_masks.items():
            self.participant.port.send(child, Retain(self.request.header.wave_id, child_mask))

    def add_answer(self, child: int, answer: Answer) -> None:
        super().add_answer(child, answer)
        assert type(answer) is CollectAnswer
        for cluster_sum in answer.training.sums:
            self.update_counts[child, cluster_sum.cluster_index] += cluster_sum.update_count
        for index, count in (answer.training.diverted_counts or {}).items():
            self.diverted_counts[index] += count
            self.get_training().child_counts.append((child, index, count))

    def take_final_answers(self) -> Sequence[Answer]:
        *answers, last = super().take_final_answers()
        counts, self.diverted_counts = dict(self.diverted_counts), Counter()
        assert type(last) is CollectAnswer
        training = replace(last.training, diverted_counts=counts or None)
        return *answers, replace(last, training=training)

    def take_answer(self) -> Answer:
        answer = super().take_answer()
        assert type(answer) is CollectAnswer
        totals = {total.cluster_index: total for total in answer.training.sums}
        for index, count in (answer.training.diverted_counts or {}).items():
            total = totals.get(index, ClusterSum(index, 0))
            totals[index] = replace(total, member_count=total.member_count + count)
        sums = tuple(totals[index] for index in sorted(totals) if totals[index].member_count)
        return replace(answer, training=replace(answer.training, sums=sums, diverted_counts=None))

    def _hand_over_sum(self, cluster_index: int) -> bool:
        if not self.request.uses_cluster_trees:
            return super()._hand_over_sum(cluster_index)
        own_sum = self.participant.get_trainer().build_sum(self.request, cluster_index)
        self.own_sum = self._divert_sum(own_sum)
        return True

    def _take_sums(self, max_cluster_index: int) -> tuple[ClusterSum, ...]:
        forwarded = []
        for total in super()._take_sums(max_cluster_index):
            if total.cluster_index in self.retained_sums:
                self.retained_sums[total.cluster_index].append(self._divert_sum(total))
            else:
                forwarded.append(total)
        return tuple(forwarded)

    def _divert_sum(self, total: ClusterSum) -> ClusterSum:
        """Return `total` without its member count, which the next reply reports."""
        self.diverted_counts[total.cluster_index] += total.member_count
        return replace(total, member_count=0)
