"""`meshfl link`."""

from typing import Annotated

import typer

from meshfl.cli.operator_options import ForceOption, StateOption, UrlOption, change_fleet

app = typer.Typer(no_args_is_help=True, help="Change the mesh of a running fleet.")

DevicesArgument = Annotated[
    tuple[str, str], typer.Argument(metavar="DEVICE_ID DEVICE_ID", help="The two ends of the link.")
]


@app.command("add")
def run_add(device_ids: DevicesArgument, state: StateOption, urls: UrlOption = None) -> None:
    """Make two devices mesh neighbors."""
    from meshfl.admin.life_cycle import change_link

    with change_fleet(state, urls) as operator:
        change_link(operator, device_ids, is_added=True)
        print(f"Linked {device_ids[0]} and {device_ids[1]}.")


@app.command("remove")
def run_remove(
    device_ids: DevicesArgument,
    state: StateOption,
    force: ForceOption = False,
    urls: UrlOption = None,
) -> None:
    """Remove the link between two devices."""
    from meshfl.admin.life_cycle import change_link

    with change_fleet(state, urls) as operator:
        change_link(operator, device_ids, is_added=False, force=force)
        print(f"Unlinked {device_ids[0]} and {device_ids[1]}.")
