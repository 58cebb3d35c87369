"""Enrollments and revocations that travel through the simulated mesh."""

import pytest

from meshfl.faults.actions import ReplaceDevice, SetCuts, SetDeviceRunning
from meshfl.simulator.light_fleet import LightFleet
from tests.support.simulated_fleet import (
    check_promises,
    cut_off_nodes,
    get_newest_epoch,
    start_simulation,
)

FLEET = LightFleet(40, 5, group_count=1, mean_degree=8, round_interval_seconds=900)


def measure_bytes(simulation, *actions):
    """Return the bytes that the fleet sends in the 100 s after each of `actions`."""
    hosts = simulation.get_hosts().values()
    previous_count = sum(host.counters.bytes_sent for host in hosts)
    for action in actions:
        simulation.apply_action(action)
        simulation.run_for(100)
    return sum(host.counters.bytes_sent for host in hosts) - previous_count


@pytest.mark.parametrize("profile", ["lan", "wisun-150"])
def test_a_revocation_behind_a_cut_takes_effect_only_after_the_heal(profile):
    with start_simulation(FLEET, profile, change_batch_seconds=0) as simulation:
        simulation.run_for(300)
        cut_off_nodes(simulation, {0})
        simulation.apply_action(ReplaceDevice(1))
        simulation.run_for(2700)
        assert 1 in get_newest_epoch(simulation).roster
        simulation.apply_action(SetCuts(frozenset()))
        simulation.run_for(2700)
        assert list(get_newest_epoch(simulation).roster) == [0, *range(2, 41)]
    check_promises(simulation)


def test_on_radio_every_device_and_every_blank_disk_downloads_each_change():
    wipe = SetDeviceRunning(4, 35, False), SetDeviceRunning(4, 35, True, wipe=True)
    spread_bytes, wipe_bytes = [], []
    for batch_seconds in (None, 0):
        with start_simulation(FLEET, "wisun-150", change_batch_seconds=batch_seconds) as simulation:
            simulation.run_for(200)
            spread_bytes.append(measure_bytes(simulation, ReplaceDevice(1)))
            wipe_bytes.append(measure_bytes(simulation, *wipe))
    change_bytes = sum(map(len, simulation.signed_changes))
    assert spread_bytes[1] - spread_bytes[0] > FLEET.device_count * change_bytes
    assert wipe_bytes[1] - wipe_bytes[0] > change_bytes


def test_a_new_device_opens_a_session_with_each_neighbor():
    with start_simulation(LightFleet(40, 1, round_interval_seconds=900), "wisun-150") as simulation:
        simulation.run_for(200)
        index = simulation.enroll_device(20)
        simulation.run_for(100)
        host, radio = simulation.get_hosts()[0], simulation.plan.options.profile.radio
        dial_bytes = sum(radio.handshake_flight_bytes[::2])
        assert host.get_sent_bytes(index) > len(host.specs[index].neighbors) * dial_bytes


def test_a_batch_takes_under_250_bytes_per_replacement():
    with start_simulation(LightFleet(400, 5), change_batch_seconds=0.001) as simulation:
        for site in range(0, 400, 20):
            simulation.apply_action(ReplaceDevice(site))
        simulation.run_for(0.002)
    enrollment, revocation = simulation.signed_changes
    assert len(enrollment + revocation) < 20 * 250
