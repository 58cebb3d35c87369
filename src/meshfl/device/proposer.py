"""The root of the tree drives one epoch after another. It holds no state that must survive it.

    build -> census -> collect -> validation -> propose -> certification -> collect -> ...

This module orders the waves; meshfl.consensus.proposer makes every Paxos decision. Census waves
repeat while there is no quorum or no round is due. A collect wave that finds an accepted record,
or that leads to a new partition, skips validation and certification.
"""

from collections.abc import Callable
from functools import partial

from meshfl.consensus.events import (
    Accept,
    Prepare,
    ProposeRecord,
    StartPoll,
    StartPrepare,
    VotesReceived,
)
from meshfl.consensus.proposer import Proposer, Ready
from meshfl.consensus.quorum import Tally
from meshfl.device.epoch_builder import EpochBuilder, Selections
from meshfl.device.epoch_history import describe_decision, describe_proposal
from meshfl.device.pacing import Pacer
from meshfl.device.replica import Replica
from meshfl.device.validation import ValidationDriver
from meshfl.device.wave_runner import WaveRunner
from meshfl.mesh.tree import Tree
from meshfl.mesh.waves import Waves
from meshfl.protocol.answers import Answer
from meshfl.protocol.effects import Port
from meshfl.protocol.mesh_messages import WaveHeader
from meshfl.protocol.round_messages import Census, Collect, Propose, Request
from meshfl.protocol.votes import Votes

# Receives the core's output, its tally and the wave's answer.
_AnswerHandler = Callable[[Ready, Tally, Answer], None]


