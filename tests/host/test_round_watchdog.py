import pytest

from meshfl.mesh.runner import WaveRunner
from meshfl.simulator.light_fleet import LightFleet
from tests.support.simulated_fleet import get_newest_epoch, start_simulation


def list_states(simulation):
    statuses = simulation.get_statuses().values()
    return {(status.state, (status.stale_reason or "").partition(":")[0]) for status in statuses}


@pytest.mark.parametrize("interval_seconds", [3, 900])
def test_devices_report_a_stall_that_has_no_known_cause(monkeypatch, interval_seconds):
    def postpone_wave(runner, *arguments):
        runner.schedule_step(1, lambda: runner.run_wave(*arguments))

    fleet = LightFleet(12, 3, round_interval_seconds=interval_seconds)
    with start_simulation(fleet) as simulation:
        simulation.run_for(10)
        for _ in range(20):
            simulation.run_for(interval_seconds / 4 + 2)
            assert list_states(simulation) == {("training", "")}
        with monkeypatch.context() as patch:
            patch.setattr(WaveRunner, "run_wave", postpone_wave)
            simulation.run_for(2 * interval_seconds + 31)
        assert list_states(simulation) == {("paused", "rounds are overdue")}
        epoch_number = get_newest_epoch(simulation).number
        simulation.run_for(2)
        assert get_newest_epoch(simulation).number > epoch_number
        assert list_states(simulation) == {("training", "")}
