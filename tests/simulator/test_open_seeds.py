"""Campaign seeds that still fail."""

import pytest

from meshfl.simulator.campaign import run_seed


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/cluster-on-slow-disks.md")
def test_a_cluster_whose_majority_needs_slow_disks_trains():
    assert run_seed(3722).failures == []
