"""The root's waves that validate candidates and find the witnesses of versions.

Validation stores and scores the candidates before a record is proposed. Certification stores the
commit, after which the new heads are saved; if it is interrupted, the next validation does so.
"""

from collections.abc import Callable
from functools import partial

from meshfl.device.epoch_builder import Selections
from meshfl.mesh.runner import WaveKind, WaveRunner
from meshfl.mesh.waves import Waves
from meshfl.protocol.answers import Answer, Findings, SavedHeads, TrialResult
from meshfl.protocol.effects import Port
from meshfl.protocol.history import Save
from meshfl.protocol.records import Epoch, Version
from meshfl.protocol.round_messages import Trial, TrialScope
from meshfl.protocol.workload import Aggregation
from meshfl.rounds.candidates import CandidateSet, build_candidate_sets
from meshfl.rounds.models import ModelCache
from meshfl.rounds.trial import choose_domains, has_enough_witnesses

# A sample mostly fails because a relay died during the wave, so the first retry is another sample.
_TRIAL_SCOPES = (TrialScope.SAMPLE, *TrialScope)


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
        # The answer to the current epoch's collect wave, and the models chosen so far.
        self._collected = Answer()
        self._selections: dict[int, tuple[bytes, float | None]] = {}
        self._certified: dict[str, Version] = {}
        self._unannounced: dict[Version, tuple[str, ...]] = {}

    def get_missing_mask(self) -> int:
        """Return the clusters whose head model this device lacks."""
        model_masks = self._get_head().model_masks
        return sum(mask for key, mask in model_masks.items() if key not in self._models.models)

    def take_saved_heads(self) -> SavedHeads | None:
        """Return the witnesses that no wave has announced yet."""
        if not self._unannounced:
            return None
        heads = enumerate(entry.head for entry in self._get_head().record.clusters)
        witnesses, self._unannounced = self._unannounced, {}
        return SavedHeads(tuple((i, witnesses[head]) for i, head in heads if head in witnesses))

    def validate_candidates(
        self,
        collected: Answer,
        on_finished: Callable[[Selections], None],
        on_new_head: Callable[[], None],
    ) -> None:
        """Build and validate the candidates. Call `on_new_head` if the head changes meanwhile."""
        self._collected, self._selections = collected, {}
        candidate_sets = build_candidate_sets(
            self._get_head(),
            {cluster_sum.position: cluster_sum for cluster_sum in collected.sums},
            self._models,
            self._aggregation,
            self._exchange_interval_rounds,
        )
        finish = partial(on_finished, self._selections)
        self._start_trial(candidate_sets, _TRIAL_SCOPES, finish, on_new_head)

    def certify_heads(self, selections: Selections, on_finished: Callable[[], None]) -> None:
        """Find witnesses for the `selections` that the head has just committed."""
        entries = self._get_head().record.clusters
        candidate_sets = [
            CandidateSet(cluster_index, entries[cluster_index].head, model, [])
            for cluster_index, (model, _) in selections.items()
        ]
        self._start_trial(candidate_sets, _TRIAL_SCOPES, on_finished, on_finished)

    def _needs_certificate(self, candidate_set: CandidateSet) -> bool:
        head = candidate_set.head
        is_certified = head.round == 0 or self._certified.get(head.cluster_id) == head
        return candidate_set.head_model is not None and not is_certified

    def _start_trial(
        self,
        candidate_sets: list[CandidateSet],
        scopes: tuple[TrialScope, ...],
        on_finished: Callable[[], None],
        on_new_head: Callable[[], None],
    ) -> None:
        """Find witnesses for `candidate_sets`, widening the scope for those that get too few."""
        candidate_sets = [c for c in candidate_sets if c.candidates or self._needs_certificate(c)]
        if not candidate_sets or not scopes:
            on_finished()
            return
        scope, head, runner = scopes[0], self._get_head(), self._runner

        def retry_trial(
            unwitnessed: list[CandidateSet], retry_scopes: tuple[TrialScope, ...]
        ) -> None:
            if self._get_head() is head:
                self._start_trial(unwitnessed, retry_scopes, on_finished, on_new_head)
            else:
                on_new_head()

        def handle_trial(answer: Answer) -> None:
            if self._get_head() is not head:
                on_new_head()
                return
            results = {result.position: result for result in (answer.findings or Findings()).trials}
            unwitnessed = [
                candidate_set
                for candidate_set in candidate_sets
                if not self._evaluate_trial(candidate_set, results.get(candidate_set.position))
            ]
            runner.schedule_step(
                self._waves.get_repair_seconds() if unwitnessed else 0,
                partial(retry_trial, unwitnessed, scopes[1:]),
            )

        for candidate_set in candidate_sets:
            for candidate in candidate_set.candidates:
                self._models.add_model(candidate)
        member_counts = {part.position: part.member_count for part in self._collected.sums}
        groups = tuple(c.build_group(scope, member_counts[c.position]) for c in candidate_sets)
        own_domains = self._waves.own_domains
        domains = choose_domains(own_domains, self._waves.children.values())
        kind = WaveKind.VALIDATION if any(c.candidates for c in candidate_sets) else WaveKind.SAVE
        header = runner.build_header(
            kind if scope == TrialScope.SAMPLE else WaveKind.WIDE_VALIDATION
        )
        runner.run_wave(Trial(header, scope, groups, domains), handle_trial)

    def _evaluate_trial(self, candidate_set: CandidateSet, result: TrialResult | None) -> bool:
        domain_count = len(self._collected.domains)
        if result is None or not has_enough_witnesses(result.witnesses, domain_count):
            return False
        if self._needs_certificate(candidate_set):
            head = self._certified[candidate_set.head.cluster_id] = candidate_set.head
            witnesses = self._unannounced[head] = tuple(w.device_id for w in result.witnesses)
            self._port.record(
                Save(head.cluster_id, head.version, head.round, head.model_hash.hex(), witnesses)
            )
        if selection := candidate_set.select_model(result):
            self._selections[candidate_set.position] = selection
        return selection is not None or result.scored_count > 0
