"""`meshfl dashboard`."""

import sys
from functools import partial
from pathlib import Path
from typing import Annotated

import typer

from meshfl.cli import client_options as options
from meshfl.client.node import DEFAULT_TIMEOUT_SECONDS
from meshfl.node.config import read_fleet_path, read_node_list


def run_dashboard(
    state_directory: options.StateOption = None,
    urls: options.UrlOption = None,
    fleet_directory: Annotated[
        Path | None,
        typer.Option("--fleet", help="Fleet directory, for positions. Default: that of --state."),
    ] = None,
    port: Annotated[
        int, typer.Option(min=0, max=65535, help="Port on 127.0.0.1; 0 selects a free one.")
    ] = 8750,
    token: options.TokenOption = None,
    token_file: options.TokenFileOption = None,
    ca_file: options.CaFileOption = None,
    timeout: options.TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
) -> None:
    """Serve a live, read-only view of a running fleet."""
    from meshfl.dashboard.devices import DeviceTable
    from meshfl.dashboard.inventory import Inventory
    from meshfl.dashboard.monitor import FleetMonitor
    from meshfl.dashboard.server import serve_dashboard
    from meshfl.readings.fleet import open_fleet

    create_client = partial(
        options.create_client, state_directory, urls, token, token_file, ca_file, timeout
    )
    if fleet_directory is None and state_directory and not urls:
        fleet_directory = find_fleet_directory(state_directory)
    if fleet_directory is None:
        print("The map is a grid; pass --fleet DIR for device positions.", file=sys.stderr)
        devices = DeviceTable([], None)
    else:
        fleet = open_fleet(fleet_directory)
        devices = DeviceTable(fleet.device_ids, fleet.positions)
    inventory = Inventory(create_client, state_directory, devices.device_ids)
    serve_dashboard(FleetMonitor(inventory, devices, has_all_nodes=not urls), port)


def find_fleet_directory(state_directory: Path) -> Path | None:
    config_path = Path(read_node_list(state_directory)[0].config)
    if not config_path.exists():
        return None
    fleet_directory = read_fleet_path(config_path)
    return fleet_directory if fleet_directory.is_dir() else None
