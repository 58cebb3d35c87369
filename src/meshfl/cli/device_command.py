"""`meshfl device`."""

import shlex
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

if TYPE_CHECKING:
    from meshfl.admin.registry import OperatorState

app = typer.Typer(no_args_is_help=True, help="Change the provisioned devices of a running fleet.")

DeviceArgument = Annotated[str, typer.Argument(metavar="DEVICE_ID")]
StateOption = Annotated[
    Path, typer.Option("--state", metavar="DIR", help="State directory with the operator's keys.")
]
UrlOption = Annotated[
    list[str] | None,
    typer.Option(
        "--url", metavar="URL", help="API of a running node. Default: those in nodes.json."
    ),
]
AddressOption = Annotated[
    str | None, typer.Option("--address", metavar="HOST:PORT", help="The new node's mesh address.")
]
ApiPortOption = Annotated[
    int | None,
    typer.Option("--api-port", min=1, max=65535, metavar="PORT", help="The new node's API port."),
]


@app.command("enroll")
def run_enroll(
    device_id: DeviceArgument,
    state: StateOption,
    neighbors: Annotated[
        list[str],
        typer.Option(metavar="ID,...", help="Devices in radio range. May be repeated."),
    ],
    node: Annotated[
        str | None,
        typer.Option(metavar="NAME", help="Existing node to host it. Default: a new node."),
    ] = None,
    address: AddressOption = None,
    api_port: ApiPortOption = None,
    urls: UrlOption = None,
) -> None:
    """Add a device. Its neighbors need no new configuration."""
    from meshfl.admin.life_cycle import enroll_device

    with _change_fleet(state, urls) as operator:
        neighbor_ids = [
            part
            for value in neighbors
            for part in ([value] if value in operator.registry.device_ids else value.split(","))
        ]
        entry = enroll_device(
            operator, device_id, neighbor_ids, node_name=node, address=address, api_port=api_port
        )
        print(f"Enrolled {device_id} on {entry.name} ({entry.api_url}).")
        if node is None:
            print(f"Start it with: meshfl node {shlex.quote(entry.config)}")


@app.command("replace")
def run_replace(
    device_id: DeviceArgument,
    state: StateOption,
    whole_node: Annotated[
        bool, typer.Option("--whole-node", help="Replace its node even if that has other devices.")
    ] = False,
    address: AddressOption = None,
    api_port: ApiPortOption = None,
    urls: UrlOption = None,
) -> None:
    """Give a device's identifier to new hardware, and revoke the old hardware's certificate.

    A device that shares its node with others restarts there with empty protocol state instead.
    """
    from meshfl.admin.life_cycle import replace_device

    with _change_fleet(state, urls) as operator:
        entry = replace_device(
            operator, device_id, whole_node=whole_node, address=address, api_port=api_port
        )
        if entry is None:
            print(f"{device_id} rejoins from its present node with empty protocol state.")
        else:
            print(f"Replaced {entry.name}, and revoked its earlier certificates.")
            print(f"Start it with: meshfl node {shlex.quote(entry.config)}")


@app.command("revoke")
def run_revoke(device_id: DeviceArgument, state: StateOption, urls: UrlOption = None) -> None:
    """Exclude a device for good. A node's certificate is revoked with its last device."""
    from meshfl.admin.life_cycle import revoke_device

    with _change_fleet(state, urls) as operator:
        entry = revoke_device(operator, device_id)
        print(f"Revoked {device_id}; {entry.name} has {entry.device_count} devices left.")


@app.command("publish")
def run_publish(state: StateOption, urls: UrlOption = None) -> None:
    """Send the signed changes to running nodes again. Exits 1 if none is reached."""
    from meshfl.admin.registry import open_operator_state

    with open_operator_state(state) as operator:
        raise typer.Exit(0 if _publish_changes(operator, urls) else 1)


@app.command("renew")
def run_renew(
    state: StateOption,
    nodes: Annotated[
        list[str] | None,
        typer.Option("--node", metavar="NAME", help="May be repeated. Default: all nodes."),
    ] = None,
    days: Annotated[
        int | None, typer.Option(min=1, max=10_000, help="Validity from now. Default: 5 years.")
    ] = None,
) -> None:
    """Write new certificates for the nodes' present keys."""
    from meshfl.admin.authority import DEFAULT_VALIDITY_DAYS
    from meshfl.admin.life_cycle import renew_certificates
    from meshfl.admin.registry import open_operator_state

    with open_operator_state(state) as operator:
        print(*renew_certificates(operator, nodes or (), days or DEFAULT_VALIDITY_DAYS), sep="\n")
    print("Copy each file into its node's directory. A running node loads it within seconds.")


@contextmanager
def _change_fleet(state: Path, urls: list[str] | None) -> Iterator["OperatorState"]:
    from meshfl.admin.registry import open_operator_state

    with open_operator_state(state) as operator:
        yield operator
    _publish_changes(operator, urls)


def _publish_changes(operator: "OperatorState", urls: list[str] | None) -> bool:
    from meshfl.admin.publishing import publish_changes

    reached_urls = publish_changes(operator, urls or ())
    if reached_urls:
        print(f"Published to {len(reached_urls)} nodes, which pass it on through the mesh.")
    else:
        state = shlex.quote(str(operator.state_directory))
        typer.echo(
            "warning: no running node was reached, so the fleet does not know the change yet; "
            f"run: meshfl device publish --state {state} [--url URL]",
            err=True,
        )
    return bool(reached_urls)
