"""A device that restarts during a choice wave can answer it once per boot."""

import pytest
from pyroaring import BitMap

from meshfl.clustering.partition import plan_partition
from meshfl.consensus.events import ProposeRecord
from meshfl.consensus.promises import merge_votes
from meshfl.membership.choices import apply_choices, build_choice
from meshfl.membership.membership import Membership
from meshfl.protocol.policy import Policy
from meshfl.protocol.records import ClusterEntry, Version, build_epoch
from tests.clustering.point_clouds import draw_groups, summarize_fleet


@pytest.mark.parametrize("restarts", [False, True])
def test_a_choice_wave_counts_each_device_once(restarts):
    signatures, roster = draw_groups(20, 20), BitMap(range(40))
    partition = plan_partition(summarize_fleet(signatures), None)
    entries = tuple(ClusterEntry(Version(name), 20, answered_count=20) for name in ("c1", "c2"))
    head = build_epoch(5, roster, partition, entries, member_table=bytes([0, 1] * 20))

    def answer_wave(index, cluster_index):
        return build_choice(Membership(index, None, head), head, partition, cluster_index)

    answers = [answer_wave(index, index % 2) for index in roster]
    if restarts:
        answers += answer_wave(0, 0), answer_wave(2, 1)
    record = ProposeRecord(roster, partition, entries, Policy(), member_table=head.member_table)
    record = apply_choices(record, head, partition, merge_votes(answers))
    assert sum(entry.member_count for entry in record.clusters) == 40
