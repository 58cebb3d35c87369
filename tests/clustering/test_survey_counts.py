from benchmarks.survey_counts import measure_ratios
from meshfl.clustering import survey_counts


def test_the_upper_bound_covers_members_that_contraction_hides(monkeypatch):
    reach = survey_counts.REACH_RADIUS_COUNT
    # measure_ratios changes the constant.
    monkeypatch.setattr(survey_counts, "REACH_RADIUS_COUNT", reach)
    estimates, bounds = measure_ratios([0, reach], ("mixed-history", 1500, 1))
    assert estimates.min() < 1 <= bounds.min()
