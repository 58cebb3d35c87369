from meshfl.protocol.effects import SignatureJob
from meshfl.simulator.light_fleet import LightFleet, plan_light_fleet
from meshfl.simulator.simulation import Simulation


def test_constant_events_do_not_starve_a_computation():
    with Simulation(plan_light_fleet(LightFleet(5, 1))) as simulation:
        simulation.run_for(1)
        host, signatures = simulation.get_hosts()[0], []
        port = host._ports[0]
        port.compute(SignatureJob(), signatures.append)
        for _ in range(100):
            port.call_later(0, lambda: None)
            host.advance(port.get_time())
    assert len(signatures) == 1
