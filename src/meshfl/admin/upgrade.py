"""Adds what this release needs to the state directory of an earlier one."""

from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace

from meshfl.admin.registry import open_operator_state
from meshfl.admin.tokens import ensure_token
from meshfl.node import config as files
from meshfl.node.files import sync_directory


class UpgradeResult(NamedTuple):
    new_token_count: int
    metrics_token_sha256: str


def upgrade_state(state_directory: Path) -> UpgradeResult:
    """Create the missing tokens. It replaces none, so it can be repeated, also while nodes run."""
    new_token_count = 0
    with open_operator_state(state_directory) as state:
        digest = ensure_token(state_directory / files.METRICS_TOKEN_FILE)
        for record in state.registry.nodes:
            record.config = replace(record.config, metrics_token_sha256=digest)
        state.save_registry()
        for config_path in (Path(entry.config) for entry in state.entries):
            token_path = config_path.with_name(files.WRITE_TOKEN_FILE)
            new_token_count += not token_path.exists()
            # The operator may have moved the directory to its node.
            config_path.parent.mkdir(exist_ok=True)
            ensure_token(token_path)
            config = files.read_config(config_path) if config_path.exists() else None
            if config and config.metrics_token_sha256 != digest:
                files.write_config(config_path, replace(config, metrics_token_sha256=digest))
            sync_directory(config_path.parent)
    return UpgradeResult(new_token_count, digest)
