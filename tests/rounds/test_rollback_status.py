import pytest

from meshfl.errors import MeshflError
from tests.support.commands import run_command
from tests.support.waiting import wait_until


def test_the_status_shows_a_pending_rollback_after_a_later_one_failed(create_fleet):
    fleet = create_fleet(3, 3)
    fleet.start_all()
    client = fleet.get_client(0)
    wait_until(lambda: len(client.list_versions()) >= 2)
    version = client.list_versions()[0].version
    fleet.stop_node(2)
    arguments = "fleet", "rollback", "--cluster", "c1", "--state", fleet.state
    run_command(*arguments, "--version", version, "--wait", 3)
    with pytest.raises(MeshflError, match="to version 1 failed"):
        run_command(*arguments, "--version", 1, "--wait", 200)
    wait_until(lambda: (r := client.get_fleet().clusters[0].rollback) and r.version == version)
    assert client.get_fleet().clusters[0].rollback.state == "pending"
