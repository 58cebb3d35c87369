"""`meshfl backup`."""

from pathlib import Path
from typing import Annotated

import typer

from meshfl.node.config import DATA_DIRECTORY, read_config


def run_backup(
    config: Annotated[Path, typer.Argument(help="The node's node.toml.")],
    output_directory: Annotated[
        Path, typer.Option("--output", "-o", metavar="DIR", help="A new or empty directory.")
    ],
    data_directory: Annotated[
        Path | None, typer.Option("--data-dir", metavar="DIR", help="Default: data/ beside CONFIG.")
    ] = None,
) -> None:
    """Write a consistent copy of a running or stopped node's data directory, on its machine.

    The copy holds raw readings. To restore it, make it the stopped node's data directory.
    """
    from meshfl.storage.backup import back_up_directory
    from meshfl.storage.data_directory import READINGS_FILE

    name = read_config(config).name
    data_directory = data_directory or config.with_name(DATA_DIRECTORY)
    size_bytes = back_up_directory(name, data_directory, output_directory)
    content = "with raw readings"
    if not (output_directory / READINGS_FILE).exists():
        content = f"without readings, since {data_directory} has no {READINGS_FILE}"
    print(f"Backed up {name} to {output_directory} ({size_bytes / 1e6:,.1f} MB, {content}).")
