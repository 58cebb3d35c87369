"""Small cases of benchmarks.radio_field, with the real models."""

from functools import cache

import pytest

from benchmarks.radio_field.cases import Case
from benchmarks.radio_field.run import run_case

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


OVER_BUDGET = pytest.mark.xfail(strict=True, reason="see journal/neighbor-contact.md")


@pytest.mark.parametrize(
    "case",
    [pytest.param(case, marks=() if case.mesh == "feeders" else OVER_BUDGET) for case in CASES],
    ids=lambda case: case.mesh,
)
def test_a_device_sends_at_most_20_kilobytes_per_round(case):
    assert run_case_once(case)["mean_kilobytes"] <= 20
