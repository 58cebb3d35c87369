from meshfl.protocol.policy import SetSettings
from meshfl.simulator.light_fleet import LightFleet
from tests.rounds.support import (
    find_nodes,
    list_missing_copies,
    list_saves,
    restart_node,
    run_until_ready,
)
from tests.support.simulated_fleet import start_simulation


def test_a_paused_restoration_follows_a_shorter_round_interval(monkeypatch):
    monkeypatch.setattr("meshfl.archive.pull.FIELD_BUDGET_BYTES", 1000)
    fleet = LightFleet(5, 5, 1, mean_degree=4, round_interval_seconds=3600)
    with start_simulation(fleet, "wisun-150") as simulation:
        simulation.run_for(40 * 3600 + 100)
        saves = list_saves(simulation, 40)
        node = find_nodes(simulation, saves[-1].witnesses)[0]
        restart_node(simulation, node, "empty")
        simulation.run_for(400)
        assert simulation.get_hosts()[node].is_restoring()
        simulation.issue_directive(node, SetSettings((("round_interval_seconds", 20.0),)))
        run_until_ready(simulation, node, timeout_seconds=200)
    assert list_missing_copies(simulation, saves) == []
