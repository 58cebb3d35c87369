"""Failovers while a cluster is paused leave its holders, and the nodes' readiness, intact."""

from meshfl.faults.actions import StartNode, StopNode
from meshfl.protocol.history import Save
from meshfl.simulator.light_fleet import LightFleet, LightWorkload
from tests.rounds.support import (
    create_simulation,
    get_rounds,
    is_fleet_ready,
    list_events,
    run_rounds,
    run_to_round,
)
from tests.rounds.test_faulty_proposer import find_proposer_nodes


def test_all_nodes_are_ready_after_20_failovers_during_a_pause(monkeypatch):
    with create_simulation(LightFleet(200, 16, 3)) as simulation:
        run_to_round(simulation, 4)
        statuses = simulation.get_statuses()
        members = {index for index, status in statuses.items() if status.cluster_id == "c1"}
        compute_updates = LightWorkload.compute_updates

        def compute_or_raise(self, devices, *arguments):
            if members.intersection(devices):
                raise RuntimeError
            return compute_updates(self, devices, *arguments)

        with monkeypatch.context() as patch:
            patch.setattr(LightWorkload, "compute_updates", compute_or_raise)
            for _ in range(20):
                assert simulation.run_until(lambda: find_proposer_nodes(simulation), 60)
                node = find_proposer_nodes(simulation)[0]
                simulation.apply_action(StopNode(node, "crash"))
                simulation.run_for(5)
                simulation.apply_action(StartNode(node))
                simulation.run_for(2)
            rounds = get_rounds(simulation)
            assert max(rounds[index] for index in members) + 20 < max(rounds.values())
        run_rounds(simulation, 3)
        assert simulation.run_until(lambda: is_fleet_ready(simulation, range(16)), 60)
        saves = set(list_events(simulation, Save))
        assert len(saves) == len({(save.cluster_id, save.version) for save in saves})
