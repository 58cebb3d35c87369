"""The fleet generations that a state directory knows. `meshfl recover` starts each later one."""

from pathlib import Path
from typing import Literal

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from meshfl.admin.registry import OperatorState
from meshfl.node import config as files
from meshfl.node.config import NodeConfig
from meshfl.node.files import sync_directory, write_file

GENERATIONS_FILE = "generations.json"


class Generation(Struct, frozen=True):
    fleet_id: str
    # In a copy that adopted the generation from the fleet, any of its epochs.
    first_epoch: int


class GenerationList(Struct, frozen=True, kw_only=True):
    """Content of GENERATIONS_FILE, oldest first."""

    format_version: Literal[1] = 1
    generations: list[Generation]


def read_generations(operator: OperatorState) -> list[Generation]:
    if (path := operator.state_directory / GENERATIONS_FILE).exists():
        return files.decode_file(path, msgspec.json.Decoder(GenerationList).decode).generations
    return [Generation(operator.registry.nodes[0].config.settings.fleet_id, 0)]


def write_generations(state_directory: Path, generations: list[Generation]) -> None:
    content = msgspec.json.encode(GenerationList(generations=generations))
    write_file(state_directory / GENERATIONS_FILE, msgspec.json.format(content) + b"\n")
    sync_directory(state_directory)


def read_configs(operator: OperatorState) -> dict[Path, NodeConfig]:
    """Return the node.toml files that still exist."""
    config_paths = (Path(entry.config) for entry in operator.entries)
    return {path: files.read_config(path) for path in config_paths if path.exists()}


def write_fleet_id(operator: OperatorState, configs: dict[Path, NodeConfig], fleet_id: str) -> None:
    """Update the registry last: its `fleet_id` marks the recovery as complete."""

    def update_config(config: NodeConfig) -> NodeConfig:
        return replace(config, settings=replace(config.settings, fleet_id=fleet_id))

    for path, config in configs.items():
        files.write_config(path, update_config(config))
        sync_directory(path.parent)
    for record in operator.registry.nodes:
        record.config = update_config(record.config)
    operator.save_registry()


def adopt_generation(operator: OperatorState, generations: list[Generation]) -> None:
    write_fleet_id(operator, read_configs(operator), generations[-1].fleet_id)
    write_generations(operator.state_directory, generations)