class EpochDriver:
    def __init__(
        self,
        port: Port,
        replica: Replica,
        tree: Tree,
        waves: Waves,
        runner: WaveRunner,
        pacer: Pacer,
        validation: ValidationDriver,
        builder: EpochBuilder,
        draw_nonce: Callable[[], int],
        shortfall: tuple[int, int] | None,
    ) -> None:
        """`shortfall` is that of the last wave of the previous proposer."""
        self._port = port
        self._replica = replica
        self._tree = tree
        self._waves = waves
        self.runner = runner
        self._pacer = pacer
        self._validation = validation
        self._draw_nonce = draw_nonce
        self._shortfall = shortfall
        self._proposer = Proposer()
        self._builder = builder
        # The last wave found a quorum, which entitles this root to supersede one rival tree.
        self.has_quorum = False
        self._is_idle = False

    def await_tree(self) -> None:
        self.has_quorum = self._is_idle = False
        self.runner.await_wave("census", self._handle_tree)

    def handle_wake(self) -> None:
        if self._pacer.admit_wake(self._port.get_time()) and self._is_idle:
            self._schedule_idle_wave()

    def _schedule_idle_wave(self) -> None:
        self._is_idle = True
        now = self._port.get_time()
        delay_seconds = self._pacer.get_idle_delay(now, self.runner.census_seconds)
        self.runner.schedule_step(delay_seconds, self._start_next_wave)

    def _handle_tree(self, _: Answer) -> None:
        device_count = self._waves.measure_subtree()[0]
        if self._pacer.check_presence(device_count, len(self._replica.head.roster)):
            self._start_next_wave()
        else:
            self._start_census()

    def _start_next_wave(self) -> None:
        self._is_idle = False
        if self.runner.needs_rebuild():
            self._tree.build_tree()
        elif self._pacer.is_round_due(self._port.get_time()):
            self._start_collect()
        else:
            self._start_census()

    def _build_header(self, kind: str) -> WaveHeader:
        return self.runner.build_header(kind, self._validation.take_saved_heads(), self._shortfall)

    def _run_wave(self, started: Ready, request: Request, on_answer: _AnswerHandler) -> None:
        """Run the wave of `started.request`. Call `on_answer` only if the head is unchanged."""

        def handle_answer(answer: Answer) -> None:
            assert started.request is not None
            ready = self._proposer.step(VotesReceived(started.request, answer.votes or Votes()))
            if ready.learned is not None:
                self._replica.commit_epoch(ready.learned)
            if ready.tally is not None and self._replica.head.hash == request.header.head_hash:
                on_answer(ready, ready.tally, answer)
            else:
                self._start_next_wave()

        is_decided = self._proposer.is_decided_by if started.proposed else None
        self.runner.run_wave(request, handle_answer, is_decided)

    def _check_quorum(self, tally: Tally) -> bool:
        """Return whether the epoch can proceed; otherwise schedule a census."""
        self.has_quorum = tally.has_quorum()
        self._shortfall = None if self.has_quorum else tally.get_shortfall()
        if self._pacer.may_proceed(tally, self._port.get_time(), self.runner.census_seconds):
            return True
        self._retry_later()
        return False

    def _retry_later(self) -> None:
        retry = self._tree.build_tree if self.runner.is_tree_broken else self._start_census
        delay_seconds = self._pacer.take_retry_delay()
        if self._shortfall is not None and self._replica.head.partition:
            now = self._port.get_time()
            delay_seconds += self._pacer.get_pause_delay(now, self.runner.census_seconds)
        self.runner.schedule_step(delay_seconds, retry)

    def _start_census(self) -> None:
        ready = self._proposer.step(StartPoll(self._replica.head))
        self._run_wave(ready, Census(self._build_header("census")), self._handle_census)

    def _handle_census(self, ready: Ready, tally: Tally, answer: Answer) -> None:
        if not self._check_quorum(tally):
            return
        now = self._port.get_time()
        self._pacer.add_census(tally, now)
        if self._pacer.is_round_due(now):
            self._start_next_wave()
        else:
            self._schedule_idle_wave()

    def _start_collect(self) -> None:
        head = self._replica.head
        event = StartPrepare(head, self._replica.get_promise(), self._draw_nonce())
        ready = self._proposer.step(event)
        assert isinstance(ready.request, Prepare)
        request = Collect(
            self._build_header("collect"),
            ready.request.ballot,
            needs_summary=self._builder.is_survey_due(head),
            needs_edges=any(entry.conductance_permille is None for entry in head.record.clusters),
            missing_mask=self._validation.get_missing_mask(),
        )
        self._pacer.start_round(self._port.get_time())
        self._run_wave(ready, request, self._handle_collect)

    def _handle_collect(self, ready: Ready, tally: Tally, answer: Answer) -> None:
        if not self._check_quorum(tally):
            return
        head, number = self._replica.head, ready.next_number
        if number is None:
            self._start_propose(ready, None)
            return
        builder = self._builder
        builder.add_answer(head, tally, answer)

        def propose_round(selections: Selections) -> None:
            self._propose_record(builder.build_round(number, selections), selections)

        if record := builder.build_repartition():
            self._propose_record(record, {})
        elif not head.partition:
            self._retry_later()
        else:
            self._validation.validate_candidates(answer, propose_round, self._start_next_wave)

    def _propose_record(self, record: ProposeRecord, selections: Selections) -> None:
        self._start_propose(self._proposer.step(record), selections)

    def _start_propose(self, ready: Ready, selections: Selections | None) -> None:
        """`selections` is None for a recovered record."""
        accept = ready.request
        assert isinstance(accept, Accept) and ready.proposed is not None
        if ready.receipt is not None:
            self._replica.handle_receipt(ready.receipt, self._tree.neighbor_depths)
        self._port.record(describe_proposal(ready.proposed, self._replica.head))
        request = Propose(self._build_header("propose"), accept.ballot, accept.bundle)
        self._run_wave(ready, request, partial(self._handle_propose, accept, selections))

    def _handle_propose(
        self, accept: Accept, selections: Selections | None, ready: Ready, tally: Tally, _: Answer
    ) -> None:
        epoch = ready.decided
        if epoch is None:
            self.has_quorum = False
            self._retry_later()
            return
        self._port.record(describe_decision(epoch, self._replica.head, accept.ballot))
        self._replica.commit_epoch(epoch)
        delay_seconds = self._pacer.finish_epoch(epoch, is_recovered=selections is None)
        start_next_wave = partial(self.runner.schedule_step, delay_seconds, self._start_next_wave)
        if selections:
            self._validation.certify_heads(selections, start_next_wave)
        else:
            start_next_wave()
