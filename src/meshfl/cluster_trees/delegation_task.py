"""The task of a validation wave that delegates clusters: pass each on, or be its aggregator.

An aggregator solves its cluster's sum and adds the candidates to the wave, which validates them in
its subtree. To build blends, it fetches the newest models of other aggregators. Its reply names
the model that it has chosen.
"""

from collections.abc import Iterable

from msgspec import field
from msgspec.structs import replace

from meshfl.cluster_trees.collect_task import ClusterCollectTask
from meshfl.cluster_trees.delegation import Election, build_outcome, choose_donors
from meshfl.cluster_trees.wire.delegation import Delegation, Outcome
from meshfl.device.tasks.validation import ValidationTask
from meshfl.protocol.answers import Answer, ValidationAnswer
from meshfl.protocol.records import ClusterEntry
from meshfl.protocol.round_messages import ModelTransfer
from meshfl.protocol.wire import NO_DEVICE
from meshfl.protocol.workload import PendingSolveError
from meshfl.rounds.candidates import RoundInputs, build_candidate_sets, is_exchange_due
from meshfl.rounds.selection import CandidateSet
from meshfl.rounds.sums import compact_sum, merge_sums
from meshfl.rounds.validation import choose_domains


class DelegationTask(ValidationTask, kw_only=True):
    collect: ClusterCollectTask
    # By child. The device's own are under NO_DEVICE.
    delegations: dict[int, list[Delegation]] | None = None
    required_hashes: set[bytes] = field(default_factory=set)
    candidate_sets: list[CandidateSet] = field(default_factory=list)
    outcomes: tuple[Outcome, ...] = ()

    def add_answer(self, child: int, answer: Answer) -> None:
        super().add_answer(child, answer)
        assert type(answer) is ValidationAnswer
        self.outcomes += answer.outcomes
        for choice in filter(None, (outcome.choice for outcome in answer.outcomes)):
            self.participant.models.handle_transfer(ModelTransfer(choice.model, choice.base_hash))
            self.participant.models.pin_models((choice.model_hash,))
            self.participant.models.add_recipients(choice.model_hash, (child,))

    def take_final_answers(self) -> tuple[ValidationAnswer]:
        (answer,) = super().take_final_answers()
        results = {result.cluster_index: result for result in answer.results}
        outcomes, self.outcomes = self.outcomes, ()
        while self.candidate_sets:
            candidate_set = self.candidate_sets.pop()
            if result := results.get(candidate_set.cluster_index):
                # The proposer adds holders if these span too few failure domains.
                candidate_set.add_result(result, locations=())
            outcomes += (build_outcome(candidate_set, self.participant.port.index),)
        return (replace(answer, outcomes=outcomes),)

    def _apply_request(self) -> bool:
        header, waves = self.request.header, self.waves
        is_open = waves.is_open and waves.wave_id == header.wave_id
        if self.request.delegations and is_open and self.replica.head.hash == header.head_hash:
            if self.delegations is None:
                self._follow_policy()
                self.delegations = self._route_delegations()
                self._request_models(self.delegations.get(NO_DEVICE, ()))
            if not self.required_hashes.isdisjoint(self.participant.models.requests):
                return False
            self._solve_sums(self.delegations.pop(NO_DEVICE, ()))
            self._forward_request(self.delegations)
        return super()._apply_request()

    def _route_delegations(self) -> dict[int, list[Delegation]]:
        """A delegation whose retained sums are unreachable is dropped, and gets no outcome."""
        collect, children = self.collect, self.waves.children
        delegations, fixed_routes = [], {}
        for delegation in self.request.delegations:
            index = delegation.total.cluster_index
            child = collect.retaining_children.get(index)
            is_reachable = child is None or child in children
            if delegation.collect_id == collect.request.header.wave_id and is_reachable:
                parts = [delegation.total, *collect.retained_sums.pop(index, ())]
                total = merge_sums(parts, self.participant.platform.aggregation)
                delegations.append(replace(delegation, total=total))
                if child is not None:
                    fixed_routes[index] = child
        is_proposer = self.waves.position.is_root
        election = Election(
            children, collect.get_training().count_members(), collect.update_counts, is_proposer
        )
        totals = [delegation.total for delegation in delegations]
        routes = election.route_clusters(totals, fixed_routes)
        collect.planned_routes = election.plan_retention(totals, routes)
        by_child: dict[int, list[Delegation]] = {}
        for delegation in delegations:
            by_child.setdefault(routes[delegation.total.cluster_index], []).append(delegation)
        return by_child

    def _request_models(self, own_delegations: Iterable[Delegation]) -> None:
        """A relay needs the heads too, as the bases of the outcomes, but does not wait for them."""
        entries = self.replica.head.record.clusters
        interval_rounds = self.participant.platform.settings.exchange_interval_rounds
        required: list[ClusterEntry] = []
        for index in (delegation.total.cluster_index for delegation in own_delegations):
            required.append(entries[index])
            if is_exchange_due(entries[index], index, interval_rounds):
                required += choose_donors(entries, index)
        self.required_hashes = {entry.head.model_hash for entry in required}
        relayed = (entries[other.total.cluster_index] for other in self.request.delegations)
        for entry in (*required, *relayed):
            if entry.head.model_hash:
                self.participant.models.request_model(entry.head.model_hash)

    def _solve_sums(self, own_delegations: Iterable[Delegation]) -> None:
        entries, models = list(self.replica.head.record.clusters), self.participant.models
        sums, rejection_counts = {}, {}
        for delegation in own_delegations:
            index = delegation.total.cluster_index
            entry = entries[index] = replace(entries[index], member_count=delegation.member_count)
            best_hash = b"" if delegation.total.comparison else entry.best_hash
            if {entry.head.model_hash, best_hash} - {b""} - models.models.keys():
                self.outcomes += (Outcome(delegation.total, self.participant.port.index),)
            else:
                sums[index] = delegation.total
                rejection_counts[entry.head.cluster_id] = delegation.rejection_count
        inputs = RoundInputs(entries, sums, rejection_counts, {})
        try:
            self.candidate_sets = build_candidate_sets(inputs, models, self.participant.platform)
        except PendingSolveError:
            # The wave would time out. The root solves a sum that it gets back.
            own_index = self.participant.port.index
            self.outcomes += tuple(Outcome(total, own_index) for total in sums.values())

    def _forward_request(self, delegations: dict[int, list[Delegation]]) -> None:
        request, waves = self.request, self.waves
        groups, domains = request.groups, request.domains
        for candidate_set in self.candidate_sets:
            for candidate in candidate_set.candidates:
                self.participant.models.add_model(candidate)
            if candidate_set.candidates:
                groups += (candidate_set.build_group(request.scope),)
                domains += choose_domains(waves.own_domains, waves.children.values())
        self.request = request = replace(
            request, groups=groups, domains=tuple(dict.fromkeys(domains)), delegations=()
        )
        routes = dict(self.participant.route_validation(request))
        for child, child_delegations in delegations.items():
            part = routes.pop(child, replace(request, groups=(), domains=()))
            routes[child] = replace(
                part, delegations=tuple(map(self._compact_sum, child_delegations))
            )
        waves.open_wave(request, self, reversed(routes.items()))

    def _compact_sum(self, delegation: Delegation) -> Delegation:
        if not self.waves.has_field_links:
            return delegation
        return replace(
            delegation, total=compact_sum(delegation.total, self.participant.platform.aggregation)
        )
