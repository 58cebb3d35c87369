"""How a relay on field links cuts its collect answer into replies."""

from itertools import chain

import pytest
from msgspec.structs import replace

from meshfl.device.tasks.partial_answers import MAX_PART_BYTES, is_worth_sending, split_answer
from meshfl.protocol.answers import CollectAnswer
from meshfl.protocol.frames import encode_message
from meshfl.protocol.votes import Votes
from meshfl.rounds.wire.reports import ClusterSum, TrainingReport


def build_sums(update_sizes):
    return tuple(
        ClusterSum(index, 1, update=bytes(size) or None) for index, size in enumerate(update_sizes)
    )


@pytest.mark.parametrize(
    ("update_sizes", "vote_bytes", "expected_sum_counts"),
    [
        ([], 2000, [0]),
        ([0] * 8, 500, [8]),
        ([1026], 10, [1]),
        ([1026, 1026], 500, [1, 1, 0]),
        ([1026, 0, 0, 1026, 0], 10, [3, 2]),
        ([150] * 8, 100, [6, 2]),
    ],
)
def test_sums_share_replies_of_one_packet(update_sizes, vote_bytes, expected_sum_counts):
    answer = CollectAnswer(TrainingReport(build_sums(update_sizes)), Votes(bytes(vote_bytes), 1))
    parts = split_answer(answer)
    assert [len(part.training.sums) for part in parts] == expected_sum_counts
    sums = tuple(chain(*(part.training.sums for part in parts)))
    assert replace(parts[-1], training=TrainingReport(sums)) == answer
    assert all(part.votes is None for part in parts[:-1])
    assert all(len(encode_message(part)) <= MAX_PART_BYTES for part in parts if part.training.sums)


def test_short_sums_wait_for_the_final_reply():
    assert not is_worth_sending(zip(build_sums([0, 150, 150])))
    assert is_worth_sending(zip(build_sums([0, 1026])))
