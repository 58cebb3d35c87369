"""A node applies a revocation of many of its devices in steps, and no epoch sees a part of it."""

from unittest.mock import Mock

from meshfl.node.assembly import Node
from meshfl.node.changes import RevocationSet
from meshfl.protocol.index_gaps import encode_set
from meshfl.simulator.light_fleet import LightFleet
from tests.rounds.support import create_simulation, run_to_round


def test_each_device_stops_in_its_own_step_and_all_lose_their_votes_together():
    with create_simulation(LightFleet(40, 2, 1)) as simulation:
        run_to_round(simulation, 2)
        host, other_host = simulation.get_hosts().values()
        node = Node.__new__(Node)
        node.host, node.config, node._update_incarnations = host, Mock(), Mock()
        node.driver = Mock(get_time=lambda: simulation.time)
        node.stopped = Mock(done=lambda: False)
        node.device_indexes = {spec.device_id: index for index, spec in host.specs.items()}
        device_count, indexes = len(host.specs), [*list(host.specs)[:8], min(other_host.specs)]
        steps = node._apply_changes([RevocationSet(0, encode_set(indexes), 0)])
        counts = [(len(host.specs), len(host._queues.revoked_devices)) for _ in steps]
    assert counts == [(device_count - step, 0) for step in range(1, 9)]
    assert set(host._queues.revoked_devices) == set(indexes)
    assert set(node.device_indexes.values()) == set(host.specs)
