"""`meshfl device`."""

import shlex
from contextlib import nullcontext
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Literal

import typer

from meshfl.cli.client_options import RegionOption
from meshfl.cli.exit_codes import EXIT_ERROR
from meshfl.cli.inspect_command import run_list, run_show
from meshfl.cli.operator_options import (
    ForceOption,
    RevokeMissingOption,
    StateOption,
    UrlOption,
    change_fleet,
    format_region_label,
    report_publication,
)
from meshfl.cli.renew_command import run_renew
from meshfl.client.regions import RegionLoop, describe_regions
from meshfl.errors import InputError

if TYPE_CHECKING:
    from meshfl.admin.publishing import FleetChange

app = typer.Typer(no_args_is_help=True, help="Inspect or change the devices of a running fleet.")
app.command("list")(run_list)
app.command("show")(run_show)
app.command("renew")(run_renew)

DeviceArgument = Annotated[
    str, typer.Argument(metavar="DEVICE_ID", help="Identifier of the device.")
]
OptionalDeviceArgument = Annotated[
    str | None, typer.Argument(metavar="[DEVICE_ID]", help="One device. Omit it with --from.")
]
AddressOption = Annotated[
    str | None, typer.Option("--address", metavar="HOST:PORT", help="The new node's mesh address.")
]
ApiPortOption = Annotated[
    int | None,
    typer.Option("--api-port", min=1, max=65535, metavar="PORT", help="The new node's API port."),
]


@app.command("enroll")
def run_enroll(
    state: StateOption,
    device_id: OptionalDeviceArgument = None,
    neighbors: Annotated[
        list[str] | None,
        typer.Option(metavar="ID,...", help="Devices in radio range. May be repeated."),
    ] = None,
    node: Annotated[
        str | None,
        typer.Option(metavar="NAME", help="Existing node to host it. Default: a new node."),
    ] = None,
    address: AddressOption = None,
    path: Annotated[
        Path | None,
        typer.Option(
            "--from",
            metavar="FILE",
            help="Table of many devices: device_id, neighbors, and optionally node or address, "
            "rating_kw, region and weather_zone.",
        ),
    ] = None,
    api_port: ApiPortOption = None,
    region: Annotated[
        str | None,
        typer.Option(
            metavar="NAME", help="Default: that of its node, or of most of its neighbors."
        ),
    ] = None,
    weather_zone: Annotated[
        str, typer.Option(metavar="ZONE", help="Selects its rows of the weather.")
    ] = "",
    urls: UrlOption = None,
) -> None:
    """Add devices in one signed change. Their neighbors need no new configuration."""
    from meshfl.admin.device_files import open_new_devices, resolve_new_device
    from meshfl.admin.enrollment import NewDevice
    from meshfl.admin.mesh_graph import find_unattached_devices
    from meshfl.admin.regional_life_cycle import enroll_devices, find_reusable_identifiers
    from meshfl.admin.registry import select_regions
    from meshfl.client.status import format_names
    from meshfl.node.config import RATINGS_FILE

    has_device_options = any((neighbors, node, address, region, weather_zone))
    if (device_id is None) == (path is None) or (path and has_device_options):
        raise InputError("give either DEVICE_ID with --neighbors, or --from FILE")
    with change_fleet(state, urls) as changes:
        if not any(changes.region_names):
            select_regions(state, region)
        changes.catch_up_regions()
        known_ids, revoked_ids = changes.list_all_device_ids(), find_reusable_identifiers(changes)
        if path:
            with open_new_devices(path, known_ids, revoked_ids) as devices:
                entries = enroll_devices(changes, devices, api_port)
            changes.commit()
            print(f"Enrolled devices: {len(entries):,}. Their nodes: {len(set(entries)):,}.")
            if any(device.node_name is None for device in devices):
                location = (
                    "with the highest numbers of each region in"
                    if entries[0].region
                    else "at the end of"
                )
                print(f"New nodes are {location} {state / 'nodes.json'}, in the file's order.")
            if not entries[0].region and any(device.region for device in devices):
                typer.echo(
                    "warning: the fleet has one region, so the column region is unused", err=True
                )
            pairs = zip(devices, entries, strict=True)
            if configs := {e.config for d, e in pairs if d.node_name and d.rating_kw}:
                _report_ratings(sorted(Path(config).with_name(RATINGS_FILE) for config in configs))
            if names := find_unattached_devices({d.device_id: d.neighbor_ids for d in devices}):
                typer.echo(
                    f"warning: {format_names(names)} have no route to the mesh, and forecast "
                    "locally until `meshfl link add` or an enrolled device connects them",
                    err=True,
                )
            return
        device = resolve_new_device(
            NewDevice(
                device_id or "",
                neighbors or (),
                node,
                address,
                region=region,
                weather_zone=weather_zone,
            ),
            known_ids,
            revoked_ids,
        )
        [entry] = enroll_devices(changes, [device], api_port)
        changes.commit()
        print(f"Enrolled {device.device_id} on {entry.name} ({entry.api_url}).")
        if entry.region:
            print(f"It is in the region {entry.region!r}. Neighbors elsewhere get border links.")
        if node is None:
            print(f"Start it with: meshfl node {shlex.quote(entry.config)}")


