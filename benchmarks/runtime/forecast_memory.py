"""Resident memory of a real one-device node that has trained every stage and served a forecast.

The fleet has weather.
"""

import argparse
import re
import sys
import tempfile
import time
from contextlib import closing
from pathlib import Path
from unittest.mock import patch

sys.path.insert(0, str(Path(__file__).parents[2]))

from meshfl.node.heap import TRIM_POLL_SECONDS
from meshfl.synthetic.generator import generate_fleet
from tests.support import process_fleet
from tests.support.waiting import wait_until

OPTIONS = ["--horizon 4", "--horizon 96", "--horizon 192", "--horizon 192 --set holidays=US"]
# More than a model's window holds.
HISTORY_DAYS = 60
# The network has trained once by round 16.
ROUND_COUNT = 18


def generate_long_fleet(*arguments, **options):
    return generate_fleet(*arguments, **options | {"days": HISTORY_DAYS, "weather": True})


def read_megabytes(process_id: int, field: str) -> float:
    status = Path(f"/proc/{process_id}/status").read_text()
    return int(re.search(rf"{field}:\s*(\d+)", status)[1]) * 1024 / 1e6


@patch.object(process_fleet, "generate_fleet", generate_long_fleet)
def measure_memory(directory: Path, options: list[str], round_count: int) -> str:
    with closing(process_fleet.ProcessFleet(directory, 3, 3, "uniform", "dtls", options)) as fleet:
        fleet.start_all()
        client = fleet.get_client(0)
        for number in range(round_count):
            wait_until(lambda number=number: client.list_devices()[0].serving.round > number)
        [forecast] = client.list_forecasts()
        assert forecast.source == "cluster"
        assert forecast.weather_issue_time or forecast.weather_ignored_reason
        # Without a quorum, the node is as idle as between two rounds.
        fleet.kill_nodes(1, 2)
        time.sleep(1.5 * TRIM_POLL_SECONDS)
        peak, idle = (read_megabytes(fleet.processes[0].pid, field) for field in ("VmHWM", "VmRSS"))
        return f"peak {peak:.1f} MB, idle {idle:.1f} MB"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rounds", type=int, default=ROUND_COUNT)
    parser.add_argument("--round-interval", default="0.5", metavar="SECONDS")
    arguments = parser.parse_args()
    lines = []
    for options in OPTIONS:
        with tempfile.TemporaryDirectory() as directory:
            flags = [*options.split(), "--round-interval", arguments.round_interval]
            sizes = measure_memory(Path(directory), flags, arguments.rounds)
        lines.append(f"{options}: {sizes}")
    print(*lines, sep="\n")


if __name__ == "__main__":
    main()
