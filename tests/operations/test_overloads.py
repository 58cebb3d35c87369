"""`meshfl overloads` and its Python interface, on real nodes."""

import csv
import json

import pytest

from meshfl import api
from meshfl.errors import InputError, MeshflError
from meshfl.node.config import RATINGS_FILE
from tests.support.commands import run_command


def test_overloads_follow_the_ratings_and_count_missing_devices(create_fleet, tmp_path):
    fleet = create_fleet(9, 3, "uniform", "stream", ("--horizon", 96))
    fleet.start_all()
    options = "--state", fleet.state, "--timeout", 60
    with pytest.raises(MeshflError, match="no device has a rating_kw"):
        run_command("overloads", *options)

    forecasts = [fleet.get_client(node).list_forecasts() for node in range(3)]
    assert {forecast.overload_probability for forecast in forecasts[0]} == {None}
    # On each node, one device is overloaded, one is safe and one has no rating.
    path = tmp_path / "ratings.csv"
    rows = [
        f"{forecast.device_id},{factor * forecast.peak_kw}\n"
        for listing in forecasts
        for factor, forecast in zip((0.5, 4), listing, strict=False)
    ]
    path.write_text("device_id,rating_kw\n" + "".join(rows))
    assert run_command("device", "rate", "--from", path, "--state", fleet.state).exit_code == 0
    expected_ids = sorted(listing[0].device_id for listing in forecasts)

    result = run_command("overloads", *options, "--json")
    assert sorted(row["device_id"] for row in json.loads(result.stdout)) == expected_ids
    assert "3 of 6 devices" in result.stderr and "horizon of 24 h" in result.stderr
    assert "3 devices have no rating_kw" in result.stderr
    assert "6 devices are stale" in result.stderr
    table = run_command("overloads", *options).stdout
    assert all(device_id in table for device_id in expected_ids) and "import" in table

    client = api.connect_fleet(fleet.state, timeout_seconds=60)
    listing = client.list_overloads(min_probability=0)
    assert [row.overload_probability for row in listing.overloads] == [1, 1, 1, 0, 0, 0]
    assert (listing.horizon_seconds, listing.coverage.describe_gaps()) == (86_400, None)
    for min_probability in (-0.1, 50, float("nan")):
        with pytest.raises(InputError, match="min_probability"):
            client.list_overloads(min_probability)
    with pytest.raises(api.NodeError) as refusal:
        client.nodes[0].send_request("GET", "/v1/overloads?min_probability=2")
    assert refusal.value.status == 400
    assert "Overload probability: 100%" in run_command("forecast", expected_ids[0], *options).stdout
    run_command("forecast", "--all", "--output", tmp_path / "all.csv", *options)
    with (tmp_path / "all.csv").open() as file:
        assert {row["overload_probability"] for row in csv.DictReader(file)} == {"1.0", "0.0", ""}

    (fleet.get_directory(1) / RATINGS_FILE).write_text("{")
    fleet.kill_nodes(2)
    with pytest.raises(MeshflError, match=r"6 of 9 devices are missing.*ratings\.json is invalid"):
        run_command("overloads", *options)
    listing = client.list_overloads()
    assert [row.device_id for row in listing.overloads] == [forecasts[0][0].device_id]
    assert (listing.coverage.missing_count, len(listing.coverage.errors)) == (6, 2)
    assert len(fleet.get_client(1).list_forecasts()) == 3
