"""`meshfl audit`."""

from collections.abc import Container
from pathlib import Path
from typing import Annotated

import msgspec
import typer
from rich.console import Console
from rich.progress import track

from meshfl.checker.files import find_files
from meshfl.checker.verdict import EXIT_CODES
from meshfl.data.tags import read_tags


def run_audit(
    fleet_directory: Annotated[
        Path, typer.Argument(metavar="FLEET", help="A fleet generated with --tag-samples.")
    ],
    paths: Annotated[
        list[Path],
        typer.Argument(
            metavar="PATH...", help="Capture and state directories, logs and any other files."
        ),
    ],
    state_directory: Annotated[
        Path | None,
        typer.Option("--metrics", metavar="STATE", help="Also search a running fleet's /metrics."),
    ] = None,
    as_json: Annotated[bool, typer.Option("--json", help="Print the report as JSON.")] = False,
) -> None:
    """Check P5: search captured messages, records, logs and metrics for tagged samples.

    Run `meshfl generate FLEET --tag-samples`, then `up`, `node` or `simulate` with `--capture DIR`.
    Exits 0 if no tag is found, 1 with the leaks, 2 if there is no captured message.
    """
    from meshfl.checker.audit import Auditor
    from meshfl.runtime.discovery import connect_fleet

    auditor = Auditor(read_tags(fleet_directory))
    if state_directory is not None:
        for node in connect_fleet(state_directory).nodes:
            auditor.search_bytes(f"{node.url}/metrics", node.send_request("GET", "/metrics"))
    sources = fleet_directory.resolve(), (fleet_directory / "readings").resolve()
    files = [path for path in find_files(paths, "*") if path.resolve().parent not in sources]
    console = Console(stderr=True)
    for path in track(files, "Searching", console=console, disable=not console.is_terminal):
        auditor.search_file(path, find_own_device_ids(path))
    report = auditor.report
    print(msgspec.json.encode(report).decode() if as_json else report.format_text())
    raise typer.Exit(EXIT_CODES[report.status])


def find_own_device_ids(path: Path) -> Container[str]:
    """Return a node's devices if `path` is one of the files in which it keeps their readings."""
    from meshfl.runtime.assembly import CACHE_DIRECTORY
    from meshfl.runtime.config import CONFIG_FILE, read_provisioning
    from meshfl.runtime.data_directory import READINGS_FILE

    path = path.resolve()
    for directory in path.parents:
        is_cache = CACHE_DIRECTORY in path.relative_to(directory).parts
        if (is_cache or path.name.startswith(READINGS_FILE)) and (directory / CONFIG_FILE).exists():
            return {spec.device_id for spec in read_provisioning(directory / CONFIG_FILE).specs}
    return ()
