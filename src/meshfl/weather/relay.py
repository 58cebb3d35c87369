"""Brings each device the weather of its own zone. Only a short notice reaches every device.

1. A device passes the newest announcement to its parent, its children and one border link to each
   region. A device without its region's majority answers that with UNKNOWN_DISTANCE, so that the
   next link is tried.
2. A device whose zone is behind that publication sends a request toward a gateway: across a border
   to a nearer region, or to a child that has a route, or else to its parent.
3. The first device that has newer issues replies. Each relay merges the requests for one zone.
4. The gateway of an earlier publication marks the routes to the present ones. A request that is
   unanswered there returns along the marks, since its zone may be published only at that gateway.

Routes are the tree's own links, so they are repaired with it. A link carries one notice per change
of its content, and at most one reply per request. A device has at most MAX_ZONE_COUNT requests of
each neighbor pending, and repeats its own only for a new publication or a new next hop.
"""

import math
from collections.abc import Callable

from msgspec import msgpack
from msgspec.structs import replace

from meshfl.protocol.borders import BorderLink
from meshfl.protocol.effects import Port
from meshfl.protocol.tree_view import TreeView
from meshfl.protocol.wire import NO_DEVICE
from meshfl.weather.store import MAX_ZONE_COUNT, WeatherStore
from meshfl.weather.wire.messages import (
    UNKNOWN_DISTANCE,
    Announcement,
    BorderWeather,
    WeatherMessage,
    WeatherNotice,
    WeatherReply,
    WeatherRequest,
)

# Replies on field links are paced, so that the history of many zones does not delay a wave. The
# rate is a tenth of 150 kbit/s, and a third of 50 kbit/s.
REPLY_BYTES_PER_SECOND = 2000
BURST_BYTES = 24_000
# On streams, the cost is that of verifying the signatures: about a fifth of a core at this rate.
# It is shared by a node's devices, and applies where a reply starts, not where it is forwarded.
STREAM_ISSUES_PER_SECOND = 1500
STREAM_BURST_SECONDS = 0.2
# No wave notices the loss of a border link, so a device that waits on one tests it. The delay
# doubles up to the maximum.
STREAM_PROBE_SECONDS, FIELD_PROBE_SECONDS, MAX_PROBE_SECONDS = 2.0, 60.0, 3600.0

Neighbor = int | BorderLink


def _has_flag(notice: WeatherNotice) -> bool:
    return notice.has_route or notice.has_former_gateway


