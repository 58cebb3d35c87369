from itertools import pairwise

import pytest

from meshfl.protocol.mesh_messages import LinkStall
from meshfl.simulator.simulation import Simulation
from tests.mesh.support import list_roots, plan_fleet, run_to_round, set_running

DEVICE_COUNT, MOVED_COUNT = 120, 20


class Line:
    """An idle line of devices. `child` of `parent` has a subtree of MOVED_COUNT devices."""

    def __init__(self, simulation):
        self._simulation = simulation
        hosts = simulation.get_hosts().values()
        devices = {index: device for host in hosts for index, device in host._devices.items()}
        self.devices = devices
        [self._root] = (devices[index] for index in list_roots(simulation))
        top = next(d for d in devices.values() if d.waves.measure_subtree()[0] == MOVED_COUNT)
        self.child, self.parent = top.port.index, devices[top.waves.position.parent]

    def count_at_root(self):
        # Makes the simulator read the host's new deadline.
        set_running(self._simulation, self.parent.port.index, True)
        self._simulation.run_for(30)
        return self._root.waves.measure_subtree()[0]


@pytest.fixture
def line():
    plan = plan_fleet(DEVICE_COUNT, links=list(pairwise(range(DEVICE_COUNT))))
    with Simulation(plan) as simulation:
        run_to_round(simulation, 3)
        simulation.run_for(60)
        yield Line(simulation)


@pytest.mark.parametrize("is_reply_due", [False, True])
def test_a_subtree_that_leaves_is_no_longer_counted_on_its_former_path(line, is_reply_due):
    waves = line.parent.waves
    waves.is_open = waves.is_own_answer_pending = is_reply_due
    # The beacon of a child that has joined another parent has this effect.
    waves.remove_child(line.child)
    assert line.count_at_root() == DEVICE_COUNT - MOVED_COUNT


def test_a_subtree_is_not_counted_while_its_link_is_stalled(line):
    line.parent.tree.handle_link_stall(line.child, LinkStall(True))
    assert line.count_at_root() == DEVICE_COUNT - MOVED_COUNT
    line.parent.tree.handle_link_stall(line.child, LinkStall(False))
    assert line.parent.waves.measure_subtree()[0] == MOVED_COUNT + 1


KNOWN_ISSUE = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="docs/reference/known-issues.md"
)


@pytest.mark.parametrize("has_noticed", [True, pytest.param(False, marks=KNOWN_ISSUE)])
def test_a_moved_subtree_counts_once_whether_its_former_parent_has_noticed(line, has_noticed):
    grandparent = line.devices[line.parent.waves.position.parent]
    expected_count = grandparent.waves.measure_subtree()[0]
    beacon = line.devices[line.child].tree._build_beacon()
    grandparent.waves.add_child(line.child, beacon, beacon.sequence)
    if has_noticed:
        line.parent.tree.handle_link_stall(line.child, LinkStall(True))
        assert line.count_at_root() == DEVICE_COUNT
    assert grandparent.waves.measure_subtree()[0] == expected_count
