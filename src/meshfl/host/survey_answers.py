"""Keeps each device's answers to the fleet's first survey across restarts.

A stored answer tells a restarted device which cluster counts it; see meshfl.membership.bootstrap.
A device without one joins again, which can only raise a count. So no vote waits for these rows,
and a failed write is not repeated. They are no part of DurableState, which most devices share.
"""

from msgspec import msgpack

from meshfl.archive.layout import SURVEY_ANSWER_PREFIX
from meshfl.protocol.durable import SurveyAnswers
from meshfl.protocol.store import Store, WriteBatch


def _build_key(index: int) -> bytes:
    return SURVEY_ANSWER_PREFIX + index.to_bytes(4)


class SurveyAnswerRows:
    def __init__(self, store: Store) -> None:
        self._rows = dict(store.scan_prefix(SURVEY_ANSWER_PREFIX))
        self._unwritten: dict[bytes, bytes | None] = {}

    @property
    def has_new_rows(self) -> bool:
        return bool(self._unwritten)

    def read_answers(self, index: int) -> SurveyAnswers:
        encoded = self._rows.get(_build_key(index))
        return () if encoded is None else msgpack.decode(encoded, type=SurveyAnswers)

    def queue_answers(self, index: int, answers: SurveyAnswers) -> None:
        key = _build_key(index)
        self._rows[key] = self._unwritten[key] = msgpack.encode(answers)

    def discard_answers(self, index: int) -> None:
        if self._rows.pop(key := _build_key(index), None):
            self._unwritten[key] = None

    def take_rows(self) -> WriteBatch:
        rows, self._unwritten = self._unwritten, {}
        return rows
