"""Resident memory of a real one-device node that has trained every stage and served a forecast."""

import sys
import tempfile
from contextlib import closing
from pathlib import Path
from unittest.mock import patch

import psutil

sys.path.insert(0, str(Path(__file__).parents[1]))

from meshfl.synthetic.generator import generate_fleet
from tests.support import process_fleet
from tests.support.waiting import wait_until

OPTIONS = ["--horizon 4", "--horizon 96", "--horizon 192", "--horizon 192 --set holidays=US"]
# More than a model's window holds.
HISTORY_DAYS = 60
# The residual layer trains from round 4 on.
ROUND_COUNT = 7


def generate_long_fleet(*arguments, **options):
    return generate_fleet(*arguments, **options | {"days": HISTORY_DAYS})


@patch.object(process_fleet, "generate_fleet", generate_long_fleet)
def measure_resident_bytes(directory: Path, options: list[str]) -> int:
    with closing(process_fleet.ProcessFleet(directory, 3, 3, "uniform", "dtls", options)) as fleet:
        fleet.start_all()
        client = fleet.get_client(0)
        wait_until(lambda: client.list_devices()[0].serving.round >= ROUND_COUNT)
        assert client.list_forecasts()[0].source == "cluster"
        return psutil.Process(fleet.processes[0].pid).memory_info().rss


def main() -> None:
    lines = []
    for options in OPTIONS:
        with tempfile.TemporaryDirectory() as directory:
            size = measure_resident_bytes(Path(directory), options.split())
        lines.append(f"{options}: {size / 1e6:.1f} MB")
    print(*lines, sep="\n")


if __name__ == "__main__":
    main()
