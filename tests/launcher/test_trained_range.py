"""A report never scores a reading that a node could train on."""

import pyarrow.parquet
import pytest

from meshfl.report.schema import read_report
from tests.support.commands import run_command


@pytest.mark.parametrize("options", [("--train-fraction", "1"), ("--replay", "500")])
def test_report_follows_the_options_of_one_node(create_fleet, tmp_path, options):
    fleet = create_fleet(9, 3, "uniform", "stream", ("--train-fraction", 0.8))
    for node, node_options in enumerate([(), (), options]):
        fleet.start_node(node, *node_options)
    for _ in range(2):
        fleet.wait_for_new_version(0, 1, 2)
    fleet.check_histories()
    for node in range(3):
        paths = "--history", fleet.directory / f"node-{node}.jsonl", "-o", tmp_path / f"{node}.xz"
        run_command("collect", fleet.get_entry(node).config, *paths)
    for source in (fleet.directory, tmp_path):
        run_command("report", fleet.directory / "fleet", source, "--report", tmp_path / "r.json")
        assert read_report(tmp_path / "r.json").error.served is None


def test_resumed_runs_hold_out_only_what_no_run_revealed(tmp_path, uniform_fleet, start_command):
    first_origins = []
    for rounds, replay_steps in ((3, 10), (4, 0), (12, 10)):
        options = "--rounds", rounds, "--replay", replay_steps, "--predictions", "rows.parquet"
        options += "--train-fraction", 0.7, "--round-interval", 0.5
        start_command("up", uniform_fleet, "--state", "state", *options).wait_for_exit()
        origins = pyarrow.parquet.read_table(tmp_path / "rows.parquet")["origin"]
        first_origins.append(min(origins.to_pylist()))
    assert first_origins[0] == first_origins[1] < first_origins[2]
