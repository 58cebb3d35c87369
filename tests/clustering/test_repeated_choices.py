"""A device that restarts during an anonymous choice wave can answer it once per boot."""

import pytest
from pyroaring import BitMap

from meshfl.clustering.partition import plan_partition
from meshfl.consensus.events import ProposeRecord
from meshfl.membership.choices import apply_choices, build_choice, merge_choices
from meshfl.membership.membership import Membership
from meshfl.membership.wire.messages import ChoiceRequest
from meshfl.protocol.member_table import UNKNOWN
from meshfl.protocol.policy import Policy
from meshfl.protocol.records import build_epoch
from tests.clustering.point_clouds import draw_groups, summarize_fleet

EXPECTED_FAILURE = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/locked-clusters.md"
)


@pytest.mark.parametrize("restarts", [False, pytest.param(True, marks=EXPECTED_FAILURE)])
def test_a_choice_wave_counts_each_device_once(restarts):
    signatures, roster = draw_groups(20, 20), BitMap(range(40))
    partition = plan_partition(summarize_fleet(signatures), None)
    head, request = build_epoch(0, roster, b"", ()), ChoiceRequest(None, partition, True)

    def answer_wave(index, is_first_wave):
        membership = Membership(index, None, head)
        membership.set_signature(signatures[index])
        return build_choice(membership, request, head, is_first_wave)

    answers = [answer_wave(index, is_first_wave=False) for index in roster]
    if restarts:
        answers.append(answer_wave(0, is_first_wave=True))
    record = ProposeRecord(roster, b"", (), Policy(), member_table=bytes([UNKNOWN] * 40))
    record = apply_choices(record, head, partition, merge_choices(list(filter(None, answers))))
    assert sum(entry.member_count for entry in record.clusters) == 40
