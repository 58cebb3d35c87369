from benchmarks.survey_counts import compute_ratios
from meshfl.clustering import survey_counts
from tests.clustering.point_clouds import draw_wide_kinds, summarize_fleet


def test_the_upper_bound_covers_members_that_contraction_hides(monkeypatch):
    reach = survey_counts.REACH_RADIUS_COUNT
    # compute_ratios changes the constant.
    monkeypatch.setattr(survey_counts, "REACH_RADIUS_COUNT", reach)
    signatures = draw_wide_kinds(1000, 500)
    estimates, bounds = compute_ratios([0, reach], signatures, summarize_fleet(signatures))
    assert estimates.min() < 1 <= bounds.min()
