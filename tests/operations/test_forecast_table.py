import csv

import pyarrow.parquet
import pytest

from meshfl.api import InputError, NodeError
from meshfl.errors import MeshflError
from tests.support.commands import run_command


def test_file_holds_the_forecasts_of_all_reachable_nodes(create_fleet, tmp_path):
    fleet = create_fleet(9, 3)
    command = "forecast", "--all", "--state", fleet.state, "--timeout", 60, "--output"
    with pytest.raises(InputError, match=r"\.csv or \.parquet"):
        run_command(*command, tmp_path / "all.txt")
    with pytest.raises(NodeError):
        run_command(*command, tmp_path / "all.CSV")
    assert not any(tmp_path.iterdir())

    for node in (0, 1):
        fleet.start_node(node)
    device_id, _ = fleet.get_device_id(0), fleet.get_device_id(1)
    expected = fleet.get_client(0).get_forecast(device_id)
    with pytest.raises(MeshflError, match=r"incomplete: .*1 of 3 nodes are missing; node-2"):
        run_command(*command, tmp_path / "all.CSV")
    with (tmp_path / "all.CSV").open() as file:
        rows = [row for row in csv.DictReader(file) if row["device_id"] == device_id]
    assert [row["timestamp"] for row in rows] == [time.isoformat() for time in expected.timestamps]
    assert [float(row["load_kw"]) for row in rows] == pytest.approx(expected.load_kw, rel=1e-4)

    url = fleet.get_entry(0).api_url
    with pytest.raises(MeshflError, match="incomplete: 6 of 9 devices are missing"):
        run_command("forecast", "--all", "--url", url, "--output", tmp_path / "one.parquet")
    assert pyarrow.parquet.read_table(tmp_path / "one.parquet").num_rows == 3 * 4

    with pytest.raises(MeshflError, match="incomplete: 3 of 9 devices are missing"):
        run_command(*command, tmp_path / "all.parquet")
    table = pyarrow.parquet.read_table(tmp_path / "all.parquet")
    rows = [row for row in table.to_pylist() if row["device_id"] == device_id]
    assert table.num_rows == 6 * 4
    assert [row["timestamp"] for row in rows] == expected.timestamps
    assert [row["upper_kw"] for row in rows] == pytest.approx(expected.upper_kw, rel=1e-4)

    fleet.start_node(2)
    fleet.get_device_id(2)
    result = run_command(*command, tmp_path / "all.parquet")
    assert (result.exit_code, result.stderr) == (0, "")
    assert "forecasts of 9 devices" in result.stdout
