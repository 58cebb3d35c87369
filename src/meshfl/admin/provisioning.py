"""Creation of a fleet's state directory: `meshfl init` and `meshfl format`."""

import os
import shutil
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from typing import Protocol

from msgspec import Raw, json, msgpack
from msgspec.structs import replace

from meshfl.admin.authority import Authority, create_authority, encode_private_key
from meshfl.admin.node_directories import NODES_PER_TASK, count_workers, write_node_directories
from meshfl.admin.placement import Integers, Placement
from meshfl.admin.region_division import MeshDivision, SurveyedTopology, divide_mesh
from meshfl.admin.region_placement import NodeListener, PlacedRegion, place_regions
from meshfl.admin.registry import (
    AUTHORITY_KEY_FILE,
    REGION_LIST_FILE,
    NodeRecord,
    OperatorState,
    Registry,
)
from meshfl.admin.settings import CHANGED_SETTINGS_FILE, RUN_FILE
from meshfl.admin.sites import Site, plan_sites
from meshfl.admin.tokens import ensure_token
from meshfl.admin.worker_processes import MIN_DEVICES_PER_WORKER, map_in_workers
from meshfl.errors import InputError
from meshfl.node import config as files
from meshfl.node.changes import format_node_name
from meshfl.node.config import EncodedProvisioning, NodeConfig, NodeEntry, TransportName
from meshfl.protocol import levels
from meshfl.protocol.regions import format_fleet_id
from meshfl.protocol.settings import FleetSettings
from meshfl.storage.data_directory import Identity, format_directory
from meshfl.storage.files import (
    PRIVATE_DIRECTORY_MODE,
    PRIVATE_FILE_MODE,
    lock_directory,
    sync_directory,
    sync_trees,
    write_file,
)

# In a state directory, from before its first file until after nodes.json.
INCOMPLETE_MARKER_FILE = "provisioning-incomplete"


class FleetTopology(SurveyedTopology, Protocol):
    @property
    def path(self) -> Path: ...

    def load_ratings(self) -> Mapping[str, float]: ...

    def load_weather_zones(self) -> Mapping[str, str]: ...


