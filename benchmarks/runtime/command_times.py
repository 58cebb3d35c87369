"""Times the commands at a given size, to find those that grow faster than their input.

python benchmarks/runtime/command_times.py run --devices 20000 [--region-size N] [--rounds N]
python benchmarks/runtime/command_times.py offline --devices 20000
python benchmarks/runtime/command_times.py operator --devices 400000 --nodes 1000
python benchmarks/runtime/command_times.py up --devices 400000 --nodes 32

`run` uses real nodes on this machine, and includes route_times.py; many `--rounds` give it a long
history. `offline` generates, imports and simulates. `operator` provisions nodes, of 45 kB of disk
each, and starts none; `init` ends after that step. `up` times a new fleet's first round, and
verifies its history. The results are in journal/command-times.md.
"""

import argparse
import sys
import tempfile
import time
from contextlib import chdir, nullcontext
from datetime import UTC, datetime, timedelta
from pathlib import Path

import pyarrow.csv
import pyarrow.parquet

sys.path.insert(0, str(Path(__file__).parents[2]))

from benchmarks.runtime.command_timer import CommandTimer
from benchmarks.runtime.route_times import time_requests
from meshfl.api import connect_fleet, open_fleet
from meshfl.launcher.local_fleet import LocalFleet
from meshfl.node.addresses import allocate_ports


def wait_until_ready(nodes: LocalFleet) -> None:
    while not all(node.is_ready() for node in connect_fleet("state").nodes):
        time.sleep(0.2)
        nodes.poll_nodes()


def write_ratings() -> None:
    rows = "".join(f"{device_id},250\n" for device_id in open_fleet("fleet").device_ids)
    Path("ratings.csv").write_text("device_id,rating_kw\n" + rows)


def write_weather() -> None:
    """Write 28 daily issues of 60 hours, for the devices without a zone."""
    now = datetime.now(UTC).replace(minute=0, second=0, microsecond=0)
    rows = [
        f"{(issue_time := now - timedelta(days=day)).isoformat()},"
        f"{(issue_time + timedelta(hours=hour)).isoformat()},{hour % 24}\n"
        for day in range(28)
        for hour in range(60)
    ]
    Path("weather.csv").write_text("issue_time,timestamp,temperature_c\n" + "".join(rows))


def format_address(number: int) -> str:
    """Return an address of the range that is reserved for documentation. None is ever dialed."""
    return f"[2001:db8::{number >> 16:x}:{number & 0xFFFF:x}]:7600"


