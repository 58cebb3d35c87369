"""The fleet generations that a state directory knows. `meshfl recover` starts each later one.

Both the registry and GENERATIONS_FILE list them. A backup of the operator's directory has only the
former, and its restoration leaves the latter in place.
"""

from collections.abc import Container
from pathlib import Path
from typing import Literal

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from meshfl.admin.registry import Generation, OperatorState
from meshfl.node import config as files
from meshfl.node.config import NodeConfig
from meshfl.storage.files import sync_directory, write_file, write_files

GENERATIONS_FILE = "generations.json"


class GenerationList(Struct, frozen=True, kw_only=True):
    """Content of GENERATIONS_FILE, oldest first."""

    format_version: Literal[1] = 1
    generations: list[Generation]


def _get_path(operator: OperatorState) -> Path:
    region_name = operator.registry.region.name
    return operator.state_directory / files.format_region_file(GENERATIONS_FILE, region_name)


def read_generations(operator: OperatorState) -> list[Generation]:
    """Merge GENERATIONS_FILE into `operator.registry.generations`, and return that list."""
    registry, listed = operator.registry, []
    if (path := _get_path(operator)).exists():
        listed = files.decode_file(path, msgspec.json.Decoder(GenerationList).decode).generations
    known = Generation(get_fleet_id(operator), 0), *registry.generations, *listed
    merged = {generation.fleet_id: generation for generation in known}
    registry.generations = sorted(merged.values(), key=lambda generation: generation.first_epoch)
    return registry.generations


def get_fleet_id(operator: OperatorState) -> str:
    """Return the generation that new nodes would be written for."""
    return operator.registry.nodes[0].config.settings.fleet_id


def write_generations(operator: OperatorState) -> None:
    content = msgspec.json.encode(GenerationList(generations=operator.registry.generations))
    write_file(_get_path(operator), msgspec.json.format(content) + b"\n")
    sync_directory(operator.state_directory)


def read_configs(
    operator: OperatorState, required_nodes: Container[str] = ()
) -> dict[Path, NodeConfig]:
    """Return the node.toml files that exist, and the registry's for other `required_nodes`."""
    configs = {}
    for record in (record for record in operator.registry.nodes if record.entry.device_count):
        if (path := Path(record.entry.config)).exists():
            configs[path] = files.read_config(path)
        elif record.entry.name in required_nodes:
            configs[path] = record.config
    return configs


def write_configs(configs: dict[Path, NodeConfig], fleet_id: str) -> None:
    def encode_config(config: NodeConfig) -> bytes:
        settings = replace(config.settings, fleet_id=fleet_id)
        return files.encode_config(replace(config, settings=settings))

    write_files(
        (path, encode_config(config))
        for path, config in configs.items()
        if config.settings.fleet_id != fleet_id or not path.exists()
    )


def write_fleet_id(operator: OperatorState, configs: dict[Path, NodeConfig], fleet_id: str) -> None:
    """Update the registry last: its `fleet_id` marks the recovery as complete."""
    write_configs(configs, fleet_id)
    operator.registry.update_settings({"fleet_id": fleet_id})
    operator.save_registry()


def adopt_generation(operator: OperatorState, generation: Generation) -> None:
    operator.registry.generations.append(generation)
    write_fleet_id(operator, read_configs(operator), generation.fleet_id)
    write_generations(operator)
