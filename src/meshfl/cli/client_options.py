"""Options and output shared by the commands that query a running fleet."""

import math
import sys
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Annotated

import msgspec
import typer
from rich.cells import cell_len

from meshfl.admin.discovery import connect_fleet
from meshfl.client.fleet import FleetClient
from meshfl.client.node import read_token

# A rich table takes about 1 ms per row. A longer one is not folded to the terminal's width.
MAX_FOLDED_ROW_COUNT = 200

RegionOption = Annotated[
    str | None, typer.Option("--region", metavar="NAME", help="Only this region. Default: all.")
]
JsonOption = Annotated[bool, typer.Option("--json", help="Print JSON.")]


@dataclass(frozen=True)
class ClientOptions:
    state_directory: Annotated[
        Path | None,
        typer.Option(
            "--state", metavar="DIR", help="State directory: gives the nodes, the token and the CA."
        ),
    ] = None
    urls: Annotated[
        list[str] | None, typer.Option("--url", help="API URL of a node to query. Repeatable.")
    ] = None
    token: Annotated[
        str | None, typer.Option(envvar="MESHFL_TOKEN", help="Bearer token of the nodes' API.")
    ] = None
    token_file: Annotated[Path | None, typer.Option(help="File that holds the bearer token.")] = (
        None
    )
    ca_file: Annotated[Path | None, typer.Option(help="CA certificate for https URLs.")] = None
    timeout_seconds: Annotated[
        float | None,
        typer.Option(
            "--timeout",
            metavar="SECONDS",
            min=0.01,
            max=3600,
            help="Timeout per node. Default: 5 for the connection, and 30 for the response.",
        ),
    ] = None
    route_timeout_seconds: Annotated[
        float | None,
        typer.Option(
            "--route-timeout",
            metavar="SECONDS",
            min=0.01,
            help="Timeout per route through the mesh. Default: the gateway's, which suits radio.",
        ),
    ] = None

    def create_client(self, region: str | None = None) -> FleetClient:
        return connect_fleet(
            self.state_directory,
            urls=self.urls or (),
            token=read_token(self.token_file) if self.token_file else self.token,
            ca_file=self.ca_file,
            timeout_seconds=self.timeout_seconds,
            region=region,
            route_timeout_seconds=self.route_timeout_seconds or math.inf,
        )


def print_json(value: object) -> None:
    typer.echo(msgspec.json.format(msgspec.json.encode(value)))


def print_table(headers: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    """Print a blank line and the table, unless it is empty. None is shown as a dash."""
    cells = [["-" if cell is None else str(cell) for cell in row] for row in rows]
    if not cells:
        return
    print()
    if sys.stdout.isatty() and len(cells) <= MAX_FOLDED_ROW_COUNT:
        _print_folded_table(headers, cells)
        return
    columns = map(_pad_column, zip(headers, *cells, strict=True))
    print("\n".join("  ".join(row).rstrip() for row in zip(*columns, strict=True)))


def _pad_column(cells: Sequence[str]) -> list[str]:
    widths = [len(cell) if cell.isascii() else cell_len(cell) for cell in cells]
    max_width = max(widths)
    return [cell + " " * (max_width - width) for cell, width in zip(cells, widths, strict=True)]


def _print_folded_table(headers: Sequence[str], rows: Iterable[Sequence[str]]) -> None:
    from rich.console import Console
    from rich.table import Column, Table

    table = Table(*(Column(name, overflow="fold") for name in headers), box=None, pad_edge=False)
    for row in rows:
        table.add_row(*row)
    Console(markup=False, emoji=False, highlight=False).print(table)
