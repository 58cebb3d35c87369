"""The root's waves that validate candidates and find the witnesses of versions.

Validation stores and scores the candidates before a record is proposed. Certification stores the
commit, after which the new heads are saved; if it is interrupted, the next validation does so.
"""

from collections.abc import Callable
from functools import partial

from meshfl.device.epoch_builder import Selections
from meshfl.mesh.runner import WaveKind, WaveRunner
from meshfl.mesh.waves import Waves
from meshfl.protocol.answers import (
    Answer,
    ClusterSum,
    CollectAnswer,
    SavedHeads,
    ValidationAnswer,
    ValidationResult,
)
from meshfl.protocol.effects import Port
from meshfl.protocol.history import Candidate, Save
from meshfl.protocol.records import Epoch, Version, compute_hash
from meshfl.protocol.round_messages import Validation, ValidationScope
from meshfl.protocol.workload import Aggregation
from meshfl.rounds.candidates import CandidateSet, build_candidate_sets
from meshfl.rounds.models import ModelCache
from meshfl.rounds.sums import count_eligible_members
from meshfl.rounds.validation import choose_domains, has_enough_witnesses

# A sample mostly fails because a relay died during the wave, so the first retry is another sample.
_SCOPES = (ValidationScope.SAMPLE, *ValidationScope)


