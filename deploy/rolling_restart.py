#!/usr/bin/env python3
"""Restart the nodes of a fleet one at a time, each only while all others are ready.

Example: rolling_restart.py --state state -- ssh {host} sudo systemctl restart meshfl-node
"""

import argparse
import subprocess
import sys
import time
from pathlib import Path

from meshfl.admin.discovery import connect_fleet
from meshfl.client.fleet import FleetClient
from meshfl.client.node import NodeError
from meshfl.errors import MeshflError
from meshfl.node.addresses import parse_address
from meshfl.node.config import NodeEntry, read_node_list

POLL_INTERVAL_SECONDS = 0.5


def wait_until_ready(client: FleetClient, timeout_seconds: float) -> None:
    """Return once each node has answered GET /readyz with success."""
    deadline = time.monotonic() + timeout_seconds
    while True:
        results = client.query_nodes(lambda node: node.send_request("GET", "/readyz"))
        errors = {node: result for node, result in results if isinstance(result, NodeError)}
        if not errors:
            return
        if time.monotonic() >= deadline:
            causes = "; ".join(f"{node.name}: {error.cause}" for node, error in errors.items())
            raise MeshflError(
                f"not ready after {timeout_seconds:g} s: {causes}. Repair or --skip these nodes"
            )
        client = FleetClient(list(errors))
        time.sleep(POLL_INTERVAL_SECONDS)


def restart_node(entry: NodeEntry, command: list[str]) -> None:
    host = parse_address(entry.mesh_address).host
    arguments = [word.replace("{name}", entry.name).replace("{host}", host) for word in command]
    if exit_code := subprocess.run(arguments).returncode:
        raise MeshflError(f"the restart command of {entry.name} exited with code {exit_code}")


def restart_fleet(
    state_directory: Path, command: list[str], skipped_names: list[str], timeout_seconds: float
) -> None:
    entries = {entry.name: entry for entry in read_node_list(state_directory)}
    if unknown_names := set(skipped_names) - entries.keys():
        raise MeshflError(f"--skip names unknown nodes: {', '.join(sorted(unknown_names))}")
    nodes = connect_fleet(state_directory).nodes
    client = FleetClient([node for node in nodes if node.name not in skipped_names])
    print(f"Waiting until {len(client.nodes)} nodes are ready", flush=True)
    wait_until_ready(client, timeout_seconds)
    for number, node in enumerate(client.nodes, 1):
        print(f"Restarting {node.name} ({number} of {len(client.nodes)})", flush=True)
        restart_node(entries[node.name], command)
        wait_until_ready(client, timeout_seconds)
    print(f"Restarted {len(client.nodes)} nodes")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--state", type=Path, required=True, help="state directory")
    parser.add_argument(
        "--skip", action="append", default=[], metavar="NAME", help="node to ignore; repeatable"
    )
    parser.add_argument(
        "--timeout", type=float, default=3600, help="seconds to wait after each restart"
    )
    parser.add_argument(
        "command",
        nargs="+",
        help="restarts node {name} on {host}; must return only after the old process has exited",
    )
    arguments = parser.parse_args()
    try:
        restart_fleet(arguments.state, arguments.command, arguments.skip, arguments.timeout)
    except (MeshflError, OSError) as error:
        sys.exit(f"error: {error}")


if __name__ == "__main__":
    main()
