"""Options and steps shared by the commands that use the operator's keys."""

import shlex
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

if TYPE_CHECKING:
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
    from meshfl.admin.registry import open_operator_state

    with open_operator_state(state) as operator:
        yield operator
    publish_and_report(operator, urls)


def publish_and_report(operator: "OperatorState", urls: list[str] | None) -> bool:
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
