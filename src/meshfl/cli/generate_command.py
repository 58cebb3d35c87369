"""`meshfl generate`."""

from pathlib import Path
from typing import Annotated

from rich.console import Console
from typer import Argument, Option

from meshfl.synthetic.scenarios import SCENARIOS


def run_generate(
    fleet: Annotated[Path, Argument(help="Fleet directory to write.")],
    devices: Annotated[int, Option(help="Number of devices.")],
    days: Annotated[
        int | None, Option(help="Days of readings.", show_default="28, or the scenario's own")
    ] = None,
    seed: Annotated[int, Option(help="The same seed gives the same fleet.")] = 0,
    scenario: Annotated[str, Option(help=f"One of {', '.join(SCENARIOS)}.")] = "regional",
    mean_degree: Annotated[float, Option(help="Mean number of mesh neighbors.")] = 20,
    write_readings: Annotated[
        bool, Option("--write-readings", help="Write readings.parquet beside the recipe.")
    ] = False,
    tag_samples: Annotated[
        bool, Option("--tag-samples", help="Insert tagged samples for `meshfl audit`.")
    ] = False,
    weather: Annotated[
        bool, Option("--weather", help="Write weather.parquet, with forecast errors.")
    ] = False,
    overwrite: Annotated[bool, Option("--overwrite", help="Replace an existing fleet.")] = False,
) -> None:
    """Write a synthetic fleet."""
    from meshfl.synthetic.generator import generate_fleet

    with Console(stderr=True).status("Generating") as status:
        generate_fleet(
            fleet,
            devices,
            days=days,
            seed=seed,
            scenario=scenario,
            mean_degree=mean_degree,
            write_readings=write_readings,
            tag_samples=tag_samples,
            weather=weather,
            overwrite=overwrite,
            report_progress=status.update,
        )
    definition = SCENARIOS[scenario]
    print(f"Wrote {devices:,} devices with {days or definition.days} days of readings to {fleet}")
    print(f"Scenario {scenario}: {definition.description}")
