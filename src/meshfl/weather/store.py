"""The verified weather of one node.

A zone's log holds every retained issue up to the log's `publication`, and is one row on disk. A
node keeps logs for the zones of its devices, and a gateway for all zones that were posted to it.
Replies for other zones pass through a small cache. Weather can be fetched again, so a lost write
costs only bytes.
"""

import math
from collections import defaultdict
from collections.abc import Callable, Collection, Iterable, Sequence
from hashlib import sha256

from msgspec import Struct, msgpack

from meshfl.errors import InputError, ProtocolError
from meshfl.weather.issues import RETENTION_SECONDS, get_issue_key, select_retained_issues
from meshfl.weather.signatures import VerifySignature, verify_announcement, verify_issue
from meshfl.weather.wire.messages import (
    Announcement,
    SignedIssue,
    WeatherReply,
    WeatherRequest,
)

MAX_ZONE_COUNT = 4096
# A zone with three variables takes 20 kB, and 60 kB with new observations every 2 hours.
MAX_STORE_BYTES = MAX_ZONE_COUNT * (64 << 10)
MAX_CACHE_BYTES = 256 << 10
MAX_DIGEST_COUNT = 1024
_HEADER_KEY = b"header"
_ZONE_KEY_PREFIX = b"zone/"

_decode_issues = msgpack.Decoder(list[SignedIssue]).decode


class ZoneLog(Struct, frozen=True, array_like=True):
    publication: int = 0
    # In order of issue_time. Decoded, they would take three times the memory.
    encoded_issues: bytes = msgpack.encode([])
    # The least and the greatest issue_time, and the highest publication, of those issues.
    forecast_range: tuple[int, int] | None = None
    observation_range: tuple[int, int] | None = None
    max_publication: int = 0

    @property
    def newest_issue_time(self) -> int:
        return max((self.forecast_range or (0, 0))[1], (self.observation_range or (0, 0))[1])

    def decode_issues(self) -> list[SignedIssue]:
        return _decode_issues(self.encoded_issues)


EMPTY_LOG = ZoneLog()


class _Header(Struct, array_like=True):
    announcement: Announcement | None = None
    # The newest publication that the operator completed on this node.
    gateway_publication: int = 0
    # The number of zones' rows. Releases before 0.6.0 omit it.
    zone_count: int = 0


