import pytest
from pyroaring import BitMap

from meshfl.consensus.majority import lacks_majority, may_regain_majority
from meshfl.membership.member_entries import Attendance, plan_members
from meshfl.membership.table_updates import select_labeled
from meshfl.protocol.index_sets import encode_indexes
from meshfl.protocol.member_table import UNKNOWN
from meshfl.protocol.records import ClusterEntry, Version, build_epoch


def build_head(table, *entries, unsurveyed=None):
    encoded = None if unsurveyed is None else encode_indexes(unsurveyed)
    roster, labels = range(len(table)), bytes(table)
    first = build_epoch(0, roster)
    return build_epoch(
        5, roster, b"partition", entries, first, unsurveyed=encoded, member_table=labels
    )


def build_entry(cluster_id, member_count, uncertain_count=0, round_number=3):
    version = Version(cluster_id, round_number, round_number)
    return ClusterEntry(version, member_count, uncertain_count=uncertain_count)


def run_epochs(head, members, silent_sets):
    """Return one successor of `head` per silent set. All but `members` are in cluster 1."""
    epochs = []
    for silent in silent_sets:
        heard = head.roster - BitMap(silent)
        groups = {0: heard & BitMap(members), 1: heard - BitMap(members)}
        counts = {index: len(group) for index, group in groups.items()}
        unlabeled = select_labeled(head.member_table, UNKNOWN)
        reported = {index: group & unlabeled for index, group in groups.items()}
        attendance = Attendance(head.roster, heard, counts, reported=reported)
        entries, table = plan_members(head, attendance, head.record.policy)
        head = build_epoch(
            head.number + 1, head.roster, head.partition, entries, head, member_table=table
        )
        epochs.append(head)
    return epochs


def list_first_counts(epochs):
    return [epoch.record.clusters[0].member_count for epoch in epochs]


def test_half_of_a_cluster_is_no_majority_although_a_repartition_underestimated_it():
    entries = build_entry("c0", 7, 993), build_entry("c1", 993, 7)
    head = build_head([UNKNOWN] * 1000, *entries, unsurveyed=[])
    epochs = run_epochs(head, range(8), [range(4)] * 5)
    assert list_first_counts(epochs) == [8] * 5
    assert all(lacks_majority(epoch.record.clusters[0]) for epoch in epochs)


def test_a_partition_of_release_0_3_keeps_its_upper_bound_for_the_first_models_too():
    entries = build_entry("c0", 10, 990, 0), build_entry("c1", 990, 10, 0)
    head = build_head([UNKNOWN] * 1000, *entries, unsurveyed=[])
    assert list_first_counts(run_epochs(head, range(10), [range(900, 1000), ()])) == [110, 10]


@pytest.mark.parametrize("absent_members", [(), range(900, 1000)])
def test_an_upgrade_with_absent_devices_pauses_a_small_cluster_until_they_return(absent_members):
    """Only the absent disks show whether the 10 connected members are all, or a minority."""
    entries = build_entry("c0", 10, 990, 0), build_entry("c1", 990, 10, 0)
    head = build_head([UNKNOWN] * 1000, *entries, unsurveyed=[])
    epochs = run_epochs(head, [*range(10), *absent_members], [range(900, 1000)] * 5 + [(), ()])
    assert list_first_counts(epochs) == [110] * 5 + [10 + len(absent_members)] * 2
    assert all(lacks_majority(epoch.record.clusters[0]) for epoch in epochs[:5])
    assert not lacks_majority(epochs[-1].record.clusters[0])


def test_devices_that_missed_the_survey_do_not_keep_a_count_high():
    entries = build_entry("c0", 10, 790), build_entry("c1", 790, 10)
    absent = range(800, 1000)
    head = build_head([UNKNOWN] * 1000, *entries, unsurveyed=absent)
    epochs = run_epochs(head, range(10), [range(700, 1000), absent, absent])
    assert list_first_counts(epochs) == [110, 10, 10]


def revoke_members(revoked, answering):
    """Return the next entry of a cluster of the devices 0 to 9."""
    head = build_head([0] * 10 + [1] * 30, build_entry("c0", 10), build_entry("c1", 30))
    heard, counts = BitMap([*answering, *range(10, 40)]), {0: len(answering), 1: 30}
    attendance = Attendance(head.roster - BitMap(revoked), heard, counts)
    return plan_members(head, attendance, head.record.policy)[0][0]


def test_a_device_that_is_revoked_after_its_answer_is_not_counted():
    entry = revoke_members(range(1), answering=range(10))
    assert entry.max_member_count == 9 and not lacks_majority(entry)


def test_a_falling_count_reports_the_majority_that_the_version_needed():
    entry = revoke_members(range(5), answering=range(6, 10))
    assert entry.member_count == 5 and lacks_majority(entry)


def test_an_upgrade_removes_the_surplus_of_a_paused_cluster_in_one_epoch():
    table = [UNKNOWN] * 900 + [1] * 100
    head = build_head(table, build_entry("c0", 104), build_entry("c1", 900))
    epochs = run_epochs(head, range(100), [[*range(49), *range(900, 1000)]] * 2)
    assert list_first_counts(epochs) == [100, 100]
    assert [lacks_majority(epoch.record.clusters[0]) for epoch in epochs] == [True, False]
    assert may_regain_majority(epochs[0])


@pytest.mark.parametrize("table", [[UNKNOWN] * 1000, [0] * 50 + [1] * 950])
def test_members_that_are_cut_off_are_counted_for_ever(table):
    head = build_head(table, build_entry("c0", 50), build_entry("c1", 950))
    silent_sets = [[*range(46), *range(start, start + 20)] for start in range(40, 1000, 20)]
    assert set(list_first_counts(run_epochs(head, range(50), silent_sets))) == {50}


def test_revoking_unlabeled_members_lowers_the_count_although_other_devices_are_silent():
    head = build_head([UNKNOWN] * 50 + [1] * 950, build_entry("c0", 50), build_entry("c1", 950))
    heard, reported = BitMap(range(40, 800)), {0: BitMap(range(40, 50))}
    attendance = Attendance(BitMap(range(40, 1000)), heard, {0: 10, 1: 750}, reported=reported)
    assert plan_members(head, attendance, head.record.policy)[0][0].member_count == 10
