"""Options and steps shared by the commands that use the operator's keys."""

import shlex
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

if TYPE_CHECKING:
    from meshfl.admin.publishing import FleetChange
    from meshfl.admin.regional_changes import RegionalChanges

StateOption = Annotated[
    Path, typer.Option("--state", metavar="DIR", help="State directory with the operator's keys.")
]
UrlOption = Annotated[
    list[str] | None,
    typer.Option(
        "--url", metavar="URL", help="API of a running node. Default: those in nodes.json."
    ),
]
WaitOption = Annotated[
    float,
    typer.Option(
        "--wait", min=0, metavar="SECONDS", help="How long to wait for the change's epoch."
    ),
]
RevokeMissingOption = Annotated[
    bool,
    typer.Option(
        "--revoke-missing",
        help="Revoke the nodes that another copy has enrolled, and whose details cannot be found.",
    ),
]
ForceOption = Annotated[
    bool, typer.Option("--force", help="Proceed even if devices lose their route to the mesh.")
]


@contextmanager
def change_fleet(state: Path, urls: list[str] | None) -> Iterator["RegionalChanges"]:
    """Report each region in which the caller has signed a change."""
    from meshfl.admin.regional_changes import open_regional_changes

    with open_regional_changes(state, urls or ()) as changes:
        yield changes
    for change in changes.list_signed():
        report_change(change)


def format_region_label(change: "FleetChange") -> str:
    name = change.state.registry.region.name
    return name and f"region {name!r}: "


def report_change(change: "FleetChange") -> None:
    report_publication(change)
    for gateway in change.gateways:
        if gateway.head.conflict:
            typer.echo(f"warning: {gateway.client.url}: {gateway.head.conflict}", err=True)


def report_publication(change: "FleetChange") -> None:
    reached_urls, label = change.published_urls, format_region_label(change)
    if reached_urls:
        print(f"{label}Published to {len(reached_urls)} nodes, which pass it on through the mesh.")
    else:
        state = shlex.quote(str(change.state.state_directory))
        problem = (
            "the change may take effect, but no node confirmed that it is stored"
            if change.gateways
            else "no running node was reached, so the fleet does not know the change yet"
        )
        typer.echo(
            f"warning: {label}{problem}; run: meshfl device publish --state {state} [--url URL]",
            err=True,
        )
