"""`meshfl export`."""

from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from itertools import islice
from pathlib import Path
from typing import Annotated
from urllib.parse import quote

import typer
from msgspec.structs import asdict

from meshfl.archive.wire.messages import MAX_VERSION
from meshfl.cli import client_options as options
from meshfl.cli.shared_options import expand_options
from meshfl.client.schema import SavedVersion
from meshfl.client.versions import VersionCatalog, VersionSelection
from meshfl.errors import InputError, MeshflError, StorageError
from meshfl.node.storage.export import VersionReader, open_snapshot
from meshfl.storage.files import write_files

MODEL_SUFFIX = ".safetensors"
# More threads cost more CPU time than they save on a fast network.
FETCH_THREAD_COUNT = 4
# The models of a batch are synced together.
MODELS_PER_BATCH = 256
GAP_REMEDY = "start or reconnect the other nodes"
DISK_GAP_REMEDY = "export from the data directory of a replica"


@expand_options
def run_export(
    client_options: options.ClientOptions,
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
    version: Annotated[
        int | None, typer.Option(min=0, max=MAX_VERSION, help="This version instead of the newest.")
    ] = None,
    all_versions: Annotated[
        bool, typer.Option("--all", help="All versions instead of the newest.")
    ] = False,
    exports_candidates: Annotated[
        bool,
        typer.Option(
            "--candidates",
            help="With --data-dir, the candidates whose outcome that disk does not know, instead "
            "of saved versions.",
        ),
    ] = False,
    data_directory: Annotated[
        Path | None,
        typer.Option("--data-dir", help="Read this data directory instead of running nodes."),
    ] = None,
    region: options.RegionOption = None,
    as_json: options.JsonOption = False,
) -> None:
    """List saved versions, or write their models as safetensors files."""
    if bool(data_directory) == bool(client_options.state_directory or client_options.urls):
        raise InputError("pass either --data-dir DIR, or --state DIR or --url URL")
    if exports_candidates and not data_directory:
        raise InputError("--candidates requires --data-dir DIR")
    newest_only = bool(output_path) and not all_versions and version is None
    selection = VersionSelection(cluster_id, version, newest_only)
    source: VersionCatalog | VersionReader
    with ExitStack() as stack:
        if data_directory:
            source = VersionReader(stack.enter_context(open_snapshot(data_directory)))
            candidates = source.list_candidates(selection)
            if exports_candidates:
                export_candidates(candidates, source, output_path, as_json)
                return
            for candidate in candidates:
                typer.echo(
                    f"warning: an epoch that this data directory lacks may have committed model "
                    f"{candidate.model_hash} as {describe_versions([candidate])}; "
                    "export it with --candidates",
                    err=True,
                )
        else:
            source = VersionCatalog(client_options.create_client(region), cluster_id)
        versions, gaps, warnings = source.find_versions(selection)
        remedy = DISK_GAP_REMEDY if data_directory else GAP_REMEDY
        if data_directory and output_path is None:
            # A listing of one disk is complete whichever rounds that disk has.
            gaps, warnings = [], [*gaps, *warnings]
        for warning in warnings:
            typer.echo(f"warning: {warning}", err=True)
        if not versions and (cluster_id, version) != (None, None):
            newest = source.find_versions(VersionSelection(newest_only=True)).versions
            causes = "; ".join([f"newest: {describe_versions(newest)}", *gaps])
            raise InputError(f"no saved version matches --cluster and --version; {causes}")
        if gaps and selection.newest_only:
            raise MeshflError(
                f"the newest versions are unknown: {'; '.join(gaps)}; {remedy}, or select "
                f"one with --cluster and --version; newest found: {describe_versions(versions)}"
            )
        if output_path is None:
            print_versions(versions, as_json)
        elif versions or not gaps:
            write_models(plan_paths(versions, output_path), source.get_model, as_json)
    if gaps:
        raise MeshflError(f"the result is incomplete: {'; '.join(gaps)}; {remedy}")


def export_candidates(
    candidates: list[SavedVersion], reader: VersionReader, output_path: Path | None, as_json: bool
) -> None:
    """Several candidates can share a cluster and version, so each file name has the model hash."""
    if output_path is None:
        print_versions(candidates, as_json, "candidates")
        return
    if not candidates:
        raise InputError("no candidate matches; omit --candidates to export saved versions")
    if output_path.suffix.lower() == MODEL_SUFFIX:
        raise InputError(f"--candidates requires a directory as --output, not {output_path}")
    names = (f"{quote(c.cluster_id, '')}-v{c.version}-{c.model_hash[:16]}" for c in candidates)
    paths = (output_path / f"candidate-{name}{MODEL_SUFFIX}" for name in names)
    write_models(dict(zip(paths, candidates, strict=True)), reader.get_model, as_json)


def describe_versions(versions: list[SavedVersion]) -> str:
    return ", ".join(f"{saved.cluster_id} version {saved.version}" for saved in versions) or "none"


def plan_paths(versions: list[SavedVersion], output_path: Path) -> dict[Path, SavedVersion]:
    if not versions:
        raise InputError(
            "no version is saved here; export from a node that holds one, or wait for a round"
        )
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


def write_models(
    paths: dict[Path, SavedVersion], get_model: Callable[[SavedVersion], bytes], as_json: bool
) -> None:
    """Write all models that are intact, and then report the others."""
    written_paths: dict[Path, SavedVersion] = {}
    errors, pending_paths = [], iter(paths)
    with ThreadPoolExecutor(FETCH_THREAD_COUNT) as executor:
        while batch := list(islice(pending_paths, MODELS_PER_BATCH)):
            futures, models = [executor.submit(get_model, paths[path]) for path in batch], {}
            try:
                for path, future in zip(batch, futures, strict=True):
                    try:
                        models[path] = future.result()
                    except StorageError as error:
                        errors.append(f"{describe_versions([paths[path]])}: {error}")
            finally:
                for future in futures:
                    future.cancel()
                written_paths |= _write_batch(models, paths, as_json)
    if as_json:
        options.print_json(
            [asdict(saved) | {"path": str(path)} for path, saved in written_paths.items()]
        )
    if errors:
        summary = f"{len(errors):,} of {len(paths):,} models were not written:"
        raise StorageError("\n".join([summary, *errors]))


def _write_batch(
    models: dict[Path, bytes], paths: dict[Path, SavedVersion], is_quiet: bool
) -> dict[Path, SavedVersion]:
    for directory in {path.parent for path in models}:
        directory.mkdir(parents=True, exist_ok=True)
    write_files(models.items())
    written_paths = {path: paths[path] for path in models}
    for path, saved in () if is_quiet else written_paths.items():
        print(f"{path}: {saved.cluster_id}, version {saved.version}, round {saved.round}")
    return written_paths


def print_versions(versions: list[SavedVersion], as_json: bool, noun: str = "versions") -> None:
    if as_json:
        options.print_json(versions)
        return
    print(f"{len(versions):,} {noun}. Pass --output to write their models.")
    options.print_table(
        ("Cluster", "Version", "Round", "Model hash", "Known witnesses"),
        [
            (saved.cluster_id, saved.version, saved.round, saved.model_hash, len(saved.witnesses))
            for saved in versions
        ],
    )
