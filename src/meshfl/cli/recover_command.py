"""`meshfl recover`."""

from datetime import timedelta
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer
from rich.console import Console

from meshfl.admin.settings import DEFAULT_WAIT_SECONDS
from meshfl.cli.client_options import JsonOption, print_json, print_table
from meshfl.cli.operator_options import RevokeMissingOption, UrlOption, WaitOption
from meshfl.errors import InputError

if TYPE_CHECKING:
    from meshfl.admin.destroyed_devices import RegionStatement
    from meshfl.admin.recovery import RecoveryResult


def run_recover(
    state_directory: Annotated[
        Path, typer.Option("--state", metavar="DIR", help="State directory that `init` wrote.")
    ],
    data_directories: Annotated[
        list[Path] | None,
        typer.Option(
            "--data-dir",
            metavar="DIR",
            help="Data directory of a node that will run the new generation. Repeatable. "
            "Default: those in the state directory.",
        ),
    ] = None,
    destroyed_path: Annotated[
        Path | None,
        typer.Option(
            "--destroyed",
            metavar="FILE",
            help="Resume running nodes through a gateway, and revoke these devices for good: the "
            "output of `meshfl device list --absent`, or a table with a column device_id.",
        ),
    ] = None,
    urls: UrlOption = None,
    wait_seconds: WaitOption = DEFAULT_WAIT_SECONDS,
    source_options: Annotated[
        list[str] | None,
        typer.Option(
            "--train-from",
            metavar="CLUSTER=VERSION",
            help="The surviving version that a cluster continues from. Repeatable. "
            "Default: the newest one that no rollback has withdrawn.",
        ),
    ] = None,
    dry_run: Annotated[
        bool, typer.Option("--dry-run", help="Print the result and change nothing.")
    ] = False,
    rejoin: Annotated[
        bool,
        typer.Option(
            "--rejoin",
            help="Start no generation; convert each --data-dir that missed the last recovery "
            "or lost a fork.",
        ),
    ] = False,
    region: Annotated[
        str,
        typer.Option(
            metavar="NAME",
            help="In a fleet of several regions, the one to recover. The others run on.",
        ),
    ] = "",
    revokes_missing: RevokeMissingOption = False,
    as_json: JsonOption = False,
) -> None:
    """Start a new fleet generation after a lost quorum.

    With --destroyed, over half of the devices must be running. Otherwise it converts the surviving
    data directories; stop their nodes first.
    """
    from meshfl.admin.recovery import recover_fleet, rejoin_directories

    if destroyed_path is not None:
        if data_directories or source_options or rejoin or revokes_missing:
            raise InputError(
                "--destroyed works on running nodes, and excludes --data-dir, --train-from, "
                "--rejoin and --revoke-missing"
            )
        _resume_fleet(state_directory, destroyed_path, urls, region, dry_run, wait_seconds, as_json)
        return
    if urls:
        raise InputError("--url needs --destroyed FILE; without it, recovery works on the disks")
    if rejoin:
        if dry_run or source_options or not data_directories:
            raise InputError(
                "--rejoin needs at least one --data-dir, and excludes --dry-run and --train-from"
            )
        names = rejoin_directories(state_directory, data_directories, region)
        if as_json:
            print_json({"rejoining_nodes": names})
        else:
            print(f"Start {', '.join(names)} with the node.toml from {state_directory}.")
        return
    with Console(stderr=True).status("Reading data directories") as progress:
        result = recover_fleet(
            state_directory,
            data_directories or (),
            source_versions=dict(map(parse_source_option, source_options or ())),
            region_name=region,
            dry_run=dry_run,
            revokes_missing=revokes_missing,
            report_progress=progress.update,
        )
    for node, numbers in result.undecided_versions.items():
        typer.echo(
            f"warning: {node} has candidates for version {', '.join(map(str, numbers))}, which a "
            "lost node may have committed; the new generation neither lists nor copies them, so "
            "keep them with `meshfl export --data-dir DIR --candidates --output DIR`",
            err=True,
        )
    for cluster_id in result.waiting_cluster_ids:
        typer.echo(
            f"warning: the frozen cluster {cluster_id} has under 3 surviving members, which "
            "forecast from their private models until lost members rejoin; to merge it instead, "
            f"revoke those or run `meshfl fleet resume --cluster {cluster_id}`",
            err=True,
        )
    if as_json:
        print_json(result)
        return
    print_result(result)
    if dry_run:
        print("Dry run: nothing was changed.")
    else:
        nodes = f"Every node of {region!r}" if region else "Every node"
        print(f"{nodes} needs its updated node.toml from {state_directory}.")


