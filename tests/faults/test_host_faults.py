from types import SimpleNamespace

import numpy as np
import pytest

from meshfl.faults.actions import NodeConditions
from meshfl.faults.churn import Churn
from meshfl.faults.clock import SkewedClock
from meshfl.faults.links import FaultyLinks, LinkConditions
from meshfl.faults.replay import Replay


class FakeHost:
    def __init__(self):
        self.specs = dict.fromkeys(range(4000))
        self.newest_epoch = SimpleNamespace(number=0)
        self.stopped = set()
        self.stop_times = []

    def get_status(self, index):
        return None if index in self.stopped else "running"

    def stop_device(self, index, now):
        self.stopped.add(index)
        self.stop_times.append(now)

    def start_device(self, index, now, *, wipe=False):
        self.stopped.remove(index)


def advance_churn(churn, end_time):
    while churn.next_deadline is not None and churn.next_deadline < end_time:
        churn.advance(churn.next_deadline)


@pytest.mark.parametrize("round_seconds", [0.5, 900, 901])
def test_a_round_has_fifteen_minutes_of_departures_spread_over_it(round_seconds):
    host = FakeHost()
    churn = Churn(host, 0.05, seed=0, now=0.0)
    for epoch in range(1, 101):
        advance_churn(churn, epoch * round_seconds)
        host.newest_epoch.number = epoch
        churn.advance(epoch * round_seconds)
    assert len(host.stop_times) == pytest.approx(100 * 4000 * 0.0125, rel=0.05)
    assert 25 < len(host.stopped) < 75
    offsets = np.array(host.stop_times) / round_seconds % 1
    assert np.quantile(offsets, [0.25, 0.75]) == pytest.approx([0.25, 0.75], abs=0.03)


def test_without_epochs_churn_follows_the_clock_and_ends_cleanly():
    host = FakeHost()
    churn = Churn(host, 0.05, seed=0, now=0.0)
    advance_churn(churn, 36_000)
    assert len(host.stop_times) == pytest.approx(2000, rel=0.1)
    churn.set_rate(0.0, 36_000)
    churn.advance(36_000)
    assert not host.stopped
    assert churn.next_deadline is None


def test_faulty_links_apply_their_probabilities_on_top_of_the_base_delay():
    links = FaultyLinks(LinkConditions(0.1, 0.2, 0.3, 0.5), 0, lambda *_: (1.0,))
    delivered = list(filter(None, (links.get_delays(0, 1, 9, False, 0.0) for _ in range(10_000))))
    assert len(delivered) == pytest.approx(9000, rel=0.02)
    assert np.mean([len(delays) == 2 for delays in delivered]) == pytest.approx(0.2, abs=0.02)
    assert np.mean([1 < delays[0] <= 1.5 for delays in delivered]) == pytest.approx(0.3, abs=0.02)


def test_clock_is_continuous_across_rate_changes_and_jumps_once():
    clock = SkewedClock(100)
    for reference_time in (10, 15):
        clock.set_skew(NodeConditions(clock_rate=2, clock_jump_seconds=50), reference_time)
    assert clock.get_local_time(20) == 180
    clock.set_skew(NodeConditions(), 20)
    assert clock.get_reference_time(181) == 21


def test_replay_catches_up_with_missed_epochs_and_ignores_gaps():
    revealed = []
    replay = Replay(revealed.append, 96)
    for number, ancestor_count in ((-1, 0), (1, 1), (2, 2), (2, 2), (5, 5), (1006, 6)):
        record = SimpleNamespace(ancestor_count=ancestor_count)
        replay.advance(SimpleNamespace(number=number, record=record))
    assert revealed == [96, 288, 96]
