"""`meshfl upgrade`."""

from meshfl.cli.operator_options import StateOption
from meshfl.node.config import CONFIG_FILE, METRICS_TOKEN_FILE, WRITE_TOKEN_FILE


def run_upgrade(state: StateOption) -> None:
    """Add the write and metrics tokens to a state directory of release 0.1. Safe to repeat."""
    from meshfl.admin.upgrade import upgrade_state

    result = upgrade_state(state)
    print(f"Created {result.new_token_count:,} write tokens. For a node that runs elsewhere:")
    print(f"- Copy its {state / 'node-<i>' / WRITE_TOKEN_FILE} beside its {CONFIG_FILE}.")
    print(f"- To accept {state / METRICS_TOKEN_FILE}, make this the first line of {CONFIG_FILE}:")
    print(f'  metrics_token_sha256 = "{result.metrics_token_sha256}"')
