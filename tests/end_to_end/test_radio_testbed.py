"""Real one-device nodes on an emulated radio of 150 kbit/s with 1% loss and an MTU of 1280."""

import json
import subprocess
import sys

import pytest

from benchmarks.radio_testbed.namespaces import find_missing_requirement


@pytest.fixture
def run_testbed(pytestconfig):
    if reason := find_missing_requirement():
        pytest.skip(reason)

    def run_module(name, *arguments):
        command = [sys.executable, "-m", f"benchmarks.radio_testbed.{name}", *arguments]
        return subprocess.check_output(command, cwd=pytestconfig.rootpath)

    return run_module


@pytest.mark.parametrize("addresses", ["ipv4", "link-local"])
def test_fleet_gets_a_model_over_a_few_of_its_links(run_testbed, addresses):
    arguments = ["--devices=10", "--degree=9", "--window-seconds=0", f"--addresses={addresses}"]
    result = json.loads(run_testbed("measure", *arguments))
    assert result["final_rounds"] == [3, 3]
    assert "tcp" not in result["first_model"]["mean_bytes_by_cause"]
    assert result["mean_links_used"] < 6


def test_pilot_works_as_written_over_ipv6(run_testbed):
    assert b"pole-3" in run_testbed("pilot", "--addresses=ipv6")
