"""Enrollments and revocations that travel through the simulated mesh."""

from random import Random
from unittest.mock import patch

import pytest

from meshfl.faults.actions import ReplaceDevice, SetCuts, SetDeviceRunning
from meshfl.host.message_queue import MessageQueue
from meshfl.mesh.contact import NeighborContact
from meshfl.simulator.light_fleet import LightFleet
from meshfl.simulator.radio_changes import RadioChanges
from tests.support.simulated_fleet import (
    check_promises,
    cut_off_nodes,
    get_newest_epoch,
    start_simulation,
)

CONTACT_NEIGHBOR = NeighborContact._contact_neighbor
SEND_PACKET = RadioChanges._send_packet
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


def list_holders(simulation, index):
    processes = simulation._get_processes().values()
    return [
        device
        for process in processes
        for device in process.host.specs
        if process.host.get_device(device)
        and index in process._changes.get_enrollments(device).indexes
    ]


def set_running(simulation, index, is_running, wipe=False):
    [node] = (node for node, host in simulation.get_hosts().items() if index in host.specs)
    simulation.apply_action(SetDeviceRunning(node, index, is_running, wipe=wipe))


@pytest.mark.parametrize("seed", range(3))
def test_on_radio_three_devices_hold_each_body_through_replacements_and_blank_disks(seed):
    fleet, random = LightFleet(60, 3, mean_degree=6, round_interval_seconds=900), Random(seed)
    with start_simulation(fleet, "wisun-150", seed=seed, change_batch_seconds=0) as simulation:
        simulation.run_for(300)
        for _ in range(5):
            simulation.apply_action(ReplaceDevice(random.randrange(60)))
            simulation.run_for(300)
            present = simulation.get_statuses().keys()
            holder = random.choice(list_holders(simulation, max(present)))
            set_running(simulation, holder, False)
            set_running(simulation, holder, True, wipe=True)
            simulation.run_for(1000)
            for index in present - range(60):
                assert 3 <= len(list_holders(simulation, index)) < 20
        for index in simulation.revoked_devices:
            assert not list_holders(simulation, index)
    check_promises(simulation)


def test_on_radio_the_signed_changes_of_a_distant_device_do_not_grow_with_a_batch():
    fleet, added_bytes = LightFleet(200, 1, mean_degree=6, round_interval_seconds=3600), []
    for count in (1, 12):
        with start_simulation(fleet, "wisun-150", change_batch_seconds=600) as simulation:
            simulation.run_for(1000)
            for site in range(count):
                simulation.apply_action(ReplaceDevice(2 * site))
            simulation.run_for(590)
            with patch.object(RadioChanges, "_send_packet", autospec=True) as send_packet:
                send_packet.side_effect = SEND_PACKET
                simulation.run_for(100)
            packets = (call.args[1:] for call in send_packet.call_args_list)
            added_bytes.append(
                sum(len(data) for index, _, data in packets if 100 <= index < 200) / 100
            )
    assert 0 < added_bytes[1] < added_bytes[0] + 100


def test_a_new_device_tries_a_dead_neighbor_once_per_round():
    with start_simulation(LightFleet(40, 1, round_interval_seconds=900), "wisun-150") as simulation:
        simulation.run_for(200)
        host = simulation.get_hosts()[0]
        dead = next(i for i in host.specs[20].neighbors if not host.get_device(i).waves.children)
        set_running(simulation, dead, False)
        simulation.enroll_device(20)
        simulation.run_for(300)
        with patch.object(NeighborContact, "_contact_neighbor", autospec=True) as contact:
            contact.side_effect = CONTACT_NEIGHBOR
            simulation.run_for(3 * 900)
    assert 2 <= sum(call.args[1] == dead for call in contact.call_args_list) <= 3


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


def test_only_a_restart_scans_the_inbox():
    """A scan per new device makes a bulk enrollment quadratic."""
    with start_simulation(LightFleet(40, 1, round_interval_seconds=900), "lan") as simulation:
        simulation.run_for(200)
        with patch.object(MessageQueue, "discard_messages") as discard_messages:
            index = simulation.enroll_device(20)
            simulation.run_for(100)
            assert simulation.get_hosts()[0].get_device(index) is not None
            discard_messages.assert_not_called()
            set_running(simulation, index, False)
            set_running(simulation, index, True)
            simulation.run_for(100)
        discard_messages.assert_called_once_with({index})
