"""Writes release-VERSION.tar.xz. Run it with the Python of an installation of that release:

    python tests/compatibility/write_fixture.py tests/compatibility/release-0.2.0.tar.xz

The archive holds a fleet directory, a state directory and expected.json. Three nodes trained, took
posted readings, an enrollment and a revocation. Then two were stopped, and node-2 was killed, so
that its stores have a write-ahead log. The private keys protect nothing.

From 0.2.0 on, it also holds an early backup of node-0, and the fleet took a batch of enrollments,
a new setting, a freeze and a rollback, and was resumed.

From 0.3.0 on, that backup is marked, the epochs have a member table, and the fleet took two
replacements: of one device on a shared node, and of all of node-1, whose old directory remains.
"""

import json
import math
import os
import subprocess
import sys
import tarfile
import tempfile
import time
from contextlib import suppress
from datetime import UTC, datetime
from importlib.metadata import version
from pathlib import Path

import msgspec

from meshfl.client.node import NodeClient, NodeError
from meshfl.client.schema import Reading

IS_FIRST_RELEASE = version("meshfl") == "0.1.0"
HAS_REPLACEMENTS = version("meshfl") not in ("0.1.0", "0.2.0")
# Runs the command line with certificates that are valid for 7,000 years.
COMMAND_SCRIPT = f"""
import runpy
from meshfl.{"runtime" if IS_FIRST_RELEASE else "admin"} import authority
start = authority._start_certificate
authority._start_certificate = lambda name, key, _, **rest: start(name, key, 7000 * 365, **rest)
runpy.run_module("meshfl", run_name="__main__")
"""
# The step after the generated history: 2025-04-14T00:00:00Z.
FIRST_TIMESTAMP = 1_744_588_800


def run_command(arguments):
    subprocess.run([sys.executable, "-c", COMMAND_SCRIPT, *arguments.split()], check=True)


def wait_for_round(clients, round_number):
    while True:
        time.sleep(0.1)
        with suppress(NodeError):
            servings = [device.serving for client in clients for device in client.list_devices()]
            if all(serving and serving.round >= round_number for serving in servings):
                return


def build_requests(offsets_by_request):
    return [
        [
            (FIRST_TIMESTAMP + offset, round(20 + 9 * math.sin(offset / 13751), 3))
            for offset in offsets
        ]
        for offsets in offsets_by_request
    ]


def post_readings(clients):
    """Return the posted (Unix seconds, load) pairs by device_id."""
    single_posts = build_requests([900 * step] for step in range(40))
    # Finer than the step, with fractions of a second, overlapping, and one inside the history.
    fine_posts = build_requests(
        [[7.25 * i for i in range(300)], [7.25 * i for i in range(250, 400)], [-86_400]]
    )
    backfill = build_requests([range(0, 3 * 86_400, 900)])
    posted = {}
    for client in clients:
        device_ids = [device.device_id for device in client.list_devices()]
        requests_by_device = {device_ids[0]: single_posts, device_ids[1]: fine_posts}
        for device_id in sorted({"enrolled", "batched"}.intersection(device_ids)):
            requests_by_device[device_id] = backfill
        for device_id, requests in requests_by_device.items():
            for pairs in requests:
                readings = [Reading(datetime.fromtimestamp(t, UTC), load) for t, load in pairs]
                client.post_readings(device_id, readings)
            posted[device_id] = sorted({pair for pairs in requests for pair in pairs})
    return posted


def change_fleet(client):
    run_command("backup state/node-0/node.toml --output backup")
    Path("batch.csv").write_text("device_id,neighbors,node\nbatched,d0000000 d0000005,node-0\n")
    cluster = client.get_fleet().clusters[0]
    for arguments in (
        "device enroll --from batch.csv",
        "fleet set gossip_steps=2",
        "fleet freeze",
        f"fleet rollback --cluster {cluster.cluster_id} --version {cluster.version}",
        "fleet resume",
    ):
        run_command(f"{arguments} --state state")


def start_node(node_index):
    entry = json.loads(Path("state/nodes.json").read_text())[node_index]
    arguments = [entry["config"], "--history", f"{entry['name']}.jsonl"]
    return subprocess.Popen([sys.executable, "-m", "meshfl", "node", *arguments])


def replace_devices(clients, processes):
    run_command(f"device replace {clients[2].list_devices()[0].device_id} --state state")
    wait_for_round(clients, clients[0].get_fleet().clusters[0].round + 3)
    device_id = clients[1].list_devices()[0].device_id
    run_command(f"device replace {device_id} --state state --whole-node")
    processes[1].wait()
    processes[1] = start_node(1)
    wait_for_round(clients, clients[0].get_fleet().clusters[0].round + 3)


def run_fleet():
    """Return the content of expected.json."""
    run_command("generate fleet --devices 12 --days 7 --scenario uniform")
    run_command("init fleet --state state --nodes 3 --round-interval 1")
    entries = json.loads(Path("state/nodes.json").read_text())
    clients = [NodeClient(entry["api_url"], name=entry["name"]) for entry in entries]
    processes = [start_node(node_index) for node_index in range(len(entries))]
    try:
        wait_for_round(clients, 3)
        if not IS_FIRST_RELEASE:
            change_fleet(clients[0])
        if HAS_REPLACEMENTS:
            replace_devices(clients, processes)
        neighbors = "d0000000,d0000001,d0000002"
        run_command(f"device enroll enrolled --state state --node node-1 --neighbors {neighbors}")
        run_command("device revoke d0000011 --state state")
        readings = post_readings(clients)
        wait_for_round(clients, clients[0].get_fleet().clusters[0].round + 3)
        versions = {client.name: client.list_versions() for client in clients}
        devices = {c.name: [device.device_id for device in c.list_devices()] for c in clients}
        processes[2].kill()
    finally:
        for process in processes:
            process.terminate()
            process.wait()
    return {"devices": devices, "readings": readings, "versions": versions}


def make_paths_relative():
    def convert_text(text):
        return text.replace(f"{Path.cwd()}/fleet", "../../fleet").replace(f"{Path.cwd()}/", "")

    def convert_value(value):
        if isinstance(value, dict):
            return {key: convert_value(item) for key, item in value.items()}
        if isinstance(value, list):
            return list(map(convert_value, value))
        return convert_text(value) if isinstance(value, str) else value

    for path in (Path("state/nodes.json"), *Path("state").glob("*/node.toml")):
        path.write_text(convert_text(path.read_text()))
    registry_path = Path("state/operator/registry.msgpack")
    registry = msgspec.msgpack.decode(registry_path.read_bytes())
    registry_path.write_bytes(msgspec.msgpack.encode(convert_value(registry)))


def remove_owner(member):
    return member.replace(uid=0, gid=0, uname="", gname="", deep=False)


def main():
    output_path = Path(sys.argv[1]).absolute()
    with tempfile.TemporaryDirectory() as directory:
        os.chdir(directory)
        Path("expected.json").write_bytes(msgspec.json.encode(run_fleet()))
        make_paths_relative()
        with tarfile.open(output_path, "w:xz") as archive:
            for name in sorted(os.listdir()):
                archive.add(name, filter=remove_owner)


if __name__ == "__main__":
    main()
