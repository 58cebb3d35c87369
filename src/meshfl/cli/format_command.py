"""`meshfl format`."""

from pathlib import Path
from typing import Annotated

import typer


def run_format(
    config: Annotated[Path, typer.Argument(help="The node's node.toml.")],
    data_directory: Annotated[Path, typer.Option("--data-dir", help="An unused directory.")],
) -> None:
    """Format a data directory, for a fleet's first start only.

    Later, start the node on an empty directory instead: it then rejoins as a replacement.
    """
    from meshfl.admin.provisioning import format_node

    format_node(config, data_directory)
    print(f"Formatted {data_directory}")
