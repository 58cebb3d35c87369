"""`meshfl demo`."""

from pathlib import Path
from typing import Annotated

import typer
from rich.console import Console

from meshfl.cli import options


def run_demo(
    output: Annotated[
        Path | None,
        typer.Option(metavar="DIR", help="New directory for all files. Default: meshfl-demo."),
    ] = None,
    devices: Annotated[int, typer.Option(min=20, metavar="N", help="Number of devices.")] = 2000,
    seed: options.SeedOption = 0,
) -> None:
    """Run a generated fleet on real nodes through a crash and a mesh cut, and write a report.

    Exits 0 if the recorded histories keep the promises.
    """
    from meshfl.checker.verify import verify_histories
    from meshfl.launcher import demo
    from meshfl.launcher.state import plan_state
    from meshfl.launcher.supervisor import check_outcome, run_to_last_round
    from meshfl.report.summary import format_summary, write_outputs
    from meshfl.synthetic.generator import generate_fleet

    directory = demo.choose_output_directory(output)
    state_directory, html_path = directory / "state", directory / "report.html"
    console = Console(stderr=True, highlight=False)
    with console.status(f"Generating {devices:,} devices"):
        fleet = generate_fleet(directory / "fleet", devices, seed=seed)
        plan_state(fleet, state_directory, demo.PROCESS_COUNT, demo.SETTING_VALUES).create_state()
    console.print(
        f"Starting {devices:,} devices on {demo.PROCESS_COUNT} node processes. During training, "
        "the proposer's node will be killed and restarted, then the mesh will be cut and healed."
    )
    local_fleet = run_to_last_round(fleet, state_directory, demo.RUN_OPTIONS)
    with console.status("Checking the promises and evaluating the models"):
        verdict = verify_histories(local_fleet.history_paths)
        summary = write_outputs(
            local_fleet.observer,
            fleet,
            local_fleet.settings,
            local_fleet.build_model_reader(),
            report_path=directory / "report.json",
            html_path=html_path,
            verdict=verdict,
        )
    print(format_summary(summary), verdict.format_text(), sep="\n")
    print(f"Report: {html_path.absolute()}")
    check_outcome(local_fleet)
    raise typer.Exit(0 if verdict.is_mostly_proven else verdict.exit_code)
