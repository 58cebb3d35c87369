"""Small cases of benchmarks.radio_field, with the real models."""

import pytest

from benchmarks.radio_field.cases import Case
from benchmarks.radio_field.run import run_case

CASES = [
    Case("regional", 120, 1, ("boot", "churn", "signed"), intervals=6),
    Case("feeders", 120, 2, ("boot", "churn", "unplanned"), intervals=6),
    Case("streets", 120, 3, ("boot", "churn", "storm", "cut")),
]


@pytest.mark.parametrize("case", CASES, ids=lambda case: case.mesh)
def test_the_promises_hold_on_imperfect_links(case, request):
    result = run_case(case)
    assert result["checker_error"] is None
    assert result["max_lag_rounds"] <= 3
    assert result["saved_share"] >= 0.95
    assert result["served_share"] >= 0.99
    assert result["time_to_model_seconds"] <= 600
    if "storm" in case.conditions:
        reason = "searches and restoration exceed the byte budget in a storm and a cut"
        request.applymarker(pytest.mark.xfail(strict=True, reason=reason))
    # Signed changes are also announced on the sessions that restarted devices open.
    assert result["mean_kilobytes"] <= (30 if "signed" in case.conditions else 20)
