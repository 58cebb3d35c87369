"""The requests that read and deliver signed changes."""

import asyncio
import sys
from http import HTTPStatus
from typing import Annotated

from aiohttp import web
from msgspec import Meta, Struct, msgpack

from meshfl.client import schema
from meshfl.client.enrollments import ENROLLMENTS_PATH, PAGE_BYTES, SEARCH_PATH, EnrollmentSearch
from meshfl.client.node import CHANGE_LOG_PATH, CHANGES_PATH, CONFIRMED_CHANGES_PATH
from meshfl.errors import InputError, StorageError
from meshfl.node.agreed_settings import select_shared_settings
from meshfl.node.assembly import Node
from meshfl.node.branch_revocations import is_revoking
from meshfl.node.changes import open_change, skip_verification
from meshfl.node.credentials import hash_certificate
from meshfl.node.http.requests import BodyReader, build_error, build_json, decode_body, parse_query
from meshfl.node.majority_contact import MajorityCheck, reaches_majority, wait_for_peers


class ChangeQuery(Struct):
    start: Annotated[int, Meta(ge=0)] = 0
    limit: Annotated[int, Meta(ge=0)] = sys.maxsize


class ChangeHandlers:
    def __init__(self, node: Node, *, is_forwarded: bool) -> None:
        self._node, self._is_forwarded = node, is_forwarded
        self._majority_check = MajorityCheck(node, is_forwarded=is_forwarded)
        self._body_reader = BodyReader(node.driver.request_gate)

    def build_routes(self) -> list[web.RouteDef]:
        return [
            web.get(CHANGE_LOG_PATH, self._get_changes),
            web.post(CHANGES_PATH, self._post_changes),
            web.post(CONFIRMED_CHANGES_PATH, self._post_changes),
            web.post(ENROLLMENTS_PATH, self._post_enrollments),
            web.post(SEARCH_PATH, self._search_enrollments),
        ]

    async def _get_changes(self, request: web.Request) -> web.Response:
        query, changes = parse_query(request, ChangeQuery), self._node.changes
        signed_changes, byte_count = [], 0
        for sequence in range(query.start, changes.change_count)[: query.limit]:
            signed_changes.append(changes.signed_changes[sequence])
            if (byte_count := byte_count + len(signed_changes[-1])) >= schema.CHANGE_PAGE_BYTES:
                break
        parent_hash = changes.get_hash(query.start)
        revocations, directives = list[bytes](), list[bytes]()
        for item in () if query.start else changes.branch_revocations.values():
            change = open_change(item.signed_change, skip_verification)
            (revocations if is_revoking(change) else directives).append(msgpack.encode(item))
        config, history = self._node.config, self._node.credentials.authorities
        roster = self._node.host.newest_epoch.roster
        revoked_count = changes.revoked_devices.intersection_cardinality(roster)
        page = schema.ChangePage(
            fleet_id=config.settings.fleet_id,
            authority_hash=hash_certificate(history.first_certificate),
            successor_hashes=list(map(hash_certificate, history.certificates[1:])),
            term=changes.term,
            change_count=changes.change_count,
            conflict=self._node.describe_change_conflict(),
            parent_hash=None if parent_hash is None else parent_hash.hex(),
            changes=signed_changes,
            shared_settings=select_shared_settings(config.settings)
            | {"transport": config.transport},
            branch_revocations=revocations,
            branch_directives=directives,
            node=config.name,
            head_hash=changes.head_hash.hex(),
            revoked_voter_count=revoked_count if roster else None,
            epoch=self._node.host.newest_epoch.number,
            region=self._node.region.name,
            voter_index_limit=roster.max() + 1 if roster else 0,
            reaches_majority=reaches_majority(self._node.host),
        )
        return build_json(page)

    async def _post_changes(self, request: web.Request) -> web.Response:
        async with self._body_reader.read_body(request) as body:
            signed_changes = decode_body(body, list[bytes], "a list of base64 strings")
            # A change may remove the link on which it has just been passed on, so count first.
            is_connected: bool | None = reaches_majority(self._node.host)
            if request.path == CONFIRMED_CHANGES_PATH:
                is_connected = await self._majority_check.poll_result()
            if is_connected is None:
                return build_error(HTTPStatus.ACCEPTED, "a census is under way; repeat the request")
            return await self._store_changes(signed_changes, is_connected)

    async def _store_changes(self, signed_changes: list[bytes], is_connected: bool) -> web.Response:
        node, has_conflict = self._node, False
        sessions = node.transport.change_driver.exchange.peers if self._is_forwarded else ()
        tree_peers = list(filter(node.is_tree_peer, sessions))
        # ForwardedServer resumes it, once the receipt has crossed the border.
        node.change_queue.is_paused |= self._is_forwarded
        for signed_change in signed_changes:
            self._node.receive_change(signed_change)
            # Only the last one counts, since a higher term adopts the changes before it.
            has_conflict = self._node.changes.is_conflicting(signed_change)
            await self._node.driver.request_gate.wait_for_turn()
        if has_conflict:
            # For a change of a former authority, this raises the error that says so.
            open_change(signed_changes[-1], self._node.credentials.verify_signature)
            raise InputError(
                "another change has that sequence number, because another copy of the state "
                "directory issued it; run `meshfl device publish`"
            )
        # A node that a change has revoked stops, and repeats no lost message.
        if self._is_forwarded and node.changes.is_revoked(node.credentials.certificate):
            is_connected = is_connected and await wait_for_peers(node, tree_peers)
        return await self._build_receipt(is_connected and not self._node.stopped.done())

    async def _post_enrollments(self, request: web.Request) -> web.Response:
        node = self._node
        async with self._body_reader.read_body(request) as body:
            for signed_body in decode_body(body, list[bytes], "a list of base64 strings"):
                if not node.changes.enrollments.add_posted_body(signed_body, node.get_roster()):
                    raise InputError("this node lacks the change of an enrollment; post that first")
                await node.driver.request_gate.wait_for_turn()
        node.transport.change_driver.schedule_messages()
        return await self._build_receipt(reaches_majority(node.host))

    async def _search_enrollments(self, request: web.Request) -> web.Response:
        async with self._body_reader.read_body(request) as body:
            search = decode_body(body, EnrollmentSearch, "a search for enrollments")
        driver, now = self._node.transport.change_driver, asyncio.get_running_loop().time()
        signed_bodies = driver.exchange.poll_search(
            search.token, search.query, search.start, PAGE_BYTES, now
        )
        driver.schedule_messages()
        return build_json(signed_bodies)

    async def _build_receipt(self, is_connected: bool) -> web.Response:
        if not await self._node.store_changes():
            raise StorageError("the changes were not stored: the disk is full or failing")
        return build_json(schema.ChangeReceipt(self._node.changes.change_count, is_connected))
