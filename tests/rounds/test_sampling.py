from collections import Counter
from dataclasses import replace
from typing import get_args

import numpy as np
import pytest
from msgspec import structs

from meshfl.protocol.history import Candidate, Save, Train
from meshfl.protocol.settings import AggregationMode
from meshfl.rounds.sampling import compute_training_stride, is_sampled
from meshfl.rounds.wire.reports import ClusterSum
from meshfl.simulator.light_fleet import LightFleet, plan_light_fleet
from meshfl.simulator.plan import SimulationOptions
from meshfl.simulator.simulation import Simulation
from tests.support.simulated_fleet import check_promises, collect_entries, set_running


def start_sampled_simulation(fleet, sample_size):
    plan = plan_light_fleet(fleet, SimulationOptions())
    settings = structs.replace(plan.settings, training_sample_size=sample_size)
    return Simulation(replace(plan, settings=settings))


@pytest.mark.parametrize("stride", [2, 7, 16, 73])
def test_each_member_trains_once_per_cycle_and_with_other_members_in_the_next(stride):
    samples = np.array(
        [[is_sampled(i, epoch, stride) for i in range(300 * stride)] for epoch in range(stride + 1)]
    )
    assert (samples[:stride].sum(axis=0) == 1).all()
    assert np.abs(samples.sum(axis=1) - 300).max() < 75
    assert (samples[:stride] & samples[stride]).sum(axis=1).max() < 300 / stride + 40


def test_the_stride_falls_with_the_share_of_members_that_have_history():
    total = ClusterSum(0, 10_000, ineligible_count=80, update_count=20, unsampled_count=9900)
    assert compute_training_stride(10_000, None, 100) == 100
    assert compute_training_stride(10_000, total, 100) == 20
    assert compute_training_stride(10_000, structs.replace(total, update_count=0), 100) == 1
    assert compute_training_stride(10_000, None, 0) == 1


@pytest.mark.parametrize("mode", get_args(AggregationMode))
@pytest.mark.parametrize("has_local_steps", [False, True])
def test_a_sample_trains_and_all_members_serve(mode, has_local_steps):
    fleet = LightFleet(200, 4, 1, has_local_steps=has_local_steps, aggregation_mode=mode)
    with start_sampled_simulation(fleet, 40) as simulation:
        candidates = [entry.event for entry in collect_entries(simulation, 15.9, Candidate)]
        served_rounds = {status.serving.round for status in simulation.get_statuses().values()}
    assert served_rounds == {len(candidates)} and len(candidates) >= 17
    assert all(20 < event.update_count == event.eligible_count < 60 for event in candidates)
    trainings = (e for e in simulation.entries if isinstance(e.event, Train))
    counts = Counter(index for e in trainings if 5 <= e.event.epoch < 15 for index in e.devices)
    assert counts == dict.fromkeys(range(200), 2)
    check_promises(simulation)


def test_sampling_needs_the_same_majority_of_members():
    with start_sampled_simulation(LightFleet(600, 4, 2, mean_degree=40), 40) as simulation:
        simulation.run_for(4)
        members = [i for i, s in simulation.get_statuses().items() if s.cluster_id == "c2"]
        for stopped_count, expected_count in (
            ((len(members) - 1) // 2, 10),
            (len(members) // 2 + 1, 0),
        ):
            set_running(simulation, members[:stopped_count], False)
            simulation.run_for(5)
            saves = collect_entries(simulation, 10, Save)
            assert sum(entry.event.cluster_id == "c2" for entry in saves) == expected_count
