"""Lists saved versions: those on this node's disk, and over the mesh those of all witnesses."""

import asyncio
import sys
from collections.abc import AsyncIterator
from typing import Annotated

import msgspec
from aiohttp import web
from msgspec import Meta, Struct

from meshfl.archive.layout import StoredVersion, build_version_name, read_version_page
from meshfl.archive.wire.messages import (
    MAX_LISTED_COUNT,
    MAX_VERSION,
    QUERY_TIMEOUT_SECONDS,
    ArchivedVersion,
    VersionQuery,
)
from meshfl.client.schema import SavedVersion
from meshfl.errors import CorruptStoreError, InputError
from meshfl.node.assembly import Node
from meshfl.node.http.requests import build_json, parse_query
from meshfl.node.request_gate import RequestGate
from meshfl.node.storage.export import build_saved_version
from meshfl.protocol.store import Store

# Each page takes a few milliseconds at most.
VERSION_PAGE_SIZE = 100
# A page of one cluster skips the others' rows of at most this many numbers: 60 ms for 8 clusters.
MAX_SCANNED_NUMBER_COUNT = 2000
# Bounds the mesh traffic that the clients of one node can cause.
MAX_MESH_QUERY_COUNT = 4

VersionNumber = Annotated[int, Meta(ge=0, le=MAX_VERSION)]


class NodeQuery(Struct):
    limit: Annotated[int, Meta(ge=0)] = sys.maxsize
    include_unsaved: bool = False
    cluster_id: str | None = None
    max_version: VersionNumber = MAX_VERSION
    newest_only: bool = False


class FleetQuery(Struct):
    limit: Annotated[int, Meta(ge=1, le=MAX_LISTED_COUNT)] = MAX_LISTED_COUNT
    cluster_id: Annotated[str, Meta(max_length=64)] | None = None
    max_version: VersionNumber = MAX_VERSION


class VersionHandlers:
    def __init__(self, node: Node) -> None:
        self._node = node
        # A listing waits for every witness until its timeout, but a model needs only one.
        self._listing_semaphore = asyncio.Semaphore(MAX_MESH_QUERY_COUNT)
        self._model_semaphore = asyncio.Semaphore(MAX_MESH_QUERY_COUNT)

    def build_routes(self) -> list[web.RouteDef]:
        model_path = "/v1/fleet/versions/{cluster_id:[^/]{1,64}}/{version:[0-9]{1,32}}/model"
        return [
            web.get("/v1/versions", self._list_node_versions),
            web.get("/v1/fleet/versions", self._list_fleet_versions),
            web.get(model_path, self._get_fleet_model),
        ]

    async def _list_node_versions(self, request: web.Request) -> web.StreamResponse:
        query = parse_query(request, NodeQuery)
        query.max_version = self._limit_version(query.max_version)
        store, gate = self._node.store, self._node.driver.request_gate
        if query.newest_only:
            archive = self._node.host.archive
            newest = [
                saved
                for cluster_id in list(archive.rounds)
                if query.cluster_id in (None, cluster_id)
                # A former cluster's versions can lie behind all rows of the present ones.
                for number in archive.list_newest_numbers(cluster_id, query.max_version, 1)
                async for page in iterate_version_pages(
                    store, gate, NodeQuery(1, query.include_unsaved, cluster_id, number)
                )
                for saved in page
            ]
            newest.sort(key=lambda saved: (saved.version, saved.cluster_id))
            return build_json(newest[max(len(newest) - query.limit, 0) :])
        body = self._encode_pages(iterate_version_pages(store, gate, query))
        return web.Response(body=body, content_type="application/json")

    async def _encode_pages(self, pages: AsyncIterator[list[SavedVersion]]) -> AsyncIterator[bytes]:
        """Yield one JSON array in chunks. An error closes the connection before the last chunk."""
        separator = b""
        yield b"["
        try:
            async for page in pages:
                if page:
                    yield separator + msgspec.json.encode(page)[1:-1]
                    separator = b","
        except CorruptStoreError as error:
            self._node.request_stop(error)
            raise
        yield b"]"

    async def _list_fleet_versions(self, request: web.Request) -> web.Response:
        query = parse_query(request, FleetQuery)
        versions = await self._query_mesh(
            VersionQuery(0, query.cluster_id, 0, query.max_version, query.limit)
        )
        stored = (StoredVersion(v.version, v.holders, v.validation_loss) for v in versions)
        return build_json(list(map(build_saved_version, stored)))

    async def _get_fleet_model(self, request: web.Request) -> web.Response:
        cluster_id, number = request.match_info["cluster_id"], int(request.match_info["version"])
        query = VersionQuery(0, cluster_id, number, number, 1, includes_model=True)
        if not (versions := await self._query_mesh(query)):
            raise web.HTTPNotFound(
                text=f"no connected witness has version {number} of cluster {cluster_id!r}"
            )
        return web.Response(body=versions[0].model)

    def _limit_version(self, max_version: int) -> int:
        """Exclude the versions of a chain that another one has superseded."""
        host = self._node.host
        bounds = max_version, host.health.max_valid_version, host.archive.max_valid_version
        return min(bound for bound in bounds if bound is not None)

    async def _query_mesh(self, query: VersionQuery) -> tuple[ArchivedVersion, ...]:
        try:
            # A peer drops its link after a message that violates the schema.
            msgspec.msgpack.decode(msgspec.msgpack.encode(query), type=VersionQuery)
        except (msgspec.ValidationError, OverflowError, UnicodeError):
            raise InputError(
                f"expected a version up to {MAX_VERSION} and a cluster_id that is UTF-8 text"
            ) from None
        query = msgspec.structs.replace(query, max_version=self._limit_version(query.max_version))
        results: asyncio.Queue[tuple[ArchivedVersion, ...]] = asyncio.Queue()
        semaphore = self._model_semaphore if query.includes_model else self._listing_semaphore
        try:
            async with asyncio.timeout(QUERY_TIMEOUT_SECONDS), semaphore:
                if (device := self._node.host.find_current_device()) is None:
                    raise web.HTTPServiceUnavailable(text="no device of this node is running")
                lookup = device.keeper.create_lookup()
                lookup.find_versions(query, device.get_head(), results.put_nowait)
                self._node.driver.schedule_slice()
                return await results.get()
        except TimeoutError:
            raise web.HTTPServiceUnavailable(
                text=f"some witnesses did not answer within {QUERY_TIMEOUT_SECONDS:g} s"
            ) from None


