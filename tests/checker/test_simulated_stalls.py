"""The history of a simulated fleet has the evidence that the rules on stalls need."""

from meshfl.checker.verify import verify_entries
from meshfl.device.validation import ValidationDriver
from meshfl.faults.schedule import DeviceChurn, FaultSchedule
from meshfl.protocol.history import WaveEnd
from meshfl.simulator.light_fleet import LightFleet
from tests.checker.scripted_history import get_rules
from tests.support.simulated_fleet import start_simulation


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


def test_a_wave_counts_each_reply_once_although_subtrees_move():
    entries = run_under_churn()
    waves = [entry.event for entry in entries if isinstance(entry.event, WaveEnd)]
    assert max(wave.reply_count for wave in waves) == 300 < max(wave.tree_size for wave in waves)
    assert verify_entries(entries).passed
