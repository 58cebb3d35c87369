"""`meshfl export`."""

from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path
from typing import Annotated
from urllib.parse import quote

import typer
from msgspec.structs import asdict

from meshfl.cli import client_options as options
from meshfl.client.fleet import FleetClient
from meshfl.client.node import DEFAULT_TIMEOUT_SECONDS
from meshfl.client.schema import SavedVersion
from meshfl.errors import InputError
from meshfl.node.files import write_file
from meshfl.node.storage.export import VersionReader, open_snapshot

MODEL_SUFFIX = ".safetensors"


def run_export(
    output_path: Annotated[
        Path | None,
        typer.Option(
            "--output",
            "-o",
            help=f"A {MODEL_SUFFIX} file for one model, or else a directory. "
            "Without it, the versions are only listed.",
        ),
    ] = None,
    cluster_id: Annotated[str | None, typer.Option("--cluster", help="Only this cluster.")] = None,
    version: Annotated[int | None, typer.Option(help="This version instead of the newest.")] = None,
    all_versions: Annotated[
        bool, typer.Option("--all", help="All versions instead of the newest.")
    ] = False,
    data_directory: Annotated[
        Path | None,
        typer.Option("--data-dir", help="Read this data directory instead of running nodes."),
    ] = None,
    state_directory: options.StateOption = None,
    urls: options.UrlOption = None,
    token: options.TokenOption = None,
    token_file: options.TokenFileOption = None,
    ca_file: options.CaFileOption = None,
    timeout: options.TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
    as_json: options.JsonOption = False,
) -> None:
    """List saved versions, or write their models as safetensors files."""
    if bool(data_directory) == bool(state_directory or urls):
        raise InputError("pass either --data-dir DIR, or --state DIR or --url URL")
    source: FleetClient | VersionReader
    with ExitStack() as stack:
        if data_directory:
            source = VersionReader(stack.enter_context(open_snapshot(data_directory)))
        else:
            source = options.create_client(
                state_directory, urls, token, token_file, ca_file, timeout
            )
        versions = filter_versions(source.list_versions(), cluster_id, version)
        if output_path is None:
            print_versions(versions, as_json)
            return
        if not all_versions:
            versions = list({saved.cluster_id: saved for saved in versions}.values())
        paths = plan_paths(versions, output_path)
        for path, saved in paths.items():
            write_model(path, saved.model_hash, source.get_model)
            if not as_json:
                print(f"{path}: {saved.cluster_id}, version {saved.version}, round {saved.round}")
    if as_json:
        options.print_json([asdict(saved) | {"path": str(path)} for path, saved in paths.items()])


def filter_versions(
    versions: list[SavedVersion], cluster_id: str | None, version: int | None
) -> list[SavedVersion]:
    matches = [
        saved
        for saved in versions
        if cluster_id in (None, saved.cluster_id) and version in (None, saved.version)
    ]
    if not matches and (cluster_id, version) != (None, None):
        newest = {saved.cluster_id: saved.version for saved in versions}
        available = ", ".join(f"{name} version {number}" for name, number in newest.items())
        raise InputError(
            f"no saved version matches --cluster and --version; newest: {available or 'none'}"
        )
    return matches


def plan_paths(versions: list[SavedVersion], output_path: Path) -> dict[Path, SavedVersion]:
    if not versions:
        raise InputError("no version is saved here yet; wait for the first round to finish")
    if output_path.suffix.lower() != MODEL_SUFFIX:
        return {
            output_path / f"{quote(saved.cluster_id, '')}-v{saved.version}{MODEL_SUFFIX}": saved
            for saved in versions
        }
    if len(versions) > 1:
        raise InputError(
            f"{len(versions)} versions match, but {output_path} can hold one; "
            "select it with --cluster and --version, or pass a directory as --output"
        )
    return {output_path: versions[0]}


def write_model(path: Path, model_hash: str, get_model: Callable[[str], bytes]) -> None:
    model = get_model(model_hash)
    path.parent.mkdir(parents=True, exist_ok=True)
    write_file(path, model)


def print_versions(versions: list[SavedVersion], as_json: bool) -> None:
    if as_json:
        options.print_json(versions)
        return
    print(f"{len(versions):,} versions. Pass --output to write their models.")
    options.print_table(
        ("Cluster", "Version", "Round", "Model hash", "Known witnesses"),
        [
            (saved.cluster_id, saved.version, saved.round, saved.model_hash, len(saved.witnesses))
            for saved in versions
        ],
    )
