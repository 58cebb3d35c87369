"""`meshfl up`."""

from pathlib import Path
from typing import Annotated, Any

import typer

from meshfl.cli import options


@options.add_options(options.RUN_OPTIONS)
def run_up(
    fleet_path: options.FleetArgument,
    state: Annotated[
        Path, typer.Option(metavar="DIR", help="State directory to create or resume.")
    ],
    nodes: Annotated[
        int | None,
        typer.Option(
            min=1,
            metavar="N",
            help="Node processes. Default: one per 500 devices up to one per core, and at least 3.",
        ),
    ] = None,
    **arguments: Any,
) -> None:
    """Run a fleet's nodes on this machine, until --rounds or Ctrl-C. Resumes existing state."""
    from meshfl.runs import run_fleet

    run_fleet(fleet_path, state, node_count=nodes, evaluate=False, **arguments)
