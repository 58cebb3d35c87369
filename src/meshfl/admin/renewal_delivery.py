"""Delivers renewed certificates, each along one path of the mesh.

A certificate stays in the operator's PENDING_DIRECTORY until its node has confirmed it, so a
delivery can be interrupted and resumed. It needs no lock, and so delays no other command. For
example, if `node-3` does not answer, two of its neighbors hold its certificate for it. If its
whole region is unreachable, its neighbors across a border do.
"""

import ssl
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import cached_property, partial
from http import HTTPStatus
from itertools import chain, islice
from pathlib import Path
from typing import NamedTuple

import numpy as np

from meshfl.admin.borders import list_border_links
from meshfl.admin.gateways import Gateway, create_clients
from meshfl.admin.mesh_graph import MeshGraph, build_mesh_graph
from meshfl.admin.publishing import FleetChange
from meshfl.admin.registry import NodeRecord, OperatorState
from meshfl.client.certificates import CertificateDelivery, deliver_certificate
from meshfl.client.node import NodeError
from meshfl.errors import InputError
from meshfl.node.config import OPERATOR_DIRECTORY, decode_file
from meshfl.node.credentials import decode_certificate
from meshfl.protocol.borders import BorderLink
from meshfl.storage.files import write_files

PENDING_DIRECTORY = "renewals"
# A delivery on radio takes several seconds, so these stay within the rate limit of the relays.
CONCURRENT_COUNT = 4
HOLDER_COUNT = 2
# Absent neighbors count toward neither limit, since the proposer has answered for them.
MAX_HOLDER_ATTEMPTS = 5
# After this many nodes in a row that nobody took a certificate for, the mesh is down.
MAX_FAILURE_COUNT = 16
_NO_RESPONSE_STATUSES = None, HTTPStatus.BAD_GATEWAY, HTTPStatus.GATEWAY_TIMEOUT
_UNTRIED_PROBLEM = "no path to it was tried, because the mesh does not respond"


class Outcome(NamedTuple):
    node: str
    # Why the node has not confirmed its certificate; empty if it has.
    problem: str = ""
    # Whether a neighbor holds the certificate for it.
    is_held: bool = False
    # Whether the node runs, but has refused it or could not store it.
    is_refused: bool = False


def queue_certificates(state_directory: Path, paths: Iterable[Path]) -> None:
    """`paths` are those that `renew_certificates` has written."""
    directory = _get_pending_directory(state_directory)
    # A replacement's directory has a suffix.
    write_files((directory / f"{path.parent.stem}.crt", path.read_bytes()) for path in paths)


def list_pending_nodes(state: OperatorState, node_names: Sequence[str] = ()) -> list[NodeRecord]:
    """Return those of `node_names`, or of all nodes, whose present key awaits a certificate."""
    directory = _get_pending_directory(state.state_directory)
    names = {path.stem for path in directory.glob("*.crt")}
    names = names.intersection(node_names) if node_names else names
    records = []
    for record in (record for record in state.registry.nodes if record.entry.name in names):
        path = directory / f"{record.entry.name}.crt"
        if (content := _read_certificate(path)) is None:
            continue
        if record.entry.device_count and decode_certificate(content).key_serial == record.serial:
            records.append(record)
        else:
            path.unlink(missing_ok=True)
    return records


def deliver_pending(
    regions: Sequence[FleetChange], node_names: Sequence[str], *, is_direct: bool
) -> Iterator[Outcome]:
    """With `is_direct`, first try the API of each node in nodes.json.

    Regions behind different gateways proceed at the same time.
    """
    executors: dict[str, ThreadPoolExecutor] = defaultdict(
        partial(ThreadPoolExecutor, CONCURRENT_COUNT)
    )
    gateways = {region.state.registry.region.name: region.gateways for region in regions}
    try:
        results = []
        for region in regions:
            executor = executors[next((g.client.gateway_url for g in region.gateways), "")]
            delivery = _RegionDelivery(region.state, gateways, is_direct)
            records = list_pending_nodes(region.state, node_names)
            results.append(executor.map(delivery.deliver_certificate, records))
        yield from chain.from_iterable(results)
    finally:
        for executor in executors.values():
            executor.shutdown(wait=False, cancel_futures=True)


