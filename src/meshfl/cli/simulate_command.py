"""`meshfl simulate`."""

from pathlib import Path
from typing import Annotated, Any

import typer

from meshfl.cli import options


@options.add_options(options.RUN_OPTIONS)
def run_simulate(
    fleet_path: options.FleetArgument,
    link_profile: Annotated[
        str,
        typer.Option(
            metavar="NAME",
            help="lan, wisun-150, wisun-50, wisun-150-imperfect, or another profile of "
            "docs/reference/simulator.md.",
        ),
    ] = "lan",
    nodes: Annotated[
        int | None,
        typer.Option(min=1, metavar="N", help="Default: one per 400 devices, and at least 5."),
    ] = None,
    history: Annotated[
        Path | None,
        typer.Option(metavar="FILE", help="Write the history of all nodes, for `meshfl verify`."),
    ] = None,
    workers: Annotated[
        int | None,
        typer.Option(
            min=1,
            metavar="N",
            help="Worker processes; the result does not depend on it. "
            "Default: one per 1,000 devices, at most one per core.",
        ),
    ] = None,
    **arguments: Any,
) -> None:
    """Run the protocol on a seeded virtual clock, until --rounds or Ctrl-C."""
    from meshfl.api import simulate_fleet

    simulate_fleet(
        fleet_path,
        link_profile=link_profile,
        history_path=history,
        worker_count=workers,
        node_count=nodes,
        evaluate=False,
        **arguments,
    )
