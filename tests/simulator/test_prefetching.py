import pytest

from meshfl.admin.settings import build_settings
from meshfl.learning.workload import ForecastWorkload
from meshfl.simulator.fleet_run import FleetSimulation
from meshfl.simulator.plan import SimulationOptions
from meshfl.simulator.prefetching import PrefetchingWorkload
from meshfl.simulator.profiles import LINK_PROFILES
from meshfl.synthetic.generator import generate_fleet


def record_history(fleet, replay_steps):
    settings = build_settings("prefetching", fleet, {"train_fraction": 0.8, "seed": 0})
    options = SimulationOptions(profile=LINK_PROFILES["wisun-150"])
    simulation = FleetSimulation(fleet, settings, options, node_count=3, replay_steps=replay_steps)
    with simulation:
        simulation.run_rounds(3)
    return simulation.entries


@pytest.mark.parametrize(("replay_steps", "failing_device"), [(0, None), (4, 7)])
def test_prefetching_saves_calls_and_keeps_the_history(
    tmp_path, monkeypatch, replay_steps, failing_device
):
    fleet = generate_fleet(tmp_path / "fleet", 45, days=7, scenario="uniform")
    batches, compute_updates = [], ForecastWorkload.compute_updates

    def record_batch(workload, devices, *job):
        batches.append(devices)
        if failing_device in devices:
            raise FloatingPointError
        return compute_updates(workload, devices, *job)

    monkeypatch.setattr(ForecastWorkload, "compute_updates", record_batch)
    history, call_count = record_history(fleet, replay_steps), len(batches)
    batches.clear()
    monkeypatch.delattr(PrefetchingWorkload, "compute_updates")
    assert record_history(fleet, replay_steps) == history
    assert call_count < 0.7 * len(batches)
