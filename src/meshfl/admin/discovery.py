"""Finds the nodes of a running fleet, and the credentials for their HTTP API."""

import math
import os
from collections.abc import Sequence
from functools import partial
from pathlib import Path

from meshfl.client.fleet import FleetClient
from meshfl.client.inspection import DeviceNames
from meshfl.client.node import NodeClient, read_token
from meshfl.errors import InputError
from meshfl.node.config import (
    API_TOKEN_FILE,
    CA_CERTIFICATE_FILE,
    NODE_LIST_FILE,
    OPERATOR_DIRECTORY,
    WRITE_TOKEN_FILE,
    NodeEntry,
    read_node_list,
)


def connect_fleet(
    state_directory: Path | str | None = None,
    *,
    urls: Sequence[str] = (),
    token: str | None = None,
    ca_file: Path | str | None = None,
    timeout_seconds: float | None = None,
    region: str | None = None,
    route_timeout_seconds: float = math.inf,
) -> FleetClient:
    """Return a client of `urls`, or else of all nodes of `state_directory`. Sends no request.

    `token` and `ca_file` default to those in `state_directory`, which also supplies the write
    tokens of its nodes and, if its operator directory is readable, all device identifiers. With
    `region`, the client's results cover only that region. `route_timeout_seconds` limits each
    request that a gateway passes on through the mesh.
    """
    entries, load_names = [], None
    if state_directory is not None:
        directory = Path(state_directory)
        if not urls or (directory / NODE_LIST_FILE).exists():
            entries = read_node_list(directory)
        if token is None and (directory / API_TOKEN_FILE).exists():
            token = read_token(directory / API_TOKEN_FILE)
        if ca_file is None and (directory / CA_CERTIFICATE_FILE).exists():
            ca_file = directory / CA_CERTIFICATE_FILE
        if os.access(directory / OPERATOR_DIRECTORY, os.R_OK):
            load_names = partial(_load_device_names, directory)
    if not urls and not entries:
        raise InputError("no node given; pass --state DIR or --url URL")
    create_client = partial(
        NodeClient,
        token=token,
        ca_file=ca_file,
        timeout_seconds=timeout_seconds,
        route_timeout_seconds=route_timeout_seconds,
    )
    if region is not None and entries and not any(entry.region == region for entry in entries):
        raise InputError(f"the fleet has no region {region!r}; `meshfl status` lists them")
    active_regions = {entry.region for entry in entries if entry.region}
    create_fleet = partial(
        FleetClient, load_names=load_names, region=region, active_regions=active_regions
    )
    if not urls:
        node_regions = {
            create_client(e.api_url, name=e.name, write_token_file=_locate_write_token(e)): e.region
            for e in entries
            if region in (None, e.region)
        }
        return create_fleet(list(node_regions), node_regions=node_regions)
    nodes = []
    for url in dict.fromkeys(url.rstrip("/") for url in urls):
        # Nodes on different machines can have the same loopback URL.
        matches = [entry for entry in entries if entry.api_url == url]
        token_file = _locate_write_token(matches[0]) if len(matches) == 1 else None
        nodes.append(create_client(url, write_token_file=token_file))
    return create_fleet(nodes, crosses_borders=True)


def _load_device_names(state_directory: Path, region_name: str) -> DeviceNames:
    # The registry imports cryptography, which the other queries do not need.
    from meshfl.admin.registry import read_device_names

    return read_device_names(state_directory, region_name)


def _locate_write_token(entry: NodeEntry) -> str:
    return os.path.join(os.path.dirname(entry.config), WRITE_TOKEN_FILE)
