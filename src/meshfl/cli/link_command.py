"""`meshfl link`."""

import shlex
from typing import Annotated

import typer

from meshfl.cli.operator_options import ForceOption, StateOption, UrlOption, change_fleet

app = typer.Typer(no_args_is_help=True, help="Change the mesh of a running fleet.")

DevicesArgument = Annotated[
    tuple[str, str], typer.Argument(metavar="DEVICE_ID DEVICE_ID", help="The two ends of the link.")
]


@app.command("add")
def run_add(device_ids: DevicesArgument, state: StateOption, urls: UrlOption = None) -> None:
    """Make two devices mesh neighbors. Between two regions, this creates a border link."""
    from meshfl.admin.regional_life_cycle import change_link

    with change_fleet(state, urls) as changes:
        (first, second), moved_devices = change_link(changes, device_ids, is_added=True)
        changes.commit()
        print(f"Linked {device_ids[0]} and {device_ids[1]}.")
        if first != second:
            print(
                f"This is a border link between the regions {first!r} and {second!r}. Their logs "
                "never merge: each keeps its own quorum and models."
            )
        for device_id, entry in moved_devices.items():
            print(f"{device_id} leaves its small island's region for {first!r}, on {entry.name}.")
            if entry.device_count == 1:
                print(f"Stop its former node, then run: meshfl node {shlex.quote(entry.config)}")
        if moved_devices:
            typer.echo(
                "warning: readings that were posted to these devices stay in their former data "
                "directories; post them again, or the devices start from their reading files",
                err=True,
            )


@app.command("remove")
def run_remove(
    device_ids: DevicesArgument,
    state: StateOption,
    force: ForceOption = False,
    urls: UrlOption = None,
) -> None:
    """Remove the link between two devices."""
    from meshfl.admin.regional_life_cycle import change_link

    with change_fleet(state, urls) as changes:
        change_link(changes, device_ids, is_added=False, force=force)
        changes.commit()
        print(f"Unlinked {device_ids[0]} and {device_ids[1]}.")
