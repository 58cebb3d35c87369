"""The root of the tree drives one epoch after another. It holds no state that must survive it.

    build -> census -> collect -> trial -> propose -> trial -> collect -> ...

Census waves repeat while there is no quorum or no round is due. A collect wave that finds an
accepted record, or that leads to a new partition, skips the trials. The first trial stores and
validates the candidates. The second stores the commit, which certifies the new heads as saved; if
it is interrupted, the next epoch's first trial does so.
"""

from __future__ import annotations

from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial
from typing import TYPE_CHECKING

from meshfl.clustering.partition import plan_partition
from meshfl.consensus.events import describe_decision, describe_proposal
from meshfl.consensus.quorum import Tally, count_votes
from meshfl.consensus.roster import RosterPlanner
from meshfl.device.drafting import (
    DriftMonitor,
    build_partition_entries,
    build_round_entries,
    choose_epoch_number,
    may_repartition,
)
from meshfl.device.pacing import Pacer
from meshfl.device.wave_runner import WaveRunner
from meshfl.protocol.answers import Answer, Findings, SavedHeads, TrialResult
from meshfl.protocol.history import Save
from meshfl.protocol.mesh_messages import WaveHeader
from meshfl.protocol.records import (
    NO_BALLOT,
    ClusterEntry,
    Epoch,
    Version,
    build_epoch,
    open_bundle,
)
from meshfl.protocol.round_messages import (
    Census,
    Collect,
    Propose,
    Receipt,
    Request,
    Trial,
    TrialScope,
)
from meshfl.rounds.candidates import CandidateSet, build_candidate_sets
from meshfl.rounds.trial import choose_domains, has_enough_witnesses

if TYPE_CHECKING:
    from meshfl.device.device import Device

# A sample mostly fails because a relay died during the wave, so the first retry is another sample.
_TRIAL_SCOPES = (TrialScope.SAMPLE, *TrialScope)


@dataclass
class _Attempt:
    """The result of a collect wave with a quorum."""

    answer: Answer
    tally: Tally
    selections: dict[int, tuple[bytes, float | None]] = field(default_factory=dict)


