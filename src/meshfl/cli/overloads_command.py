"""`meshfl overloads`."""

from functools import partial
from typing import Annotated

import typer

from meshfl.cli import client_options as options
from meshfl.cli.shared_options import expand_options
from meshfl.client.overloads import OverloadList
from meshfl.client.schema import DEFAULT_MIN_PROBABILITY, Overload
from meshfl.errors import MeshflError

MAX_TABLE_ROWS = 200


@expand_options
def run_overloads(
    client_options: options.ClientOptions,
    min_probability: Annotated[
        float, typer.Option(min=0, max=1, help="List the devices with at least this probability.")
    ] = DEFAULT_MIN_PROBABILITY,
    as_json: options.JsonOption = False,
    region: options.RegionOption = None,
) -> None:
    """List the devices that will probably exceed their rating within the fleet's horizon.

    Exits 2 after the list if some devices could not be asked.
    """
    client = client_options.create_client(region)
    result = client.list_overloads(min_probability)
    gaps = result.coverage.describe_gaps()
    if not (result.rated_count or gaps):
        raise MeshflError(
            "no device has a rating_kw; set the ratings with `meshfl device rate --from FILE`"
        )
    typer.echo(
        f"{len(result.overloads):,} of {result.assessed_count:,} devices have an overload "
        f"probability of at least {100 * min_probability:g}% within the horizon of "
        f"{result.horizon_seconds / 3600:g} h after their newest reading.",
        err=as_json,
    )
    if as_json:
        options.print_json(result.overloads)
    else:
        _print_overloads(result.overloads)
    _print_warnings(result)
    if gaps:
        raise MeshflError(gaps)


def _print_overloads(overloads: list[Overload]) -> None:
    headers = "Device", "Probability", "Rating (kW)", "Peak (kW)", "90%", "Direction"
    rows = [
        (
            row.device_id,
            f"{row.overload_probability:.0%}",
            *(f"{load_kw:,.1f}" for load_kw in (row.rating_kw, row.peak_kw, row.peak_upper_kw)),
            row.direction,
            row.onset.isoformat() if row.onset else "-",
            row.timestamp.isoformat(),
            "yes" if row.stale else "no",
        )
        for row in overloads[:MAX_TABLE_ROWS]
    ]
    options.print_table((*headers, "Onset", "Peak time", "Stale"), rows)
    if omitted_count := len(overloads) - len(rows):
        print(f"\n{omitted_count:,} more are listed with --json.")


def _print_warnings(result: OverloadList) -> None:
    print_warning = partial(typer.echo, err=True)
    if unrated_count := result.coverage.hosted_count - result.rated_count:
        print_warning(f"warning: {unrated_count:,} devices have no rating_kw")
    if unassessed_count := result.rated_count - result.assessed_count:
        print_warning(f"warning: {unassessed_count:,} devices have no readings to forecast from")
    if result.stale_count:
        print_warning(
            f"warning: the forecasts of {result.stale_count:,} devices are stale, so their horizon "
            "may lie in the past; `meshfl forecast DEVICE_ID` gives the cause"
        )
