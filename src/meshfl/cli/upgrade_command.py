"""`meshfl upgrade`."""

from typing import Annotated

import typer

from meshfl.cli.operator_options import StateOption
from meshfl.node.config import (
    CONFIG_FILE,
    METRICS_TOKEN_FILE,
    PEER_DEVICES_FILE,
    WRITE_TOKEN_FILE,
    TransportName,
)


def run_upgrade(
    state: StateOption,
    transport: Annotated[
        TransportName | None,
        typer.Option(help="Switch all nodes to this transport at their next start."),
    ] = None,
) -> None:
    """Add what the state directory of an earlier release lacks. Safe to repeat."""
    from meshfl.admin.upgrade import upgrade_state

    result = upgrade_state(state, transport)
    print(f"Created {result.new_token_count:,} write tokens. For a remote node from release 0.1:")
    for name in (WRITE_TOKEN_FILE, PEER_DEVICES_FILE):
        print(f"- Copy its {state / 'node-<i>' / name} beside its {CONFIG_FILE}.")
    print(f"- To accept {state / METRICS_TOKEN_FILE}, add this above [settings], unless present:")
    print(f'  metrics_token_sha256 = "{result.metrics_token_sha256}"')
    if transport:
        print(f'- Set transport = "{transport}" above [settings] in its {CONFIG_FILE}.')
        print("Then restart all nodes: nodes with different transports cannot connect.")
