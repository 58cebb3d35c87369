from dataclasses import replace
from itertools import combinations

import pytest

from meshfl.mesh.link import Link
from meshfl.simulator.simulation import Simulation
from tests.mesh.support import (
    list_roots,
    list_served_rounds,
    plan_fleet,
    set_running,
    wait_until_served,
)


@pytest.mark.parametrize(("queue_seconds", "seed"), [(40, 0), (60, 0), (120, 10), (120, 17)])
def test_a_device_with_many_sessions_recovers_from_a_long_radio_queue(
    monkeypatch, queue_seconds, seed
):
    abandoned_links, abandon_packets = [], Link.abandon_packets

    def record_failure(link):
        abandoned_links.append(link)
        abandon_packets(link)

    # The host's count includes the other end, which learns of a failure only at the next contact.
    monkeypatch.setattr(Link, "abandon_packets", record_failure)
    plan = plan_fleet(60, 1, "wisun-50", links=list(combinations(range(60), 2)))
    with Simulation(replace(plan, options=replace(plan.options, seed=seed))) as simulation:
        wait_until_served(simulation, 3, 2000)
        newest_round = max(list_served_rounds(simulation))
        [host] = simulation.get_hosts().values()
        index = max(set(range(60)) - set(list_roots(simulation)))
        device = host._devices[index]
        # A restart would open sessions only on the former tree links.
        for neighbor in list(device.tree.links):
            device.tree.send_beacon(neighbor)
            set_running(simulation, index, True)
            simulation.run_for(5)
        # The clock of an idle host is that of its last event, which would shorten the queue.
        set_running(simulation, index, True)
        simulation.run_for(1e-3)
        host.link_model.radios.charge_airtime(index, queue_seconds, device.port.get_time())
        for neighbor in device.tree.links:
            device.tree.send_beacon(neighbor)
        set_running(simulation, index, True)
        simulation.run_for(400)
        assert host.get_link_failure_count() >= 50
        abandoned_links.clear()
        simulation.run_for(100)
        assert not abandoned_links
        wait_until_served(simulation, newest_round + 2, 1800)
