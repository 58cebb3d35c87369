from hypothesis import given, settings
from hypothesis import strategies as st
from pyroaring import BitMap

from meshfl.consensus.quorum import Tally
from meshfl.consensus.roster import RosterPlanner
from meshfl.protocol.records import build_epoch


class Log:
    def __init__(self, roster):
        self.planner, self.head = RosterPlanner(), build_epoch(0, roster)

    def add_epoch(self, confirmed, revoked=(), unconfirmed=(), may_wait=True):
        head, present = self.head, BitMap([*confirmed, *unconfirmed])
        tally = Tally(len(head.roster), len(confirmed), 0, 0, present, BitMap(confirmed))
        self.plan = self.planner.plan_roster(head, tally, BitMap(revoked), may_wait=may_wait)
        self.head = build_epoch(
            head.number + 1, self.plan.roster, parent=head, vacancy_count=self.plan.vacancy_count
        )
        return set(self.head.roster)


@settings(derandomize=True, max_examples=50, deadline=None, database=None)
@given(st.lists(st.sets(st.integers(0, 11))))
def test_the_roster_holds_the_most_devices_that_were_present_at_once(cuts):
    log, largest_count = Log(range(9)), 9
    for present in cuts:
        roster = log.add_epoch(present)
        largest_count = max(largest_count, len(present))
        assert len(roster) == largest_count and present <= roster


def test_an_unconfirmed_device_keeps_its_seat_but_takes_none():
    log = Log(range(5))
    assert log.add_epoch([1, 2, 3, 5], unconfirmed=[0, 6]) == {0, 1, 2, 3, 5}
    assert set(log.plan.devices) == {0, 1, 2, 3, 5, 6}
    log.add_epoch([1, 2, 3])
    assert set(log.plan.devices) == {0, 1, 2, 3, 5}


def test_admitted_devices_take_the_seats_of_the_longest_absent():
    log = Log(range(100))
    for present_count in range(99, 59, -1):
        log.add_epoch(range(present_count))
    log.add_epoch([*range(60), 99])
    assert set(range(100)) - log.add_epoch([*range(60), *range(100, 110)]) == set(range(89, 99))
    assert log.add_epoch([*range(60), *range(100, 140)]) == {*range(60), *range(100, 140)}


def test_the_replacement_of_a_revoked_voter_evicts_no_voter_that_is_cut_off():
    log, present, revoked = Log(range(9)), [*range(6)], []
    for index in range(9, 30):
        revoked.append(present.pop(0))
        assert len(log.add_epoch(present, revoked)) == 8
        present.append(index)
        assert log.add_epoch(present, revoked) == {*present, 6, 7, 8}


def test_a_fleet_that_shrinks_keeps_few_vacancies():
    log = Log(range(100))
    assert log.add_epoch(range(60), revoked=range(48, 100)) == set(range(48))
    assert (log.plan.vacancy_count, len(log.plan.devices)) == (7, 48)
    log.add_epoch(range(70))
    assert log.plan.vacancy_count == 0


def test_the_roster_is_never_empty():
    assert Log(range(3)).add_epoch(range(3), revoked=range(3)) == {0, 1, 2}


def test_a_large_roster_changes_in_batches():
    voters = range(0, 6400, 2)
    log = Log(voters)
    assert log.add_epoch([*voters, *range(1, 197, 2)], revoked=[0]) == set(voters)
    assert (log.plan.vacancy_count, len(log.plan.devices)) == (0, 3297)
    # The devices that waited are admitted even if they are absent by now.
    assert len(log.add_epoch([*voters, 7000], revoked=[0])) == 3298
    assert 7001 in log.add_epoch([*voters, 7001], revoked=[0], may_wait=False)
    assert 7001 in Log(range(3200)).add_epoch([*range(3200), 7001])