class WeatherRelay:
    __slots__ = (
        "_announcement",
        "_distance",
        "_is_reply_scheduled",
        "_next_hop",
        "_own_zones",
        "_port",
        "_probe_time",
        "_reaches_majority",
        "_ready_zones",
        "_received_notices",
        "_requests",
        "_returned_publications",
        "_sent_notices",
        "_sent_publications",
        "_store",
        "_tree",
    )

    def __init__(
        self,
        port: Port,
        tree: TreeView,
        store: WeatherStore,
        zone: str,
        reaches_majority: Callable[[], bool],
    ) -> None:
        self._port, self._tree, self._reaches_majority = port, tree, reaches_majority
        self._store, self._own_zones = store, (zone,)
        self._announcement: Announcement | None = None
        self._distance = UNKNOWN_DISTANCE
        self._next_hop: Neighbor = NO_DEVICE
        # By neighbor, since the link came up and for the present publication.
        self._sent_notices: dict[Neighbor, WeatherNotice] = {}
        self._received_notices: dict[Neighbor, WeatherNotice] = {}
        # By zone and neighbor, the unanswered request.
        self._requests: dict[str, dict[Neighbor, WeatherRequest]] = {}
        # By zone, the `known_publication` of the unanswered request to `_next_hop`.
        self._sent_publications: dict[str, int] = {}
        # The same for each neighbor whose notice has `has_former_gateway`.
        self._returned_publications: dict[Neighbor, dict[str, int]] = {}
        # An ordered set of the zones with a request that the store can answer.
        self._ready_zones: dict[str, None] = {}
        self._is_reply_scheduled, self._probe_time = False, math.inf

    def adopt_stored_announcement(self) -> None:
        """Call this at the device's start, and when the operator has completed a publication."""
        if announcement := self._store.announcement:
            self._adopt_announcement(announcement, UNKNOWN_DISTANCE)
            self.update_routes()

    def handle_message(self, source: Neighbor, message: WeatherMessage) -> None:
        if isinstance(message, WeatherNotice):
            self._handle_notice(source, message)
        elif isinstance(message, WeatherRequest):
            if len(self._requests) < MAX_ZONE_COUNT or message.zone in self._requests:
                self._requests.setdefault(message.zone, {})[source] = message
                self._advance_zone(message.zone)
        else:
            self._handle_reply(source, message)
        self._send_replies()

    def handle_wave_reply(self, neighbor: int) -> None:
        """A new child that knows any announcement has sent a notice before its first reply."""
        is_new = neighbor not in self._sent_notices and neighbor not in self._received_notices
        if is_new and neighbor in self._tree.children:
            self.update_routes()

    def reset_link(self, neighbor: Neighbor) -> None:
        """Call this when a link has gone down, and when a border link has come up."""
        self._sent_notices.pop(neighbor, None)
        self._received_notices.pop(neighbor, None)
        self._returned_publications.pop(neighbor, None)
        for zone in list(self._requests):
            self._remove_request(zone, neighbor)
        if neighbor == self._next_hop:
            self._next_hop = NO_DEVICE
        self.update_routes()

    def update_routes(self) -> None:
        """Call this when the parent changes."""
        if (announcement := self._announcement) is None:
            return
        is_gateway = self._store.gateway_publication >= announcement.publication
        if is_gateway:
            self._adopt_announcement(announcement, 0)
        parent, children, borders = self._tree.parent, self._tree.children, self._select_borders()
        route = NO_DEVICE if is_gateway else self._find_route()
        has_route = is_gateway or route != NO_DEVICE
        next_hop = route if has_route else parent
        is_former_gateway = self._store.claim_former_gateway(self._port.index)
        marked = [key for key, notice in self._sent_notices.items() if _has_flag(notice)]
        neighbors = parent, *children, *borders, *self._received_notices, *marked
        for neighbor in dict.fromkeys(neighbors):
            if neighbor != NO_DEVICE:
                is_routed = has_route and neighbor == parent
                is_marked = is_former_gateway or bool(
                    self._returned_publications.keys() - {neighbor}
                )
                if is_marked and not (is_routed or neighbor == next_hop):
                    received = self._received_notices.get(neighbor)
                    is_marked = received is not None and received.has_route
                notice = WeatherNotice(announcement, self._distance, is_routed, is_marked)
                self._send_notice(neighbor, notice)
        if next_hop != self._next_hop:
            self._next_hop = next_hop
            self._sent_publications.clear()
        for zone in (*self._own_zones, *self._requests):
            self._advance_zone(zone)
        self._send_replies()

    def _handle_notice(self, source: Neighbor, notice: WeatherNotice) -> None:
        self._store.add_announcement(notice.announcement)
        distance = min(notice.distance + isinstance(source, BorderLink), UNKNOWN_DISTANCE)
        self._adopt_announcement(notice.announcement, distance)
        self._received_notices[source] = notice
        if notice.has_former_gateway and self._is_current(notice):
            self._returned_publications.setdefault(source, {})
        else:
            self._returned_publications.pop(source, None)
        self.update_routes()

    def _adopt_announcement(self, announcement: Announcement, distance: int) -> None:
        """The distance only falls within a publication, so routes across borders have no cycle."""
        known_publication = self._announcement.publication if self._announcement else -1
        if announcement.publication > known_publication:
            self._announcement, self._distance = announcement, distance
            self._sent_notices, self._received_notices, self._sent_publications = {}, {}, {}
            self._returned_publications = {}
        elif announcement.publication == known_publication:
            self._distance = min(self._distance, distance)

    def _select_borders(self) -> list[BorderLink]:
        """Return one link to each neighboring region, since a link's first use is a handshake.

        A notice on a link that is down is lost, but has the link probed.
        """
        states, selected = self._port.get_border_links(), {}
        for link in sorted(states, key=lambda key: (states[key], key in self._received_notices)):
            notice = self._received_notices.get(link)
            if not (notice and self._is_current(notice) and notice.distance == UNKNOWN_DISTANCE):
                selected[link.region] = link
        return list(selected.values())

    def _find_route(self) -> Neighbor:
        """Return a border to a nearer region or a child with a route, preferably the next hop."""
        routes = [
            neighbor
            for neighbor, notice in self._received_notices.items()
            if self._is_current(notice)
            and (
                notice.distance < self._distance
                if isinstance(neighbor, BorderLink)
                else notice.has_route and notice.distance == self._distance
            )
        ]
        return self._next_hop if self._next_hop in routes else next(iter(routes), NO_DEVICE)

    def _is_current(self, notice: WeatherNotice) -> bool:
        announcement = self._announcement
        return (
            announcement is not None and notice.announcement.publication == announcement.publication
        )

    def _send_notice(self, neighbor: Neighbor, notice: WeatherNotice) -> None:
        """Omit a notice that tells `neighbor` only what it has told this device."""
        sent, received = self._sent_notices.get(neighbor), self._received_notices.get(neighbor)
        if (
            isinstance(neighbor, BorderLink)
            and received is not None
            and self._is_current(received)
            and received.distance < notice.distance
            and not self._reaches_majority()
        ):
            # The neighbor then also notifies another of its links to this region.
            notice, received = replace(notice, distance=UNKNOWN_DISTANCE), None
        is_known = (
            received is not None
            and self._is_current(received)
            and received.distance <= notice.distance
            and notice.has_route == (sent is not None and sent.has_route)
            and notice.has_former_gateway == (sent is not None and sent.has_former_gateway)
        )
        if notice != sent and not is_known:
            self._sent_notices[neighbor] = notice
            self._send_message(neighbor, notice)

    def _handle_reply(self, source: Neighbor, reply: WeatherReply) -> None:
        if self._announcement is None:
            return
        # `publication` is not signed. A false one must not hide the publications that follow.
        publication = min(reply.publication, self._announcement.publication)
        self._store.add_reply(replace(reply, publication=publication), self._own_zones)
        for sent in self._sent_publications, self._returned_publications.get(source, {}):
            if reply.known_publication <= sent.get(reply.zone, -1):
                del sent[reply.zone]
        if not self._port.has_field_links:
            for neighbor, request in list(self._requests.get(reply.zone, {}).items()):
                if self._store.can_answer(request):
                    self._send_reply(neighbor, self._store.build_reply(request))
        self._advance_zone(reply.zone)

    def _advance_zone(self, zone: str) -> None:
        """Queue the requests that the store can answer, and forward one that covers the others."""
        # By neighbor, or None for this device.
        store, known_publications = self._store, dict[Neighbor | None, int]()
        for neighbor, request in self._requests.get(zone, {}).items():
            if store.can_answer(request):
                self._ready_zones[zone] = None
            else:
                known_publications[neighbor] = request.known_publication
        if zone in self._own_zones:
            known_publications[None] = store.get_publication(zone)
        if self._returned_publications:
            self._return_request(zone, known_publications)
        if known_publications and self._announcement and self._next_hop != NO_DEVICE:
            known_publication = min(known_publications.values())
            if known_publication < self._sent_publications.get(
                zone, self._announcement.publication
            ):
                self._sent_publications[zone] = known_publication
                self._send_message(self._next_hop, WeatherRequest(zone, known_publication))
                is_field = self._port.has_field_links
                self._schedule_probe(FIELD_PROBE_SECONDS if is_field else STREAM_PROBE_SECONDS)

    def _return_request(self, zone: str, known_publications: dict[Neighbor | None, int]) -> None:
        """Pass toward the former gateways the requests that come from the present ones."""
        assert self._announcement is not None
        newest_publication = self._announcement.publication
        if self._store.gateway_publication < newest_publication:
            notices = self._sent_notices.items()
            marked = {key for key, notice in notices if notice.has_former_gateway}
            known_publications = {k: v for k, v in known_publications.items() if k in marked}
        known_publication = min(known_publications.values(), default=newest_publication)
        for neighbor, sent in self._returned_publications.items():
            if known_publication < sent.get(zone, newest_publication):
                sent[zone] = known_publication
                self._send_message(neighbor, WeatherRequest(zone, known_publication))

    def _schedule_probe(self, delay_seconds: float) -> None:
        """Replace a later probe, since a request for a zone without weather stays unanswered."""
        probe_time = self._port.get_time() + delay_seconds
        if isinstance(self._next_hop, BorderLink) and probe_time < self._probe_time:
            self._probe_time = probe_time
            self._port.call_later(
                delay_seconds, lambda: self._probe_border(probe_time, delay_seconds)
            )

    def _probe_border(self, probe_time: float, delay_seconds: float) -> None:
        if probe_time != self._probe_time:
            return
        self._probe_time = math.inf
        if self._sent_publications and self._announcement and type(self._next_hop) is BorderLink:
            sent = self._sent_notices.get(self._next_hop)
            is_marked = sent is not None and sent.has_former_gateway
            notice = WeatherNotice(self._announcement, self._distance, False, is_marked)
            self._send_message(self._next_hop, notice)
            self._schedule_probe(min(2 * delay_seconds, MAX_PROBE_SECONDS))

    def _send_replies(self, *, is_due: bool = False) -> None:
        """With `is_due`, one reply leaves although other relays of the store have sent since."""
        now, is_field = self._port.get_time(), self._port.has_field_links
        burst_seconds = BURST_BYTES / REPLY_BYTES_PER_SECOND if is_field else STREAM_BURST_SECONDS
        while self._ready_zones and not self._is_reply_scheduled:
            if (delay_seconds := self._store.idle_time - now - burst_seconds) > 0 and not is_due:
                self._is_reply_scheduled = True
                self._port.call_later(delay_seconds + 0.001, self._resume_replies)
                return
            zone, is_due = next(iter(self._ready_zones)), False
            del self._ready_zones[zone]
            for neighbor, request in self._requests.get(zone, {}).items():
                if self._store.can_answer(request):
                    self._send_reply(neighbor, reply := self._store.build_reply(request))
                    self._store.idle_time = max(self._store.idle_time, now) + (
                        len(msgpack.encode(reply)) / REPLY_BYTES_PER_SECOND
                        if is_field
                        else len(reply.issues) / STREAM_ISSUES_PER_SECOND
                    )
                    break
            # The cache may have evicted the zone, or further neighbors may wait for it.
            self._advance_zone(zone)

    def _resume_replies(self) -> None:
        self._is_reply_scheduled = False
        self._send_replies(is_due=True)

    def _send_reply(self, neighbor: Neighbor, reply: WeatherReply) -> None:
        self._remove_request(reply.zone, neighbor)
        self._send_message(neighbor, reply)

    def _send_message(self, neighbor: Neighbor, message: WeatherMessage) -> None:
        if isinstance(neighbor, BorderLink):
            self._port.send_border_message(neighbor, BorderWeather(message))
        else:
            self._port.send(neighbor, message)

    def _remove_request(self, zone: str, neighbor: Neighbor) -> None:
        self._requests[zone].pop(neighbor, None)
        if not self._requests[zone]:
            del self._requests[zone]
