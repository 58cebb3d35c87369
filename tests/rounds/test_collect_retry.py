"""A collect wave that lost a cluster's sum is repeated within its epoch."""

import pytest
from msgspec.structs import replace

from meshfl.device.tasks.collect import CollectTask
from meshfl.protocol.history import Decide, Save, WaveEnd
from meshfl.protocol.wire import NO_DEVICE
from meshfl.simulator.light_fleet import LightFleet
from tests.mesh.support import list_roots, run_to_round
from tests.support.simulated_fleet import (
    check_promises,
    collect_entries,
    find_smallest_cluster,
    get_newest_epoch,
    set_running,
    start_simulation,
)

FLEET = LightFleet(120, 4, 3, round_interval_seconds=900)


def count_collect_waves(entries):
    return sum(isinstance(e.event, WaveEnd) and e.event.kind == "collect" for e in entries)


def stop_smallest_cluster(simulation):
    _, members = find_smallest_cluster(simulation)
    set_running(simulation, sorted(set(members) - set(list_roots(simulation))), False)


@pytest.mark.parametrize("profile", ["lan", "wisun-150"])
def test_sums_that_are_lost_in_successive_waves_skip_no_version(profile, monkeypatch):
    add_answer, lost_indexes = CollectTask.add_answer, {}

    def add_answer_without_sum(task, child, answer):
        lost_index = lost_indexes.setdefault(task.request.header.wave_id, len(lost_indexes))
        if task.waves.position.parent == NO_DEVICE and lost_index < 2:
            sums = tuple(
                total for total in answer.training.sums if total.cluster_index != lost_index
            )
            answer = replace(answer, training=replace(answer.training, sums=sums))
        add_answer(task, child, answer)

    with start_simulation(FLEET, profile) as simulation:
        run_to_round(simulation, 3)
        monkeypatch.setattr(CollectTask, "add_answer", add_answer_without_sum)
        entries = collect_entries(simulation, 1200, Decide | Save | WaveEnd)
        head = get_newest_epoch(simulation)
    assert count_collect_waves(entries) == 3
    assert sum(isinstance(entry.event, Decide) for entry in entries) == 1
    saved_ids = {entry.event.cluster_id for entry in entries if isinstance(entry.event, Save)}
    assert saved_ids == set(head.cluster_indexes)
    check_promises(simulation)


def test_a_cluster_that_has_lost_its_majority_causes_one_retry():
    with start_simulation(FLEET) as simulation:
        run_to_round(simulation, 3)
        stop_smallest_cluster(simulation)
        entries = collect_entries(simulation, 3000, Decide | WaveEnd)
    assert sum(isinstance(entry.event, Decide) for entry in entries) == 3
    assert count_collect_waves(entries) == 4


def test_on_radio_a_cluster_whose_majority_the_census_lacked_causes_no_retry():
    with start_simulation(FLEET, "wisun-150") as simulation:
        run_to_round(simulation, 3)
        simulation.run_for(60)
        stop_smallest_cluster(simulation)
        # Its successor starts with a census.
        set_running(simulation, list_roots(simulation), False)
        start, number = len(simulation.entries), get_newest_epoch(simulation).number
        assert simulation.run_until(lambda: get_newest_epoch(simulation).number > number, 1200)
    assert count_collect_waves(simulation.entries[start:]) == 1


def test_neither_the_start_nor_a_retry_lengthens_the_write_timeout():
    with start_simulation(LightFleet(120, 4, 3, round_interval_seconds=12)) as simulation:
        run_to_round(simulation, 6)
        stop_smallest_cluster(simulation)
        assert count_collect_waves(collect_entries(simulation, 15, WaveEnd)) == 2
        assert simulation.get_hosts()[0].disk_health.timeout_seconds == 1
