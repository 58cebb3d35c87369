"""Adds what this release needs to the state directory of an earlier one."""

from pathlib import Path
from typing import NamedTuple

from msgspec import msgpack
from msgspec.structs import replace

from meshfl.admin.generations import read_generations
from meshfl.admin.publishing import begin_change, check_node_list
from meshfl.admin.registry import list_region_names, open_operator_state
from meshfl.admin.tokens import ensure_token
from meshfl.errors import InputError
from meshfl.node import config as files
from meshfl.node.config import NodeConfig, TransportName
from meshfl.storage.files import write_files


class UpgradeResult(NamedTuple):
    new_token_count: int
    metrics_token_sha256: str


def upgrade_state(state_directory: Path, transport: TransportName | None = None) -> UpgradeResult:
    """Create the missing files, and set `transport` on present and future nodes.

    It replaces no token, so it can be repeated, also while nodes run.
    """
    names = list_region_names(state_directory)
    results = [_upgrade_region(state_directory, name, transport) for name in names]
    return results[0]._replace(new_token_count=sum(result.new_token_count for result in results))


def _upgrade_region(
    state_directory: Path, region_name: str, transport: TransportName | None
) -> UpgradeResult:
    new_token_count = 0
    with open_operator_state(state_directory, region_name) as state:
        try:
            check_node_list(state)
        except InputError:
            # Otherwise no node is asked, since those of an early release cannot answer.
            begin_change(state)
            check_node_list(state)
        digest = ensure_token(state_directory / files.METRICS_TOKEN_FILE)

        def upgrade_config(config: NodeConfig) -> NodeConfig:
            return replace(
                config, metrics_token_sha256=digest, transport=transport or config.transport
            )

        for record in state.registry.nodes:
            record.config = upgrade_config(record.config)
        read_generations(state)
        state.save_registry()
        change_log, contents = state.registry.build_change_log(), {}
        for record in (record for record in state.registry.nodes if record.entry.device_count):
            config_path = Path(record.entry.config)
            token_path = config_path.with_name(files.WRITE_TOKEN_FILE)
            new_token_count += not token_path.exists()
            # The operator may have moved the directory to its node.
            config_path.parent.mkdir(exist_ok=True)
            ensure_token(token_path)
            peers = change_log.get_peers(record.config.name, record.config.peers)
            # A node that lacks the newest changes still uses its configured peers.
            peer_devices = state.registry.get_initial_devices(record.config.peers | peers)
            contents[config_path.with_name(files.PEER_DEVICES_FILE)] = msgpack.encode(peer_devices)
            config = files.read_config(config_path) if config_path.exists() else None
            if config and upgrade_config(config) != config:
                contents[config_path] = files.encode_config(upgrade_config(config))
        write_files(contents.items())
    return UpgradeResult(new_token_count, digest)
