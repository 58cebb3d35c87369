"""`meshfl dashboard`."""

import sys
from dataclasses import replace
from pathlib import Path
from typing import Annotated

import typer

from meshfl.cli import client_options as options
from meshfl.cli.shared_options import expand_options
from meshfl.client.node import DEFAULT_TIMEOUT_SECONDS
from meshfl.node.config import read_fleet_path, read_node_list


@expand_options
def run_dashboard(
    client_options: options.ClientOptions,
    fleet_directory: Annotated[
        Path | None,
        typer.Option("--fleet", help="Fleet directory, for positions. Default: that of --state."),
    ] = None,
    port: Annotated[
        int, typer.Option(min=0, max=65535, help="Port on 127.0.0.1; 0 selects a free one.")
    ] = 8750,
) -> None:
    """Serve a live, read-only view of a running fleet."""
    from meshfl.dashboard.devices import DeviceTable
    from meshfl.dashboard.inventory import Inventory
    from meshfl.dashboard.monitor import FleetMonitor
    from meshfl.dashboard.server import serve_dashboard
    from meshfl.readings.fleet import open_fleet

    state_directory, urls = client_options.state_directory, client_options.urls
    if fleet_directory is None and state_directory and not urls:
        fleet_directory = find_fleet_directory(state_directory)
    if fleet_directory is None:
        print("The map is a grid; pass --fleet DIR for device positions.", file=sys.stderr)
        devices = DeviceTable([], None)
    else:
        fleet = open_fleet(fleet_directory)
        devices = DeviceTable(fleet.device_ids, fleet.positions)
    # The page polls, so it shows a silent node at once instead of waiting for a busy one.
    timeout_seconds = client_options.timeout_seconds or DEFAULT_TIMEOUT_SECONDS
    client_options = replace(client_options, timeout_seconds=timeout_seconds)
    inventory = Inventory(client_options.create_client, state_directory, devices.device_ids)
    serve_dashboard(FleetMonitor(inventory, devices, has_all_nodes=not urls), port)


def find_fleet_directory(state_directory: Path) -> Path | None:
    config_path = Path(read_node_list(state_directory)[0].config)
    if not config_path.exists():
        return None
    fleet_directory = read_fleet_path(config_path)
    return fleet_directory if fleet_directory.is_dir() else None
