"""The fleet's rounds, on simulated regions."""

from meshfl.admin.region_division import divide_mesh
from meshfl.admin.settings import build_settings
from meshfl.faults.actions import StopNode
from meshfl.report.summary import build_summary, format_summary
from meshfl.simulator.fleet_run import FleetSimulation
from meshfl.simulator.plan import SimulationOptions
from tests.regions.support import write_towns


def test_a_region_without_a_majority_delays_no_round_and_is_named(tmp_path):
    fleet, _ = write_towns(tmp_path, [6, 5])
    settings = build_settings("test", fleet, {"round_interval_seconds": 1.0})
    with FleetSimulation(
        fleet, settings, SimulationOptions(), division=divide_mesh(fleet)
    ) as simulation:
        observer = simulation.observer
        simulation.run_rounds(4)
        assert [completed.connected_count for completed in observer.rounds] == [11] * 4
        assert "Stalled" not in format_summary(build_summary(observer, fleet, settings))
        for node in simulation.operators[1].nodes[:3]:
            simulation.apply_action(StopNode(node, "crash"))
        simulation.run_rounds(14)
    summary = build_summary(observer, fleet, settings)
    assert [(row["region"], row["stalled"]) for row in summary["regions"]] == [
        ("r1", False),
        ("r2", True),
    ]
    assert summary["rounds"][-1]["connected_count"] == 6
    assert summary["unfinished_round_count"] > 0
    assert "Stalled regions: r2" in format_summary(summary)
