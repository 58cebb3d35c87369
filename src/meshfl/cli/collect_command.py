"""`meshfl collect`."""

from pathlib import Path
from typing import Annotated

import typer

from meshfl.client.results import RESULTS_SUFFIX, is_results_archive
from meshfl.errors import InputError
from meshfl.runtime.config import DATA_DIRECTORY, read_config
from meshfl.runtime.files import write_file


def run_collect(
    config_path: Annotated[Path, typer.Argument(metavar="CONFIG", help="The node's node.toml.")],
    history_path: Annotated[
        Path, typer.Option("--history", help="The file that the node wrote with --history.")
    ],
    output_path: Annotated[
        Path, typer.Option("--output", "-o", help=f"Archive to write; ends in {RESULTS_SUFFIX}.")
    ],
    data_directory: Annotated[
        Path | None, typer.Option("--data-dir", help="Default: data/ beside CONFIG.")
    ] = None,
    max_bytes: Annotated[
        int | None,
        typer.Option(
            min=0,
            help="Include only as many models as keep the archive below this size. Nodes choose "
            "different ones. The history is always complete.",
        ),
    ] = None,
) -> None:
    """Pack one node's history and saved models into an archive for `report` and `verify`."""
    from meshfl.runtime.collection import build_archive, read_ranked_models

    if not is_results_archive(output_path):
        raise InputError(f"--output must end in {RESULTS_SUFFIX}, but is {output_path}")
    config = read_config(config_path)
    history = history_path.read_bytes()
    models = read_ranked_models(
        data_directory or config_path.with_name(DATA_DIRECTORY), config.name
    )
    archive, model_count = build_archive(config.settings, history, models, max_bytes)
    output_path.parent.mkdir(parents=True, exist_ok=True)
    write_file(output_path, archive)
    print(f"{output_path}: {len(archive):,} bytes, {model_count} of {len(models)} models")
