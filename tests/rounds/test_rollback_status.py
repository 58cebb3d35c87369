from tests.support.commands import run_command
from tests.support.waiting import wait_until


def test_the_status_shows_a_pending_rollback_after_a_later_one_failed(create_fleet):
    fleet = create_fleet(3, 3)
    fleet.start_all()
    client = fleet.get_client(0)
    wait_until(lambda: len(client.list_versions()) >= 2)
    version = client.list_versions()[0].version
    fleet.stop_node(2)
    for target in (version, 1):
        arguments = "--cluster", "c1", "--version", target, "--wait", 3, "--state", fleet.state
        run_command("fleet", "rollback", *arguments)
    epoch = client.get_fleet().epoch
    wait_until(lambda: client.get_fleet().epoch > epoch + 1)
    wait_until(lambda: client.get_fleet().clusters[0].rollback.version == version)
    assert client.get_fleet().clusters[0].rollback.state == "pending"
