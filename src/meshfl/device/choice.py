"""The root's part between a survey and the proposal of a repartition: it counts the members."""

from collections.abc import Callable

from pyroaring import AbstractBitMap

from meshfl.clustering.inheritance import correct_identifiers
from meshfl.consensus.events import ProposeRecord
from meshfl.consensus.promises import merge_votes
from meshfl.consensus.quorum import decode_vote_set
from meshfl.device.collect_retry import MAX_RETRY_COUNT
from meshfl.membership.choices import apply_choices, count_moves
from meshfl.membership.planner import list_locked_clusters
from meshfl.membership.wire.messages import ChoiceRequest
from meshfl.membership.wire.reports import ChoiceAnswer
from meshfl.mesh.runner import WaveKind, WaveRunner
from meshfl.mesh.waves import Waves
from meshfl.protocol.answers import Answer
from meshfl.protocol.effects import Port
from meshfl.protocol.history import Choose
from meshfl.protocol.index_sets import encode_indexes
from meshfl.protocol.records import compute_hash
from meshfl.protocol.votes import Votes

# A surveyed device whose choice is missing may have to move by its index, in about 2 bytes of a
# later record. The wave is repeated if over this share are missing.
MAX_MISSING_SHARE = 1 / 16


class ChoiceDriver:
    def __init__(
        self,
        port: Port,
        waves: Waves,
        runner: WaveRunner,
        record: ProposeRecord,
        partition: bytes,
        surveyed: AbstractBitMap,
        on_finished: Callable[[ProposeRecord], None],
        on_restart: Callable[[], None],
    ) -> None:
        """`on_finished` gets `record` with `partition`. `on_restart` starts the epoch again."""
        self._port = port
        self._waves = waves
        self._runner = runner
        self._head = runner.get_head()
        self._record = record
        self._partition = partition
        self._locked_indexes = list_locked_clusters(self._head, record)
        self._surveyed = surveyed & record.roster
        self._on_finished = on_finished
        self._on_restart = on_restart
        self._choices = Votes()
        self._retry_count = 0
        self._may_correct = bool(self._head.partition)

    def start_wave(self) -> None:
        roster = self._record.roster
        excluded = decode_vote_set(self._choices.voters) | (self._head.roster - roster)
        header = self._runner.build_header(WaveKind.CHOICE)
        request = ChoiceRequest(header, self._partition, encode_indexes(excluded))
        self._runner.run_wave(request, self._handle_answer)

    def _correct_identifiers(self) -> bytes | None:
        if not self._may_correct:
            return None
        moves = count_moves(self._record.member_table, len(self._record.clusters), self._choices)
        return correct_identifiers(
            self._partition, self._head.partition, moves, self._locked_indexes
        )

    def _handle_answer(self, answer: Answer) -> None:
        assert isinstance(answer, ChoiceAnswer)
        self._choices = merge_votes((self._choices, answer.votes), is_compact=False)
        heard = decode_vote_set(self._choices.voters)
        missing_count = len(self._surveyed - heard)
        max_count = MAX_MISSING_SHARE * len(self._surveyed)
        if self._runner.get_head() is not self._head:
            self._on_restart()
        elif missing_count > max_count and self._retry_count < MAX_RETRY_COUNT:
            self._retry_count += 1
            self._runner.schedule_step(self._waves.get_repair_seconds(), self.start_wave)
        elif 4 * missing_count >= len(self._surveyed):
            # The partition no longer describes the devices that are present.
            self._on_restart()
        elif corrected := self._correct_identifiers():
            # A choice also depends on the identifiers, through the locks and the former cluster.
            self._partition, self._choices, self._may_correct = corrected, Votes(), False
            self._runner.schedule_step(0, self.start_wave)
        else:
            record = apply_choices(self._record, self._head, self._partition, self._choices)
            self._port.record_event(
                Choose(compute_hash(record.partition).hex(), encode_indexes(heard))
            )
            self._on_finished(record)
