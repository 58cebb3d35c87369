"""A device that no cluster counts needs its signature, which rounds must not outrun."""

import pytest

from meshfl.checker.liveness import MAX_LAG_ROUNDS
from meshfl.host.jobs import JobQueue
from meshfl.protocol.effects import SignatureJob
from meshfl.simulator.light_fleet import LightFleet
from tests.support.simulated_fleet import (
    check_promises,
    get_newest_epoch,
    set_running,
    start_simulation,
)

add_job = JobQueue.add_job


def starve_background_signatures(simulation, jobs, index, job, *arguments):
    if job != SignatureJob():
        add_job(jobs, index, job, *arguments)


def delay_signatures(simulation, jobs, index, job, callback, *arguments):
    def delay_callback(result):
        port = simulation.get_hosts()[2]._ports[index]
        port.call_later(1.5, lambda: callback(result))

    is_signature = isinstance(job, SignatureJob)
    add_job(jobs, index, job, delay_callback if is_signature else callback, *arguments)


@pytest.mark.parametrize("has_missed_partition", [True, False])
@pytest.mark.parametrize("add_slow_job", [starve_background_signatures, delay_signatures])
def test_a_device_on_a_busy_node_serves_within_three_rounds(
    monkeypatch, add_slow_job, has_missed_partition
):
    index, fleet = 29, LightFleet(30, 3, group_count=2, round_interval_seconds=0)
    with start_simulation(fleet) as simulation:
        set_running(simulation, [index], not has_missed_partition)
        assert simulation.run_until(simulation.get_hosts, 60)
        assert simulation.run_until(lambda: get_newest_epoch(simulation).number >= 3, 60)
        set_running(simulation, [index], False)
        assert simulation.run_until(lambda: index not in simulation.get_statuses(), 1)
        monkeypatch.setattr(JobQueue, "add_job", lambda *args: add_slow_job(simulation, *args))
        set_running(simulation, [index], True)
        assert simulation.run_until(lambda: index in simulation.get_statuses(), 1)
        start_number = get_newest_epoch(simulation).number
        assert simulation.run_until(lambda: simulation.get_statuses()[index].serving, 3)
        # The round in progress at the start does not count.
        assert get_newest_epoch(simulation).number <= start_number + 1 + MAX_LAG_ROUNDS
    check_promises(simulation)
