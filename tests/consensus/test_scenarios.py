"""Runs the scripts in testdata/. `python -m tests.consensus.test_scenarios` rewrites them."""

from pathlib import Path

import pytest

from tests.consensus.scenario import Scenario

SCRIPT_PATHS = sorted(Path(__file__).with_name("testdata").glob("*.txt"))


def run_script(script):
    """Return `script` with the actual output after each command."""
    scenario, lines = Scenario(), []
    for line in script.splitlines():
        if line.startswith(">"):
            lines += [line, *scenario.run_command(line[1:])]
        elif not line or line.startswith("#"):
            lines.append(line)
    return "\n".join(lines) + "\n"


@pytest.mark.parametrize("path", SCRIPT_PATHS, ids=lambda path: path.stem)
def test_script_gives_the_expected_output(path):
    assert run_script(path.read_text()) == path.read_text()


if __name__ == "__main__":
    for script_path in SCRIPT_PATHS:
        script_path.write_text(run_script(script_path.read_text()))
