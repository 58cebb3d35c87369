"""A fleet starts with part of its devices, and admits the others when they run."""

import pytest

from meshfl import api
from tests.support.commands import run_command
from tests.support.waiting import wait_until


def write_device_ids(path, rows):
    path.write_text("device_id\n" + "".join(f"d{row:07}\n" for row in rows))
    return path


def start_nodes(fleet, nodes):
    for node in nodes:
        fleet.start_node(node)


def check_roster(fleet, nodes):
    fleet.wait_for_new_version(*nodes)
    assert fleet.get_client(nodes[0]).get_fleet().roster_size == len(nodes)


def test_seven_of_ten_provisioned_devices_start_after_a_signed_directive(create_fleet):
    fleet = create_fleet(10, 10, "uniform", "dtls")

    def start_fleet(rows):
        path = write_device_ids(fleet.directory / "installed.csv", rows)
        return run_command("fleet", "start", "--state", fleet.state, "--installed", path)

    start_nodes(fleet, range(7))
    wait_until(lambda: "meshfl fleet start" in fleet.get_client(0).list_devices()[0].reason)
    with pytest.raises(api.InputError, match="over half of the 10"):
        start_fleet(range(5))
    assert "In effect" in start_fleet(range(7)).output
    check_roster(fleet, range(7))
    with pytest.raises(api.InputError, match="only epoch 0"):
        start_fleet(range(7))
    start_nodes(fleet, range(7, 10))
    check_roster(fleet, range(10))
    fleet.check_histories()


def test_a_fleet_starts_with_its_first_district_and_no_other_can(create_fleet, tmp_path):
    options = "--installed", write_device_ids(tmp_path / "district.csv", range(3))
    fleet = create_fleet(8, 8, "uniform", "stream", options)
    start_nodes(fleet, range(3, 8))
    client = fleet.get_client(3)
    wait_until(lambda: "no quorum: 0 voters" in client.list_devices()[0].reason)
    fleet.kill_nodes(*range(3, 8))
    start_nodes(fleet, range(3))
    check_roster(fleet, range(3))
    start_nodes(fleet, range(3, 8))
    fleet.wait_for_new_version(*range(8))
    check_roster(fleet, range(8))
    fleet.check_histories()


def test_each_of_several_islands_trains(tmp_path):
    api.generate_fleet(tmp_path / "fleet", 12, days=7, scenario="uniform")
    links = "".join(f"d{row:07},d{row + 1:07}\n" for row in range(11) if row not in (2, 7))
    (tmp_path / "fleet/links.csv").write_text("source,target\n" + links)
    with pytest.raises(api.InputError, match="'d9' is not in"):
        api.init_fleet(tmp_path / "fleet", tmp_path / "state", node_count=3, installed_ids=["d9"])
    result = run_command("init", tmp_path / "fleet", "--state", tmp_path / "state", "--nodes", 3)
    assert "r1 (5 devices), r2 (4 devices), r3 (3 devices)" in result.output
    report = api.run_fleet(tmp_path / "fleet", tmp_path / "state", rounds=2, evaluate=False)
    assert [cluster.member_count for cluster in report.clusters] == [5, 4, 3]