class Proposer:
    def __init__(self, device: Device) -> None:
        self._device = device
        self._pacer = Pacer(device.settings.round_interval_seconds)
        self.runner = WaveRunner(device, self._pacer.max_idle_seconds)
        self._planner = RosterPlanner(device.settings.eviction_timeout_seconds)
        self._drift = DriftMonitor()
        # The last wave found a quorum, which entitles this root to supersede one rival tree.
        self.has_quorum = False
        self._shortfall: tuple[int, int] | None = device.responder.get_shortfall()
        self._is_idle = False
        self._ballot = NO_BALLOT
        self._highest_ballot = NO_BALLOT
        # The newest epoch number proposed under _ballot; no second record may be.
        self._proposed_number = -1
        self._certified: dict[str, Version] = {}
        self._unannounced: dict[Version, tuple[str, ...]] = {}

    @property
    def _head(self) -> Epoch:
        return self._device.get_head()

    @property
    def _now(self) -> float:
        return self._device.port.get_time()

    def await_tree(self) -> None:
        self.has_quorum = self._is_idle = False
        self.runner.await_wave("census", self._handle_tree)

    def handle_wake(self) -> None:
        if self._pacer.admit_wake(self._now) and self._is_idle:
            self._schedule_idle_wave()

    def _schedule_idle_wave(self) -> None:
        self._is_idle = True
        delay_seconds = self._pacer.get_idle_delay(self._now, self.runner.census_seconds)
        self.runner.schedule_step(delay_seconds, self._start_next_wave)

    def _handle_tree(self, _: Answer) -> None:
        device_count = self._device.waves.measure_subtree()[0]
        if self._pacer.check_presence(device_count, len(self._head.roster)):
            self._start_next_wave()
        else:
            self._start_census()

    def _start_next_wave(self) -> None:
        self._is_idle = False
        if self.runner.needs_rebuild():
            self._device.tree.build_tree()
        elif self._pacer.is_round_due(self._now):
            self._start_collect()
        else:
            self._start_census()

    def _build_header(self, kind: str) -> WaveHeader:
        saved = None
        if self._unannounced and not kind.endswith("trial"):
            heads = enumerate(entry.head for entry in self._head.record.clusters)
            witnesses, self._unannounced = self._unannounced, {}
            saved = SavedHeads(
                tuple((i, witnesses[head]) for i, head in heads if head in witnesses)
            )
        return self.runner.build_header(kind, saved, self._shortfall)

    def _run_wave(self, request: Request, on_answer: Callable[[Answer], None]) -> None:
        """Run a wave. Call `on_answer` only if the request's head is still the newest epoch."""

        def handle_answer(answer: Answer) -> None:
            findings = answer.findings or Findings()
            self._highest_ballot = max(self._highest_ballot, findings.promised)
            if findings.newer is not None:
                self._device.commit_bundle(findings.newer[1])
            if self._head.hash == request.header.head_hash:
                on_answer(answer)
            else:
                self._start_next_wave()

        self.runner.run_wave(request, handle_answer)

    def _count_quorum(self, answer: Answer) -> Tally | None:
        """Return the tally if the epoch can proceed; otherwise schedule a census."""
        tally = count_votes(answer.votes, self._head.roster)
        self.has_quorum = tally.has_quorum()
        self._shortfall = None if self.has_quorum else tally.get_shortfall()
        if self._pacer.may_proceed(tally, self._now, self.runner.census_seconds):
            return tally
        self._retry_later()
        return None

    def _retry_later(self) -> None:
        retry = self._device.tree.build_tree if self.runner.is_tree_broken else self._start_census
        delay_seconds = self._pacer.take_retry_delay()
        if self._shortfall is not None and self._head.partition:
            delay_seconds += self._pacer.get_pause_delay(self._now, self.runner.census_seconds)
        self.runner.schedule_step(delay_seconds, retry)

    def _start_census(self) -> None:
        self._run_wave(Census(self._build_header("census")), self._handle_census)

    def _handle_census(self, answer: Answer) -> None:
        tally = self._count_quorum(answer)
        if tally is None:
            return
        self._pacer.add_census(tally, self._now)
        if self._pacer.is_round_due(self._now):
            self._start_next_wave()
        else:
            self._schedule_idle_wave()

    def _start_collect(self) -> None:
        device, head = self._device, self._head
        highest = max(self._highest_ballot, device.replica.acceptor.promised, self._ballot)
        if highest > self._ballot or highest == NO_BALLOT or self._proposed_number > head.number:
            self._ballot = (highest[0] + 1, device.receipts.draw_nonce())
            self._proposed_number = -1
        request = Collect(
            self._build_header("collect"),
            self._ballot,
            needs_summary=self._drift.is_survey_due or not head.partition,
            needs_edges=any(entry.conductance_permille is None for entry in head.record.clusters),
            missing_mask=sum(
                mask for key, mask in head.model_masks.items() if key not in device.models.models
            ),
        )
        self._pacer.start_round(self._now)
        self._run_wave(request, self._handle_collect)

    def _handle_collect(self, answer: Answer) -> None:
        tally = self._count_quorum(answer)
        if tally is None:
            return
        device, head = self._device, self._head
        findings = answer.findings or Findings()
        if findings.accepted is not None:
            recovered = open_bundle(findings.accepted[1], head)
            assert recovered is not None
            self._start_propose(recovered, None)
            return
        attempt = _Attempt(answer, tally)
        self._drift.add_findings(findings, len(tally.present), head)
        partition = None
        if findings.summary is not None and may_repartition(len(tally.present), head):
            partition = plan_partition(findings.summary, head.partition or None)
        if partition is not None:
            self._create_record(attempt, partition, build_partition_entries(head, partition))
        elif not head.partition:
            self._retry_later()
        else:
            candidate_sets = build_candidate_sets(
                head,
                {cluster_sum.position: cluster_sum for cluster_sum in answer.sums},
                device.models,
                device.aggregation,
                device.settings.exchange_interval_rounds,
            )
            finish_round = partial(self._finish_round, attempt)
            self._start_trial(attempt, candidate_sets, _TRIAL_SCOPES, finish_round)

    def _needs_certificate(self, candidate_set: CandidateSet) -> bool:
        head = candidate_set.head
        is_certified = head.round == 0 or self._certified.get(head.cluster_id) == head
        return candidate_set.head_model is not None and not is_certified

    def _start_trial(
        self,
        attempt: _Attempt,
        candidate_sets: list[CandidateSet],
        scopes: tuple[TrialScope, ...],
        on_finished: Callable[[], None],
    ) -> None:
        """Find witnesses for `candidate_sets`, widening the scope for those that get too few."""
        candidate_sets = [c for c in candidate_sets if c.candidates or self._needs_certificate(c)]
        if not candidate_sets or not scopes:
            on_finished()
            return
        scope, head = scopes[0], self._head

        def retry_trial(
            unwitnessed: list[CandidateSet], retry_scopes: tuple[TrialScope, ...]
        ) -> None:
            if self._head is head:
                self._start_trial(attempt, unwitnessed, retry_scopes, on_finished)
            else:
                self._start_next_wave()

        def handle_trial(answer: Answer) -> None:
            results = {result.position: result for result in (answer.findings or Findings()).trials}
            unwitnessed = [
                candidate_set
                for candidate_set in candidate_sets
                if not self._evaluate_trial(
                    attempt, candidate_set, results.get(candidate_set.position)
                )
            ]
            retry_scopes = () if self.runner.is_tree_broken else scopes[1:]
            self.runner.schedule_step(
                self._device.waves.get_repair_seconds() if unwitnessed else 0,
                partial(retry_trial, unwitnessed, retry_scopes),
            )

        for candidate_set in candidate_sets:
            for candidate in candidate_set.candidates:
                self._device.models.add_model(candidate)
        member_counts = {part.position: part.member_count for part in attempt.answer.sums}
        groups = tuple(c.build_group(scope, member_counts[c.position]) for c in candidate_sets)
        own_domains = self._device.responder.describe_leaf()[1]
        domains = choose_domains(own_domains, self._device.waves.children.values())
        kind = (
            "trial"
            if any(candidate_set.candidates for candidate_set in candidate_sets)
            else "save-trial"
        )
        kind = kind if scope == TrialScope.SAMPLE else "wide-trial"
        self._run_wave(Trial(self._build_header(kind), scope, groups, domains), handle_trial)

    def _evaluate_trial(
        self, attempt: _Attempt, candidate_set: CandidateSet, result: TrialResult | None
    ) -> bool:
        if result is None or not has_enough_witnesses(
            result.witnesses, len(attempt.answer.domains)
        ):
            return False
        if self._needs_certificate(candidate_set):
            head = self._certified[candidate_set.head.cluster_id] = candidate_set.head
            witnesses = self._unannounced[head] = tuple(w.device_id for w in result.witnesses)
            self._device.port.record(
                Save(head.cluster_id, head.version, head.round, head.model_hash.hex(), witnesses)
            )
        if selection := candidate_set.select_model(result):
            attempt.selections[candidate_set.position] = selection
        return selection is not None or result.scored_count > 0

    def _finish_round(self, attempt: _Attempt) -> None:
        self._create_record(attempt, self._head.partition, None)

    def _create_record(
        self, attempt: _Attempt, partition: bytes, entries: tuple[ClusterEntry, ...] | None
    ) -> None:
        device, head, now = self._device, self._head, self._now
        roster = self._planner.plan_roster(head, attempt.tally, now)
        nonce = device.receipts.draw_nonce()
        number = choose_epoch_number(head, attempt.tally, nonce)
        if entries is None:
            entries = build_round_entries(
                head, number, attempt.answer, attempt.selections, self._planner, now
            )
        epoch = build_epoch(number, roster, partition, entries, head, nonce)
        # Only a new record has receipts: a recovered one may be older than the answers.
        device.handle_receipt(Receipt(epoch.hash, attempt.answer.nonces[:1]))
        self._start_propose(epoch, attempt)

    def _start_propose(self, epoch: Epoch, attempt: _Attempt | None) -> None:
        device, head = self._device, self._head
        self._proposed_number = epoch.number
        device.port.record(describe_proposal(epoch, head))
        bundle = epoch.build_bundle(head.record.roster_hash, head.record.partition_hash)
        request = Propose(self._build_header("propose"), self._ballot, bundle)
        self._run_wave(request, partial(self._handle_propose, epoch, attempt))

    def _handle_propose(self, epoch: Epoch, attempt: _Attempt | None, answer: Answer) -> None:
        head = self._head
        if not count_votes(answer.votes, head.roster).has_quorum():
            self.has_quorum = False
            self._retry_later()
            return
        self._device.port.record(describe_decision(epoch, head, self._ballot))
        self._device.replica.commit_epoch(epoch)
        delay_seconds = self._pacer.finish_epoch(epoch, is_recovered=attempt is None)
        start_next_wave = partial(self.runner.schedule_step, delay_seconds, self._start_next_wave)
        if attempt is None:
            start_next_wave()
            return
        candidate_sets = [
            CandidateSet(position, epoch.record.clusters[position].head, model, [])
            for position, (model, _) in attempt.selections.items()
        ]
        self._start_trial(attempt, candidate_sets, _TRIAL_SCOPES, start_next_wave)
