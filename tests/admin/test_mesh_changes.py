"""Changes of many devices, and of links."""

from contextlib import closing

import pytest

from meshfl.admin.mesh_graph import build_mesh_graph
from meshfl.admin.registry import read_registry
from meshfl.api import init_fleet
from meshfl.errors import InputError
from meshfl.node.options import ExitCode
from tests.admin.test_life_cycle import READINGS, change_fleet
from tests.support.commands import run_command
from tests.support.process_fleet import ProcessFleet
from tests.support.running_fleet import get_metric
from tests.support.waiting import wait_until


def list_links(state):
    registry = read_registry(state)
    links = build_mesh_graph(registry).links
    return sorted("-".join(sorted(registry.device_ids[index] for index in link)) for link in links)


@pytest.fixture
def state(tmp_path):
    (tmp_path / "devices.csv").write_text("device_id\na\nb\nc\nleaf\n")
    (tmp_path / "links.csv").write_text("source,target\na,b\nb,c\na,c\nc,leaf\n")
    init_fleet(tmp_path, tmp_path / "state", node_count=4)
    return tmp_path / "state"


@pytest.mark.parametrize("command", [("device", "revoke", "c"), ("link", "remove", "leaf", "c")])
def test_change_that_cuts_a_device_off_needs_force(state, command):
    with pytest.raises(InputError, match="leave 'leaf' without a route"):
        run_command(*command, "--state", state)
    assert "c-leaf" in list_links(state)
    run_command(*command, "--state", state, "--force")
    assert "c-leaf" not in list_links(state)
    # The device that is cut off already causes no further warning.
    assert run_command("device", "revoke", "b", "--state", state).exit_code == 0


def test_single_enrollment_normalizes_identifiers(state):
    def enroll_device(device_id, neighbors):
        run_command("device", "enroll", device_id, "--neighbors", neighbors, "--state", state)

    enroll_device(" Ce\u0301\u00a01\u200e", "a\u200b, b")
    enroll_device("next", "C\u00e9  1")
    assert {"C\u00e9 1-a", "C\u00e9 1-b", "C\u00e9 1-next"} <= set(list_links(state))
    for device_id in ("leaf ", "\ufeffleaf", "Ce\u0301 1", "\u200b"):
        with pytest.raises(InputError, match="empty or in use"):
            enroll_device(device_id, "a")
    assert len(read_registry(state).changes) == 2


def test_file_from_a_spreadsheet_is_enrolled_completely_or_not_at_all(state, tmp_path):
    path = tmp_path / "new.CSV"
    text = (
        "District 2\r\nDevice ID;Neighbors;Node\r\nx 1;y, a;\r\n;;\r\ny;b c;node-1\r\ny;leaf;\r\n"
    )
    for row, message in (("z;absent;", "no device 'absent'"), ("z;;", "neighbor of 'z'")):
        path.write_text(text + row)
        with pytest.raises(InputError, match=message):
            run_command("device", "enroll", "--from", path, "--state", state)
    path.write_text(text, "utf-8-sig")
    run_command("device", "enroll", "--from", path, "--state", state)
    assert len(read_registry(state).changes) == 1
    assert set(list_links(state)) - {"a-b", "b-c", "a-c", "c-leaf"} == {
        "a-x 1",
        "x 1-y",
        "b-y",
        "c-y",
        "leaf-y",
    }


@pytest.mark.parametrize(
    ("row", "message"),
    [
        ("y,absent,node-0,", "no device 'absent'"),
        ("x,absent,,", "no device 'absent'"),
        ("y,,node-0,", "neighbor of 'y'"),
        ("b,a,node-0,", "in use"),
        (",a,node-0,", "is empty"),
        ("y", "is malformed"),
        ("y,a,b,node-0,127.0.0.1:7001", "is malformed"),
        ("y,a,node-9,", "no node 'node-9'"),
        ("x,b,node-2,", "differ in node"),
        ("y,a,node-0,127.0.0.1:7001", "omit them"),
        ("y,a,,127.0.0.1", "invalid address"),
        ("y,a,,127.0.0.1:7001\nz,a,,127.0.0.1:7001", "used twice"),
        ("y,a,,\nz,a,,127.0.0.1:7001", "each new node's mesh address"),
    ],
)
def test_enrollment_error_names_the_line(state, tmp_path, row, message):
    path = tmp_path / "new.csv"
    path.write_text(f'Title\ndevice_id,neighbors,node,address\nx,"a\nc",node-1,\n\n,,,\n{row}\n')
    with pytest.raises(InputError, match=f"new.csv, line 7: .*{message}"):
        run_command("device", "enroll", "--from", path, "--state", state)
    assert not read_registry(state).changes


