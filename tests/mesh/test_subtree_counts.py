from itertools import pairwise

from meshfl.simulator.simulation import Simulation
from tests.mesh.support import list_roots, plan_fleet, run_to_round, set_running

DEVICE_COUNT = 120


def test_a_subtree_that_leaves_between_waves_is_no_longer_counted_on_its_former_path():
    moved_count = 20
    with Simulation(
        plan_fleet(DEVICE_COUNT, links=list(pairwise(range(DEVICE_COUNT))))
    ) as simulation:
        run_to_round(simulation, 3)
        simulation.run_for(60)
        hosts = simulation.get_hosts().values()
        devices = {index: device for host in hosts for index, device in host._devices.items()}
        [root] = list_roots(simulation)
        top = next(d for d in devices.values() if d.waves.measure_subtree()[0] == moved_count)
        parent = top.waves.position.parent
        # The beacon of a child that has joined another parent has this effect.
        devices[parent].waves.remove_child(top.port.index)
        set_running(simulation, parent, True)
        simulation.run_for(30)
        assert devices[root].waves.measure_subtree()[0] == DEVICE_COUNT - moved_count
