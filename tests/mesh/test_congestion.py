from dataclasses import replace
from itertools import combinations

import pytest

from meshfl.simulator.simulation import Simulation
from tests.mesh.support import list_roots, plan_fleet, run_to_round, set_running, wait_until_served


@pytest.mark.parametrize(("queue_seconds", "seed"), [(40, 0), (60, 0), (120, 10)])
def test_a_device_with_many_sessions_recovers_from_a_long_radio_queue(queue_seconds, seed):
    plan = plan_fleet(60, 1, "wisun-50", links=list(combinations(range(60), 2)))
    with Simulation(replace(plan, options=replace(plan.options, seed=seed))) as simulation:
        run_to_round(simulation, 3)
        [host] = simulation.get_hosts().values()
        index = max(set(range(60)) - set(list_roots(simulation)))
        # A restart opens a session with each neighbor.
        set_running(simulation, index, False)
        set_running(simulation, index, True)
        simulation.run_for(300)
        # The clock of an idle host is that of its last event, which would shorten the queue.
        set_running(simulation, index, True)
        simulation.run_for(1e-3)
        device = host._devices[index]
        host.link_model.radios.charge_airtime(index, queue_seconds, device.port.get_time())
        for neighbor in device.tree.links:
            device.tree.send_beacon(neighbor)
        set_running(simulation, index, True)
        simulation.run_for(400)
        failure_count = host.get_link_failure_count()
        assert failure_count >= 50
        simulation.run_for(100)
        assert host.get_link_failure_count() == failure_count
        wait_until_served(simulation, 5, 1800)
