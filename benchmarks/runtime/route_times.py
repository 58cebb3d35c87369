"""Times every GET route, the Python clients and the dashboard's routes on a running fleet.

python benchmarks/runtime/route_times.py STATE
"""

import argparse
import subprocess
import sys
from functools import partial
from pathlib import Path
from urllib.parse import quote

sys.path.insert(0, str(Path(__file__).parents[2]))

from benchmarks.runtime.command_timer import time_call
from meshfl.api import DeviceReading, NodeClient, Reading, connect_fleet
from meshfl.client.openapi import OPERATIONS

TIMEOUT_SECONDS = 300
# Routes with a second, more costly form.
EXTRA_PATHS = "/v1/summary?devices=true", "/v1/versions?newest_only=true", "/openapi.json"
DASHBOARD_PATHS = "/", "/api/snapshot", "/api/positions", "/api/columns", "/api/rows/0"


def time_routes(node: NodeClient) -> None:
    device_id, saved = node.list_devices()[0].device_id, node.list_versions(limit=1)[0]
    values = {"id": quote(device_id, ""), "cluster_id": saved.cluster_id}
    values |= {"version": saved.version, "model_hash": saved.model_hash}
    paths = [operation.path for operation in OPERATIONS if operation.request is None]
    for path in dict.fromkeys([*paths, *EXTRA_PATHS]):
        time_call(f"GET {path}", partial(node.send_request, "GET", path.format(**values)))
    forecasts = time_call("NodeClient.list_forecasts", node.list_forecasts)
    readings = [DeviceReading(f.device_id, f.timestamps[0], f.load_kw[0]) for f in forecasts]
    time_call(f"POST /v1/readings, {len(readings):,}", partial(node.post_node_readings, readings))
    first = readings[0]
    reading = Reading(first.timestamp, first.load_kw)
    time_call(
        "POST /v1/devices/{id}/readings", partial(node.post_readings, first.device_id, [reading])
    )


def time_fleet_client(state: str) -> None:
    connect = partial(connect_fleet, state, timeout_seconds=TIMEOUT_SECONDS)
    client = time_call("connect_fleet", connect)
    for name in ("get_status", "get_fleet", "list_absent_devices", "list_overloads"):
        time_call(f"FleetClient.{name}", getattr(client, name))
    saved = time_call("FleetClient.list_versions", client.list_versions)[-1]
    time_call("FleetClient.get_model", partial(client.get_model, saved.model_hash))
    device_id = client.nodes[-1].list_devices()[-1].device_id
    for name in ("find_node", "get_device", "get_forecast"):
        time_call(f"FleetClient.{name}", partial(getattr(client, name), device_id))
    gateway = connect(urls=[client.nodes[0].url])
    time_call("FleetClient.get_device, through the mesh", partial(gateway.get_device, device_id))
    time_call("FleetClient.get_status, through one gateway", gateway.get_status)


def time_dashboard(state: str) -> None:
    command = [sys.executable, "-m", "meshfl", "dashboard", "--state", state, "--port", "0"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            url = process.stdout.readline().split()[-1]
            client = NodeClient(url, timeout_seconds=TIMEOUT_SECONDS)
            for path in DASHBOARD_PATHS:
                time_call(f"dashboard {path}", partial(client.send_request, "GET", path))
        finally:
            process.terminate()


def time_requests(state: str) -> None:
    time_routes(connect_fleet(state, timeout_seconds=TIMEOUT_SECONDS).nodes[0])
    time_fleet_client(state)
    time_dashboard(state)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(usage=__doc__)
    parser.add_argument("state")
    time_requests(parser.parse_args().state)
