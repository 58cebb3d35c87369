"""Time the rounds of real nodes while one disk is slow, frozen or full.

python benchmarks/runtime/slow_disk.py
"""

import argparse
import subprocess
import sys
import tempfile
from pathlib import Path

import numpy as np
from msgspec import json

from meshfl.faults.schedule import FaultSchedule, FullDisk, SlowDisk
from meshfl.synthetic.generator import generate_fleet

FIRST_FAULT_ROUND = 6


def list_faults(round_count):
    yield "no fault", ()
    for target in ("proposer", 0):
        timing = {
            "targets": (target,),
            "at_round": FIRST_FAULT_ROUND,
            "duration_rounds": round_count,
        }
        yield f"0.1 s per write on {target}", (SlowDisk(write_delay_seconds=0.1, **timing),)
        yield f"0.5 s per write on {target}", (SlowDisk(write_delay_seconds=0.5, **timing),)
        yield f"frozen on {target}", (SlowDisk(write_delay_seconds=round_count, **timing),)
        yield f"full on {target}", (FullDisk(**timing),)


def measure_rounds(fleet, faults, node_count, round_count):
    """Return the seconds between the decisions of the epochs under `faults`."""
    with tempfile.TemporaryDirectory() as directory:
        state, schedule = Path(directory, "state"), Path(directory, "faults.json")
        schedule.write_bytes(json.encode(FaultSchedule(faults)))
        command = [
            sys.executable,
            "-m",
            "meshfl",
            "up",
            fleet,
            "--state",
            state,
            "--faults",
            schedule,
        ]
        command += [
            "--nodes",
            node_count,
            "--round-interval",
            1,
            "--rounds",
            FIRST_FAULT_ROUND + round_count + 2,
        ]
        subprocess.run(list(map(str, command)), check=True, capture_output=True)
        entries = [
            json.decode(line)
            for path in state.rglob("history*.jsonl")
            for line in path.read_bytes().splitlines()
        ]
    times = sorted(entry["time"] for entry in entries if entry["event"]["type"] == "decide")
    return np.diff(times[FIRST_FAULT_ROUND:][: round_count + 1])


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--devices", type=int, default=600)
    parser.add_argument("--nodes", type=int, default=6)
    parser.add_argument("--rounds", type=int, default=15)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        fleet = Path(directory, "fleet")
        generate_fleet(fleet, arguments.devices, days=14, scenario="scattered")
        for name, faults in list_faults(arguments.rounds):
            seconds = measure_rounds(fleet, faults, arguments.nodes, arguments.rounds)
            print(f"{name}: mean {seconds.mean():.2f} s, longest {seconds.max():.2f} s", flush=True)


if __name__ == "__main__":
    main()
