"""The campaign's schedules and checks, with most of one cluster stopped during a drift.

Random faults hit nodes, so they almost never remove a cluster's majority while the three quarters
of the fleet that a repartition needs remain.
"""

from dataclasses import replace
from random import Random

import pytest

from meshfl.clustering.partition import plan_partition
from meshfl.faults.schedule import DeviceCrash, FaultSchedule
from meshfl.simulator.campaign import FAULT_PHASE_ROUNDS, Case, draw_case, run_case
from tests.support.simulated_fleet import find_smallest_cluster, get_newest_epoch

MIN_DEVICE_COUNT = 80
SEEDS = [seed for seed in range(16) if draw_case(seed).fleet.device_count <= MIN_DEVICE_COUNT]


def list_failures(seed):
    case, random = draw_case(seed, min_device_count=MIN_DEVICE_COUNT), Random(seed)
    fleet = replace(case.fleet, group_count=4, drift_epoch=random.randint(3, 8))
    with Case(fleet, replace(case.options, faults=FaultSchedule(()))).build_simulation() as dry_run:
        assert dry_run.run_until(lambda: dry_run.time and get_newest_epoch(dry_run).number >= 2, 60)
        _, members = find_smallest_cluster(dry_run)
    stopped = random.sample(members, random.randint(len(members) // 2 + 1, len(members)))
    duration_seconds = FAULT_PHASE_ROUNDS * fleet.round_interval_seconds
    outage = DeviceCrash(targets=tuple(stopped), at_round=1, duration_seconds=duration_seconds)
    options = replace(case.options, faults=FaultSchedule((*case.options.faults.faults, outage)))
    return run_case(Case(fleet, options).build_simulation()).failures


@pytest.mark.parametrize("seed", SEEDS)
def test_a_cluster_without_its_majority_survives_random_faults(seed):
    assert list_failures(seed) == []


def test_a_repartition_that_deletes_an_absent_cluster_is_found(monkeypatch):
    monkeypatch.setattr(
        "meshfl.membership.planner.plan_around_adopted",
        lambda summary, previous, *_: plan_partition(summary, previous),
    )
    assert any("deleted_cluster" in dict(list_failures(seed)) for seed in SEEDS)
