"""Real one-device nodes on DTLS, of which one has a single neighbor."""

import shutil
from itertools import combinations

import pytest

from meshfl.node.addresses import allocate_ports
from tests.support.commands import run_command
from tests.support.running_fleet import wait_for_new_version

DEVICE_IDS = [f"d{index:07}" for index in range(5)]
UPLINK, RELAY, LEAF = DEVICE_IDS[2:]


@pytest.mark.parametrize("is_enrolled", [False, True])
def test_device_behind_a_dead_relay_learns_of_its_successor(create_fleet, is_enrolled):
    def run_operator_command(*arguments):
        assert run_command(*arguments, "--state", fleet.state).exit_code == 0

    fleet, links = create_fleet(5, 5), [*combinations(DEVICE_IDS[:-1], 2), (RELAY, LEAF)]
    rows = "\n".join(map(",".join, [("source", "target"), *links]))
    (fleet.directory / "fleet/links.csv").write_text(rows)
    shutil.rmtree(fleet.state)
    run_operator_command("init", fleet.directory / "fleet", "--nodes", 5, "--round-interval", 0.5)
    fleet.start_all()
    nodes = {fleet.get_device_id(node): node for node in range(5)}
    fleet.kill_nodes(nodes[RELAY])
    if is_enrolled:
        arguments = "enroll", "successor", "--neighbors", f"{UPLINK},{LEAF}"
    else:
        arguments = "replace", RELAY, "--address", f"127.0.0.1:{allocate_ports(1)[0]}"
    run_operator_command("device", *arguments, "--url", fleet.get_entry(nodes[UPLINK]).api_url)
    fleet.start_node(len(nodes) if is_enrolled else nodes[RELAY])
    wait_for_new_version([fleet.get_client(nodes[device_id]) for device_id in (UPLINK, LEAF)])
