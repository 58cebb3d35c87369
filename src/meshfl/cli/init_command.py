"""`meshfl init`."""

import shlex
from collections import Counter
from pathlib import Path
from typing import Annotated, Any

import typer

from meshfl.cli import options
from meshfl.node.config import NODE_LIST_FILE, OPERATOR_DIRECTORY, TransportName


@options.add_options(options.SETTING_OPTIONS)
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
    transport: Annotated[
        TransportName | None,
        typer.Option(help="Default: dtls if every node has one device, otherwise stream."),
    ] = None,
    installed: Annotated[
        Path | None,
        typer.Option(
            metavar="FILE",
            help="Table with the device_id of each device that is installed first. The fleet "
            "starts with those, and admits the others when they run. Default: all.",
        ),
    ] = None,
    **arguments: Any,
) -> None:
    """Place a fleet's devices on nodes, and write each node's directory."""
    from meshfl.admin.device_files import read_device_ids
    from meshfl.admin.sites import parse_hosts
    from meshfl.api import init_fleet
    from meshfl.client.status import format_names

    entries = init_fleet(
        fleet_directory,
        state,
        node_count=nodes,
        hosts=None if hosts is None else parse_hosts(hosts),
        api_port=api_port,
        remote_api=remote_api,
        transport=transport,
        installed_ids=read_device_ids(installed) if installed else None,
        **arguments,
    )
    device_count = sum(entry.device_count for entry in entries)
    print(f"Placed {device_count:,} devices on {len(entries):,} nodes.")
    sizes: Counter[str] = Counter()
    for entry in entries:
        sizes[entry.region] += entry.device_count
    if len(sizes) > 1:
        names = format_names([f"{name} ({size:,} devices)" for name, size in sizes.most_common()])
        print(f"Regions:      {names}; each trains its own models")
    print(f"Node list:    {state / NODE_LIST_FILE}")
    print(f"CA key:       {state / OPERATOR_DIRECTORY} (back it up; never copy it to a node)")
    print(f"Start a node: meshfl node {shlex.quote(entries[0].config)}")
    if remote_api and (local_count := sum(e.api_url.startswith("http:") for e in entries)):
        typer.echo(
            f"warning: --remote-api does not apply to the {local_count:,} nodes on loopback; "
            "their API is plain HTTP, and reads need no token",
            err=True,
        )
