"""Small cases of benchmarks.radio_field, with the real models."""

from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from functools import cache
from multiprocessing import get_context

import numpy as np
import pytest

from benchmarks.radio_field.cases import Case
from benchmarks.radio_field.meshes import create_fleet
from benchmarks.radio_field.run import create_simulation, run_case
from meshfl.simulator.channel import list_directed_links

CASES = [
    Case("regional", 120, 1, ("boot", "churn", "signed"), intervals=6),
    Case("feeders", 120, 2, ("boot", "churn", "unplanned"), intervals=6),
    Case("streets", 120, 3, ("boot", "churn", "storm", "cut")),
]
run_case_once = cache(run_case)


@pytest.mark.parametrize("case", CASES, ids=lambda case: case.mesh)
def test_the_promises_hold_on_imperfect_links(case):
    result = run_case_once(case)
    assert result["checker_error"] is None
    assert result["max_lag_rounds"] <= 3
    assert result["saved_share"] >= 0.95
    assert result["served_share"] >= 0.99
    assert result["time_to_model_seconds"] <= 600


def test_a_finite_survey_avoids_most_poor_links_and_leaves_their_qualities(tmp_path):
    fleet, plans, poor_shares = create_fleet(Case(devices=200), tmp_path), [], []
    for conditions in ((), ("surveyed",)):
        with create_simulation(Case(devices=200, conditions=conditions), fleet) as simulation:
            plans.append(plan := simulation.plan)
        sources, targets = list_directed_links(plan.placement)
        is_poor = (plan.link_qualities.losses > 0.1) | (plan.link_qualities.outage_shares > 0)
        poor_shares.append(is_poor[plan.placement.uplinks[sources, 0] == targets].mean())
    np.testing.assert_equal(*(vars(plan.link_qualities) for plan in plans))
    assert poor_shares[0] > 0.2 and poor_shares[1] < 0.02


@pytest.mark.parametrize("case", CASES, ids=lambda case: case.mesh)
@pytest.mark.timeout(3600)
def test_a_device_sends_at_most_20_kilobytes_per_interval(case):
    """One run varies by up to 4 kB with the seed, any change of timing and the CPU's rounding."""
    seed_count = 16 if case.mesh == "streets" else 8
    cases = [replace(case, seed=1 + index) for index in range(seed_count)]
    with ProcessPoolExecutor(4, get_context("spawn")) as executor:
        results = list(executor.map(run_case, cases))
    assert np.mean([result["mean_kilobytes"] for result in results]) <= 20


def test_a_device_sends_at_most_20_kilobytes_per_interval_over_all_meshes():
    assert np.mean([run_case_once(case)["mean_kilobytes"] for case in CASES]) <= 20


def test_a_device_sends_at_most_20_kilobytes_per_interval_under_churn_alone():
    assert run_case_once(CASES[1])["mean_kilobytes"] <= 20


@pytest.mark.xfail(strict=True, reason="docs/reference/known-issues.md")
def test_a_device_sends_at_most_20_kilobytes_per_interval_after_faults():
    assert max(run_case_once(CASES[2])["interval_kilobytes"]) <= 20


@pytest.mark.parametrize("case", CASES, ids=lambda case: case.mesh)
def test_a_device_sends_at_most_20_kilobytes_per_round(case):
    """So small a fleet can afford early rounds after its faults: up to 2.4 rounds per interval."""
    result = run_case_once(case)
    rounds_per_interval = len(result["round_seconds"]) / case.intervals
    assert rounds_per_interval <= 2.5
    assert result["mean_kilobytes"] / max(1, rounds_per_interval) <= 20
