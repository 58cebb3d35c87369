from meshfl.simulator.light_fleet import LightFleet
from tests.support.simulated_fleet import check_promises, set_running, start_simulation


def test_a_device_that_missed_the_first_rounds_does_not_wait_a_whole_interval():
    fleet = LightFleet(70, 5, group_count=1, round_interval_seconds=3600)
    with start_simulation(fleet, "wisun-150") as simulation:
        set_running(simulation, [0], False)
        simulation.run_for(200)
        set_running(simulation, [0], True)
        simulation.run_for(600)
        assert simulation.get_statuses()[0].serving is not None
    check_promises(simulation)
