"""Campaign seeds that still fail."""

import pytest

from meshfl.simulator.campaign import run_seed


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/minority-check-after-full-disk.md"
)
def test_the_minority_rule_holds_after_a_repartition_with_a_full_disk():
    assert run_seed(11959).failures == []
