"""`meshfl ca`."""

from typing import Annotated

import typer

from meshfl.admin.settings import DEFAULT_WAIT_SECONDS
from meshfl.cli.operator_options import StateOption, UrlOption, WaitOption
from meshfl.cli.renew_command import collect_outcomes, report_outcomes

app = typer.Typer(no_args_is_help=True, help="Manage the fleet's certificate authority.")


@app.command("rotate")
def run_rotate(
    state: StateOption,
    is_resumed: Annotated[
        bool, typer.Option("--resume", help="Start no rotation; only complete the last one.")
    ] = False,
    is_forced: Annotated[
        bool,
        typer.Option("--force", help="Retire the old key even if that cuts some nodes off."),
    ] = False,
    is_only_copy: Annotated[
        bool,
        typer.Option(
            "--only-copy",
            help="Replace the reservation of a lost copy, and need a majority but no epoch.",
        ),
    ] = False,
    urls: UrlOption = None,
    wait_seconds: WaitOption = DEFAULT_WAIT_SECONDS,
) -> None:
    """Move the running fleet to a new authority, and retire the old key.

    Continues an unfinished rotation. Exits 2 if some nodes have not confirmed their certificates.
    """
    from meshfl.admin import rotation
    from meshfl.admin.renewal_delivery import deliver_pending

    if not is_resumed:
        rotation.create_successor(state, urls or ())
    rotation.reserve_successor(state, urls or (), wait_seconds, is_only_copy=is_only_copy)
    regions = rotation.introduce_successor(state, urls or (), force=is_forced)
    print(f"The new key signs from now on. Back up {state / 'operator'} and {state / 'ca.crt'}.")
    # A node may have got its certificate before the change, or from a neighbor by now.
    while True:
        outcomes = collect_outcomes(deliver_pending(regions, (), is_direct=not urls))
        if len({not outcome.problem for outcome in outcomes}) < 2:
            break
    if is_forced or all(o.is_held and not o.is_refused for o in outcomes if o.problem):
        successor_number = regions[0].state.authority.history.newest_number
        rotation.retire_predecessor(state, urls or (), successor_number, force=is_forced)
    if rotation.is_rotating(state):
        print(
            "The old key can still issue certificates, because retiring it would cut off some of "
            "the nodes below. Repair or revoke those and repeat the command, or pass --force."
        )
    else:
        print(f"The old key is retired. Give {state / 'ca.crt'} to the clients of the API.")
    report_outcomes(outcomes, sum(len(region.state.entries) for region in regions))
