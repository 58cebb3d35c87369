"""`meshfl device renew`."""

from collections import defaultdict
from collections.abc import Iterable
from typing import TYPE_CHECKING, Annotated

import typer

from meshfl.cli.exit_codes import EXIT_ERROR
from meshfl.cli.operator_options import StateOption, UrlOption, format_region_label
from meshfl.errors import InputError

if TYPE_CHECKING:
    from meshfl.admin.renewal_delivery import Outcome


def run_renew(
    state: StateOption,
    nodes: Annotated[
        list[str] | None,
        typer.Option("--node", metavar="NAME", help="May be repeated. Default: all nodes."),
    ] = None,
    days: Annotated[
        int | None, typer.Option(min=1, max=10_000, help="Validity from now. Default: 5 years.")
    ] = None,
    is_resumed: Annotated[
        bool,
        typer.Option("--resume", help="Issue nothing; deliver the unconfirmed certificates again."),
    ] = False,
    urls: UrlOption = None,
) -> None:
    """Certify the nodes' present keys again, and deliver each certificate through the mesh.

    Exits 2 if some nodes have not confirmed theirs. Without --url and without a running node, it
    only writes the files.
    """
    from meshfl.admin.authority import DEFAULT_VALIDITY_DAYS
    from meshfl.admin.borders import list_adjacent_regions
    from meshfl.admin.fleet_index import FleetIndex
    from meshfl.admin.regional_changes import open_regional_changes
    from meshfl.admin.regional_life_cycle import map_node_regions
    from meshfl.admin.renewal import renew_certificates
    from meshfl.admin.renewal_delivery import deliver_pending, queue_certificates
    from meshfl.client.regions import RegionLoop

    if is_resumed and days:
        raise InputError("--resume issues no certificate, so omit --days")
    with open_regional_changes(state, urls or ()) as changes:
        node_regions, groups, paths = map_node_regions(state), defaultdict(list), []
        for node in nodes or ():
            groups[node_regions.get(node, changes.active_names[0])].append(node)
        for name, operator in changes.open_regions(groups or changes.active_names).items():
            if is_resumed:
                list(map(FleetIndex(operator.registry).find_node, groups[name]))
            else:
                paths += renew_certificates(operator, groups[name], days or DEFAULT_VALIDITY_DAYS)
        queue_certificates(state, paths)
        selected = list(changes.changes.values())
        # Their nodes can hold certificates for the border nodes of an unreachable region.
        adjacent = (list_adjacent_regions(c.state.registry) for c in selected if not c.gateways)
        RegionLoop(set().union(*adjacent)).map_regions(changes.open_region, is_concurrent=True)
    for path in paths:
        print(path)
    regions = list(changes.changes.values())
    for change in (change for change in selected if not change.gateways):
        typer.echo(
            f"warning: {format_region_label(change)}no running node was reached; a key that "
            "another copy of the state directory has revoked stays refused with its new "
            "certificate",
            err=True,
        )
    if paths and not any(change.gateways for change in regions):
        print("Copy each file into its node's directory, or deliver them later with --resume.")
        raise typer.Exit(EXIT_ERROR if urls else 0)
    outcomes = collect_outcomes(deliver_pending(regions, nodes or (), is_direct=not urls))
    report_outcomes(outcomes, len(outcomes))


def collect_outcomes(deliveries: Iterable["Outcome"]) -> list["Outcome"]:
    from rich.console import Console

    outcomes = []
    with Console(stderr=True).status("Delivering certificates") as progress:
        for outcome in deliveries:
            outcomes.append(outcome)
            progress.update(f"Delivering certificates: {len(outcomes):,} nodes tried")
    return outcomes


def report_outcomes(outcomes: list["Outcome"], node_count: int) -> None:
    """Exit with EXIT_ERROR if a node has not confirmed its certificate."""
    unconfirmed = [outcome for outcome in outcomes if outcome.problem]
    confirmed_count = node_count - len(unconfirmed)
    print(f"Nodes that have confirmed the new certificate: {confirmed_count:,} of {node_count:,}.")
    for outcome in unconfirmed:
        remark = "; a neighbor holds it, and passes it on at their next contact" * outcome.is_held
        print(f"{outcome.node} has not: {outcome.problem}{remark}")
    if unconfirmed:
        print("Try those again with --resume, or copy each file into its node's directory.")
        raise typer.Exit(EXIT_ERROR)
