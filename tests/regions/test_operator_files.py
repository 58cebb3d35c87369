"""The operator's commands on a state directory whose nodes do not run."""

import shutil
from concurrent.futures import ThreadPoolExecutor

import pytest

from meshfl.admin.borders import list_border_links
from meshfl.admin.registry import load_operator_state, read_registry
from meshfl.errors import InputError, ProtocolError
from meshfl.node.changes import open_change
from meshfl.node.config import read_config, read_node_list, read_provisioning
from meshfl.node.credentials import Credentials

BRIDGE = (0, 0), (1, 0)


def list_borders(fleet, region):
    """Return each border link of `region` as a pair of identifiers."""
    registry = read_registry(fleet.state, region)
    present = {index for index, device_id in enumerate(registry.device_ids) if device_id}
    return sorted(
        (registry.device_ids[k.device], read_registry(fleet.state, k.region).device_ids[k.neighbor])
        for k in list_border_links(registry, present)
    )


def read_operator_files(fleet):
    paths = [*(fleet.state / "operator").iterdir(), fleet.state / "nodes.json"]
    return {path: path.read_bytes() for path in paths}, sorted(fleet.state.iterdir())


def test_init_keeps_border_links_apart_from_mesh_links(create_towns):
    fleet = create_towns([4, 3], 7, [BRIDGE])
    assert "a (4 devices), b (3 devices)" in fleet.init_output
    first, second = (fleet.get_entry(node) for node in (0, 4))
    config, provisioning = read_config(first.config), read_provisioning(first.config)
    assert config.border_peers == {second.name: second.mesh_address}
    assert sorted(config.peers) == ["node-1", "node-2", "node-3"]
    assert [(link.region, link.node) for link in provisioning.border_links] == [("b", "node-4")]
    assert config.settings.fleet_id != read_config(second.config).settings.fleet_id


def test_one_region_leaves_no_trace_in_the_files(create_towns):
    fleet = create_towns([4, 3], 2, [BRIDGE], names="aa")
    assert sorted(path.name for path in (fleet.state / "operator").iterdir()) == [
        "ca.key",
        "registry.msgpack",
    ]
    texts = [(fleet.state / name).read_text() for name in ("nodes.json", "node-0/node.toml")]
    assert '"region"' not in texts[0] and "border_peers]" not in texts[1]


def test_a_signed_change_is_valid_in_its_region_only(create_towns):
    fleet = create_towns([4, 4], 2)
    fleet.run_command("device", "revoke", fleet.towns[0][0])
    [signed_change] = read_registry(fleet.state, "a").changes
    assert open_change(signed_change, Credentials(fleet.get_directory(0), "a").verify_signature)
    with pytest.raises(ProtocolError):
        open_change(signed_change, Credentials(fleet.get_directory(1), "b").verify_signature)


def test_linking_two_regions_creates_a_border(create_towns):
    fleet = create_towns([4, 3], 2)
    ends = fleet.towns[0][1], fleet.towns[1][2]
    assert "logs never merge" in fleet.run_command("link", "add", *ends)
    assert (list_borders(fleet, "a"), list_borders(fleet, "b")) == ([ends], [ends[::-1]])
    with pytest.raises(InputError, match="already linked"):
        fleet.run_command("link", "add", *ends)
    fleet.run_command("link", "remove", *ends[::-1], "--force")
    assert list_borders(fleet, "a") == list_borders(fleet, "b") == []


@pytest.mark.parametrize("removal", ["revoke", "unlink"])
def test_a_device_that_may_have_served_a_version_stays_in_its_region(create_towns, removal):
    fleet = create_towns([4, 3], 2)
    relay_id = fleet.towns[0][0]
    fleet.run_command("device", "enroll", "leaf", "--neighbors", relay_id)
    arguments = ("device", "revoke") if removal == "revoke" else ("link", "remove", "leaf")
    fleet.run_command(*arguments, relay_id, "--force")
    expected_files = read_operator_files(fleet)
    with pytest.raises(InputError, match="'leaf' had a route in the region 'a'"):
        fleet.run_command("link", "add", "leaf", fleet.towns[1][0])
    assert read_operator_files(fleet) == expected_files


def test_only_force_removes_the_last_route_between_regions(create_towns):
    bridges = [((town, 0), ((town + 1) % 3, 1)) for town in range(3)]
    fleet = create_towns([4] * 3, 12, bridges)
    first, second, third = fleet.towns
    fleet.run_command("link", "remove", first[0], second[1])
    files = read_operator_files(fleet)
    for arguments in (("link", "remove", second[0], third[1]), ("device", "revoke", second[0])):
        with pytest.raises(InputError, match="no route between the region 'b' and the region 'c'"):
            fleet.run_command(*arguments)
        assert read_operator_files(fleet) == files


