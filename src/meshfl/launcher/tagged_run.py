"""A short run of a tagged fleet on real nodes, for `meshfl audit` without arguments."""

from pathlib import Path

from meshfl.launcher.state import plan_state
from meshfl.launcher.supervisor import RunOptions, check_outcome, run_to_last_round
from meshfl.synthetic.generator import generate_fleet

DEVICE_COUNT = 200
PROCESS_COUNT = 3
ROUND_COUNT = 4
# The short interval makes the run include an exchange between clusters.
SETTING_VALUES = {"round_interval_seconds": 0.0, "exchange_interval_rounds": 2}


def run_tagged_fleet(directory: Path) -> Path:
    """Write all files under `directory`. Return the state directory, which holds the capture."""
    fleet = generate_fleet(directory / "fleet", DEVICE_COUNT, tag_samples=True)
    state_directory = directory / "state"
    plan_state(fleet, state_directory, PROCESS_COUNT, SETTING_VALUES).create_state()
    options = RunOptions(ROUND_COUNT, capture_directory=state_directory / "capture")
    check_outcome(run_to_last_round(fleet, state_directory, options))
    return state_directory
