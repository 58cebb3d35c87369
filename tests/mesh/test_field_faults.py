"""The fault campaign's schedules and checks on field links, where every failure is silent."""

from dataclasses import replace

import pytest

from meshfl.faults.random_schedule import draw_schedule
from meshfl.simulator.campaign import FAULT_START_ROUNDS, Case, draw_case, run_case
from meshfl.simulator.plan import SimulationOptions
from meshfl.simulator.profiles import LINK_PROFILES


def draw_field_case(seed, round_seconds=900):
    fleet = replace(draw_case(seed).fleet, round_interval_seconds=round_seconds)
    fleet = replace(fleet, device_count=min(fleet.device_count, 100))
    faults = draw_schedule(
        seed,
        fleet.device_count,
        fleet.node_count,
        round_seconds=round_seconds,
        round_count=FAULT_START_ROUNDS,
    )
    profile = LINK_PROFILES["wisun-150" if seed % 3 else "wisun-50"]
    return Case(fleet, SimulationOptions(seed, profile, faults))


@pytest.mark.parametrize("seed", [*range(6), 1105])
def test_promises_hold_and_the_fleet_recovers(seed):
    assert run_case(draw_field_case(seed).build_simulation()).failures == []
