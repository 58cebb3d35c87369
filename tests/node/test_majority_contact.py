"""What a node's receipt claims while its field links are idle."""

import asyncio
import shutil
from itertools import count, pairwise
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from meshfl.launcher.fault_commands import BlockPeers
from meshfl.mesh.position import ATTACHED, ROOT
from meshfl.node import majority_contact
from tests.support.commands import run_command
from tests.support.waiting import wait_until


class DistantCutError(AssertionError):
    """The command has reported a publication that cannot reach the majority."""


def confirm_majority(monkeypatch, state, responding_neighbors):
    """Of 7 voters, the subtrees of the children 1 and 2 have 4 and 2. A parent has the index 3."""
    monkeypatch.setattr(majority_contact, "POLL_SECONDS", 0)
    device, probed_neighbors = Mock(), set()
    children = {1: SimpleNamespace(device_count=4), 2: SimpleNamespace(device_count=2)}
    device.waves.position = SimpleNamespace(state=state, parent=3, children=children)
    device.tree = SimpleNamespace(shortfall=None, term=1, is_wave_overdue=lambda: False)
    device.get_head.return_value.roster = range(7)
    device.port = SimpleNamespace(
        has_field_links=True,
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


@pytest.mark.xfail(strict=True, raises=DistantCutError, reason="docs/reference/known-issues.md")
def test_a_node_behind_a_distant_cut_claims_no_majority(create_fleet):
    """The mesh is a path of 7 devices. The gateway is at one end, three links from the cut."""
    fleet, device_ids = create_fleet(7, 7), [f"d{index:07}" for index in range(7)]
    rows = "\n".join(map(",".join, [("source", "target"), *pairwise(device_ids)]))
    (fleet.directory / "fleet/links.csv").write_text(rows)
    shutil.rmtree(fleet.state)
    options = "--nodes", 7, "--round-interval", 900, "--transport", "dtls", "--state", fleet.state
    assert run_command("init", fleet.directory / "fleet", *options).exit_code == 0
    for node in range(7):
        fleet.start_node(node)
    for node in range(7):
        wait_until(lambda node=node: fleet.get_client(node).get_fleet().epoch >= 3, 180)
    nodes = {fleet.get_device_id(node): node for node in range(7)}
    gateway = fleet.get_client(nodes[device_ids[0]])
    wait_until(lambda: gateway.get_changes(limit=0).reaches_majority)
    names = [f"node-{nodes[device_ids[3]]}"]
    fleet.send_command(nodes[device_ids[2]], BlockPeers(names, names))
    options = "--state", fleet.state, "--url", gateway.url
    if "Published" in run_command("link", "add", *device_ids[4::2], *options).output:
        raise DistantCutError
