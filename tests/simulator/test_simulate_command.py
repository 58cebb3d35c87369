import json
import os
import signal
import subprocess
import sys

import pytest

from meshfl.checker.capture import read_capture
from meshfl.checker.verify import verify_histories
from meshfl.synthetic.generator import generate_fleet


@pytest.fixture(scope="module")
def command(tmp_path_factory):
    fleet = generate_fleet(tmp_path_factory.mktemp("fleet"), 40, days=7)
    return [sys.executable, "-m", "meshfl", "simulate", str(fleet.path)]


def run_command(command, options, directory, hash_seed=0):
    environment = os.environ | {"PYTHONHASHSEED": str(hash_seed)}
    return subprocess.run(
        command + options.split(), cwd=directory, env=environment, capture_output=True, text=True
    )


def test_outputs_are_identical_for_any_hash_seed_and_worker_count(command, tmp_path):
    (tmp_path / "faults.toml").write_text(
        '[[faults]]\nkind = "crash"\ntargets = ["proposer"]\nat_round = 1\nduration_rounds = 1'
    )
    for run in (1, 2):
        options = (
            f"--rounds 3 --churn 0.2 --faults faults.toml --replay 8 --workers {run} "
            f"--history {run}/history.jsonl --report {run}/report.json --capture {run}/capture"
        )
        result = run_command(command, options, tmp_path, hash_seed=run)
        assert result.returncode == 0, result.stderr
    for name in ("history.jsonl", "report.json"):
        assert (tmp_path / "1" / name).read_bytes() == (tmp_path / "2" / name).read_bytes()
    assert verify_histories([tmp_path / "1/history.jsonl"]).passed
    report = json.loads((tmp_path / "1/report.json").read_text())
    assert report["rounds"][-1]["round"] >= 3
    assert report["error"]["served"] < report["error"]["persistence"]
    first, second = (
        sorted(
            message for path in tmp_path.glob(f"{run}/capture/*") for message in read_capture(path)
        )
        for run in (1, 2)
    )
    assert first == second
    assert len(first) == report["message_count"]


@pytest.mark.parametrize(
    ("options", "expected_message"),
    [
        ("--link-profile lora", "choose one of lan, wisun-150, wisun-50"),
        ("--nodes 41", "between 1 and 40 nodes"),
        ("--faults missing.toml", "cannot read the fault schedule"),
        ("--faults blackout.json --rounds 5", "the fleet stalled"),
    ],
)
def test_errors_name_their_cause(command, tmp_path, options, expected_message):
    (tmp_path / "blackout.json").write_text('{"faults": [{"kind": "blackout", "at_round": 1}]}')
    result = run_command(command, options, tmp_path)
    assert result.returncode == 2
    assert expected_message in result.stderr


def test_interrupt_ends_an_open_run_with_its_summary(command):
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
    with subprocess.Popen([*command, "--workers", "2"], text=True, **pipes) as process:
        assert any("round 1 served" in line for line in process.stderr)
        process.send_signal(signal.SIGINT)
        output, _ = process.communicate()
    assert process.returncode == 0
    assert "40 devices" in output
