"""A device that an operator starts on a running node does not wait for the next regular round."""

from tests.support.commands import run_command
from tests.support.waiting import wait_until


def test_a_node_is_ready_again_after_an_enrollment_and_a_replacement(create_fleet):
    # One of 40 devices is under the share that makes a census start an early round.
    fleet = create_fleet(40, 2, "uniform", "stream", ("--round-interval", 900))
    for node in range(2):
        fleet.start_node(node)
    client = fleet.get_client(1)
    wait_until(lambda: len(client.list_versions()) >= 3 and client.is_ready())
    device_id = fleet.get_device_id(1)
    for arguments in (
        ("enroll", "new", "--node", "node-1", "--neighbors", device_id),
        ("replace", device_id),
    ):
        epoch = client.get_fleet().epoch
        run_command("device", *arguments, "--state", fleet.state)
        wait_until(lambda epoch=epoch: client.get_fleet().epoch > epoch and client.is_ready())
    assert client.get_fleet().roster_size == 41
    fleet.check_histories()


def test_a_new_device_keeps_its_node_unready_only_while_its_only_neighbor_is_down(create_fleet):
    fleet = create_fleet(60, 3, "uniform", "stream", ("--round-interval", 900))
    for node in range(3):
        fleet.start_node(node)
    client = fleet.get_client(1)
    wait_until(lambda: len(client.list_versions()) >= 3 and client.is_ready())
    arguments = "--node", "node-1", "--neighbors", fleet.get_device_id(2), "--state", fleet.state
    fleet.kill_nodes(2)
    run_command("device", "enroll", "new", *arguments)
    wait_until(lambda: not client.is_ready())
    fleet.start_node(2)
    wait_until(lambda: client.is_ready() and client.get_fleet().roster_size == 61)
    fleet.check_histories()
