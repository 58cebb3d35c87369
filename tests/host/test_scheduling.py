import gc
from itertools import pairwise

import pytest

from meshfl.consensus.replica import ReplicaCore
from meshfl.device.device import Device
from meshfl.protocol.durable import DurableState
from meshfl.protocol.effects import SignatureJob
from meshfl.protocol.round_messages import ModelRequest
from meshfl.simulator.light_fleet import LightFleet, plan_light_fleet
from meshfl.simulator.simulation import Simulation


@pytest.fixture
def simulation():
    with Simulation(plan_light_fleet(LightFleet(5, 1))) as simulation:
        simulation.run_for(1)
        yield simulation


def test_constant_events_do_not_starve_a_computation(simulation):
    host, signatures = simulation.get_hosts()[0], []
    port = host._ports[0]
    port.submit_job(SignatureJob(), signatures.append)
    for _ in range(100):
        port.call_later(0, lambda: None)
        host.advance(port.get_time())
    assert len(signatures) == 1


def test_an_urgent_signature_precedes_an_older_and_fuller_batch(simulation):
    jobs = simulation.get_hosts()[0]._jobs
    for index in range(5):
        jobs.add_job(index, SignatureJob(), print)
    jobs.add_job(4, SignatureJob(is_urgent=True), print)
    assert [[index for index, *_ in jobs.run_batch()] for _ in range(2)] == [[4], [0, 1, 2, 3]]


def test_a_message_storm_is_logged_and_starves_no_timer_or_completion(
    simulation, monkeypatch, caplog
):
    host, results = simulation.get_hosts()[0], []
    port = host._ports[0]
    monkeypatch.setattr(
        Device, "receive_message", lambda device, source, message: device.port.send(source, message)
    )
    port.send(host.specs[0].neighbors[0], ModelRequest(b"hash"))
    port.call_later(0, lambda: results.append("timer"))
    port.submit_job(SignatureJob(), lambda _: results.append("completion"))
    host.advance(port.get_time())
    assert (results, caplog.text) == ([], "")
    for _ in range(40):
        host.advance(port.get_time())
    assert sorted(results) == ["completion", "timer"]
    assert caplog.text.count("overloaded") == 1


def test_an_internal_error_is_reported_and_restarts_the_device_with_a_backoff(
    simulation, monkeypatch, caplog
):
    host, failure_times = simulation.get_hosts()[0], []
    port = host._ports[0]

    def raise_error():
        failure_times.append(port.get_time())
        raise ValueError("a bug")

    with monkeypatch.context() as patch:
        patch.setattr(
            Device, "refresh_signature", lambda device: device.port.call_later(0, raise_error)
        )
        port.call_later(0, raise_error)
        assert simulation.run_until(lambda: len(failure_times) == 6, 60)
    delays = [later - earlier for earlier, later in pairwise(failure_times)]
    assert delays == pytest.approx([0.1, 0.2, 0.4, 0.8, 1.6], abs=0.02)
    assert (host.counters.device_errors, host.counters.invalid_messages) == (6, 0)
    status = host.get_status(0)
    assert status.state == "paused"
    assert "internal error while handling a timer: ValueError" in status.reason
    assert status.reason in caplog.text
    assert simulation.run_until(lambda: host.get_status(0).state == "training", 60)


def test_the_reason_for_an_internal_error_does_not_depend_on_the_sender(
    simulation, monkeypatch, caplog
):
    def raise_error(device, source, message):
        raise ValueError("a bug")

    host = simulation.get_hosts()[0]
    port, target = host._ports[0], host.specs[0].neighbors[0]
    monkeypatch.setattr(Device, "receive_message", raise_error)
    port.send(target, ModelRequest(b"hash"))
    host.advance(port.get_time())
    assert "while handling ModelRequest: ValueError;" in host.get_status(target).reason
    assert "from device index 0" in caplog.text


def test_a_stopped_device_is_freed_without_the_cycle_collector(simulation):
    def count_replicas():
        return sum(type(value) is ReplicaCore for value in gc.get_objects())

    gc.disable()
    try:
        replica_count = count_replicas()
        host = simulation.get_hosts()[0]
        index = next(index for index in host.specs if index not in host.get_proposers())
        host.stop_device(index, host._ports[index].get_time())
        assert count_replicas() == replica_count - 1
    finally:
        gc.enable()


def test_the_newest_write_is_announced_first_and_replaces_an_older_one(simulation, monkeypatch):
    host, announced = simulation.get_hosts()[0], []
    monkeypatch.setattr(
        Device, "handle_durable", lambda device, state: announced.append((device.port.index, state))
    )
    old, new = DurableState(cluster_id="old"), DurableState(cluster_id="new")
    host._dispatcher.add_durable_states({0: old, 1: old, 2: old})
    host._dispatcher.add_durable_states({1: new, 3: new})
    host.advance(host._ports[0].get_time())
    assert announced == [(1, new), (3, new), (0, old), (2, old)]
