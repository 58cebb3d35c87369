"""`meshfl node`."""

from pathlib import Path
from typing import Annotated

import typer

from meshfl.cli.node_process import restart_with_arguments
from meshfl.cli.options import ChurnOption, ReplayOption


def run_node(
    config: Annotated[Path, typer.Argument(help="The node's node.toml.")],
    data_directory: Annotated[
        Path | None,
        typer.Option(
            "--data-dir", metavar="DIR", help="All mutable state. Default: data/ beside CONFIG."
        ),
    ] = None,
    fleet: Annotated[
        Path | None,
        typer.Option(metavar="DIR", help="The fleet directory, if it has moved since init."),
    ] = None,
    history: Annotated[
        Path | None, typer.Option(metavar="FILE", help="Append events for `meshfl verify`.")
    ] = None,
    capture: Annotated[
        Path | None, typer.Option(metavar="DIR", help="Record all messages for `meshfl audit`.")
    ] = None,
    round_interval: Annotated[
        float | None, typer.Option(metavar="SECONDS", help="Default: that of node.toml.")
    ] = None,
    train_fraction: Annotated[
        float | None, typer.Option(metavar="F", help="Default: that of node.toml.")
    ] = None,
    churn: ChurnOption = 0.0,
    replay: ReplayOption = 0,
    fault_control: Annotated[
        bool, typer.Option("--fault-control", help="For tests: read fault commands from stdin.")
    ] = False,
) -> None:
    """Run one node in the foreground.

    Exit codes: 0 stopped by SIGTERM or SIGINT; 1 crashed; 2 invalid configuration, or a port or
    data directory that is in use or another node's; 3 storage unavailable; 4 store corrupted
    while running (restart the node); 5 revoked.
    """
    restart_with_arguments(
        paths={
            "config_path": config,
            "data_directory": data_directory,
            "fleet_directory": fleet,
            "history_path": history,
            "capture_directory": capture,
        },
        settings={"round_interval_seconds": round_interval, "train_fraction": train_fraction},
        faults={"churn_per_hour": churn, "replay_steps": replay, "fault_control": fault_control},
    )
