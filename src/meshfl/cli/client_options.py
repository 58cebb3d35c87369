"""Options and output shared by the commands that query a running fleet."""

from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import Annotated

import msgspec
import typer
from rich.console import Console
from rich.table import Column, Table

from meshfl.admin.discovery import connect_fleet
from meshfl.client.fleet import FleetClient
from meshfl.client.node import read_token

# Rows are not wrapped when the output goes to a file or a pipe.
UNWRAPPED_WIDTH = 1000

StateOption = Annotated[
    Path | None,
    typer.Option(
        "--state", metavar="DIR", help="State directory: gives the nodes, the token and the CA."
    ),
]
UrlOption = Annotated[
    list[str] | None, typer.Option("--url", help="API URL of a node to query. Repeatable.")
]
TokenOption = Annotated[
    str | None, typer.Option(envvar="MESHFL_TOKEN", help="Bearer token of the nodes' API.")
]
TokenFileOption = Annotated[Path | None, typer.Option(help="File that holds the bearer token.")]
CaFileOption = Annotated[Path | None, typer.Option(help="CA certificate for https URLs.")]
TimeoutOption = Annotated[
    float,
    typer.Option("--timeout", metavar="SECONDS", min=0.01, max=3600, help="Timeout per node."),
]
RegionOption = Annotated[
    str | None, typer.Option("--region", metavar="NAME", help="Only this region. Default: all.")
]
JsonOption = Annotated[bool, typer.Option("--json", help="Print JSON.")]


def create_client(
    state_directory: Path | None,
    urls: list[str] | None,
    token: str | None,
    token_file: Path | None,
    ca_file: Path | None,
    timeout_seconds: float,
    region: str | None = None,
) -> FleetClient:
    return connect_fleet(
        state_directory,
        urls=urls or (),
        token=read_token(token_file) if token_file else token,
        ca_file=ca_file,
        timeout_seconds=timeout_seconds,
        region=region,
    )


def print_json(value: object) -> None:
    typer.echo(msgspec.json.format(msgspec.json.encode(value)))


def print_table(headers: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    """Print a blank line and the table, unless it is empty. None is shown as a dash."""
    columns = (Column(header, overflow="fold") for header in headers)
    table = Table(*columns, box=None, pad_edge=False)
    for row in rows:
        table.add_row(*("-" if cell is None else str(cell) for cell in row))
    console = Console(markup=False, emoji=False, highlight=False)
    if not console.is_terminal:
        console.width = UNWRAPPED_WIDTH
    if table.row_count:
        console.print()
        console.print(table)
