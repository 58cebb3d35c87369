"""The requests that deliver and search the signed bodies of enrollments."""

from typing import Annotated

from msgspec import Meta, MsgspecError, Struct, json

from meshfl.client.node import CHANGES_PATH, NodeClient, NodeError

ENROLLMENTS_PATH = f"{CHANGES_PATH}/enrollments"
SEARCH_PATH = f"{CHANGES_PATH}/search"
# The bodies in one request or response.
PAGE_BYTES = 24_000
# A search fits into one datagram.
MAX_QUERY_BYTES = 1000

_PAGE_DECODER = json.Decoder(list[bytes])


class EnrollmentSearch(Struct, frozen=True):
    """Asks for the signed bodies of the device indexes that `query` encodes.

    A new `token`, the time in microseconds, starts a search. The response lists some of the bodies
    that have arrived so far, after the first `start` ones.
    """

    token: Annotated[int, Meta(ge=0, lt=1 << 52)]
    query: Annotated[bytes, Meta(max_length=MAX_QUERY_BYTES)]
    start: Annotated[int, Meta(ge=0)] = 0


def post_bodies(client: NodeClient, signed_bodies: list[bytes]) -> None:
    page_size = PAGE_BYTES // max(map(len, signed_bodies))
    for start in range(0, len(signed_bodies), page_size):
        page = json.encode(signed_bodies[start : start + page_size])
        client.send_request("POST", ENROLLMENTS_PATH, page)


def poll_search(client: NodeClient, search: EnrollmentSearch) -> list[bytes]:
    try:
        return _PAGE_DECODER.decode(client.send_request("POST", SEARCH_PATH, json.encode(search)))
    except MsgspecError as error:
        raise NodeError(client.url, f"invalid response to POST {SEARCH_PATH}: {error}") from None