@pytest.mark.parametrize(("neighbor_id", "is_island"), [("x", True), ("z", False)])
def test_enrollment_warns_of_an_island(state, tmp_path, neighbor_id, is_island):
    (tmp_path / "new.csv").write_text(f"device_id,neighbors\nx,y\ny,{neighbor_id}\nz,a\n")
    result = run_command("device", "enroll", "--from", tmp_path / "new.csv", "--state", state)
    assert ("x, y have no route" in result.stderr) == is_island


def test_revocation_error_names_the_line(state, tmp_path):
    (tmp_path / "old.csv").write_text("device_id\nleaf\nabsent\n")
    with pytest.raises(InputError, match="line 3: the fleet has no device 'absent'"):
        run_command("device", "revoke", "--from", tmp_path / "old.csv", "--state", state)


def test_no_break_space_does_not_split_an_enrolled_device(state, tmp_path):
    text = "device_id,neighbors\nx\u00a01,a\nx 1,b\ny,x\u00a01;c\n"
    (tmp_path / "new.csv").write_text(text, "utf-8")
    run_command("device", "enroll", "--from", tmp_path / "new.csv", "--state", state)
    assert {"a-x 1", "b-x 1", "x 1-y", "c-y"} <= set(list_links(state))


@pytest.mark.parametrize("transport", ["stream", "dtls"])
def test_running_fleet_grows_moves_a_link_and_shrinks(tmp_path, transport):
    with closing(ProcessFleet(tmp_path, 5, 5, transport=transport)) as fleet:
        fleet.start_all()
        first_id, second_id, path = (
            fleet.get_device_id(1),
            fleet.get_device_id(2),
            tmp_path / "new.csv",
        )
        path.write_text(f"device_id,neighbors\nfar,near\nnear,{first_id}\n")
        change_fleet(fleet, "enroll", "--from", path)
        for node in (5, 6):
            fleet.start_node(node)
            fleet.get_client(node).post_readings(fleet.get_device_id(node), READINGS)
        fleet.wait_for_new_version(5, 6)

        options = "--state", fleet.state, "--url", fleet.get_entry(0).api_url
        run_command("link", "add", "far", second_id, *options)
        run_command("link", "remove", "near", first_id, *options)
        client = fleet.get_client(6)
        wait_until(lambda: get_metric(client, "meshfl_device_changes") == 3)
        assert get_metric(client, "meshfl_peer_up", peer="node-1") is None
        fleet.wait_for_new_version(5, 6)

        path.write_text("device_id\nfar\n")
        with pytest.raises(InputError, match="leave 'near'"):
            change_fleet(fleet, "revoke", "--from", path)
        path.write_text("device_id\nfar\nnear\n")
        change_fleet(fleet, "revoke", "--from", path)
        assert fleet.wait_for_exit(5) == ExitCode.REVOKED
        fleet.wait_for_new_version(*range(5))
        fleet.check_histories()


def test_links_inside_a_node_change_at_once(create_fleet):
    fleet = create_fleet(6, 1)
    fleet.start_all()
    client, options = fleet.get_client(0), ("--state", fleet.state)
    first_id, second_id, *_ = (device.device_id for device in client.list_devices())
    change_fleet(fleet, "enroll", "new", "--node", "node-0", "--neighbors", first_id)
    client.post_readings("new", READINGS)
    fleet.wait_for_new_version(0)
    run_command("link", "remove", "new", first_id, "--force", *options)
    wait_until(lambda: client.get_device("new").state == "paused")
    run_command("link", "add", "new", second_id, *options)
    fleet.wait_for_new_version(0)
    fleet.check_histories()
