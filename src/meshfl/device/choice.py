"""The root's part between a survey and the proposal of its partition: it counts the members."""

from collections.abc import Callable

from pyroaring import AbstractBitMap

from meshfl.clustering.inheritance import correct_identifiers
from meshfl.consensus.events import ProposeRecord
from meshfl.consensus.quorum import decode_vote_set
from meshfl.device.collect_retry import MAX_RETRY_COUNT
from meshfl.membership.choices import apply_choices, is_choice_anonymous, merge_choices
from meshfl.membership.partition_ids import compute_partition_id
from meshfl.membership.planner import list_locked_clusters
from meshfl.membership.table_updates import FIELD_ROLL_CALL_COUNT
from meshfl.membership.wire.messages import ChoiceRequest
from meshfl.membership.wire.reports import ChoiceAnswer
from meshfl.mesh.runner import WaveKind, WaveRunner
from meshfl.mesh.waves import Waves
from meshfl.protocol.answers import Answer
from meshfl.protocol.effects import Port
from meshfl.protocol.history import Choose
from meshfl.protocol.records import compute_hash, encode_indexes

# A surveyed device whose choice is missing may have to join by its index, in a later record. The
# wave is repeated if over this share are missing, or more than a record on field links lists.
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
        self._choices = ChoiceAnswer()
        self._retry_count = 0
        self._may_correct = bool(self._head.partition)

    def start_wave(self) -> None:
        roster = self._record.roster
        excluded = decode_vote_set(self._choices.votes.voters) | (self._head.roster - roster)
        request = ChoiceRequest(
            self._runner.build_header(WaveKind.CHOICE),
            self._partition,
            is_choice_anonymous(roster, self._waves.has_field_links),
            encode_indexes(excluded),
        )
        self._runner.run_wave(request, self._handle_answer)

    def _correct_identifiers(self) -> bytes | None:
        if not (self._may_correct and (moves := self._choices.move_counts)):
            return None
        return correct_identifiers(
            self._partition, self._head.partition, moves, self._locked_indexes
        )

    def _handle_answer(self, answer: Answer) -> None:
        assert isinstance(answer, ChoiceAnswer)
        self._choices = merge_choices((self._choices, answer))
        heard = decode_vote_set(self._choices.votes.voters)
        missing_count = len(self._surveyed - heard)
        max_count = min(MAX_MISSING_SHARE * len(self._surveyed), FIELD_ROLL_CALL_COUNT)
        if self._runner.get_head() is not self._head:
            self._on_restart()
        elif missing_count > max_count and self._retry_count < MAX_RETRY_COUNT:
            self._retry_count += 1
            self._runner.schedule_step(self._waves.get_repair_seconds(), self.start_wave)
        elif 4 * missing_count >= len(self._surveyed):
            # The partition no longer describes the devices that are present.
            self._on_restart()
        elif corrected := self._correct_identifiers():
            # The devices remember their choices under the partition's identifier, which changes.
            self._partition, self._choices, self._may_correct = corrected, ChoiceAnswer(), False
            self._runner.schedule_step(0, self.start_wave)
        else:
            record = apply_choices(self._record, self._head, self._partition, self._choices)
            partition_hash = compute_hash(record.partition).hex()
            partition_id = compute_partition_id(self._partition).hex()
            self._port.record(Choose(partition_hash, encode_indexes(heard), partition_id))
            self._on_finished(record)
