from dataclasses import astuple, replace

import numpy as np
import pytest

from meshfl.admin.placement import plan_placement
from meshfl.admin.reliable_links import select_reliable_links
from meshfl.admin.settings import build_settings
from meshfl.admin.uplinks import NO_UPLINK
from meshfl.node.config import read_node_list, read_provisioning
from meshfl.readings.components import label_components
from meshfl.readings.fleet import open_fleet
from meshfl.readings.link_survey import LinkSurvey
from meshfl.readings.topology import write_topology
from meshfl.simulator.fleet_run import FleetSimulation
from meshfl.simulator.light_fleet import Mesh
from meshfl.simulator.plan import SimulationOptions
from meshfl.synthetic.generator import generate_fleet
from meshfl.synthetic.geometry import generate_mesh
from tests.support.commands import run_command

DEVICE_COUNT = 400
MESH = Mesh(
    list(map(str, range(DEVICE_COUNT))),
    *generate_mesh(DEVICE_COUNT, "square", np.random.default_rng(0)),
)
TRIANGLE = np.array([(0, 1), (0, 2), (1, 2)])


@pytest.mark.parametrize(
    ("loss", "availability", "expected"),
    [
        ([0, 0.03, 0], [1, 1, 1], [0, 1, 2]),
        ([0, 0.04, 0], [1, 1, 1], [0, 2]),
        ([0, 0, 0], [0.9, 1, 1], [1, 2]),
        ([0, 0.02, 0], [1, 0.98, 1], [0, 2]),
        ([0, 0.4, 0.3], [1, 1, 1], [0, 2]),
        ([0, 1, 0], [1, 1, 0], [0, 1]),
        ([0, np.nan, 0], [np.nan, np.nan, 1], [0, 2]),
        ([0, np.nan, 0.1], [1, np.nan, 1], [0, 1]),
    ],
)
def test_a_poor_link_is_selected_only_without_a_better_path(loss, availability, expected):
    survey = LinkSurvey(np.array(loss), np.array(availability))
    np.testing.assert_equal(select_reliable_links(TRIANGLE, survey, 3), TRIANGLE[expected])


@pytest.mark.parametrize("loss", [0, 0.1, 1, np.nan])
def test_equal_links_give_the_plan_without_a_survey(loss):
    survey = LinkSurvey(np.full(len(MESH.links), loss))
    actual = plan_placement(MESH, range(4), link_survey=survey)
    expected = replace(plan_placement(MESH, range(4)), is_surveyed=True)
    np.testing.assert_equal(astuple(actual), astuple(expected))


@pytest.mark.parametrize("options", [{}, {"has_stream_links": True}, {"has_cluster_trees": True}])
@pytest.mark.parametrize("dead_share", [0.5, 0.95])
def test_dead_links_stay_provisioned_and_disconnect_no_device(options, dead_share):
    random = np.random.default_rng(1)
    loss = np.maximum(random.random(len(MESH.links)), random.random(len(MESH.links)) < dead_share)
    placement = plan_placement(MESH, range(4), link_survey=LinkSurvey(loss), **options)
    children = np.flatnonzero(placement.uplinks[:, 0] != NO_UPLINK)
    tree = np.column_stack([children, placement.uplinks[children, 0]])
    assert len(tree) == DEVICE_COUNT - 1 and not label_components(DEVICE_COUNT, tree).any()
    assert len(placement.neighbor_indexes) == 2 * len(MESH.links)


def test_a_center_with_only_dead_links_becomes_a_leaf():
    placement = plan_placement(MESH, range(4))
    center = placement.election_ranks.argmin()
    is_dead = (MESH.links == placement.rows[center]).any(axis=1)
    placement = plan_placement(MESH, range(4), link_survey=LinkSurvey(None, 1.0 - is_dead))
    assert placement.election_ranks[center] > 0 and center not in placement.uplinks


def test_init_and_the_simulator_plan_no_uplink_on_a_flapping_link(tmp_path):
    fleet = generate_fleet(tmp_path / "fleet", 40, days=3)
    is_flapping = np.arange(len(fleet.links)) % 3 == 0
    survey = LinkSurvey(availability=1 - is_flapping / 4)
    write_topology(fleet.path, fleet.device_ids, fleet.positions, fleet.links, survey)
    fleet = open_fleet(fleet.path)
    run_command("init", fleet.path, "--state", tmp_path / "state", "--nodes", 1)
    [entry] = read_node_list(tmp_path / "state")
    settings = build_settings("survey", fleet, {})
    with FleetSimulation(fleet, settings, SimulationOptions(), node_count=1) as simulation:
        simulated_specs = simulation.plan.placement.build_specs(0)
    stable_links = {frozenset(link) for link in fleet.links[~is_flapping].tolist()}
    for specs in (read_provisioning(entry.config).specs, simulated_specs):
        rows = [fleet.device_ids.index(spec.device_id) for spec in specs]
        uplinks = {
            frozenset((rows[spec.index], rows[uplink])) for spec in specs for uplink in spec.uplinks
        }
        assert len(uplinks) >= len(rows) - 1 and uplinks <= stable_links
