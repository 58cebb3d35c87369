"""The operator's weather in a simulation. Signatures have their real size, and are not verified."""

from collections.abc import Iterable
from random import Random

from msgspec import Struct

from meshfl.host.host import Host
from meshfl.simulator.signing import SIGNATURE_BYTES
from meshfl.weather.signatures import sign_announcement, sign_issue
from meshfl.weather.wire.messages import Announcement, Issue, SignedIssue


class PostWeather(Struct, frozen=True, tag=True):
    """The operator completes a publication on the device `index`, which ignores it if stopped."""

    index: int
    issues: list[SignedIssue]
    announcement: Announcement

    def apply_to_host(self, host: Host, now: float) -> None:
        if host.get_device(self.index):
            store = host.weather.get_store(self.index)
            store.add_posted_issues(self.issues)
            store.complete_publication(self.announcement)
            host.announce_weather([self.index], now)


def build_weather_post(index: int, publication: int, issues: Iterable[Issue]) -> PostWeather:
    def sign_payload(payload: bytes) -> bytes:
        """Links deflate their messages, which a real signature resists."""
        return Random(payload).randbytes(SIGNATURE_BYTES)

    signed = [sign_issue(issue, publication, sign_payload) for issue in issues]
    return PostWeather(index, signed, sign_announcement(publication, sign_payload))