@app.command("rate")
def run_rate(
    state: StateOption,
    path: Annotated[
        Path,
        typer.Option(
            "--from",
            metavar="FILE",
            help="Table with device_id and rating_kw. An empty cell removes a rating.",
        ),
    ],
    urls: UrlOption = None,
) -> None:
    """Set the transformers' ratings for `meshfl overloads`. They never cross the mesh."""
    from meshfl.admin.device_files import open_ratings
    from meshfl.admin.ratings import rate_devices
    from meshfl.admin.regional_changes import open_regional_changes

    with (
        open_ratings(path) as ratings_kw,
        open_regional_changes(state, urls or (), publishes=False, is_local=not urls) as changes,
    ):
        groups, paths = changes.group_devices(list(ratings_kw)), []
        for name, operator in changes.open_regions(groups).items():
            paths += rate_devices(operator, {key: ratings_kw[key] for key in groups[name]})
    _report_ratings(paths)


def _report_ratings(paths: list[Path]) -> None:
    if not paths:
        print("No rating has changed.")
        return
    print(*paths, sep="\n")
    print("If a node runs from a copy of its directory, copy its file there. No restart is needed.")


@app.command("replace")
def run_replace(
    device_id: DeviceArgument,
    state: StateOption,
    whole_node: Annotated[
        bool, typer.Option("--whole-node", help="Replace its node even if that has other devices.")
    ] = False,
    address: AddressOption = None,
    api_port: ApiPortOption = None,
    urls: UrlOption = None,
) -> None:
    """Give a device's identifier to new hardware, and revoke the old hardware's certificate.

    A device that shares its node with others restarts there with empty protocol state instead.
    """
    from meshfl.admin.regional_life_cycle import replace_device

    with change_fleet(state, urls) as changes:
        entry = replace_device(
            changes, device_id, whole_node=whole_node, address=address, api_port=api_port
        )
        changes.commit()
        if entry is None:
            print(f"{device_id} rejoins from its present node with empty protocol state.")
        else:
            print(f"Replaced {entry.name}, and revoked its earlier certificates.")
            print(f"Start it with: meshfl node {shlex.quote(entry.config)}")


@app.command("revoke")
def run_revoke(
    state: StateOption,
    device_id: OptionalDeviceArgument = None,
    path: Annotated[
        Path | None, typer.Option("--from", metavar="FILE", help="Table with a column device_id.")
    ] = None,
    force: ForceOption = False,
    urls: UrlOption = None,
) -> None:
    """Exclude devices for good. A node's certificate is revoked with its last device.

    If all of them are revoked already, it publishes that again.
    """
    from meshfl.admin.device_files import open_device_ids
    from meshfl.admin.regional_life_cycle import repeat_revocation, revoke_devices

    if (device_id is None) == (path is None):
        raise InputError("give either DEVICE_ID or --from FILE")
    selection = open_device_ids(path) if path else nullcontext([device_id or ""])
    with selection as device_ids, change_fleet(state, urls) as changes:
        if names := repeat_revocation(changes, device_ids):
            print(f"{'All of these devices are' if path else f'{device_id} is'} revoked already.")
            if unknown_names := list(filter(None, changes.list_unreached())):
                typer.echo(
                    "warning: this copy has not caught up with the "
                    f"{describe_regions(unknown_names)}, where another copy may have enrolled such "
                    "an identifier again",
                    err=True,
                )
        else:
            results = revoke_devices(changes, device_ids, force=force)
            changes.commit()
            names = list(results)
            entries = [entry for _, region_entries in results.values() for entry in region_entries]
            if path:
                revoked_count = sum(count for count, _ in results.values())
                print(f"Revoked {revoked_count:,} devices on {len(entries):,} nodes.")
            else:
                [entry] = entries
                print(f"Revoked {device_id}; {entry.name} has {entry.device_count} devices left.")
    RegionLoop(name for name in names if changes.changes[name].state.entries).map_regions(
        lambda name: _report_revocation(changes.changes[name]), is_concurrent=True
    )


