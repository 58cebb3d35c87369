"""`meshfl collect`."""

from pathlib import Path
from typing import Annotated

import typer

from meshfl.admin.settings import read_run_config, read_run_end_time
from meshfl.client.results import RESULTS_SUFFIX, is_results_archive
from meshfl.errors import InputError
from meshfl.node.config import DATA_DIRECTORY
from meshfl.storage.files import write_file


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
            "different ones. The history is never cut short.",
        ),
    ] = None,
    resolution_seconds: Annotated[
        float,
        typer.Option(
            "--time-resolution",
            min=0,
            metavar="SECONDS",
            help="Merge equal events within this time. No event moves to an earlier time.",
        ),
    ] = 0.1,
) -> None:
    """Pack one node's history and saved models into an archive for `report` and `verify`."""
    from meshfl.admin.collection import collect_results

    if not is_results_archive(output_path):
        raise InputError(f"--output must end in {RESULTS_SUFFIX}, but is {output_path}")
    config = read_run_config(config_path)
    data_directory = data_directory or config_path.with_name(DATA_DIRECTORY)
    run_end_time = read_run_end_time(config_path)
    results = collect_results(
        config, data_directory, history_path, resolution_seconds, max_bytes, run_end_time
    )
    output_path.parent.mkdir(parents=True, exist_ok=True)
    write_file(output_path, results.archive)
    print(
        f"{output_path}: {len(results.archive):,} bytes, "
        f"{results.included_model_count} of {results.stored_model_count} models"
    )
    if max_bytes is not None and len(results.archive) > max_bytes:
        typer.echo(f"warning: the history alone exceeds --max-bytes {max_bytes}", err=True)
