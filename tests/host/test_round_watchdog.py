import pytest
from msgspec.structs import replace

from meshfl.host.host import Host
from meshfl.mesh.runner import WaveRunner
from meshfl.protocol.policy import SetSettings
from meshfl.simulator.light_fleet import LightFleet
from tests.mesh.support import run_to_round
from tests.support.simulated_fleet import get_newest_epoch, start_simulation


def postpone_wave(runner, *arguments):
    runner.schedule_step(1, lambda: runner.run_wave(*arguments))


def start_mixed_fleet(monkeypatch, proposer_seconds, other_seconds, profile="lan"):
    def create_host(settings, specs, **options):
        has_proposer = any(spec.election_rank == 0 for spec in specs)
        seconds = proposer_seconds if has_proposer else other_seconds
        return Host(replace(settings, round_interval_seconds=seconds), specs, **options)

    monkeypatch.setattr("meshfl.simulator.node.Host", create_host)
    return start_simulation(LightFleet(12, 3), profile)


def check_training(simulation, seconds):
    for _ in range(seconds // 10):
        simulation.run_for(10)
        assert list_states(simulation) == {("training", "")}


def list_states(simulation):
    statuses = simulation.get_statuses().values()
    return {(status.state, (status.stale_reason or "").partition(":")[0]) for status in statuses}


@pytest.mark.parametrize("interval_seconds", [3, 900])
def test_devices_report_a_stall_that_has_no_known_cause(monkeypatch, interval_seconds):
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


@pytest.mark.parametrize("profile", ["lan", "wisun-150"])
def test_no_round_is_overdue_within_the_proposers_longer_interval(monkeypatch, profile):
    with start_mixed_fleet(monkeypatch, 900, 10, profile) as simulation:
        run_to_round(simulation, 3)
        check_training(simulation, 2000)
        assert get_newest_epoch(simulation).number < 12


def test_rounds_are_overdue_after_the_proposers_shorter_interval(monkeypatch):
    with start_mixed_fleet(monkeypatch, 3, 900) as simulation:
        simulation.run_for(11)
        monkeypatch.setattr(WaveRunner, "run_wave", postpone_wave)
        simulation.run_for(40)
        assert list_states(simulation) == {("paused", "rounds are overdue")}


def test_an_interval_of_the_policy_applies_before_the_proposer_announces_it(monkeypatch):
    with start_mixed_fleet(monkeypatch, 3, 900) as simulation:
        run_to_round(simulation, 3)
        simulation.issue_directive(0, SetSettings((("round_interval_seconds", 900),)))
        check_training(simulation, 1000)
