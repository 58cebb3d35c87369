"""`meshfl init`."""

import secrets
import shlex
import sys
from pathlib import Path
from typing import Annotated

import typer

from meshfl.cli import options
from meshfl.errors import InputError


def run_init(
    fleet_directory: options.FleetArgument,
    state: Annotated[Path, typer.Option(metavar="DIR", help="State directory to create.")],
    nodes: Annotated[
        int | None, typer.Option(min=1, metavar="N", help="Number of nodes on this machine.")
    ] = None,
    hosts: Annotated[
        str | None,
        typer.Option(metavar="HOST:PORT,...|@FILE", help="The mesh address of each node."),
    ] = None,
    api_port: Annotated[
        int | None,
        typer.Option(
            min=1,
            max=65535,
            metavar="PORT",
            help="API port of the first node on each host; further nodes count up from it. "
            "Default: ports that are free on this machine.",
        ),
    ] = None,
    remote_api: Annotated[
        bool,
        typer.Option(
            "--remote-api",
            help="With --hosts: serve the API on all interfaces, with TLS and a token.",
        ),
    ] = False,
    round_interval: options.RoundIntervalOption = None,
    train_fraction: options.TrainFractionOption = None,
    horizon: options.HorizonOption = None,
    model: options.ModelOption = None,
    seed: options.SeedOption = 0,
    assignments: options.SetOption = None,
) -> None:
    """Place a fleet's devices on nodes, and write each node's directory."""
    from rich.console import Console
    from rich.progress import Progress

    from meshfl.admin.provisioning import provision_fleet
    from meshfl.admin.sites import parse_hosts
    from meshfl.launcher.topology_check import check_topology
    from meshfl.learning.registry import load_model
    from meshfl.node.config import NODE_LIST_FILE, OPERATOR_DIRECTORY
    from meshfl.readings.fleet import open_fleet

    console = Console(stderr=True)
    with Progress(console=console, transient=True, disable=not console.is_terminal) as progress:
        task = progress.add_task("Provisioning nodes", total=None)
        fleet = open_fleet(fleet_directory)
        given = options.SettingsOptions(round_interval, train_fraction, horizon, model, assignments)
        fleet_id = secrets.token_hex(8)
        settings = given.build_settings(fleet_id, fleet.step_seconds, fleet.time_zone, seed=seed)
        load_model(settings)
        entries = provision_fleet(
            fleet,
            settings,
            state,
            node_count=nodes,
            hosts=None if hosts is None else parse_hosts(hosts),
            api_port=api_port,
            remote_api=remote_api,
            report_progress=lambda done, total: progress.update(task, completed=done, total=total),
        )
    try:
        check_topology(fleet)
    except InputError as error:
        # Devices can be enrolled later, and nodes forecast without a quorum.
        print(f"warning: {error}", file=sys.stderr)
    print(f"Placed {len(fleet.device_ids):,} devices on {len(entries):,} nodes.")
    print(f"Node list:    {state / NODE_LIST_FILE}")
    print(f"CA key:       {state / OPERATOR_DIRECTORY} (back it up; never copy it to a node)")
    print(f"Start a node: meshfl node {shlex.quote(entries[0].config)}")
