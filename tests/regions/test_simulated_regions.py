import pytest

from meshfl import api
from meshfl.checker.verify import verify_entries, verify_histories
from meshfl.faults.actions import StopNode
from meshfl.protocol.history import Save
from meshfl.simulator.light_fleet import LightFleet
from tests.regions.support import write_towns
from tests.support.simulated_fleet import (
    check_promises,
    collect_entries,
    cut_off_nodes,
    start_simulation,
)

FLEET = LightFleet(120, 9, region_size=40)


def list_saving_regions(simulation, seconds):
    saves = collect_entries(simulation, seconds, Save)
    return {entry.event.cluster_id.partition("-")[0] for entry in saves}


def test_each_region_trains_through_a_cut_that_leaves_no_majority_of_the_fleet():
    with start_simulation(FLEET) as simulation:
        assert list_saving_regions(simulation, 5) == {"r1", "r2", "r3"}
        first, second, _ = (operator.nodes for operator in simulation.operators)
        cut_off_nodes(simulation, [*first, second[0]])
        simulation.run_for(20)
        assert list_saving_regions(simulation, 5) == {"r1", "r2", "r3"}
    check_promises(simulation)


def test_a_small_region_with_high_node_numbers_needs_only_its_majority(monkeypatch):
    monkeypatch.setattr("meshfl.consensus.boots.NAMED_NODE_COUNT", 9)
    with start_simulation(LightFleet(27, 27, 1, mean_degree=20, region_size=9)) as simulation:
        simulation.run_for(5)
        nodes = simulation.operators[-1].nodes
        assert len(nodes) == 9 and nodes[4] >= 9
        for node in nodes[:4]:
            simulation.apply_action(StopNode(node, "crash"))
        simulation.run_for(20)
        assert list_saving_regions(simulation, 5) == {"r1", "r2", "r3"}
    check_promises(simulation)


def test_a_region_without_a_history_is_named_and_leaves_the_verdict_incomplete():
    with start_simulation(FLEET) as simulation:
        simulation.run_for(5)
    lost_nodes = {f"node-{node}" for node in simulation.operators[1].nodes}
    verdict = verify_entries(entry for entry in simulation.entries if entry.node not in lost_nodes)
    assert (verdict.status, verdict.notes) == (
        "incomplete",
        ("these regions have no history: 'r2'",),
    )


@pytest.mark.parametrize("link_profile", ["lan", "wisun-150-imperfect"])
def test_simulate_trains_all_islands(tmp_path, link_profile):
    fleet, _ = write_towns(tmp_path / "fleet", [9, 6, 5, 1])
    history_path = tmp_path / "history.jsonl"
    report = api.simulate_fleet(
        fleet,
        rounds=2,
        link_profile=link_profile,
        history_path=history_path,
        html_path=tmp_path / "r.html",
    )
    members = {cluster.cluster_id: cluster.member_count for cluster in report.clusters}
    assert members == {"r1-c1": 9, "r2-c1": 6, "r3-c1": 5}
    assert min(cluster.round for cluster in report.clusters) >= 2
    assert (report.device_count, report.never_served_count) == (21, 1)
    assert report.error.served < report.error.persistence
    assert verify_histories([history_path]).passed


@pytest.mark.parametrize(("bridges", "expected"), [([((0, 0), (1, 0))], 1.0), ([], 0.0)])
def test_the_adjusted_rand_index_scores_the_group_identifiers(tmp_path, bridges, expected):
    fleet, _ = write_towns(tmp_path / "fleet", [8, 8], bridges, lambda town, _: "ab"[town])
    report = api.simulate_fleet(fleet, rounds=6)
    assert len({cluster.group_id for cluster in report.clusters}) == 2 - len(bridges)
    assert report.adjusted_rand_index == expected