class Benchmark:
    def __init__(self, arguments: argparse.Namespace) -> None:
        self.timer = CommandTimer(arguments.profiles and arguments.profiles.resolve())
        self._time_command = self.timer.time_command
        self._device_count, self._node_count = arguments.devices, arguments.nodes
        self._round_count = arguments.rounds
        self._generate = f"generate fleet --devices {arguments.devices} --seed {arguments.seed}"
        self._has_regions = bool(arguments.region_size)
        self._settings = " ".join(f"--set {value}" for value in arguments.set)
        self._settings += f" --region-size {arguments.region_size}" * self._has_regions

    def _time_commands(self, *commands: str, options: str = "--state state") -> None:
        for command in commands:
            self._time_command(f"{command} {options}".strip())

    def time_run(self) -> None:
        self._time_commands("--version", "--help", f"{self._generate} --tag-samples", options="")
        options = f"--nodes {self._node_count} --rounds {self._round_count} {self._settings}"
        write_ratings()
        write_weather()
        self._time_commands(
            f"up fleet {options} --train-fraction 0.8 --capture state/capture",
            "device rate --from ratings.csv",
        )
        with LocalFleet(open_fleet("fleet"), Path("state"), ["--round-interval=900"]) as nodes:
            wait_until_ready(nodes)
            self._time_queries()
            time_requests("state")
            self._time_live_changes()
        self._time_commands(
            "collect state/node-0/node.toml --history state/node-0/history.jsonl -o 0.xz",
            "export --data-dir state/node-0/data --all --output stored-models",
            "verify state",
            "report fleet state",
            "report fleet state --html report.html",
            "format state/node-0/node.toml --data-dir formatted",
            options="",
        )
        self._time_commands("audit", "upgrade", "recover" + " --region r1" * self._has_regions)

    def _time_queries(self) -> None:
        self._time_commands(
            "status",
            "forecast d0000007",
            "forecast --all --output first.parquet",
            "forecast --all --output second.csv",
            "overloads",
            "overloads --json --min-probability 0",
            "device list --absent",
            "device show d0000007",
            "export",
            "export --output newest-models",
            "export --all --output models",
        )
        self._time_command("backup state/node-0/node.toml --output backup")

    def _time_live_changes(self) -> None:
        client = connect_fleet("state")
        cluster = client.get_fleet().clusters[0]
        first_id, second_id, *_ = (device.device_id for device in client.nodes[0].list_devices())
        self._time_commands(
            "fleet freeze",
            f"fleet rollback --cluster {cluster.cluster_id} --version {cluster.version}",
            "fleet set gossip_steps=0",
            "fleet resume",
            "fleet weather weather.csv",
            f"device enroll new-0 --neighbors {first_id} --node node-0",
            f"link add new-0 {second_id}",
            f"link remove new-0 {second_id}",
            "device revoke new-0",
            "device replace d0000007",
            "device publish",
            "device renew",
            "ca rotate",
        )

    def time_offline(self) -> None:
        self._time_command(f"{self._generate} --write-readings")
        self._time_command("import fleet/readings.parquet --output from-parquet")
        source = pyarrow.parquet.ParquetFile("fleet/readings.parquet")
        with pyarrow.csv.CSVWriter("export.csv", source.schema_arrow) as writer:
            # A tenth of the devices, since CSV takes 14 times the disk.
            for group in range(0, source.num_row_groups, 10):
                writer.write_table(source.read_row_group(group))
        self._time_command("import export.csv --output from-csv")
        for outputs in ("", "--report report.json", "--predictions predictions.parquet"):
            self._time_command(f"simulate fleet --rounds 2 {self._settings} {outputs}")

    def time_up(self) -> None:
        self._time_command(self._generate)
        self._time_commands(
            f"up fleet --nodes {self._node_count} --rounds 1 --churn 0.05 {self._settings}"
        )
        self._time_command("verify state")

    def time_init(self) -> None:
        self._time_command(self._generate)
        Path("hosts").write_text("\n".join(map(format_address, range(self._node_count))))
        self._time_commands(
            f"init fleet --hosts @hosts --api-port 7700 --remote-api {self._settings}"
        )

    def time_operator(self) -> None:
        self.time_init()
        rows = ["device_id,neighbors,address"]
        for number in range(max(2, self._device_count // 100)):
            neighbor_ids = " ".join(f"d{number + offset:07}" for offset in range(8))
            rows.append(f"new-{number},{neighbor_ids},{format_address(self._node_count + number)}")
        Path("new.csv").write_text("\n".join(rows))
        write_ratings()
        self._time_commands("device rate --from ratings.csv", "upgrade")
        self._time_commands(
            "device enroll --from new.csv --api-port 7700",
            "link add new-0 new-1",
            "device revoke --from new.csv",
            "device replace d0000007",
            "device renew --node node-1",
            "device renew",
            options=f"--state state --url http://127.0.0.1:{allocate_ports(1)[0]}",
        )


def main() -> None:
    parser = argparse.ArgumentParser(usage=__doc__)
    parser.add_argument("commands", choices=["run", "offline", "operator", "init", "up"])
    parser.add_argument("--devices", type=int, default=20_000)
    parser.add_argument("--nodes", type=int, help="default: 3, or one per device if none starts")
    parser.add_argument("--region-size", type=int)
    parser.add_argument("--rounds", type=int, default=2, help="of `run`, before the queries")
    parser.add_argument("--set", action="append", default=[], metavar="NAME=VALUE")
    parser.add_argument("--seed", type=int, default=139)
    parser.add_argument("--directory", type=Path, help="keep the files in this empty directory")
    parser.add_argument("--profiles", type=Path, help="write cProfile files to this directory")
    arguments = parser.parse_args()
    if arguments.nodes is None:
        arguments.nodes = arguments.devices if arguments.commands in ("init", "operator") else 3
    benchmark = Benchmark(arguments)
    context = (
        nullcontext(arguments.directory) if arguments.directory else tempfile.TemporaryDirectory()
    )
    with context as directory, chdir(directory):
        getattr(benchmark, f"time_{arguments.commands}")()
    sys.exit(int(benchmark.timer.failure_count > 0))


if __name__ == "__main__":
    main()
