"""A restarted device serves a version within 3 rounds although no reply to its requests arrives."""

from meshfl.consensus.freshness import FreshnessRelay
from meshfl.protocol.history import Serve
from meshfl.simulator.simulation import Simulation
from tests.mesh.support import list_roots, plan_fleet, run_to_round, set_running
from tests.support.simulated_fleet import check_promises, collect_entries, get_newest_epoch

DEVICE_COUNT, RESTARTED_COUNT, ROUND_SECONDS = 300, 120, 300


def test_one_proposal_confirms_all_overdue_devices_on_field_links(monkeypatch):
    with Simulation(plan_fleet(DEVICE_COUNT, round_seconds=ROUND_SECONDS)) as simulation:
        run_to_round(simulation, 3)
        simulation.run_for(30)
        # On a deep mesh, a link of the return path fails in each round.
        monkeypatch.setattr(FreshnessRelay, "handle_reply", lambda *_: None)
        [root] = list_roots(simulation)
        restarted = [index for index in range(DEVICE_COUNT) if index != root][-RESTARTED_COUNT:]
        for index in restarted:
            set_running(simulation, index, False)
            set_running(simulation, index, True)
        head_number, first_versions = get_newest_epoch(simulation).number, {}
        for entry in collect_entries(simulation, 6 * ROUND_SECONDS, Serve):
            first_versions = dict.fromkeys(entry.devices, entry.event.version) | first_versions
    check_promises(simulation)
    assert {first_versions[index] for index in restarted} == {head_number + 2}
