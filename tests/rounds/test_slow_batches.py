"""Updates that take several slow threads on each node delay a round only if it needs them."""

import pytest

from meshfl.host.jobs import JobQueue, ThreadFuture
from meshfl.protocol.effects import UpdateJob
from meshfl.simulator.light_fleet import LightFleet
from tests.rounds.support import create_simulation, get_rounds, run_rounds, run_to_round
from tests.support.simulated_fleet import check_promises

CALL_SECONDS, BATCH_COUNT, NODE_DEVICE_COUNT = 25, 15, 30


class SlowRunner:
    def __init__(self, simulation):
        self.simulation, self.calls = simulation, []

    def start_job(self, workload, job, devices, run_job):
        if not isinstance(job, UpdateJob):
            return None
        future = ThreadFuture()
        self.calls.append((self.simulation.time + CALL_SECONDS, future, run_job(workload)))
        return future

    def run_for(self, seconds):
        for _ in range(seconds):
            self.simulation.run_for(1)
            while self.calls and self.calls[0][0] <= self.simulation.time:
                _, future, result = self.calls.pop(0)
                future.set_result(result)


def record_queues(monkeypatch):
    queues, initialize_queue = [], JobQueue.__init__

    def record_queue(queue, *arguments):
        initialize_queue(queue, *arguments)
        queues.append(queue)

    monkeypatch.setattr(JobQueue, "__init__", record_queue)
    return queues


@pytest.mark.parametrize(
    ("slow_node_count", "min_round_count"), [(3, 2), (1, 8)], ids=["all-nodes", "one-node"]
)
def test_a_round_awaits_queued_batches_only_if_it_lacks_updates(
    monkeypatch, slow_node_count, min_round_count
):
    queues = record_queues(monkeypatch)
    fleet = LightFleet(3 * NODE_DEVICE_COUNT, 3, 1)
    with create_simulation(fleet, {"model": "custom:Model"}) as simulation:
        run_to_round(simulation, 5)
        runner = SlowRunner(simulation)
        for queue in queues[:slow_node_count]:
            queue._runner, queue.workload.batch_size = runner, NODE_DEVICE_COUNT // BATCH_COUNT
        first_round = max(get_rounds(simulation).values())
        runner.run_for(3 * BATCH_COUNT * CALL_SECONDS)
        assert min(get_rounds(simulation).values()) >= first_round + min_round_count
        for queue in queues:
            queue._runner = None
        runner.run_for(CALL_SECONDS)
        run_rounds(simulation, 2)
    check_promises(simulation)


def test_rounds_stop_waiting_once_the_quick_nodes_suffice(monkeypatch):
    queues = record_queues(monkeypatch)
    fleet = LightFleet(3 * NODE_DEVICE_COUNT, 3, 1)
    with create_simulation(fleet, {"model": "custom:Model"}) as simulation:
        run_to_round(simulation, 5)
        runner = SlowRunner(simulation)
        for queue in queues:
            queue._runner, queue.workload.batch_size = runner, NODE_DEVICE_COUNT // BATCH_COUNT
        runner.run_for(4 * CALL_SECONDS)
        for queue in queues[1:]:
            queue._runner = None
        runner.run_for(BATCH_COUNT * CALL_SECONDS)
        first_round = max(get_rounds(simulation).values())
        runner.run_for(3 * BATCH_COUNT * CALL_SECONDS)
        assert min(get_rounds(simulation).values()) >= first_round + 8
