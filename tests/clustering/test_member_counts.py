from random import Random

from pyroaring import BitMap

from meshfl.clustering.member_counts import Attendance, MemberCounter
from meshfl.protocol.records import ClusterEntry, Version, build_epoch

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
