"""The scenario of `meshfl demo`: a cold start, the proposer's crash, and a cut that heals."""

from itertools import count
from pathlib import Path

from meshfl.errors import InputError
from meshfl.faults.schedule import Crash, FaultSchedule, Partition
from meshfl.launcher.supervisor import RunOptions

DEFAULT_DIRECTORY_NAME = "meshfl-demo"
PROCESS_COUNT = 5
# The interval leaves time to read the progress.
SETTING_VALUES = {"round_interval_seconds": 1.0, "train_fraction": 0.8}
# A fault ends after this long even if it left no majority.
FAULT_TIMEOUT_SECONDS = 45.0

RUN_OPTIONS = RunOptions(
    rounds=14,
    faults=FaultSchedule(
        (
            Crash(
                targets=("proposer",),
                at_round=3,
                duration_rounds=2,
                duration_seconds=FAULT_TIMEOUT_SECONDS,
            ),
            Partition(
                sides=((0, 1),),
                at_round=10,
                duration_rounds=2,
                duration_seconds=FAULT_TIMEOUT_SECONDS,
            ),
        )
    ),
)


def choose_output_directory(requested: Path | None) -> Path:
    """Return an absent or empty directory. The default name is numbered after earlier runs."""
    if requested is None:
        suffixes = (f"-{number}" if number > 1 else "" for number in count(1))
        paths = (Path(DEFAULT_DIRECTORY_NAME + suffix) for suffix in suffixes)
        return next(path for path in paths if not path.exists())
    if requested.exists() and (not requested.is_dir() or any(requested.iterdir())):
        raise InputError(f"--output {requested} is not an empty directory; choose another one")
    return requested
