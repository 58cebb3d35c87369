import numpy as np
import pytest

from meshfl.admin.region_division import divide_mesh
from meshfl.admin.region_placement import join_placements, place_regions
from meshfl.errors import InputError
from meshfl.launcher.topology_check import divide_fleet, select_first_voters
from meshfl.protocol.regions import Region, format_region_key
from meshfl.readings.components import label_components
from meshfl.readings.link_survey import LinkSurvey
from meshfl.simulator.light_fleet import Mesh
from meshfl.synthetic.geometry import generate_mesh
from tests.regions.support import write_towns

BRIDGE = (0, 0), (1, 0)


def build_mesh(device_count, territory="square"):
    positions, links = generate_mesh(device_count, territory, np.random.default_rng(0), 20)
    return Mesh([f"d{row}" for row in range(device_count)], positions, links)


def map_members(division):
    return {mesh.name: list(mesh.device_ids) for mesh in division.regions}


def test_a_connected_mesh_is_one_region_without_a_name():
    [region] = divide_mesh(mesh := build_mesh(500)).regions
    assert (region.name, region.device_ids, len(region.connected_rows)) == (
        "",
        mesh.device_ids,
        500,
    )


def test_each_island_is_a_region_and_a_small_one_waits_in_the_nearest(tmp_path):
    fleet, towns = write_towns(tmp_path, [4, 9, 5, 2])
    division = divide_fleet(fleet)
    assert map_members(division) == {"r1": towns[1], "r2": towns[2] + towns[3], "r3": towns[0]}
    first_rows, [warning] = select_first_voters(fleet, division, None)
    assert list(map(len, first_rows)) == [9, 5, 4]
    assert repr(towns[3][0]) in warning


def test_islands_come_from_all_links_whatever_is_installed(tmp_path):
    fleet, towns = write_towns(tmp_path, [6, 5, 4], [BRIDGE])
    division = divide_fleet(fleet)
    assert map_members(division) == {"r1": towns[0] + towns[1], "r2": towns[2]}
    first_rows, warnings = select_first_voters(fleet, division, towns[0][1:] + towns[1][1:])
    assert [rows.tolist() for rows in first_rows] == [[1, 2, 3, 4, 5], [0, 1, 2, 3]]
    assert "'r2'" in warnings[0]
    assert repr(towns[1][1]) in warnings[1]


@pytest.mark.parametrize("territory", ["square", "towns"])
def test_region_size_gives_connected_regions_of_about_that_size(territory):
    division = divide_mesh(mesh := build_mesh(6_000, territory), 500)
    sizes = [len(region.device_ids) for region in division.regions]
    assert sum(sizes) == 6_000
    assert 250 <= np.median(sizes) <= max(sizes) < 750
    for region in division.regions:
        assert not label_components(len(region.device_ids), region.links).any()
    links = [region.fleet_rows[region.links] for region in division.regions]
    assert sorted(np.concatenate([*links, division.border_links]).tolist()) == sorted(
        mesh.links.tolist()
    )


def test_a_star_stays_whole():
    links = np.array([(0, row) for row in range(1, 50)])
    assert len(divide_mesh(Mesh(list(map(str, range(50))), None, links), 5).regions) == 1


def test_a_poor_link_holds_no_region_together():
    ring = np.array([(row, (row + 1) % 12) for row in range(12)])
    for poor_link in range(12):
        survey = LinkSurvey(loss=0.9 * (np.arange(12) == poor_link))
        division = divide_mesh(Mesh(list(map(str, range(12))), None, ring, survey), 6)
        assert ring[poor_link].tolist() in division.border_links.tolist()


def test_the_column_names_the_regions(tmp_path):
    names = [" Nord\xa0Ost", "007"], ["Nord Ost ", "007"]
    fleet, towns = write_towns(tmp_path, [8, 4], [BRIDGE], lambda town, i: names[i % 2][town])
    assert map_members(divide_fleet(fleet)) == {"Nord Ost": towns[0], "007": towns[1]}
    assert list(map_members(divide_fleet(fleet, 4))) == ["Nord Ost.1", "Nord Ost.2", "007"]


@pytest.mark.parametrize(
    ("get_region", "message"),
    [
        (lambda town, member: "aba"[town], "'a' is not connected"),
        (lambda town, member: ["a", "b", ""][town], "has no region"),
        (lambda town, member: "abB"[town], "'b' and 'B' are ambiguous"),
        (lambda town, member: "d" if (town, member) == (0, 3) else "abc"[town], "connects only 1"),
    ],
)
def test_an_invalid_column_is_refused(tmp_path, get_region, message):
    fleet, _ = write_towns(tmp_path, [4, 4, 4], [BRIDGE], get_region)
    with pytest.raises(InputError, match=message):
        divide_fleet(fleet)


@pytest.mark.parametrize(("name", "expected"), [("a", "a"), ("aa", "c")])
def test_a_small_island_waits_in_its_declared_region_or_else_the_nearest(tmp_path, name, expected):
    fleet, towns = write_towns(tmp_path, [3, 3, 3, 1], (), lambda town, _: [*"abc", name][town])
    assert towns[3][0] in map_members(divide_fleet(fleet))[expected]


def test_cluster_prefixes_are_distinct_and_plain():
    names = ("a", "a-b", "a b", "a_b", "../a", "\u5317", "\u5357")
    assert len({Region(name, names).cluster_prefix for name in names}) == len(names)
    assert all(format_region_key(name).replace("_", "").isalnum() for name in names)


def test_a_node_serves_one_region_and_a_region_spans_the_domains():
    division = divide_mesh(mesh := build_mesh(900), 300)
    domains = [node // 4 for node in range(12)]
    regions = place_regions(division, domains)
    assert sorted(node for region in regions for node in region.nodes) == list(range(12))
    assert all(len({domains[node] for node in region.nodes}) == 3 for region in regions)
    joined = join_placements(regions)
    assert joined.device_ids == [mesh.device_ids[row] for row in joined.rows]
    assert all((joined.get_nodes(r) == node).all() for node, r in enumerate(joined.node_ranges))
    with pytest.raises(InputError, match="a node serves one region"):
        place_regions(division, range(2))


def test_both_ends_know_each_border_link():
    division = divide_mesh(mesh := build_mesh(300), 100)
    regions = {placed.region.name: placed for placed in place_regions(division, range(300))}
    actual = []
    for placed in regions.values():
        for node in placed.nodes:
            for link in placed.list_border_links(node):
                assert placed.placement.device_ids[link.device] == f"d{node}"
                foreign_id = regions[link.region].placement.device_ids[link.neighbor]
                assert link.node == f"node-{foreign_id[1:]}"
                actual.append([node, mesh.device_ids.index(foreign_id)])
    assert sorted(actual) == sorted(
        division.border_links.tolist() + division.border_links[:, ::-1].tolist()
    )
