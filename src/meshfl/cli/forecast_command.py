"""`meshfl forecast`."""

from typing import Annotated

import typer

from meshfl.cli import client_options as options
from meshfl.client.node import DEFAULT_TIMEOUT_SECONDS


def run_forecast(
    device_id: Annotated[str, typer.Argument(help="Identifier from devices.csv.")],
    as_json: options.JsonOption = False,
    state_directory: options.StateOption = None,
    urls: options.UrlOption = None,
    token: options.TokenOption = None,
    token_file: options.TokenFileOption = None,
    ca_file: options.CaFileOption = None,
    timeout: options.TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
) -> None:
    """Print the current load forecast of one device."""
    client = options.create_client(state_directory, urls, token, token_file, ca_file, timeout)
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
    columns = forecast.load_kw, forecast.lower_kw, forecast.median_kw, forecast.upper_kw
    options.print_table(
        ("Timestamp", "Load (kW)", "10%", "50%", "90%"),
        [
            (timestamp.isoformat(), *(f"{load_kw:.3f}" for load_kw in loads))
            for timestamp, *loads in zip(forecast.timestamps, *columns, strict=True)
        ],
    )
