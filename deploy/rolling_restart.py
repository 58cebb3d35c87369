#!/usr/bin/env python3
"""Restart the nodes of a fleet in batches that keep the mesh connected and every quorum intact.

A node that a quorum or a route needs by itself is restarted alone, with a message.

Example: rolling_restart.py --state state -- ssh {host} sudo systemctl restart meshfl-node
"""

import argparse
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from threading import Event

from meshfl.admin.regional_changes import create_region_loop
from meshfl.admin.rolling_restart import RollingRestart
from meshfl.errors import MeshflError
from meshfl.node.addresses import parse_address
from meshfl.node.config import NodeEntry


def restart_node(entry: NodeEntry, command: list[str]) -> None:
    host = parse_address(entry.mesh_address).host
    arguments = [word.replace("{name}", entry.name).replace("{host}", host) for word in command]
    if exit_code := subprocess.run(arguments).returncode:
        raise MeshflError(f"the restart command of {entry.name} exited with code {exit_code}")


def restart_nodes(entries: list[NodeEntry], command: list[str], concurrency: int) -> None:
    """After a failure, no further command starts."""
    is_aborted = Event()

    def restart_unless_aborted(entry: NodeEntry) -> None:
        try:
            if not is_aborted.is_set():
                restart_node(entry, command)
        except Exception:
            is_aborted.set()
            raise

    with ThreadPoolExecutor(concurrency) as executor:
        list(executor.map(restart_unless_aborted, entries))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--state", type=Path, required=True, help="state directory")
    parser.add_argument(
        "--skip", action="append", default=[], metavar="NAME", help="node to ignore; repeatable"
    )
    parser.add_argument(
        "--timeout", type=float, default=3600, help="seconds to wait after each batch"
    )
    parser.add_argument("--region", metavar="NAME", help="default: all, one after the other")
    parser.add_argument("--concurrency", type=int, default=256, help="commands to run at once")
    parser.add_argument(
        "command",
        nargs="+",
        help="restarts node {name} on {host}; must return only after the old process has exited",
    )
    arguments = parser.parse_args()
    try:
        concurrency = max(arguments.concurrency, 1)
        restart_batch = partial(restart_nodes, command=arguments.command, concurrency=concurrency)
        for name in create_region_loop(arguments.state, arguments.region).names:
            restart = RollingRestart(arguments.state, arguments.skip, arguments.timeout, name)
            restart.restart_fleet(
                restart_batch, partial(print, *[f"{name}:"] * bool(name), flush=True)
            )
    except (MeshflError, OSError) as error:
        sys.exit(f"error: {error}")


if __name__ == "__main__":
    main()
