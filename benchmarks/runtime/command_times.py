"""Times the commands at a given size, to find those that grow faster than their input.

python benchmarks/runtime/command_times.py run --devices 20000
python benchmarks/runtime/command_times.py offline --devices 20000
python benchmarks/runtime/command_times.py operator --devices 400000
python benchmarks/runtime/command_times.py overloads --devices 12000
python benchmarks/runtime/command_times.py up --devices 400000 --nodes 32

`run` uses real nodes on this machine. `offline` generates, imports and simulates. `operator`
provisions one node per device, which takes 45 kB of disk each, and starts none; `init` ends after
that step. `up` times a new fleet's first round, and verifies its history. `overloads` uses real
nodes with a horizon of one day.
"""

import argparse
import resource
import subprocess
import sys
import tempfile
import time
from contextlib import chdir
from pathlib import Path

import pyarrow.csv
import pyarrow.parquet

from meshfl.api import connect_fleet, open_fleet
from meshfl.checker.verify import verify_histories
from meshfl.launcher.local_fleet import LocalFleet
from meshfl.node.addresses import allocate_ports


def get_child_cpu_seconds() -> float:
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


def time_command(arguments: str) -> None:
    start_time, start_cpu_seconds = time.monotonic(), get_child_cpu_seconds()
    command = [sys.executable, "-m", "meshfl", *arguments.split()]
    result = subprocess.run(command, capture_output=True, text=True)
    if result.returncode:
        sys.exit(f"{arguments}: {result.stdout}{result.stderr}")
    cpu_seconds = get_child_cpu_seconds() - start_cpu_seconds
    seconds = time.monotonic() - start_time
    print(f"{seconds:7.1f} s {cpu_seconds:7.1f} s CPU  {arguments}", flush=True)


def wait_until_ready(nodes: LocalFleet) -> None:
    while not all(node.is_ready() for node in connect_fleet("state").nodes):
        time.sleep(1)
        nodes.poll_nodes()


def time_overloads(device_count: int, node_count: int) -> None:
    time_command(f"generate fleet --devices {device_count}")
    time_command(f"up fleet --state state --nodes {node_count} --horizon 96 --rounds 2")
    fleet = open_fleet("fleet")
    rows = "".join(f"{device_id},250\n" for device_id in fleet.device_ids)
    Path("ratings.csv").write_text("device_id,rating_kw\n" + rows)
    time_command("device rate --from ratings.csv --state state")
    with LocalFleet(fleet, Path("state"), ["--round-interval=900"]) as nodes:
        wait_until_ready(nodes)
        for options in ("", "", "--json --min-probability 0"):
            time_command(f"overloads --state state {options}")
        time_command("forecast --all --output all.parquet --state state")
        node = connect_fleet("state").nodes[0]
        for request in (node.get_fleet, node.list_accuracy, node.list_overloads):
            start_time = time.monotonic()
            request()
            print(f"{time.monotonic() - start_time:9.3f} s {request.__name__} of one node")


def time_run_commands(device_count: int, node_count: int) -> None:
    time_command(f"generate fleet --devices {device_count} --tag-samples")
    time_command(f"up fleet --state state --nodes {node_count} --rounds 2 --capture state/capture")
    with LocalFleet(open_fleet("fleet"), Path("state"), ["--round-interval=900"]) as nodes:
        wait_until_ready(nodes)
        for command in ("status", "forecast d0000007", "export --all --output models"):
            time_command(f"{command} --state state")
        for name in ("first.parquet", "second.csv"):
            time_command(f"forecast --all --output {name} --state state")
        for command in ("freeze", "set gossip_steps=0", "resume"):
            time_command(f"fleet {command} --state state")
        time_command("backup state/node-0/node.toml --output backup")
    time_command("collect state/node-0/node.toml --history state/node-0/history.jsonl -o 0.xz")
    time_command("verify state")
    time_command("report fleet state --html report.html")
    time_command("audit --state state")
    time_command("upgrade --state state")
    time_command("format state/node-0/node.toml --data-dir formatted")
    time_command("recover --state state")


def time_offline_commands(device_count: int) -> None:
    time_command(f"generate fleet --devices {device_count} --write-readings")
    time_command("import fleet/readings.parquet --output from-parquet")
    source = pyarrow.parquet.ParquetFile("fleet/readings.parquet")
    with pyarrow.csv.CSVWriter("export.csv", source.schema_arrow) as writer:
        # A tenth of the devices, since CSV takes 14 times the disk.
        for group in range(0, source.num_row_groups, 10):
            writer.write_table(source.read_row_group(group))
    time_command("import export.csv --output from-csv")
    for outputs in ("", "--report report.json", "--predictions predictions.parquet"):
        time_command(f"simulate fleet --rounds 2 {outputs}")


def format_address(number: int) -> str:
    """Return an address of the range that is reserved for documentation. None is ever dialed."""
    return f"[2001:db8::{number >> 16:x}:{number & 0xFFFF:x}]:7600"


def time_first_round(device_count: int, node_count: int) -> None:
    time_command(f"generate fleet --devices {device_count} --seed 139")
    time_command(f"up fleet --state state --nodes {node_count} --rounds 1 --churn 0.05")
    verdict = verify_histories(sorted(Path("state").glob("node-*/history.jsonl")))
    if not verdict.passed:
        sys.exit(verdict.format_text())


def time_init(device_count: int) -> None:
    time_command(f"generate fleet --devices {device_count}")
    Path("hosts").write_text("\n".join(map(format_address, range(device_count))))
    time_command("init fleet --state state --hosts @hosts --api-port 7700 --remote-api")


def time_changes(device_count: int) -> None:
    rows = ["device_id,neighbors,address"]
    for number in range(device_count // 100):
        neighbor_ids = " ".join(f"d{number + offset:07}" for offset in range(10))
        rows.append(f"new-{number},{neighbor_ids},{format_address(device_count + number)}")
    Path("new.csv").write_text("\n".join(rows))
    options = f"--state state --url http://127.0.0.1:{allocate_ports(1)[0]}"
    for command in (
        "device enroll --from new.csv --api-port 7700",
        "link add new-0 new-1",
        "device revoke --from new.csv",
        "device replace d0000007",
    ):
        time_command(f"{command} {options}")


def main() -> None:
    parser = argparse.ArgumentParser(usage=__doc__)
    parser.add_argument(
        "commands", choices=["run", "offline", "operator", "init", "up", "overloads"]
    )
    parser.add_argument("--devices", type=int, default=20_000)
    parser.add_argument("--nodes", type=int, default=3)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory, chdir(directory):
        if arguments.commands == "run":
            time_run_commands(arguments.devices, arguments.nodes)
        elif arguments.commands == "offline":
            time_offline_commands(arguments.devices)
        elif arguments.commands == "overloads":
            time_overloads(arguments.devices, arguments.nodes)
        elif arguments.commands == "up":
            time_first_round(arguments.devices, arguments.nodes)
        else:
            time_init(arguments.devices)
            if arguments.commands == "operator":
                time_changes(arguments.devices)


if __name__ == "__main__":
    main()
