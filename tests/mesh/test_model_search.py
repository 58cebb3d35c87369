import pytest

from meshfl.simulator.simulation import Simulation
from tests.mesh.support import list_roots, plan_fleet, wait_until, wait_until_served

LINKS = [(0, 1), (0, 2), (0, 3), (1, 4), (1, 5), (2, 6)]


@pytest.mark.parametrize("profile", ["lan", "wisun-150"])
@pytest.mark.parametrize("index", range(7))
def test_the_only_device_whose_node_has_the_model_becomes_the_root(profile, index):
    with Simulation(plan_fleet(7, 7, profile, links=LINKS, round_seconds=10)) as simulation:
        wait_until_served(simulation, 3, 100)
        for host in simulation.get_hosts().values():
            host._platform.has_model = index in host.specs
        wait_until(simulation, lambda: list_roots(simulation) == [index], 30)
