"""`meshfl fleet`."""

from dataclasses import dataclass
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from meshfl.admin.settings import DEFAULT_WAIT_SECONDS, parse_assignments
from meshfl.cli.client_options import RegionOption
from meshfl.cli.operator_options import StateOption, UrlOption, WaitOption
from meshfl.cli.shared_options import expand_options
from meshfl.client.regions import describe_regions
from meshfl.client.schema import FleetInfo
from meshfl.errors import MeshflError

if TYPE_CHECKING:
    from meshfl.admin.control import ControlArguments

app = typer.Typer(
    no_args_is_help=True, help="Change the settings, models and weather of a running fleet."
)

ClusterOption = Annotated[
    str | None, typer.Option("--cluster", metavar="ID", help="Default: all clusters.")
]


@dataclass(frozen=True)
class ControlOptions:
    state: StateOption
    urls: UrlOption = None
    wait_seconds: WaitOption = DEFAULT_WAIT_SECONDS
    region: RegionOption = None

    def build_arguments(self) -> "ControlArguments":
        return {
            "urls": self.urls or (),
            "wait_seconds": self.wait_seconds,
            "region": self.region,
            "report_pending": print,
        }


@app.command("set")
@expand_options
def run_set(
    options: ControlOptions,
    assignments: Annotated[
        list[str],
        typer.Argument(metavar="NAME=VALUE...", help="Fleet settings, such as horizon=8."),
    ],
) -> None:
    """Change settings on all devices. With another horizon or model, training starts anew."""
    from meshfl.admin import control

    values = parse_assignments(assignments)
    _report_outcome(control.set_settings(options.state, values, **options.build_arguments()))


@app.command("freeze", help="Keep the present models until `resume`.")
@app.command("resume", help="Let frozen clusters train again.")
@expand_options
def run_freeze_or_resume(
    options: ControlOptions,
    context: typer.Context,
    cluster_id: ClusterOption = None,
) -> None:
    from meshfl.admin import control

    is_frozen = context.info_name == "freeze"
    _report_outcome(
        control.set_frozen(options.state, is_frozen, cluster_id, **options.build_arguments())
    )


@app.command("rollback")
@expand_options
def run_rollback(
    options: ControlOptions,
    cluster_id: Annotated[str, typer.Option("--cluster", metavar="ID", help="The cluster.")],
    version: Annotated[int, typer.Option(metavar="N", help="One of its saved versions.")],
) -> None:
    """Commit an earlier model of a cluster as its new version. Freeze it first to keep that."""
    from meshfl.admin import control

    fleet = control.roll_back_cluster(
        options.state, cluster_id, version, **options.build_arguments()
    )
    _report_outcome(fleet)
    if fleet and not (cluster := control.find_renamed_cluster(fleet, cluster_id)).frozen:
        print(f"{cluster.cluster_id} is not frozen, so it trains on from that model.")


@app.command("activate")
@expand_options
def run_activate(
    options: ControlOptions,
    level: Annotated[int, typer.Option(min=1, metavar="N", help="The new protocol level.")],
) -> None:
    """Raise the protocol level once enough devices have it. No node can be downgraded then."""
    from meshfl.admin import control

    _report_outcome(control.activate_level(options.state, level, **options.build_arguments()))


@app.command("start")
@expand_options
def run_start(
    options: ControlOptions,
    installed: Annotated[
        Path,
        typer.Option(metavar="FILE", help="Table with the device_id of each installed device."),
    ],
) -> None:
    """Begin training although up to half of the provisioned devices are not installed yet."""
    from meshfl.admin import control
    from meshfl.admin.device_files import read_device_ids

    device_ids = read_device_ids(installed)
    _report_outcome(control.start_fleet(options.state, device_ids, **options.build_arguments()))


@app.command("weather")
def run_weather(
    path: Annotated[
        Path,
        typer.Argument(
            metavar="FILE",
            help="Table with weather_zone, issue_time, timestamp, and any of temperature_c, "
            "irradiance_w_m2 and wind_speed_m_s.",
        ),
    ],
    state: StateOption,
    urls: UrlOption = None,
) -> None:
    """Sign the file's new weather, and give it to a node, which spreads it through the mesh.

    Exits 2 if it cannot spread to some region.
    """
    from meshfl.admin.weather import publish_weather
    from meshfl.client.status import format_names

    result = publish_weather(state, path, urls=urls or ())
    print(
        f"Published issues: {result.issue_count:,}. Their zones: {result.zone_count:,}. "
        f"Gateways: {format_names(result.urls)}."
    )
    if result.skipped_count:
        print(f"Skipped issues that are stored, superseded or expired: {result.skipped_count:,}.")
    warnings = list(map(str, result.errors))
    for url in result.isolated_urls:
        warnings.append(
            f"{url} has no contact with a majority, so other nodes may lack the weather"
        )
    if result.newest_issue_time is None:
        warnings.append("no row has an issue_time; observations alone change no forecast")
    for zones, problem in (
        (result.unused_zones, "no device has the weather_zone"),
        (result.missing_zones, "the file has no rows for the devices with the weather_zone"),
    ):
        if zones:
            warnings.append(f"{problem} {format_names(list(map(repr, zones)))}")
    for warning in warnings:
        typer.echo(f"warning: {warning}", err=True)
    if result.unreached_regions:
        raise MeshflError(
            f"no border link leads to the {describe_regions(result.unreached_regions)}, and no "
            "node there has stored the weather; repeat the command with a --url of one that runs"
        )


def _report_outcome(fleet: FleetInfo | None) -> None:
    if fleet is None:
        print("Stored, but not yet in effect. `meshfl status` shows what the fleet waits for.")
    elif fleet.region_names and not fleet.region:
        print("In effect in all regions.")
    else:
        print(f"In effect at epoch {fleet.epoch}.")
