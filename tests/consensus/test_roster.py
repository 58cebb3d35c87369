from pyroaring import BitMap

from meshfl.consensus.quorum import Tally
from meshfl.consensus.roster import RosterPlanner
from meshfl.protocol.records import build_epoch


def plan_rosters(present, epoch_count, interval_seconds):
    planner, head, rosters = RosterPlanner(1800), build_epoch(0, range(1000)), []
    for step in range(epoch_count):
        tally = Tally(len(head.roster), len(present), 0, 0, BitMap(present), BitMap(present))
        rosters.append(planner.plan_roster(head, tally, step * interval_seconds))
        head = build_epoch(head.number + 1, rosters[-1])
    return rosters


def test_absent_voters_stay_until_the_timeout_however_many_epochs_pass():
    assert len(plan_rosters(range(600), 500, 1)[-1]) == 1000


def test_evictions_are_limited_to_a_tenth_per_hour():
    rosters = plan_rosters(range(600), 40, 900)
    assert all(len(b) >= 0.9 * len(a) for a, b in zip(rosters, rosters[4:], strict=False))
    assert rosters[-1] == BitMap(range(600))


def test_confirmed_devices_are_admitted():
    assert len(plan_rosters(range(1010), 1, 1)[0]) == 1010


def test_a_member_count_shrinks_slowly_and_grows_at_once():
    planner = RosterPlanner(1800)
    assert planner.plan_member_count("c1", 100, 10, now=0) == 100
    assert planner.plan_member_count("c1", 100, 10, now=1800) == 95
    assert planner.plan_member_count("c1", 95, 120, now=1801) == 120


def plan_schedule(present_by_time):
    planner, head = RosterPlanner(1800), build_epoch(0, range(1000))
    for now, present in present_by_time.items():
        tally = Tally(len(head.roster), len(present), 0, 0, BitMap(present), BitMap(present))
        head = build_epoch(head.number + 1, planner.plan_roster(head, tally, now), parent=head)
    return head.roster


def test_a_pause_does_not_raise_the_hourly_limit():
    assert len(plan_schedule(dict.fromkeys((0, 7200, 8100, 9000, 9900), range(600)))) == 900


def test_the_longest_absent_voters_leave_first():
    roster = plan_schedule({0: range(900), 900: range(600), 1800: range(600), 2700: range(600)})
    assert len(roster) < 1000
    assert roster.contains_range(0, 900)
