import pytest

from meshfl.device import known_record
from meshfl.device.tasks.collect import CollectTask
from meshfl.protocol.history import Decide, Propose
from meshfl.simulator.simulation import Simulation
from tests.mesh.support import list_roots, plan_fleet, set_running
from tests.rounds.support import list_events
from tests.support.simulated_fleet import check_promises

DEVICE_COUNT = 40


def count_acceptors(simulation, epoch_hash):
    devices = (d for host in simulation.get_hosts().values() for d in host._devices.values())
    accepted = filter(None, (device.replica.core.accepted for device in devices))
    return sum(epoch.hash.hex() == epoch_hash for epoch in accepted)


@pytest.mark.parametrize("epoch_number", [1, 2])
@pytest.mark.parametrize("is_level_reached", [True, False])
def test_promises_omit_the_record_that_a_new_root_has_accepted(
    monkeypatch, epoch_number, is_level_reached
):
    add_answer, record_sizes = CollectTask.add_answer, set()

    def record_size(task, child, answer):
        if answer.votes and answer.votes.accepted:
            record_sizes.add(len(answer.votes.accepted[1].record))
        add_answer(task, child, answer)

    monkeypatch.setattr(CollectTask, "add_answer", record_size)
    if not is_level_reached:
        monkeypatch.setattr(known_record, "KNOWN_RECORD_LEVEL", 1000)
    links = [(index, index + step) for step in (1, 2, 3) for index in range(DEVICE_COUNT - step)]
    with Simulation(plan_fleet(DEVICE_COUNT, links=links)) as simulation:
        assert simulation.run_until(
            lambda: list_events(simulation, Propose)[epoch_number - 1 :], 600
        )
        epoch_hash = list_events(simulation, Propose)[-1].epoch_hash
        assert simulation.run_until(lambda: count_acceptors(simulation, epoch_hash) > 15, 60)
        (root,) = list_roots(simulation)
        set_running(simulation, root, False)
        assert len(list_events(simulation, Decide)) == epoch_number - 1
        assert simulation.run_until(
            lambda: list_events(simulation, Decide)[epoch_number - 1 :], 600
        )
    assert list_events(simulation, Decide)[-1].epoch_hash == epoch_hash
    assert record_sizes == {0} if is_level_reached else min(record_sizes) > 0
    check_promises(simulation)