def _resume_fleet(
    state_directory: Path,
    path: Path,
    urls: list[str] | None,
    region: str,
    dry_run: bool,
    wait_seconds: float,
    as_json: bool,
) -> None:
    from meshfl.admin.destroyed_devices import Action, declare_destroyed

    statements = declare_destroyed(
        state_directory,
        path,
        urls=urls or (),
        region=region or None,
        dry_run=dry_run,
        wait_seconds=wait_seconds,
        report_plan=lambda statement: typer.echo(describe_plan(statement), err=as_json),
    )
    if as_json:
        print_json(statements)
    elif dry_run:
        print("Dry run: nothing was changed.")
    else:
        for statement in (item for item in statements if item.action is Action.RESUME):
            print(describe_outcome(statement))


def describe_plan(statement: "RegionStatement") -> str:
    from meshfl.admin.destroyed_devices import Action

    label = f"region {statement.region!r}: " if statement.region else ""
    if statement.action is Action.NONE:
        return f"{label}The listed devices are revoked, and no generation is due."
    if statement.action is Action.SKIP:
        return (
            f"{label}Skipped, since it has a quorum. Revoke its {len(statement.device_ids):,} "
            "listed devices with `meshfl device revoke`."
        )
    return (
        f"{label}{statement.present_count:,} of {statement.roster_size:,} voters answered "
        f"{timedelta(seconds=statement.age_seconds)} ago. The statement revokes "
        f"{len(statement.device_ids):,} devices for good, and starts a generation of "
        f"{statement.survivor_count:,} voters above epoch {statement.first_epoch}. "
        "Each cluster gets a new identifier, and trains from its newest model."
    )


def describe_outcome(statement: "RegionStatement") -> str:
    label = f"region {statement.region!r}: " if statement.region else ""
    if statement.epoch is None:
        return (
            f"{label}Published, but not yet in effect. `meshfl status` shows what the fleet waits "
            "for. Repeat the command to wait again."
        )
    return f"{label}Resumed at epoch {statement.epoch}."


def parse_source_option(text: str) -> tuple[str, int]:
    cluster_id, _, version = text.rpartition("=")
    if not (cluster_id and version.isdecimal()):
        raise InputError(f"got --train-from {text}, expected CLUSTER=VERSION, such as c1=42")
    return cluster_id, int(version)


def print_result(result: "RecoveryResult") -> None:
    print(f"Generation {result.fleet_id}: epoch {result.epoch}, {result.roster_size:,} voters")
    print_table(
        ("Cluster", "Previously", "Trains from version", "Newest known version"),
        [
            (
                cluster.cluster_id,
                cluster.previous_cluster_id,
                "none survived" if cluster.source_version is None else cluster.source_version,
                cluster.newest_known_version,
            )
            for cluster in result.clusters
        ],
    )
    print()
    for label, names in (
        ("Start these nodes, which form the quorum", result.voting_nodes),
        ("These rejoin on their data directories", result.rejoining_nodes),
        ("These rejoin on empty data directories, or after `recover --rejoin`", result.lost_nodes),
        (
            "These have a revoked key; run `meshfl device replace --whole-node`",
            result.revoked_nodes,
        ),
    ):
        if names:
            print(f"{label}: {', '.join(names)}")
