from itertools import count

import pytest

from meshfl.node.transport.peer_timeout import PeerTimeout


def run_ticks(timeout, period_ticks, period_count, *, has_traffic=True):
    for _ in range(period_count):
        assert not any(timeout.advance_tick(0) for _ in range(period_ticks))
        timeout.record_bytes()
        if has_traffic:
            timeout.record_traffic()


def count_tolerated_ticks(timeout, lag_ticks=0):
    return next(tick for tick in count() if timeout.advance_tick(lag_ticks))


@pytest.mark.parametrize(("has_traffic", "expected"), [(True, 4), (False, 12)])
def test_only_a_busy_and_punctual_peer_gets_the_short_timeout(has_traffic, expected):
    timeout = PeerTimeout()
    run_ticks(timeout, 1, 1000, has_traffic=has_traffic)
    assert count_tolerated_ticks(timeout) == expected


def test_a_peer_whose_silences_grow_does_not_time_out():
    timeout = PeerTimeout()
    for period_ticks in (1, 3, 5, 7):
        run_ticks(timeout, period_ticks, 100)
    assert count_tolerated_ticks(timeout) <= 12


@pytest.mark.parametrize(("lag_ticks", "expected"), [(2, 8), (1000, 60)])
def test_local_lag_raises_the_timeout(lag_ticks, expected):
    timeout = PeerTimeout()
    run_ticks(timeout, 1, 100)
    assert count_tolerated_ticks(timeout, lag_ticks) == expected


def test_an_idle_connection_returns_to_the_configured_timeout_after_local_lag():
    timeout = PeerTimeout()
    timeout.advance_tick(1000)
    run_ticks(timeout, 1, 100, has_traffic=False)
    assert count_tolerated_ticks(timeout) == 12


def test_a_delay_that_recurs_after_40_punctual_ticks_is_tolerated():
    timeout = PeerTimeout()
    for _ in range(5):
        run_ticks(timeout, 6, 1)
        run_ticks(timeout, 1, 40)
    assert count_tolerated_ticks(timeout) >= 6
