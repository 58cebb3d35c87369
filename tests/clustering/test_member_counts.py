from random import Random

import pytest
from pyroaring import BitMap

from meshfl.consensus.majority import lacks_majority, may_regain_majority
from meshfl.membership.member_counts import Attendance, MemberCounter
from meshfl.membership.member_entries import plan_members
from meshfl.protocol.member_table import UNKNOWN
from meshfl.protocol.records import ClusterEntry, Version, build_epoch, encode_indexes

SMALL_CLUSTER = BitMap(range(50))
FLEET = BitMap(range(10_000))


def count_small_cluster(epoch_count, devices=FLEET, cut_off=(), leavers=(), joining_count=0):
    """Return its member count after each epoch, with 2% of the fleet silent at random."""
    counter, random, counts, head, results = MemberCounter(), Random(0), [50, 9950], None, []
    for number in range(epoch_count):
        entries = (
            ClusterEntry(Version("c0"), counts[0], joining_count=joining_count),
            ClusterEntry(Version("c1"), counts[1]),
        )
        head = build_epoch(number, devices, b"partition", entries, head)
        heard = devices - BitMap(cut_off) - BitMap(random.sample(range(10_000), 200))
        members = heard & SMALL_CLUSTER
        answered_counts = {0: len(members), 1: len(heard) - len(members)}
        roll_calls = {0: members} if counter.get_roll_call_mask(head) & 1 else {}
        attendance = Attendance(devices, heard, answered_counts, {0: leavers}, {}, roll_calls)
        counts = counter.count_members(head, attendance)
        results.append(counts[0])
    return results


def test_members_that_are_cut_off_are_counted_for_ever():
    assert set(count_small_cluster(100, cut_off=range(46))) == {50}


def test_a_roll_call_finds_revoked_members_although_more_devices_are_silent():
    counts = count_small_cluster(8, devices=FLEET - BitMap(range(40)))
    assert counts[0] == 50 and 10 <= counts[-1] <= 11


def test_the_count_follows_reported_moves_during_a_cut():
    assert count_small_cluster(1, cut_off=range(46), leavers=BitMap([50, 51, 52])) == [47]
    assert count_small_cluster(1, cut_off=range(46), joining_count=3) == [53]


def build_head(table, *entries, unsurveyed=None):
    encoded = None if unsurveyed is None else encode_indexes(unsurveyed)
    return build_epoch(
        5, range(len(table)), b"partition", entries, unsurveyed=encoded, member_table=bytes(table)
    )


def build_entry(cluster_id, member_count, uncertain_count=0, round_number=3):
    version = Version(cluster_id, round_number, round_number)
    return ClusterEntry(version, member_count, uncertain_count=uncertain_count)


def run_epochs(head, members, silent_sets, has_field_links=False):
    """Return one successor of `head` per silent set. All but `members` are in cluster 1."""
    counter, epochs = MemberCounter(has_field_links), []
    for silent in silent_sets:
        heard, mask = head.roster - BitMap(silent), counter.get_roll_call_mask(head)
        groups = {0: heard & BitMap(members), 1: heard - BitMap(members)}
        counts = {index: len(group) for index, group in groups.items()}
        roll_calls = {index: group for index, group in groups.items() if mask >> index & 1}
        attendance = Attendance(head.roster, heard, counts, {}, {}, roll_calls)
        entries, table = plan_members(head, attendance, counter, head.record.policy)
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
    entries = build_entry("c0", 11, 790), build_entry("c1", 989, 10)
    absent = range(800, 1000)
    head = build_head([UNKNOWN] * 1000, *entries, unsurveyed=absent)
    epochs = run_epochs(head, [*range(10), 999], [range(700, 1000), absent, absent])
    assert list_first_counts(epochs) == [111, 11, 11]


def revoke_members(revoked, answering):
    """Return the next entry of a cluster of the devices 0 to 9."""
    head = build_head([0] * 10 + [1] * 30, build_entry("c0", 10), build_entry("c1", 30))
    heard, counts = BitMap([*answering, *range(10, 40)]), {0: len(answering), 1: 30}
    attendance = Attendance(head.roster - BitMap(revoked), heard, counts, {}, {}, {})
    return plan_members(head, attendance, MemberCounter(), head.record.policy)[0][0]


def test_a_device_that_is_revoked_after_its_answer_is_not_counted():
    entry = revoke_members(range(1), answering=range(10))
    assert entry.max_member_count == 9 and not lacks_majority(entry)


def test_a_falling_count_reports_the_majority_that_the_version_needed():
    entry = revoke_members(range(5), answering=range(6, 10))
    assert entry.member_count == 5 and lacks_majority(entry)


def test_a_paused_cluster_gets_a_roll_call_however_small_its_surplus_is():
    table = [UNKNOWN] * 900 + [1] * 100
    head = build_head(table, build_entry("c0", 104), build_entry("c1", 900))
    epochs = run_epochs(head, range(100), [[*range(49), *range(900, 1000)]] * 3)
    assert list_first_counts(epochs) == [104, 100, 100]
    assert [lacks_majority(epoch.record.clusters[0]) for epoch in epochs] == [True, True, False]
    assert may_regain_majority(*epochs[:2]) and not may_regain_majority(head, epochs[0])


def test_a_large_cluster_that_trains_gets_no_roll_call_on_field_links():
    head = build_head([UNKNOWN] * 9000, build_entry("c0", 2500), build_entry("c1", 7000))
    silent_sets = [range(start, start + 500) for start in range(2000, 4000, 500)]
    epochs = run_epochs(head, range(2000), silent_sets, has_field_links=True)
    assert epochs[-1].member_table == head.member_table