async def iterate_version_pages(
    store: Store, gate: RequestGate, query: NodeQuery
) -> AsyncIterator[list[SavedVersion]]:
    """Yield the newest `query.limit` matching versions, oldest first. One page is in memory."""
    start_name, stop_name = b"", build_version_name(query.max_version + 1, "")
    if query.limit < sys.maxsize:
        start_name, stop_name = await _find_name_range(store, gate, query, stop_name)
    remaining_count = query.limit
    async for page in _scan_versions(store, gate, query, start_name, stop_name, descending=False):
        yield list(map(build_saved_version, page[:remaining_count]))
        remaining_count = max(0, remaining_count - len(page))


async def _find_name_range(
    store: Store, gate: RequestGate, query: NodeQuery, stop_name: bytes
) -> tuple[bytes, bytes]:
    """Return the half-open range of the names of the last `query.limit` matching versions."""
    first_name = last_name = b""
    remaining_count = query.limit
    async for page in _scan_versions(store, gate, query, b"", stop_name, descending=True):
        if selected := page[:remaining_count]:
            first_name, last_name = _build_name(selected[-1]), last_name or _build_name(page[0])
        if not (remaining_count := remaining_count - len(selected)):
            break
    return first_name, last_name and last_name + b"\0"


async def _scan_versions(
    store: Store,
    gate: RequestGate,
    query: NodeQuery,
    start_name: bytes,
    stop_name: bytes,
    *,
    descending: bool,
) -> AsyncIterator[list[StoredVersion]]:
    cluster_id = query.cluster_id
    while first := read_version_page(store, start_name, stop_name, 1, descending=descending):
        number = first[0].version.version
        if descending:
            lowest_number = max(number - MAX_SCANNED_NUMBER_COUNT, 0)
            names = max(start_name, build_version_name(lowest_number, "")), stop_name
        else:
            stop_number = number + MAX_SCANNED_NUMBER_COUNT
            names = start_name, min(stop_name, build_version_name(stop_number, ""))
        page = read_version_page(
            store, *names, VERSION_PAGE_SIZE, cluster_id=cluster_id, descending=descending
        )
        is_full = len(page) == VERSION_PAGE_SIZE
        if descending:
            stop_name = _build_name(page[-1]) if is_full else names[0]
        else:
            start_name = _build_name(page[-1]) + b"\0" if is_full else names[1]
        yield [
            stored
            for stored in page
            if (stored.witnesses or query.include_unsaved)
            and cluster_id in (None, stored.version.cluster_id)
        ]
        await gate.wait_for_listing_turn()


def _build_name(stored: StoredVersion) -> bytes:
    return build_version_name(stored.version.version, stored.version.cluster_id)