def _report_revocation(change: "FleetChange") -> None:
    from meshfl.admin.gateways import RevocationStatus, wait_for_revocations

    gateways = [g for g in change.gateways if g.client.url in change.published_urls]
    label, changes = format_region_label(change), change.state.registry.changes
    if (status := wait_for_revocations(gateways, changes)) is RevocationStatus.COMMITTED:
        typer.echo(f"{label}An epoch has committed the revocation.")
    elif status is RevocationStatus.NOT_IN_ROSTER:
        typer.echo(
            f"warning: {label}no epoch followed the revocation, and the reached nodes do not list "
            "the devices as voters; if they had joined, restart no nodes until `meshfl status` "
            "shows the smaller roster",
            err=True,
        )
    else:
        typer.echo(
            f"warning: {label}no epoch has committed the revocation yet, so the devices count as "
            "absent voters; restart no nodes until `meshfl status` shows the smaller roster",
            err=True,
        )


@app.command("publish")
def run_publish(
    state: StateOption,
    urls: UrlOption = None,
    kept_side: Annotated[
        Literal["local", "fleet"] | None,
        typer.Option(
            "--keep", help="End a conflict: keep the changes of this copy, or those of the fleet."
        ),
    ] = None,
    region: RegionOption = None,
    revokes_missing: RevokeMissingOption = False,
) -> None:
    """Exchange signed changes with running nodes, in both directions.

    Exits 1 if no node of some region responds, and 2 if one that responds has not got them.
    """
    from meshfl.admin.publishing import synchronize_changes
    from meshfl.admin.regional_changes import mark_published, read_unpublished, sort_farthest_first
    from meshfl.admin.registry import list_active_regions, lock_operator_directory, select_regions
    from meshfl.admin.revocation import describe_revoked_keys, list_nodes_with_revoked_keys
    from meshfl.client.status import format_names

    def publish_region(name: str) -> "FleetChange":
        change, adopted_count = synchronize_changes(
            state, urls or (), kept_side, name, revokes_missing=revokes_missing
        )
        if adopted_count:
            label = format_region_label(change)
            print(f"{label}Adopted {adopted_count:,} changes that another copy of {state} issued.")
        if change.missing_nodes:
            print(f"Revoked {format_names(change.missing_nodes)}, whose details were not found.")
        if change.gateways or change.state.entries:
            report_publication(change)
        if names := list_nodes_with_revoked_keys(change.state.registry):
            typer.echo(f"warning: {describe_revoked_keys(names)}", err=True)
        return change

    names = select_regions(state, region)
    if kept_side and len(names) > 1:
        raise InputError("a conflict concerns one region; pass --region NAME with --keep")
    loop = RegionLoop(sort_farthest_first(state, names, urls or ()))
    results = loop.map_regions(publish_region)
    delivered_names = [name for name, change in results.items() if change.is_delivered]
    if read_unpublished(state):
        with lock_operator_directory(state):
            mark_published(state, delivered_names)
    if any(delivered_names):
        _align_borders(state, urls)
    loop.check_errors()
    active_changes = [results[name] for name in list_active_regions(state) if name in results]
    if any(change.gateways and change.has_failed for change in active_changes):
        raise typer.Exit(EXIT_ERROR)
    raise typer.Exit(0 if all(change.gateways for change in active_changes) else 1)


def _align_borders(state: Path, urls: list[str] | None) -> None:
    """Sign the border's part of each revocation, if a lost copy or a discarded branch had it."""
    from meshfl.admin.borders import align_borders, announce_revoked_regions, list_unaligned_regions

    with change_fleet(state, urls) as changes:
        # A region that is down or has a conflict gets its part from a later `publish`.
        states = RegionLoop(list_unaligned_regions(changes)).map_regions(changes.open_region)
        align_borders(changes, [name for name in states if changes.changes[name].gateways])
        announce_revoked_regions(changes)
