"""What the operator signs. Each payload has its own prefix, so none can stand for another."""

from collections.abc import Callable

from msgspec import msgpack

from meshfl.weather.wire.messages import Announcement, Issue, SignedIssue

# An issue from the future would make its zone ignore all others until then.
MAX_CLOCK_ERROR_SECONDS = 3600
_ISSUE_PREFIX = b"meshfl weather issue v1\n"

SignPayload = Callable[[bytes], bytes]
# Takes a payload and its signature, and raises ProtocolError if they do not match.
VerifySignature = Callable[[bytes, bytes], None]


def sign_issue(issue: Issue, publication: int, sign_payload: SignPayload) -> SignedIssue:
    return SignedIssue(issue, publication, sign_payload(_encode_issue(issue, publication)))


def verify_issue(signed: SignedIssue, verify_signature: VerifySignature) -> None:
    verify_signature(_encode_issue(signed.issue, signed.publication), signed.signature)


def sign_announcement(publication: int, sign_payload: SignPayload) -> Announcement:
    return Announcement(publication, sign_payload(_encode_announcement(publication)))


def verify_announcement(announcement: Announcement, verify_signature: VerifySignature) -> None:
    verify_signature(_encode_announcement(announcement.publication), announcement.signature)


def encode_gateway_grant(publication: int, node_name: str) -> bytes:
    """Return the payload that makes `node_name` a gateway of `publication`.

    Otherwise, a replayed announcement would let a node without the issues answer for all zones.
    """
    return b"meshfl weather gateway v1\n" + msgpack.encode((publication, node_name))


def decode_min_publication(payload: bytes) -> int:
    """Return the first publication in which the operator can sign a payload of this module."""
    if payload.startswith(_ISSUE_PREFIX):
        publication, issue = msgpack.decode(payload[len(_ISSUE_PREFIX) :], type=tuple[int, Issue])
        return int(max(publication, issue.issue_time - MAX_CLOCK_ERROR_SECONDS))
    value = msgpack.decode(payload.partition(b"\n")[2])
    return int(value if isinstance(value, int) else value[0])


def _encode_issue(issue: Issue, publication: int) -> bytes:
    """The fields are listed, so that no change to Issue or its encoding voids a signature."""
    fields = issue.zone, issue.issue_time, issue.first_hour, issue.codes, issue.observation_delay
    return _ISSUE_PREFIX + msgpack.encode((publication, fields))


def _encode_announcement(publication: int) -> bytes:
    return b"meshfl weather announcement v1\n" + msgpack.encode(publication)
