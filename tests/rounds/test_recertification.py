"""A new root certifies each cluster's head before it proposes a successor."""

from meshfl.device.tasks.certification import CertificationTask
from meshfl.protocol.history import Decide, WaveEnd
from meshfl.simulator.simulation import Simulation
from tests.mesh.support import list_roots, plan_fleet, run_to_round, set_running


def test_a_lost_certification_does_not_cost_the_new_root_an_epoch(monkeypatch):
    def restore_answers(entry):
        if isinstance(entry.event, WaveEnd) and entry.event.kind == "save-trial":
            monkeypatch.undo()

    with Simulation(plan_fleet(40)) as simulation:
        run_to_round(simulation, 3)
        simulation.run_for(60)
        stop_time = simulation.time
        set_running(simulation, *list_roots(simulation), False)
        monkeypatch.setattr(CertificationTask, "add_answer", lambda *_: None)
        simulation.entry_listeners.append(restore_answers)
        run_to_round(simulation, 4)
    assert sum(isinstance(e.event, Decide) and e.time > stop_time for e in simulation.entries) == 1
