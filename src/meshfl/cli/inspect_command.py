"""`meshfl device list` and `meshfl device show`."""

from datetime import timedelta
from typing import Annotated

import typer

from meshfl.cli import client_options as options
from meshfl.cli.shared_options import expand_options
from meshfl.client.inspection import ABSENCE_LIST_TITLE, describe_absence
from meshfl.errors import InputError, MeshflError


@expand_options
def run_list(
    client_options: options.ClientOptions,
    is_absent: Annotated[
        bool, typer.Option("--absent", help="The voters that do not answer. Required.")
    ] = False,
    region: options.RegionOption = None,
    as_json: options.JsonOption = False,
) -> None:
    """Name the voters that missed the proposer's last wave, and for how long they are absent."""
    if not is_absent:
        raise InputError("pass --absent; `meshfl status` counts the devices that answer")
    client = client_options.create_client(region)
    absences = client.list_absent_devices()
    if as_json:
        options.print_json(absences.devices)
    else:
        age = timedelta(seconds=absences.age_seconds)
        print(f"{ABSENCE_LIST_TITLE}, {age} ago: {len(absences.devices):,}")
        for device in absences.devices:
            name = device.device_id or f"index {device.index}"
            name += f" (region {device.region!r})" if device.region else ""
            print(f"{name}: absent for {describe_absence(device)}")
    if not absences.has_quorum:
        typer.echo(
            "warning: that wave had no quorum, so these devices may be running on the other side "
            "of a cut; ask another node before you revoke any; if they are destroyed, end the "
            "pause with `meshfl recover --destroyed FILE`",
            err=True,
        )
    if unnamed_count := sum(device.device_id is None for device in absences.devices):
        typer.echo(
            f"warning: {unnamed_count:,} devices have only an index; unless they are revoked, pass "
            "--state with the operator's current state directory",
            err=True,
        )
    if absences.gaps:
        raise MeshflError(f"the result is incomplete: {'; '.join(absences.gaps)}")


@expand_options
def run_show(
    client_options: options.ClientOptions,
    device_id: Annotated[
        str, typer.Argument(metavar="DEVICE_ID", help="Identifier of the device.")
    ],
    as_json: options.JsonOption = False,
) -> None:
    """Show any device, through the mesh. Exits 2 if it cannot be reached."""
    client = client_options.create_client()
    device = client.get_device(device_id)
    if as_json:
        options.print_json(device)
        return
    serving = device.serving
    distances = (f"{entry.cluster_id} {entry.distance:.2f}" for entry in device.cluster_distances)
    values = {
        "Device": device.device_id,
        "State": device.state,
        "Reason": device.reason,
        "Epoch": device.epoch,
        "Cluster": device.cluster_id,
        "Serving": serving
        and f"version {serving.version} of {serving.cluster_id}, round {serving.round}",
        "Release": device.release,
        "Distances": ", ".join(distances) or None,
    }
    for name, value in values.items():
        print(f"{name + ':':<11}{'-' if value is None else value}")
