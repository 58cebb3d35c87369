"""`meshfl forecast`."""

from pathlib import Path
from typing import Annotated

import typer

from meshfl.cli import client_options as options
from meshfl.cli.shared_options import expand_options
from meshfl.client.fleet import FleetClient
from meshfl.errors import InputError, MeshflError


@expand_options
def run_forecast(
    client_options: options.ClientOptions,
    device_id: Annotated[str | None, typer.Argument(help="Identifier from devices.csv.")] = None,
    all_devices: Annotated[
        bool, typer.Option("--all", help="Write every device's forecast to --output.")
    ] = False,
    output_path: Annotated[
        Path | None, typer.Option("--output", "-o", metavar="FILE", help="A .csv or .parquet file.")
    ] = None,
    as_json: options.JsonOption = False,
    region: options.RegionOption = None,
) -> None:
    """Print the current load forecast of one device, or write those of all reachable nodes."""
    if (
        (device_id is None) != all_devices
        or (output_path is None) == all_devices
        or (all_devices and as_json)
    ):
        raise InputError("give either DEVICE_ID [--json], or --all --output FILE")
    client = client_options.create_client(region)
    if output_path is not None:
        export_forecasts(client, output_path)
        return
    assert device_id is not None
    forecast = client.get_forecast(device_id)
    if as_json:
        options.print_json(forecast)
        return
    model = "local fallback"
    if forecast.source == "cluster" and (serving := forecast.serving):
        model = f"cluster {serving.cluster_id}, version {serving.version}, round {serving.round}"
    print(f"Device: {device_id}")
    print(f"Model: {model}")
    print(f"Origin: {forecast.origin.isoformat()}")
    print(f"Stale: yes ({forecast.stale_reason})" if forecast.stale else "Stale: no")
    if forecast.weather_issue_time is not None:
        print(f"Weather: issued {forecast.weather_issue_time.isoformat()}")
    elif forecast.weather_ignored_reason:
        print(f"Weather: not used, since {forecast.weather_ignored_reason}")
    print(f"Peak: {forecast.peak_kw:.3f} kW (90%: {forecast.peak_upper_kw:.3f} kW)")
    if (probability := forecast.overload_probability) is not None:
        print(f"Overload probability: {probability:.0%} (rating: {forecast.rating_kw:g} kW)")
    columns = forecast.load_kw, forecast.lower_kw, forecast.median_kw, forecast.upper_kw
    options.print_table(
        ("Timestamp", "Load (kW)", "10%", "50%", "90%"),
        [
            (timestamp.isoformat(), *(f"{load_kw:.3f}" for load_kw in loads))
            for timestamp, *loads in zip(forecast.timestamps, *columns, strict=True)
        ],
    )


def export_forecasts(client: FleetClient, output_path: Path) -> None:
    from meshfl.client.forecast_table import write_forecasts

    result = write_forecasts(client, output_path)
    device_count, hosted_count = result.device_count, result.coverage.hosted_count
    roster_size = result.coverage.roster_size
    total = f" of {roster_size:,}" if device_count < roster_size else ""
    print(
        f"Wrote the forecasts of {device_count:,}{total} devices ({result.stale_count:,} stale) "
        f"to {output_path}."
    )
    if device_count < hosted_count:
        typer.echo(
            f"warning: {hosted_count - device_count:,} devices have no readings to forecast from",
            err=True,
        )
    if gaps := result.coverage.describe_gaps():
        raise MeshflError(gaps)