class WeatherStore:
    def __init__(self, verify_signature: VerifySignature, on_change: Callable[[], None]) -> None:
        self.logs: dict[str, ZoneLog] = {}
        self._verify_signature, self._on_change = verify_signature, on_change
        self._changed_keys: set[bytes] = set()
        self._header = _Header()
        # By zone, a reply and its size, from the oldest to the newest.
        self._cache: dict[str, tuple[WeatherReply, int]] = {}
        self._cache_bytes = 0
        # By zone, the digest of the issues last verified. Each device on a path gets the same.
        self._verified_digests: dict[str, bytes] = {}
        # When the replies of this store's relays will have left, at their permitted rate.
        self.idle_time = -math.inf
        # A publication, and the one device that tells its gateways of this former gateway.
        self._marking_device = (0, 0)

    @property
    def announcement(self) -> Announcement | None:
        return self._header.announcement

    @property
    def publication(self) -> int:
        return self.announcement.publication if self.announcement else 0

    @property
    def gateway_publication(self) -> int:
        return self._header.gateway_publication

    def load_row(self, key: bytes, value: bytes) -> None:
        if key == _HEADER_KEY:
            self._header = msgpack.decode(value, type=_Header)
        else:
            zone = key.removeprefix(_ZONE_KEY_PREFIX).decode()
            self.logs[zone] = msgpack.decode(value, type=ZoneLog)

    def complete_load(self) -> None:
        """A gateway whose disk has lost a row is none, so it requests its zones like any node."""
        if len(self.logs) < self._header.zone_count:
            self._header.gateway_publication = 0

    def encode_row(self, key: bytes) -> bytes | None:
        """Return None for a row to delete."""
        zone = key.removeprefix(_ZONE_KEY_PREFIX).decode()
        self._header.zone_count = len(self.logs)
        value = self._header if key == _HEADER_KEY else self.logs.get(zone)
        return None if value is None else msgpack.encode(value)

    def take_keys(self) -> set[bytes]:
        """Return the keys of the rows that have changed since the last call."""
        keys, self._changed_keys = self._changed_keys, set()
        return keys

    def clear_rows(self) -> None:
        for zone in list(self.logs):
            self._set_log(zone, None)
        self._header, self._cache, self._cache_bytes = _Header(), {}, 0
        self._mark_row(_HEADER_KEY)

    def get_publication(self, zone: str) -> int:
        """Return the publication up to which the log of `zone` is complete.

        A gateway knows nothing of a zone beyond the last publication that posted issues of it,
        since another gateway may have received those in between.
        """
        log = self.logs.get(zone, EMPTY_LOG)
        return max(log.publication, min(log.max_publication, self.gateway_publication))

    def is_serving_all(self) -> bool:
        """Return whether this is a gateway of the newest publication, and of all that it stores."""
        publications = (log.max_publication for log in self.logs.values())
        return self.gateway_publication >= max(1, self.publication, *publications)

    def claim_former_gateway(self, index: int) -> bool:
        """Return whether this is a former gateway, for the first `index` in each publication."""
        if not (self.logs and 0 < self.gateway_publication < self.publication):
            return False
        if self._marking_device[0] != self.publication:
            self._marking_device = self.publication, index
        return self._marking_device[1] == index

    def add_announcement(self, announcement: Announcement) -> None:
        """Raise ProtocolError for an invalid signature."""
        if announcement != self.announcement:
            verify_announcement(announcement, self._verify_signature)
            if announcement.publication > self.publication:
                self._header.announcement = announcement
                self._mark_row(_HEADER_KEY)

    def add_posted_issues(self, issues: Sequence[SignedIssue]) -> None:
        """Store issues of the operator. They are served once their publication is completed."""
        by_zone: defaultdict[str, list[SignedIssue]] = defaultdict(list)
        for signed in issues:
            verify_issue(signed, self._verify_signature)
            if signed.publication > self.gateway_publication:
                by_zone[signed.issue.zone].append(signed)
        logs = self.logs | {zone: self._extend_log(zone, new) for zone, new in by_zone.items()}
        byte_count = sum(len(log.encoded_issues) for log in logs.values())
        if len(logs) > MAX_ZONE_COUNT or byte_count > MAX_STORE_BYTES:
            raise InputError(
                f"the weather would take {len(logs):,} zones and {byte_count:,} bytes; a gateway "
                f"stores at most {MAX_ZONE_COUNT:,} zones and {MAX_STORE_BYTES:,} bytes"
            )
        for zone in by_zone:
            self._set_log(zone, logs[zone])

    def complete_publication(self, announcement: Announcement) -> None:
        """Become a gateway of `announcement`."""
        self.add_announcement(announcement)
        if announcement.publication > self.gateway_publication:
            self._header.gateway_publication = announcement.publication
            self._mark_row(_HEADER_KEY)
            self._delete_expired_zones(self.gateway_publication)

    def add_reply(self, reply: WeatherReply, own_zones: Collection[str]) -> None:
        """Raise ProtocolError, and change nothing, if an issue is forged or of another zone."""
        zone, known_publication = reply.zone, self.get_publication(reply.zone)
        if reply.publication <= max(known_publication, reply.known_publication):
            return
        self._verify_reply(reply)
        has_log = zone in self.logs or zone in own_zones
        if has_log and reply.known_publication <= known_publication:
            issues = _select_publications(reply.issues, known_publication, reply.publication)
            self._set_log(zone, self._extend_log(zone, issues, reply.publication))
            # A log that replies have extended stays, or else its zone would be requested again.
            self._delete_expired_zones(0)
        else:
            self._cache_reply(reply)

    def can_answer(self, request: WeatherRequest) -> bool:
        is_logged = request.known_publication < self.get_publication(request.zone)
        return is_logged or self._find_cached_reply(request) is not None

    def build_reply(self, request: WeatherRequest) -> WeatherReply:
        """Requires `can_answer`."""
        zone, known_publication = request.zone, request.known_publication
        publication, cached = self.get_publication(zone), self._find_cached_reply(request)
        issues: Iterable[SignedIssue]
        if cached and cached.publication > publication:
            publication, issues = cached.publication, cached.issues
        else:
            issues = self.logs.get(zone, EMPTY_LOG).decode_issues()
        selected = _select_publications(issues, known_publication, publication)
        return WeatherReply(zone, known_publication, publication, selected)

    def _verify_reply(self, reply: WeatherReply) -> None:
        digest = sha256(msgpack.encode(reply.issues)).digest()
        if self._verified_digests.get(reply.zone) == digest:
            return
        for signed in reply.issues:
            if signed.issue.zone != reply.zone:
                raise ProtocolError("a weather reply has an issue of another zone")
            verify_issue(signed, self._verify_signature)
        if len(self._verified_digests) >= MAX_DIGEST_COUNT:
            del self._verified_digests[next(iter(self._verified_digests))]
        self._verified_digests[reply.zone] = digest

    def _extend_log(
        self, zone: str, issues: Sequence[SignedIssue], publication: int = 0
    ) -> ZoneLog:
        """Of two issues with one key, the stored one stays."""
        log = self.logs.get(zone, EMPTY_LOG)
        by_key = {get_issue_key(signed.issue): signed for signed in (*issues, *log.decode_issues())}
        retained = select_retained_issues(signed.issue for signed in by_key.values())
        keys = list(map(get_issue_key, retained))
        forecast_times = [key.issue_time for key in keys if not key.is_observed]
        observation_times = [key.issue_time for key in keys if key.is_observed]
        return ZoneLog(
            max(log.publication, publication),
            msgpack.encode([by_key[key] for key in keys]),
            (forecast_times[0], forecast_times[-1]) if forecast_times else None,
            (observation_times[0], observation_times[-1]) if observation_times else None,
            max((by_key[key].publication for key in keys), default=0),
        )

    def _delete_expired_zones(self, max_publication: int) -> None:
        if self.gateway_publication:
            times = {zone: log.newest_issue_time for zone, log in self.logs.items()}
            min_time = max(times.values(), default=0) - RETENTION_SECONDS
            for zone, time in times.items():
                if time <= min_time and self.logs[zone].publication <= max_publication:
                    self._set_log(zone, None)

    def _set_log(self, zone: str, log: ZoneLog | None) -> None:
        if log is None or zone not in self.logs:
            self._mark_row(_HEADER_KEY)
        if log is None:
            del self.logs[zone]
        else:
            self.logs[zone] = log
        self._mark_row(_ZONE_KEY_PREFIX + zone.encode())

    def _mark_row(self, key: bytes) -> None:
        self._changed_keys.add(key)
        self._on_change()

    def _find_cached_reply(self, request: WeatherRequest) -> WeatherReply | None:
        reply, _ = self._cache.get(request.zone, (None, 0))
        if reply and reply.known_publication <= request.known_publication < reply.publication:
            return reply
        return None

    def _cache_reply(self, reply: WeatherReply) -> None:
        byte_count = len(msgpack.encode(reply))
        self._cache_bytes += byte_count - self._cache.pop(reply.zone, (None, 0))[1]
        self._cache[reply.zone] = reply, byte_count
        while self._cache_bytes > MAX_CACHE_BYTES and len(self._cache) > 1:
            self._cache_bytes -= self._cache.pop(next(iter(self._cache)))[1]


def _select_publications(
    issues: Iterable[SignedIssue], known_publication: int, publication: int
) -> tuple[SignedIssue, ...]:
    return tuple(issue for issue in issues if known_publication < issue.publication <= publication)