def provision_fleet(
    fleet: FleetTopology,
    settings: FleetSettings,
    state_directory: Path,
    *,
    node_count: int | None = None,
    hosts: Sequence[str] | None = None,
    api_port: int | None = None,
    remote_api: bool = False,
    transport: TransportName | None = None,
    division: MeshDivision | None = None,
    first_rows: Sequence[Integers] | None = None,
    report_progress: Callable[[int, int], None] = lambda written_count, node_count: None,
    on_nodes: NodeListener | None = None,
) -> list[NodeEntry]:
    """Write the node directories, the operator's files and, last, nodes.json.

    `division` defaults to the islands. `first_rows` are each region's rows of the voters of epoch
    0. The default is its connected part.
    """
    state_directory = state_directory.absolute()
    _check_no_state(state_directory)
    ratings_kw = fleet.load_ratings()
    sites = plan_sites(node_count, hosts, api_port, remote_api)
    domains = [site.failure_domain for site in sites]
    if transport is None:
        has_one_device_per_node = len(sites) == len(fleet.device_ids)
        transport = TransportName.DTLS if has_one_device_per_node else TransportName.STREAM
    regions = place_regions(
        division or divide_mesh(fleet),
        domains,
        has_cluster_trees=settings.has_cluster_trees,
        has_stream_links=transport == TransportName.STREAM,
        weather_zones=fleet.load_weather_zones(),
        on_nodes=on_nodes,
    )
    with _create_state_atomically(state_directory):
        authority = _create_operator_directory(state_directory, settings.fleet_id, regions)
        create_config = partial(
            NodeConfig,
            fleet_directory=str(fleet.path.resolve()),
            transport=transport,
            api_token_sha256=ensure_token(state_directory / files.API_TOKEN_FILE),
            metrics_token_sha256=ensure_token(state_directory / files.METRICS_TOKEN_FILE),
        )
        contacts = [(format_node_name(n), str(site.mesh_address)) for n, site in enumerate(sites)]
        entries: list[NodeEntry] = []
        # Workers take whole regions, unless dividing one region after another ends sooner.
        node_counts = [len(placed.nodes) for placed in regions]
        is_forked = max(node_counts) <= sum(count / count_workers(count) for count in node_counts)

        def report_nodes(written_count: int, node_count: int) -> None:
            if not is_forked:
                report_progress(len(entries) + written_count, len(sites))

        def write_region(number: int) -> list[NodeEntry]:
            placed, rows = regions[number], first_rows[number] if first_rows else None
            name = placed.region.name
            registry = Registry(
                device_ids=list(placed.placement.device_ids),
                nodes=[],
                first_roster=placed.encode_first_roster(rows),
                region=placed.region,
                fleet_node_count=len(sites) if name else 0,
            )
            state = OperatorState(state_directory, authority, registry)
            region_settings = replace(settings, fleet_id=format_fleet_id(settings.fleet_id, name))
            create_region_config = partial(create_config, settings=region_settings)
            write_node_directories(
                state,
                _register_nodes(state, placed, sites, contacts, create_region_config, ratings_kw),
                len(placed.nodes),
                report_nodes,
                may_start_workers=not is_forked,
            )
            write_file(state.registry_path, msgpack.encode(registry), PRIVATE_FILE_MODE)
            return state.entries

        # Writing a task's nodes takes about as long as encoding a worker's devices.
        cost = len(fleet.device_ids) + len(sites) * MIN_DEVICES_PER_WORKER // NODES_PER_TASK
        with map_in_workers(write_region, len(regions), cost if is_forked else 0) as results:
            for region_entries in results:
                entries += region_entries
                report_progress(len(entries), len(sites))
        sync_directory(state_directory / files.OPERATOR_DIRECTORY)
        entries.sort(key=lambda entry: files.parse_node_number(entry.name))
        files.write_node_list(state_directory, entries)
        sync_directory(state_directory)
    return entries


def format_node(config_path: Path, data_directory: Path) -> None:
    config, provisioning = files.read_config(config_path), files.read_provisioning(config_path)
    if provisioning.initial_device_count is None:
        raise InputError(
            f"{config.name} was provisioned after the fleet's first start; "
            "start it on an empty directory without formatting"
        )
    format_directory(
        data_directory,
        Identity(config.settings.fleet_id, config.name),
        [spec.index for spec in provisioning.specs],
        provisioning.build_first_epoch(),
    )
    sync_trees([data_directory])


def _check_no_state(state_directory: Path) -> None:
    """Accept only the files of a provisioning that was killed."""
    is_marked = (state_directory / INCOMPLETE_MARKER_FILE).exists()
    if is_marked and not files.is_provisioned(state_directory):
        return
    if existing_paths := _list_state_paths(state_directory):
        raise InputError(
            f"{state_directory} already holds a fleet's state ({existing_paths[0].name}); "
            "start that fleet with `meshfl up`, or choose another --state directory"
        )


@contextmanager
def _create_state_atomically(state_directory: Path) -> Iterator[None]:
    """Remove the caller's files if it fails. If its process is killed, the next call does."""
    state_directory.mkdir(parents=True, exist_ok=True)
    marker_path = state_directory / INCOMPLETE_MARKER_FILE
    with lock_directory(state_directory):
        _check_no_state(state_directory)
        _remove_state(state_directory)
        marker_path.touch()
        sync_directory(state_directory)
        try:
            yield
        except BaseException:
            _remove_state(state_directory)
            marker_path.unlink()
            raise
        marker_path.unlink()
        sync_directory(state_directory)


def _remove_state(state_directory: Path) -> None:
    for path in _list_state_paths(state_directory):
        shutil.rmtree(path) if path.is_dir() else path.unlink()