def test_the_adjacent_region_learns_of_a_replacement_and_a_revocation(create_towns):
    fleet = create_towns([4, 4], 8, [BRIDGE])
    serials = [read_registry(fleet.state, "a").nodes[0].serial]
    fleet.run_command("device", "replace", fleet.towns[0][0])
    serials.append(read_registry(fleet.state, "a").nodes[0].serial)
    is_revoked = read_registry(fleet.state, "b").build_change_log().is_key_revoked
    assert [is_revoked("node-0", serial) for serial in serials] == [True, False]
    assert len(read_provisioning(fleet.get_entry(0).config).border_links) == 1
    fleet.run_command("device", "revoke", fleet.towns[0][0], "--force")
    assert read_registry(fleet.state, "b").build_change_log().is_key_revoked("node-0", serials[1])
    assert list_borders(fleet, "b") == []


def test_an_enrollment_joins_the_region_of_its_column_or_its_neighbors(create_towns):
    fleet = create_towns([4, 4], 2)
    (a0, a1, *_), (b0, *_) = fleet.towns
    path = fleet.directory / "new.csv"
    rows = (
        "chained,inner,",
        f"inner,{b0},",
        f"mostly-a,{b0} {a0} {a1},",
        f"declared,{b0} {a0} {a1},b",
    )
    path.write_text("\n".join(["device_id,neighbors,region", *rows]))
    fleet.run_command("device", "enroll", "--from", path)
    assert read_registry(fleet.state, "a").device_ids[4:] == ["mostly-a"]
    assert read_registry(fleet.state, "b").device_ids[4:] == ["chained", "inner", "declared"]
    assert list_borders(fleet, "a") == sorted(
        [(a0, "declared"), (a1, "declared"), ("mostly-a", b0)]
    )
    assert len({entry.name for entry in read_node_list(fleet.state)}) == 6


@pytest.mark.parametrize(
    ("row", "message"),
    [
        ("second,{b} unknown,", "line 3: .*no device 'unknown'"),
        ("second,{b},c", "line 3: .*no region 'c'"),
        ("{a},{b},b", "line 3: .*in use in the region 'a'"),
    ],
)
def test_an_invalid_row_changes_no_region(create_towns, row, message):
    fleet = create_towns([4, 4], 2)
    a, b = (town[0] for town in fleet.towns)
    path, before = fleet.directory / "new.csv", read_operator_files(fleet)
    path.write_text(f"device_id,neighbors,region\nfirst,{a},\n{row.format(a=a, b=b)}")
    with pytest.raises(InputError, match=message):
        fleet.run_command("device", "enroll", "--from", path)
    assert read_operator_files(fleet) == before


def test_two_copies_give_the_new_nodes_of_two_regions_different_names(create_towns):
    fleet = create_towns([4, 4], 2)
    first_state, fleet.state = fleet.state, shutil.copytree(fleet.state, fleet.directory / "copy")
    fleet.run_command(
        "device", "enroll", "in-b", "--neighbors", fleet.towns[1][0], "--address", "127.0.0.1:1"
    )
    copy_nodes, fleet.state = fleet.list_nodes("b"), first_state
    fleet.run_command("device", "enroll", "in-a", "--neighbors", fleet.towns[0][0])
    assert set(copy_nodes).isdisjoint(fleet.list_nodes("a"))


def test_recover_needs_a_region(create_towns):
    with pytest.raises(InputError, match="several regions; pass one of 'a', 'b' with --region"):
        create_towns([4, 4], 2).run_command("recover")


def test_a_fleet_of_one_region_does_not_pretend_to_create_another(create_towns):
    fleet = create_towns([4], 1)
    path, neighbor_id = fleet.directory / "new.csv", fleet.towns[0][0]
    with pytest.raises(InputError, match="has no region 'b'"):
        fleet.run_command("device", "enroll", "new", "--neighbors", neighbor_id, "--region", "b")
    path.write_text(f"device_id,neighbors,region\nnew,{neighbor_id},a\nother,new,b")
    with pytest.raises(InputError, match=r"line 3.*only `meshfl init` creates regions"):
        fleet.run_command("device", "enroll", "--from", path)
    path.write_text(f"device_id,neighbors,region\nnew,{neighbor_id},b")
    assert "the column region is unused" in fleet.run_command("device", "enroll", "--from", path)


def test_a_file_that_names_a_new_region_is_refused_and_changes_nothing(create_towns):
    fleet = create_towns([4, 4], 2)
    path, files = fleet.directory / "new.csv", read_operator_files(fleet)
    path.write_text(f"device_id,neighbors,region\nnew,{fleet.towns[0][0]},a\nother,new,c")
    with pytest.raises(InputError, match=r"line 3.*no region 'c'.*`meshfl init` creates regions"):
        fleet.run_command("device", "enroll", "--from", path)
    assert read_operator_files(fleet) == files


def test_regions_that_save_at_the_same_time_keep_the_node_list_whole(create_towns):
    fleet = create_towns([3] * 3, 3)
    states = [load_operator_state(fleet.state, name) for name in "abc"]
    entries = read_node_list(fleet.state)
    with ThreadPoolExecutor() as executor:
        list(executor.map(lambda state: [state.save_registry() for _ in range(30)], states))
    assert read_node_list(fleet.state) == entries
