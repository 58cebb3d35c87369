import pytest

from meshfl.errors import InputError
from meshfl.runs import simulate_fleet


def test_topology_without_readings_is_simulated_on_its_links_without_accuracy(tmp_path):
    (tmp_path / "devices.csv").write_text("device_id\npole-1\npole-2\npole-3\npole-4\npole-5\n")
    reports = []
    for loss in (0, 0.3):
        rows = (f"pole-{a},pole-{b},{loss}\n" for a, b in ("12", "14", "23", "24", "35", "45"))
        (tmp_path / "links.csv").write_text("source,target,loss\n" + "".join(rows))
        reports.append(simulate_fleet(tmp_path, rounds=2, link_profile="wisun-150"))
    lossless, lossy = reports
    assert [cluster.member_count for cluster in lossy.clusters] == [5]
    assert lossy.rounds[1].elapsed_seconds > lossless.rounds[1].elapsed_seconds
    assert lossy.error.served is None
    with pytest.raises(InputError, match="has no readings"):
        simulate_fleet(tmp_path, predictions_path=tmp_path / "predictions.parquet")
    assert sorted(path.name for path in tmp_path.iterdir()) == ["devices.csv", "links.csv"]
