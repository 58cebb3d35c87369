"""What a node's receipt claims while its field links are idle."""

import asyncio
from itertools import count
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from meshfl.mesh.position import ATTACHED, ROOT
from meshfl.node import majority_contact

DISTANT_CUT = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="docs/reference/known-issues.md"
)


def confirm_majority(monkeypatch, state, responding_neighbors):
    """Of 7 voters, the subtrees of the children 1 and 2 have 4 and 2. A parent has the index 3."""
    monkeypatch.setattr(majority_contact, "POLL_SECONDS", 0)
    device, probed_neighbors = Mock(), set()
    children = {1: SimpleNamespace(device_count=4), 2: SimpleNamespace(device_count=2)}
    device.waves.position = SimpleNamespace(state=state, parent=3, children=children)
    device.tree = SimpleNamespace(shortfall=None, term=1, is_wave_overdue=lambda: False)
    device.get_head.return_value.roster = range(7)
    device.port = SimpleNamespace(
        is_remote=lambda neighbor: True,
        call_later=lambda delay_seconds, callback: callback(),
        probe_link=probed_neighbors.add,
        get_time=lambda: 1000,
        get_silence_seconds=lambda n: 0 if n in probed_neighbors & responding_neighbors else 120,
    )
    driver = Mock(get_time=count(1000).__next__)
    driver.host.find_current_device.return_value = device
    return asyncio.run(majority_contact.confirm_majority(driver))


@pytest.mark.parametrize(
    ("state", "responding_neighbors", "expected"),
    [
        (ROOT, {1}, True),
        (ROOT, {2}, False),
        (ROOT, set(), False),
        (ATTACHED, {3}, True),
        (ATTACHED, {1, 2}, False),
    ],
)
def test_an_idle_node_needs_a_response_to_its_probes(
    monkeypatch, state, responding_neighbors, expected
):
    assert confirm_majority(monkeypatch, state, responding_neighbors) is expected


@DISTANT_CUT
def test_a_root_whose_child_has_lost_its_subtree_claims_no_majority(monkeypatch):
    # Child 1 responds, but has lost the 3 devices below it, and does not know that yet.
    assert not confirm_majority(monkeypatch, ROOT, {1})