def _list_state_paths(state_directory: Path) -> list[Path]:
    patterns = (
        files.NODE_LIST_FILE,
        files.OPERATOR_DIRECTORY,
        files.CA_CERTIFICATE_FILE,
        files.API_TOKEN_FILE,
        files.METRICS_TOKEN_FILE,
        RUN_FILE,
        CHANGED_SETTINGS_FILE,
        "node-[0-9]*/",
    )
    return [path for pattern in patterns for path in state_directory.glob(pattern)]


def _create_operator_directory(
    state_directory: Path, fleet_id: str, regions: list[PlacedRegion]
) -> Authority:
    authority, directory = create_authority(fleet_id), state_directory / files.OPERATOR_DIRECTORY
    directory.mkdir(PRIVATE_DIRECTORY_MODE)
    write_file(directory / AUTHORITY_KEY_FILE, encode_private_key(authority.key), PRIVATE_FILE_MODE)
    write_file(state_directory / files.CA_CERTIFICATE_FILE, authority.history.encode_trusted())
    if len(regions) > 1:
        write_file(directory / REGION_LIST_FILE, json.encode(regions[0].region.names) + b"\n")
    return authority


def _encode_nodes(placement: Placement, nodes: list[int]) -> list[tuple[bytes, list[int]]]:
    """Return the encoded specs and the peer nodes of each of `nodes`."""

    def encode_node(number: int) -> tuple[bytes, list[int]]:
        node = nodes[number]
        return msgpack.encode(placement.build_specs(node)), placement.get_peer_nodes(node)

    with map_in_workers(encode_node, len(nodes), len(placement.device_ids)) as results:
        return list(results)


def _register_nodes(
    state: OperatorState,
    placed: PlacedRegion,
    sites: list[Site],
    contacts: list[tuple[str, str]],
    create_config: Callable[..., NodeConfig],
    ratings_kw: Mapping[str, float],
) -> Iterator[tuple[NodeRecord, EncodedProvisioning]]:
    """Add each of a region's nodes to the registry, and yield the content of its directory.

    `contacts` holds the name and the mesh address of each node of the fleet.
    """
    placement, region = placed.placement, placed.region
    ranges = {
        n: (placement.node_ranges[n].start, placement.node_ranges[n].stop) for n in placed.nodes
    }
    encoded_nodes = _encode_nodes(placement, placed.nodes)
    for node, (encoded_specs, peer_nodes) in zip(placed.nodes, encoded_nodes, strict=True):
        (name, mesh_address), site = contacts[node], sites[node]
        device_count = len(placement.node_ranges[node])
        config_path = os.path.join(state.state_directory, name, files.CONFIG_FILE)
        border_links = placed.list_border_links(node)
        record = NodeRecord(
            config=create_config(
                name=name,
                failure_domain=site.failure_domain,
                mesh_listen=str(site.mesh_address.get_listen_address()),
                api_listen=str(site.api_address.get_listen_address()),
                peers=dict(contacts[peer] for peer in peer_nodes),
                border_peers=dict(contacts[files.parse_node_number(b.node)] for b in border_links),
            ),
            entry=NodeEntry(
                name, config_path, site.api_url, mesh_address, device_count, region.name
            ),
            initial_devices=ranges[node],
            initial_specs=Raw(encoded_specs),
            initial_border_links=Raw(msgpack.encode(border_links)),
            serial=state.registry.allocate_serial(),
        )
        if ratings_kw:
            device_ids = placement.device_ids[slice(*ranges[node])]
            record.ratings_kw = {key: ratings_kw[key] for key in device_ids if key in ratings_kw}
        state.registry.nodes.append(record)
        yield (
            record,
            EncodedProvisioning(
                initial_device_count=len(placement.device_ids),
                specs=record.initial_specs,
                first_roster=state.registry.first_roster,
                peer_devices={contacts[peer][0]: ranges[peer] for peer in peer_nodes},
                region=region,
                border_links=border_links,
                first_level=levels.MAX_LEVEL,
            ),
        )
