"""`meshfl device renew` reaches a region whose only border node has expired."""

import pytest

from meshfl.node.credentials import Credentials
from tests.operations.test_change_conflicts import copy_state
from tests.support.commands import run_command
from tests.support.network import renew_certificate
from tests.support.waiting import wait_until


@pytest.mark.parametrize(("transport", "selects_node"), [("dtls", True), ("stream", False)])
def test_the_only_border_node_is_renewed_from_the_adjacent_region(
    create_towns, transport, selects_node
):
    fleet = create_towns([3, 3], 2, [((0, 0), (1, 0))], transport)
    renew_certificate(fleet, 1, validity_days=-1)
    state = copy_state(fleet)
    for node in range(2):
        fleet.start_node(node)
    fleet.wait_for_new_version(0)
    command = "device", "renew", "--state", state, "--url", fleet.get_entry(0).api_url
    result = run_command(*command, *("--node", "node-1") * selects_node)
    assert result.exit_code == 2 and "a neighbor holds it" in result.output, result.output
    wait_until(lambda: not Credentials(fleet.get_directory(1)).certificate.is_expired)
    wait_until(fleet.get_client(0).enter_region("b").get_fleet)
    result = run_command(*command, "--resume")
    assert result.exit_code == 0 and "1 of 1" in result.output, result.output
