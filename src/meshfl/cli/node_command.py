"""`meshfl node`."""

import gc
import logging
import signal
import sys
from functools import partial
from pathlib import Path
from typing import Annotated

import typer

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
    # Until the event loop takes over these signals, nothing has been written that needs closing.
    for signal_number in (signal.SIGTERM, signal.SIGINT):
        signal.signal(signal_number, lambda *_: sys.exit(0))
    gc.disable()
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(levelname)s %(message)s")
    from meshfl.admin.settings import convert_values
    from meshfl.node import process

    prepare_node = None
    if churn or replay or fault_control:
        from meshfl.launcher.fault_control import install_faults

        prepare_node = partial(
            install_faults, churn_per_hour=churn, replay_steps=replay, fault_control=fault_control
        )
    values = {"round_interval_seconds": round_interval, "train_fraction": train_fraction}
    overrides = convert_values(values)
    options = process.NodeOptions(config, data_directory, fleet, history, capture, overrides)
    raise typer.Exit(process.run_node(options, prepare_node=prepare_node))
