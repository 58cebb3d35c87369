"""The history of a simulated fleet has the evidence that the rules on stalls need."""

import pytest

from meshfl.checker.verify import verify_entries
from meshfl.device.validation import ValidationDriver
from meshfl.faults.schedule import DeviceChurn, FaultSchedule
from meshfl.protocol.history import WaveEnd
from meshfl.rounds.trainer import Trainer
from meshfl.rounds.wire.reports import ClusterSum
from meshfl.simulator.light_fleet import LightAggregation, LightFleet, LightWorkload
from tests.checker.scripted_history import get_rules
from tests.support.simulated_fleet import set_running, start_simulation


def run_under_churn():
    faults = FaultSchedule((DeviceChurn(at_round=2, fraction_per_hour=0.5),))
    with start_simulation(LightFleet(300, 30, 3), faults=faults) as simulation:
        simulation.run_for(15)
    return simulation.entries


def test_churn_does_not_hide_a_proposer_that_drops_versions(monkeypatch):
    take_selections = ValidationDriver._take_selections

    def drop_selection(driver):
        selections = take_selections(driver)
        if 5 <= driver._get_head().number < 13:
            selections.pop(1, None)
        return selections

    monkeypatch.setattr(ValidationDriver, "_take_selections", drop_selection)
    assert get_rules(verify_entries(run_under_churn())) == {"stalled_cluster"}


def verify_first_model(monkeypatch, eligible_count, restart_count=0):
    """Run 9 devices, of which `eligible_count` have enough readings for an update."""
    compute_updates = LightWorkload.compute_updates

    def omit_updates(workload, devices, *arguments):
        updates = zip(devices, compute_updates(workload, devices, *arguments), strict=True)
        return [update if device < eligible_count else None for device, update in updates]

    monkeypatch.setattr(LightWorkload, "compute_updates", omit_updates)
    with start_simulation(LightFleet(9, 9, 1, mean_degree=8)) as simulation:
        simulation.run_for(20)
        for index in range(2 * restart_count):
            set_running(simulation, [6, 7, 8], bool(index % 2))
            simulation.run_for(2.3)
    return verify_entries(simulation.entries)


@pytest.mark.parametrize("restart_count", [0, 20])
def test_a_pause_for_lack_of_readings_is_a_note(monkeypatch, restart_count):
    verdict = verify_first_model(monkeypatch, 2, restart_count)
    assert verdict.passed
    assert any("too few members had readings" in note for note in verdict.notes)


@pytest.mark.parametrize("eligible_count", [3, 9])
@pytest.mark.parametrize(
    "seeded_bug",
    [
        (Trainer, "build_sum", lambda _, request, index: ClusterSum(index, 1, ineligible_count=1)),
        (LightAggregation, "build_candidate", lambda *_: None),
    ],
    ids=["wrong_ineligible_count", "dropped_candidate"],
)
def test_a_real_stall_before_a_first_model_fails(monkeypatch, eligible_count, seeded_bug):
    assert verify_first_model(monkeypatch, eligible_count).passed
    monkeypatch.setattr(*seeded_bug)
    assert "stalled_cluster" in get_rules(verify_first_model(monkeypatch, eligible_count))


def test_a_wave_counts_each_reply_once_although_subtrees_move():
    entries = run_under_churn()
    waves = [entry.event for entry in entries if isinstance(entry.event, WaveEnd)]
    assert max(wave.reply_count for wave in waves) == 300 < max(wave.tree_size for wave in waves)
    assert verify_entries(entries).passed
