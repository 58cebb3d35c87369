"""The requests that read and deliver signed weather."""

import asyncio
import time
from typing import TYPE_CHECKING

from aiohttp import web
from msgspec import MsgspecError, msgpack

from meshfl.client.weather import (
    ISSUES_PATH,
    WEATHER_PATH,
    WeatherInfo,
    WeatherPage,
    WeatherReceipt,
    ZoneInfo,
)
from meshfl.errors import InputError, StorageError
from meshfl.node.assembly import Node
from meshfl.node.http.requests import BodyReader, build_json, decode_body
from meshfl.node.majority_contact import reaches_majority
from meshfl.weather.signatures import encode_gateway_grant, verify_issue
from meshfl.weather.wire.messages import Announcement, SignedIssue

if TYPE_CHECKING:
    from meshfl.weather.store import WeatherStore

# Below a client's timeout of 5 s.
WRITE_TIMEOUT_SECONDS = 4.0
WRITE_POLL_SECONDS = 0.005
# Verifying this many takes about 10 ms, which a forecast request may wait.
ISSUES_PER_TURN = 64


class WeatherHandlers:
    def __init__(self, node: Node) -> None:
        self._node = node
        self._body_reader = BodyReader(node.driver.request_gate)

    def build_routes(self) -> list[web.RouteDef]:
        return [web.get(WEATHER_PATH, self._get_weather), web.post(ISSUES_PATH, self._post_page)]

    async def _get_weather(self, _: web.Request) -> web.Response:
        store = self._get_store()
        zones = [
            ZoneInfo(zone, log.forecast_range, log.observation_range)
            for zone, log in sorted(store.logs.items())
        ]
        is_gateway = store.is_serving_all() and self._node.host.weather.is_durable
        name, is_connected = self._node.config.name, reaches_majority(self._node.host)
        return build_json(WeatherInfo(name, store.publication, is_gateway, zones, is_connected))

    async def _post_page(self, request: web.Request) -> web.Response:
        node, store = self._node, self._get_store()
        async with self._body_reader.read_body(request) as body:
            issues, announcement = self._decode_page(decode_body(body, WeatherPage, "a page"))
            for start in range(0, len(issues), ISSUES_PER_TURN):
                turn_issues = issues[start : start + ISSUES_PER_TURN]
                # The store also accepts the former authorities, for the weather of peers.
                if node.credentials.authorities.successors:
                    for issue in turn_issues:
                        verify_issue(issue, node.credentials.authorities.verify_signature)
                store.add_posted_issues(turn_issues)
                await node.driver.request_gate.wait_for_turn()
        if announcement:
            store.complete_publication(announcement)
            node.host.announce_weather(node.host.specs, node.driver.get_time())
        await self._wait_for_write()
        return build_json(WeatherReceipt(store.publication))

    def _decode_page(self, page: WeatherPage) -> tuple[list[SignedIssue], Announcement | None]:
        try:
            issues = list(map(msgpack.Decoder(SignedIssue).decode, page.issues))
            if page.announcement is None:
                return issues, None
            announcement = msgpack.decode(page.announcement, type=Announcement)
        except (MsgspecError, UnicodeDecodeError) as error:
            raise InputError(f"the weather is malformed: {error}") from None
        payload = encode_gateway_grant(announcement.publication, self._node.config.name)
        self._node.credentials.authorities.verify_signature(payload, page.grant)
        return issues, announcement

    def _get_store(self) -> "WeatherStore":
        if (index := next(iter(self._node.host.specs), None)) is None:
            raise web.HTTPServiceUnavailable(text="this node has no device")
        return self._node.host.weather.get_store(index)

    async def _wait_for_write(self) -> None:
        weather = self._node.host.weather
        deadline, write_number = time.monotonic() + WRITE_TIMEOUT_SECONDS, weather.request_write()
        self._node.driver.schedule_slice()
        while weather.durable_write_number < write_number:
            if time.monotonic() > deadline:
                raise StorageError("the weather was not stored: the disk is full, slow or failing")
            await asyncio.sleep(WRITE_POLL_SECONDS)