class ValidationDriver:
    def __init__(
        self,
        port: Port,
        waves: Waves,
        runner: WaveRunner,
        models: ModelCache,
        aggregation: Aggregation,
        exchange_interval_rounds: int,
        get_head: Callable[[], Epoch],
    ) -> None:
        self._port = port
        self._waves = waves
        self._runner = runner
        self._models = models
        self._aggregation = aggregation
        self._exchange_interval_rounds = exchange_interval_rounds
        self._get_head = get_head
        # The sums and failure domains of this epoch's collect wave, and the models chosen so far.
        self._sums: dict[int, ClusterSum] = {}
        self._domain_count = 0
        self._selections: dict[int, tuple[bytes, float | None]] = {}
        self._candidate_sets: list[CandidateSet] = []
        # By cluster, the round and the newest model that members had instead of a lost head's.
        self._substitutes: dict[str, tuple[int, bytes]] = {}
        self._certified: dict[str, Version] = {}
        self._unannounced: dict[Version, tuple[str, ...]] = {}

    def prepare_substitutes(self) -> dict[int, tuple[int, bytes]]:
        """Return Collect.substitutes, and make those models available to the members."""
        substitutes = {}
        for cluster_index, entry in enumerate(self._get_head().record.clusters):
            if entry.head.model_hash and entry.head.model_hash not in self._models.models:
                base_round, model = self._substitutes.get(entry.head.cluster_id, (-1, b""))
                if model:
                    self._models.add_model(model)
                substitutes[cluster_index] = base_round, model and compute_hash(model)
        return substitutes

    def take_stall_reasons(self) -> dict[int, str]:
        candidate_sets, self._candidate_sets = self._candidate_sets, []
        return {c.cluster_index: c.stall_reason for c in candidate_sets if c.stall_reason}

    def take_saved_heads(self) -> SavedHeads | None:
        """Return the witnesses that no wave has announced yet."""
        if not self._unannounced:
            return None
        heads = enumerate(entry.head for entry in self._get_head().record.clusters)
        witnesses, self._unannounced = self._unannounced, {}
        return SavedHeads(tuple((i, witnesses[head]) for i, head in heads if head in witnesses))

    def validate_candidates(
        self,
        collected: CollectAnswer,
        on_finished: Callable[[Selections], None],
        on_new_head: Callable[[], None],
    ) -> None:
        """Build and validate the candidates. Call `on_new_head` if the head changes meanwhile."""
        self._sums = sums = {total.cluster_index: total for total in collected.sums}
        self._domain_count, self._selections = len(collected.domains), {}
        entries = self._get_head().record.clusters
        self._substitutes = {
            entry.head.cluster_id: (total.base_round, total.base_model)
            for cluster_index, entry in enumerate(entries)
            if (total := sums.get(cluster_index)) and total.base_model is not None
        }
        self._candidate_sets = candidate_sets = build_candidate_sets(
            self._get_head(),
            sums,
            self._models,
            self._aggregation,
            self._exchange_interval_rounds,
        )
        finish = partial(on_finished, self._selections)
        self._start_validation(candidate_sets, _SCOPES, finish, on_new_head)

    def certify_heads(self, selections: Selections, on_finished: Callable[[], None]) -> None:
        """Find witnesses for the `selections` that the head has just committed."""
        entries = self._get_head().record.clusters
        candidate_sets = [
            CandidateSet(cluster_index, entries[cluster_index].head, model, [])
            for cluster_index, (model, _) in selections.items()
        ]
        self._start_validation(candidate_sets, _SCOPES, on_finished, on_finished)

    def _needs_certificate(self, candidate_set: CandidateSet) -> bool:
        head = candidate_set.head
        is_certified = head.round == 0 or self._certified.get(head.cluster_id) == head
        return candidate_set.head_model is not None and not is_certified

    def _start_validation(
        self,
        candidate_sets: list[CandidateSet],
        scopes: tuple[ValidationScope, ...],
        on_finished: Callable[[], None],
        on_new_head: Callable[[], None],
    ) -> None:
        """Find witnesses for `candidate_sets`, widening the scope for those that get too few."""
        candidate_sets = [c for c in candidate_sets if c.candidates or self._needs_certificate(c)]
        if not candidate_sets or not scopes:
            on_finished()
            return
        scope, head, runner = scopes[0], self._get_head(), self._runner

        def retry_validation(
            unwitnessed: list[CandidateSet], retry_scopes: tuple[ValidationScope, ...]
        ) -> None:
            if self._get_head() is head:
                self._start_validation(unwitnessed, retry_scopes, on_finished, on_new_head)
            else:
                on_new_head()

        def handle_validation(answer: Answer) -> None:
            if self._get_head() is not head:
                on_new_head()
                return
            assert isinstance(answer, ValidationAnswer)
            results = {result.cluster_index: result for result in answer.results}
            unwitnessed = [
                candidate_set
                for candidate_set in candidate_sets
                if not self._evaluate_validation(
                    candidate_set, results.get(candidate_set.cluster_index)
                )
            ]
            runner.schedule_step(
                self._waves.get_repair_seconds() if unwitnessed else 0,
                partial(retry_validation, unwitnessed, scopes[1:]),
            )

        for candidate_set in candidate_sets:
            for candidate in candidate_set.candidates:
                self._models.add_model(candidate)
        groups = tuple(
            c.build_group(scope, self._sums[c.cluster_index].member_count) for c in candidate_sets
        )
        own_domains = self._waves.own_domains
        domains = choose_domains(own_domains, self._waves.children.values())
        kind = WaveKind.VALIDATION if any(c.candidates for c in candidate_sets) else WaveKind.SAVE
        header = runner.build_header(
            kind if scope == ValidationScope.SAMPLE else WaveKind.WIDE_VALIDATION
        )
        runner.run_wave(Validation(header, scope, groups, domains), handle_validation)

    def _evaluate_validation(
        self, candidate_set: CandidateSet, result: ValidationResult | None
    ) -> bool:
        if result is None or not has_enough_witnesses(result.witnesses, self._domain_count):
            return False
        if self._needs_certificate(candidate_set):
            head = self._certified[candidate_set.head.cluster_id] = candidate_set.head
            witnesses = self._unannounced[head] = tuple(w.device_id for w in result.witnesses)
            self._port.record(
                Save(head.cluster_id, head.version, head.round, head.model_hash.hex(), witnesses)
            )
        if selection := candidate_set.select_model(result):
            self._selections[candidate_set.cluster_index] = selection
            self._record_candidate(candidate_set.cluster_index, selection[0])
        elif result.failed_count > result.scored_count:
            candidate_set.stall_reason = (
                f"validation raised an exception on {result.failed_count} members, "
                "whose status names it"
            )
        return selection is not None or result.scored_count + result.failed_count > 0

    def _record_candidate(self, cluster_index: int, model: bytes) -> None:
        entry, total = self._get_head().record.clusters[cluster_index], self._sums[cluster_index]
        event = Candidate(
            entry.head.cluster_id,
            entry.head.round + 1,
            compute_hash(model).hex(),
            total.update_count,
            count_eligible_members(entry, total),
        )
        self._port.record(event)
