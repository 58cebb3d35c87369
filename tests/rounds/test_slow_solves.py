"""A solve that continues in a thread delays its round, in every aggregation mode."""

from concurrent.futures import Future

import pytest

from meshfl.protocol.workload import PendingSolveError
from meshfl.simulator.light_fleet import LightAggregation, LightFleet
from tests.rounds.support import create_simulation, get_rounds, run_to_round
from tests.support.simulated_fleet import check_promises, get_newest_epoch


@pytest.mark.parametrize("mode", ["shared-tree", "cluster-parents", "cluster-aggregators"])
def test_rounds_go_on_if_every_solve_is_slow(monkeypatch, mode):
    build_candidate, pending_solves = LightAggregation.build_candidate, []

    def start_solve(*arguments):
        pending_solves.append((result := Future(), build_candidate(*arguments)))
        raise PendingSolveError(result)

    with create_simulation(LightFleet(90, 6, 3, aggregation_mode=mode)) as simulation:
        run_to_round(simulation, 3)
        monkeypatch.setattr(LightAggregation, "build_candidate", start_solve)
        last_round, deadline = max(get_rounds(simulation).values()) + 3, simulation.time + 600
        while min(get_rounds(simulation).values()) < last_round:
            assert simulation.time < deadline
            simulation.run_for(0.5)
            while pending_solves:
                Future.set_result(*pending_solves.pop())
            assert not any(e.failure_count for e in get_newest_epoch(simulation).record.clusters)
    check_promises(simulation)
