"""`meshfl audit`."""

import sys
from collections.abc import Container
from contextlib import ExitStack
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import TYPE_CHECKING, Annotated

import msgspec
import typer
from rich.console import Console

from meshfl.checker.files import find_files
from meshfl.checker.verdict import EXIT_CODES
from meshfl.errors import InputError
from meshfl.synthetic.tags import read_tags

if TYPE_CHECKING:
    from meshfl.checker.audit import AuditReport

# A worker process takes about as long to start as to search this much.
BYTES_PER_WORKER = 16 << 20
# Each worker holds its own index of the tags.
MAX_WORKER_COUNT = 16


def run_audit(
    paths: Annotated[
        list[Path] | None,
        typer.Argument(
            metavar="FLEET PATH",
            help="A fleet generated with --tag-samples (omit it with --state), then capture and "
            "state directories, logs and any other files.",
        ),
    ] = None,
    state_directory: Annotated[
        Path | None,
        typer.Option("--state", metavar="DIR", help="Search it too, for the tags of its fleet."),
    ] = None,
    metrics_state: Annotated[
        Path | None,
        typer.Option("--metrics", metavar="STATE", help="Also search a running fleet's /metrics."),
    ] = None,
    as_json: Annotated[bool, typer.Option("--json", help="Print the report as JSON.")] = False,
) -> None:
    """Check P5: search captured messages, records, logs and metrics for tagged samples.

    Without arguments, runs a small tagged fleet on real nodes and audits that run. To audit your
    own, use `generate --tag-samples`, then `up`, `node` or `simulate` with `--capture DIR`.
    Exits 0 if no tag is found, 1 with the leaks, 2 if a node's capture is missing.
    """
    with ExitStack() as stack:
        if not (paths or state_directory or metrics_state):
            from meshfl.launcher.tagged_run import run_tagged_fleet

            print("No run was given, so a temporary fleet with tags runs first.", file=sys.stderr)
            directory = stack.enter_context(TemporaryDirectory(prefix="meshfl-"))
            state_directory = run_tagged_fleet(Path(directory))
        fleet_directory, *inputs = resolve_inputs(paths or [], state_directory)
        report = search_inputs(fleet_directory, inputs, metrics_state)
    print(msgspec.json.encode(report).decode() if as_json else report.format_text())
    raise typer.Exit(EXIT_CODES[report.status])


def resolve_inputs(paths: list[Path], state_directory: Path | None) -> list[Path]:
    """Return the fleet directory, followed by the paths to search."""
    from meshfl.node.config import read_fleet_path, read_node_list

    if state_directory is not None:
        fleet_directory = read_fleet_path(read_node_list(state_directory)[0].config)
        return [fleet_directory, state_directory, *paths]
    if len(paths) < 2:
        raise InputError("pass the fleet and the paths to search, or --state DIR")
    return paths


def search_inputs(
    fleet_directory: Path, paths: list[Path], metrics_state: Path | None
) -> "AuditReport":
    from joblib import Parallel, cpu_count, delayed

    from meshfl.admin.discovery import connect_fleet
    from meshfl.checker.capture_coverage import list_missing_captures

    nodes = connect_fleet(metrics_state).nodes if metrics_state else []
    pages = {f"{node.url}/metrics": node.send_request("GET", "/metrics") for node in nodes}
    sources = fleet_directory.resolve(), (fleet_directory / "readings").resolve()
    sizes = {
        path: path.stat().st_size
        for path in find_files(paths, "*")
        if path.resolve().parent not in sources
    }
    files = sorted(sizes, key=sizes.__getitem__)
    worker_count = min(cpu_count(), MAX_WORKER_COUNT, 1 + sum(sizes.values()) // BYTES_PER_WORKER)
    with Console(stderr=True).status(f"Searching {sum(sizes.values()) / 1e6:,.0f} MB"):
        results = Parallel(worker_count)(
            delayed(search_files)(
                fleet_directory, files[index::worker_count], {} if index else pages
            )
            for index in range(worker_count)
        )
    reports, source_sets, target_sets = zip(*results, strict=True)
    report: AuditReport = reports[0]
    for other in reports[1:]:
        report.add_report(other)
    uncaptured_devices = {
        prefix: set[int]()
        .union(*(targets.get(prefix, ()) for targets in target_sets))
        .difference(*(sources.get(prefix, ()) for sources in source_sets))
        for prefix in set[str]().union(*target_sets)
    }
    senders = {
        (prefix, i) for sources in source_sets for prefix in sources for i in sources[prefix]
    }
    report.missing_captures = list_missing_captures(
        files, uncaptured_devices, lambda: count_attached_devices(fleet_directory) - len(senders)
    )
    report.update_status()
    return report


def count_attached_devices(fleet_directory: Path) -> int:
    """Count the devices on islands that are large enough to train."""
    import numpy as np

    from meshfl.protocol.records import HOLDER_COUNT
    from meshfl.readings.components import label_components
    from meshfl.readings.fleet import open_fleet

    fleet = open_fleet(fleet_directory)
    sizes = np.bincount(label_components(len(fleet.device_ids), fleet.links))
    return int(sizes[sizes >= HOLDER_COUNT].sum())


def search_files(
    fleet_directory: Path, files: list[Path], pages: dict[str, bytes]
) -> tuple["AuditReport", dict[str, set[int]], dict[str, set[int]]]:
    """Return the `report`, `sources` and `targets` of an Auditor.

    `pages` holds further content to search, by its location.
    """
    from meshfl.checker.audit import Auditor

    auditor = Auditor(read_tags(fleet_directory))
    for location, content in pages.items():
        auditor.search_bytes(location, content)
    for path in files:
        auditor.search_file(path, find_own_device_ids(path))
    return auditor.report, auditor.sources, auditor.targets


def find_own_device_ids(path: Path) -> Container[str]:
    """Return a node's devices if `path` is one of the files in which it keeps their readings."""
    from meshfl.node.assembly import CACHE_DIRECTORY
    from meshfl.node.config import CONFIG_FILE, read_provisioning
    from meshfl.storage.data_directory import READINGS_FILE

    path = path.resolve()
    for directory in path.parents:
        is_cache = CACHE_DIRECTORY in path.relative_to(directory).parts
        if (is_cache or path.name.startswith(READINGS_FILE)) and (directory / CONFIG_FILE).exists():
            return {spec.device_id for spec in read_provisioning(directory / CONFIG_FILE).specs}
    return ()
