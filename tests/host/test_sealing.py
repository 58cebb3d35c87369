from meshfl.simulator.light_fleet import LightFleet
from tests.support.simulated_fleet import start_simulation


def test_a_stopping_host_does_not_wait_once_all_peers_have_disconnected():
    with start_simulation(LightFleet(30, 5, 1, round_interval_seconds=900), "lan") as simulation:
        simulation.run_for(10)
        host = simulation.get_hosts()[0]
        host.begin_shutdown(simulation.time)
        assert host.is_sealing
        for peer in list(host._router._peers):
            host.disconnect_peer(peer, simulation.time)
        assert not host.is_sealing
