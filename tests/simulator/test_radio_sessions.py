from itertools import permutations

from meshfl.faults.actions import SetCuts
from meshfl.protocol.policy import SetFrozen
from meshfl.simulator.simulation import Simulation
from tests.mesh.support import plan_fleet, run_to_round


def test_a_first_change_that_is_posted_during_a_cut_spreads_after_the_heal():
    links = [(row, row + 1) for row in range(9)]
    with Simulation(plan_fleet(10, links=links)) as simulation:
        run_to_round(simulation, 3)
        simulation.run_for(60)
        simulation.apply_action(SetCuts(frozenset(permutations(range(5), 2))))
        simulation.issue_directive(0, SetFrozen(True))
        simulation.run_for(60)
        simulation.apply_action(SetCuts(frozenset()))
        simulation.run_for(1000)
        hosts = simulation.get_hosts().values()
        assert {host.newest_epoch.record.policy.change_count for host in hosts} == {1}
