"""Options and steps shared by the commands that use the operator's keys."""

import shlex
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

if TYPE_CHECKING:
    from meshfl.admin.publishing import FleetChange
    from meshfl.admin.registry import OperatorState

StateOption = Annotated[
    Path, typer.Option("--state", metavar="DIR", help="State directory with the operator's keys.")
]
UrlOption = Annotated[
    list[str] | None,
    typer.Option(
        "--url", metavar="URL", help="API of a running node. Default: those in nodes.json."
    ),
]
ForceOption = Annotated[
    bool, typer.Option("--force", help="Proceed even if devices lose their route to the mesh.")
]


@contextmanager
def change_fleet(state: Path, urls: list[str] | None) -> Iterator["OperatorState"]:
    from meshfl.admin.publishing import open_fleet_change

    with open_fleet_change(state, urls or ()) as change:
        yield change.state
    report_change(change)


def report_change(change: "FleetChange") -> None:
    report_publication(change)
    for gateway in change.gateways:
        if gateway.head.conflict:
            typer.echo(f"warning: {gateway.client.url}: {gateway.head.conflict}", err=True)


def report_publication(change: "FleetChange") -> None:
    reached_urls = change.published_urls
    if reached_urls:
        print(f"Published to {len(reached_urls)} nodes, which pass it on through the mesh.")
    else:
        state = shlex.quote(str(change.state.state_directory))
        problem = (
            "the change may take effect, but no node confirmed that it is stored"
            if change.gateways
            else "no running node was reached, so the fleet does not know the change yet"
        )
        typer.echo(
            f"warning: {problem}; run: meshfl device publish --state {state} [--url URL]",
            err=True,
        )
