"""`meshfl verify`."""

from pathlib import Path
from typing import Annotated

import msgspec
import typer
from rich.console import Console

from meshfl.checker.verify import verify_histories


def run_verify(
    histories: Annotated[
        list[Path],
        typer.Argument(
            metavar="HISTORY...", help="Histories (*.jsonl), result archives (*.xz) or directories."
        ),
    ],
    faults_end_time: Annotated[
        float | None,
        typer.Option(help="Also check liveness after this Unix time (virtual time if simulated)."),
    ] = None,
    assume_complete: Annotated[
        bool,
        typer.Option("--assume-complete", help="Treat missing evidence as a violation."),
    ] = False,
    as_json: Annotated[bool, typer.Option("--json", help="Print the verdict as JSON.")] = False,
) -> None:
    """Check recorded histories against the promises P1 to P4.

    Exits 0 if they hold, 1 with a counterexample, 2 if the histories lack evidence for a claim.
    The histories of running nodes usually do.
    """
    with Console(stderr=True).status("Checking histories"):
        verdict = verify_histories(
            histories, faults_end_time=faults_end_time, assume_complete=assume_complete
        )
    print(msgspec.json.encode(verdict).decode() if as_json else verdict.format_text())
    raise typer.Exit(verdict.exit_code)
