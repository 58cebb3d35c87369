"""The root's part of a training round in a fleet with a tree per cluster.

The shared tree is the fallback. If a cluster's tree loses the majority of its updates, or retained
sums are lost with a device, the root repeats the collect wave without cluster trees. Members keep
their update for the epoch, so nobody trains again. After any wave without cluster trees, the root
has all sums, and solving them is faster than sending them to aggregators.
"""

from collections.abc import Callable
from functools import partial
from typing import Any

from meshfl.cluster_trees.collect_task import ClusterCollectTask
from meshfl.cluster_trees.delegation import open_outcome
from meshfl.cluster_trees.wire.delegation import Delegation
from meshfl.device.validation import CandidateHandler, ValidationDriver
from meshfl.mesh.runner import WaveKind
from meshfl.protocol.answers import Answer, ValidationAnswer
from meshfl.protocol.records import HOLDER_COUNT
from meshfl.protocol.round_messages import Validation, ValidationScope
from meshfl.rounds.candidates import RoundInputs
from meshfl.rounds.selection import CandidateSet


class ClusterValidationDriver(ValidationDriver):
    def __init__(
        self, get_collect_task: Callable[[], ClusterCollectTask | None], *arguments: Any
    ) -> None:
        """`arguments` are those of ValidationDriver."""
        super().__init__(*arguments)
        self._get_collect_task = get_collect_task
        # An earlier collect wave has let the members join their trees.
        self._are_trees_usable = False

    def plan_cluster_trees(self, needs_edges: bool) -> bool:
        are_usable = self._are_trees_usable and not needs_edges
        self._are_trees_usable = bool(self._get_head().partition) and not needs_edges
        return are_usable

    def _build_candidates(
        self, inputs: RoundInputs, on_built: CandidateHandler, on_restart: Callable[[], None]
    ) -> None:
        task = self._get_collect_task()
        assert task is not None
        collect, retaining_children = task.request, task.retaining_children
        has_aggregators = self._platform.settings.aggregation_mode == "cluster-aggregators"
        delegations = {
            index: Delegation(
                collect.header.wave_id,
                total,
                inputs.entries[index].member_count,
                inputs.rejection_counts.get(inputs.entries[index].head.cluster_id, 0),
            )
            for index, total in inputs.sums.items()
            if has_aggregators
            and collect.uses_cluster_trees
            and total.member_count >= HOLDER_COUNT
            # The aggregator itself may be at fault.
            and not inputs.entries[index].failure_count
            and index not in {*collect.substitutes, *inputs.forced_hashes}
        }

        def handle_answer(answer: Answer) -> None:
            assert isinstance(answer, ValidationAnswer)
            answered = {outcome.total.cluster_index for outcome in answer.outcomes}
            if self._get_head().hash != collect.header.head_hash:
                on_restart()
                return
            if (delegations.keys() & retaining_children) <= answered:
                delegated, local_inputs = self._open_outcomes(inputs, answer)
                self._solve_sums(local_inputs, partial(handle_sets, delegated), on_restart, {})
            else:
                self._are_trees_usable = False
                on_restart()

        def handle_sets(delegated: list[CandidateSet], local: list[CandidateSet]) -> None:
            lacks_updates = any(c.lacks_updates for c in delegated + local)
            self._are_trees_usable &= not lacks_updates
            if lacks_updates and collect.uses_cluster_trees:
                on_restart()
            else:
                on_built(delegated + local)

        if delegations:
            header = self._runner.build_header(WaveKind.VALIDATION)
            step, scope = self._number_step, ValidationScope.SAMPLE
            request = Validation(header, step, scope, (), (), (*delegations.values(),))
            self._runner.run_wave(request, handle_answer)
        else:
            handle_answer(ValidationAnswer())

    def _open_outcomes(
        self, inputs: RoundInputs, answer: ValidationAnswer
    ) -> tuple[list[CandidateSet], RoundInputs]:
        """Return the aggregators' sets, and the inputs of the clusters that the root must solve."""
        local_sums = dict(inputs.sums)
        results = {result.cluster_index: result for result in answer.results}
        candidate_sets: list[CandidateSet] = []
        for outcome in answer.outcomes:
            index = outcome.total.cluster_index
            local_sums[index] = outcome.total
            if outcome.total.update is None:
                del local_sums[index]
                delegated = open_outcome(outcome, inputs.entries[index], self._models)
                cluster_id = delegated.entry.head.cluster_id
                delegated.rejection_count = inputs.rejection_counts.get(cluster_id, 0)
                if index in results:
                    delegated.add_result(results[index], self._locations)
                candidate_sets.append(delegated)
        return candidate_sets, inputs._replace(sums=local_sums)
