"""Options and steps shared by the commands that use the operator's keys."""

from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from meshfl.cli.exit_codes import EXIT_ERROR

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
    """Report each region that must get a change, and exit with 2 if that has failed in any.

    The caller prints its result only after `commit`.
    """
    from meshfl.admin.regional_changes import open_regional_changes

    with open_regional_changes(state, urls or ()) as changes:
        yield changes
    names = changes.required_names.union(changes.list_signed())
    reported = [changes.changes[name] for name in changes.region_names if name in names]
    for change in reported:
        report_publication(change)
        for gateway in change.gateways:
            if gateway.head.conflict:
                typer.echo(f"warning: {gateway.client.url}: {gateway.head.conflict}", err=True)
    if any(change.has_failed for change in reported):
        raise typer.Exit(EXIT_ERROR)


def format_region_label(change: "FleetChange") -> str:
    name = change.state.registry.region.name
    return name and f"region {name!r}: "


def report_publication(change: "FleetChange") -> None:
    label = format_region_label(change)
    if problem := change.describe_problem():
        typer.echo(f"{'error' if change.has_failed else 'warning'}: {label}{problem}", err=True)
    else:
        node_count = len(change.published_urls)
        print(f"{label}Published to {node_count} nodes, which pass it on through the mesh.")