class _RegionDelivery:
    def __init__(
        self, state: OperatorState, gateways: Mapping[str, Sequence[Gateway]], is_direct: bool
    ) -> None:
        """`gateways` has those of each opened region, by name."""
        self._state, self._region_gateways, self._is_direct = state, gateways, is_direct
        self._gateways = gateways[state.registry.region.name]
        self._failure_count = 0
        self._absent_nodes: set[str] = set()

    @cached_property
    def _graph(self) -> MeshGraph:
        return build_mesh_graph(self._state.registry)

    @cached_property
    def _border_links(self) -> list[BorderLink]:
        """Those that lead to a region with a gateway."""
        registry = self._state.registry
        links = list_border_links(registry, range(len(registry.device_ids)))
        return [link for link in links if self._region_gateways.get(link.region)]

    def deliver_certificate(self, record: NodeRecord) -> Outcome:
        name = record.entry.name
        if self._failure_count >= MAX_FAILURE_COUNT:
            return Outcome(name, _UNTRIED_PROBLEM)
        path = _get_pending_directory(self._state.state_directory) / f"{name}.crt"
        if (certificate := _read_certificate(path)) is None:
            return Outcome(name)
        if not self._gateways:
            return Outcome(name, _UNTRIED_PROBLEM, self._leave_across_borders(certificate, record))
        try:
            self._post_certificate(certificate, record)
        except NodeError as error:
            is_held = self._leave_with_neighbors(certificate, record)
            has_response = is_held or error.status == HTTPStatus.BAD_GATEWAY
            self._failure_count = 0 if has_response else self._failure_count + 1
            return Outcome(name, error.cause, is_held, error.status not in _NO_RESPONSE_STATUSES)
        self._failure_count = 0
        # Another command may have renewed it again meanwhile.
        if _read_certificate(path) == certificate:
            path.unlink(missing_ok=True)
        return Outcome(name)

    def _post_certificate(self, certificate: bytes, target: NodeRecord) -> None:
        delivery = CertificateDelivery(certificate, self._list_devices(target)[0])
        urls = [target.entry.api_url] * self._is_direct
        clients = [*create_clients(self._state, urls), *(g.client for g in self._gateways)]
        for number, client in enumerate(clients, 1):
            try:
                deliver_certificate(client, delivery)
                return
            except NodeError as error:
                if error.status == HTTPStatus.BAD_GATEWAY:
                    self._absent_nodes.add(target.entry.name)
                if number == len(clients) or (error.status and number > len(urls)):
                    raise

    def _leave_with_neighbors(self, certificate: bytes, record: NodeRecord) -> bool:
        links, nodes = self._graph.links, self._state.registry.nodes
        own_links = links[np.isin(links, self._list_devices(record)).any(axis=1)]
        neighbors = (nodes[position] for position in np.unique(self._graph.device_nodes[own_links]))
        holder_count = attempt_count = 0
        for neighbor in neighbors:
            if holder_count == HOLDER_COUNT or attempt_count == MAX_HOLDER_ATTEMPTS:
                break
            if neighbor is not record and neighbor.entry.name not in self._absent_nodes:
                with suppress(NodeError):
                    self._post_certificate(certificate, neighbor)
                    holder_count += 1
                attempt_count += neighbor.entry.name not in self._absent_nodes
        return holder_count > 0

    def _leave_across_borders(self, certificate: bytes, record: NodeRecord) -> bool:
        """The region may be unreachable only because the certificate of `record` has expired."""
        devices, holder_count = set(self._list_devices(record)), 0
        links = {link.node: link for link in self._border_links if link.device in devices}
        for link in islice(links.values(), MAX_HOLDER_ATTEMPTS):
            if holder_count < HOLDER_COUNT:
                with suppress(NodeError):
                    client = self._region_gateways[link.region][0].client
                    deliver_certificate(client, CertificateDelivery(certificate, link.neighbor))
                    holder_count += 1
        if links:
            self._failure_count = 0 if holder_count else self._failure_count + 1
        return holder_count > 0

    def _list_devices(self, record: NodeRecord) -> list[int]:
        indexes = (*range(*record.initial_devices), *record.enrolled_devices)
        return [index for index in indexes if self._state.registry.device_ids[index]]


def _get_pending_directory(state_directory: Path) -> Path:
    return state_directory / OPERATOR_DIRECTORY / PENDING_DIRECTORY


def _read_certificate(path: Path) -> bytes | None:
    """Return None if a concurrent delivery has removed the file."""
    try:
        return decode_file(path, lambda content: ssl.PEM_cert_to_DER_cert(content.decode()))
    except InputError:
        if path.exists():
            raise
        return None
