"""The record of a run: xz-compressed JSON lines, one per request, in order of completion."""

import lzma
from typing import Any

import msgspec


class Exchange(msgspec.Struct, omit_defaults=True):
    node: str
    # devices, fleet, versions, all_versions, fleet_versions, ready, model, served_model, forecast,
    # post, burst_post or stored.
    operation: str
    # The device identifier or model hash in the path.
    subject: str
    # Unix time on the client.
    start_time: float
    end_time: float
    # 0 if no response arrived; the request may still have taken effect.
    status: int
    request: Any = None
    # Decoded JSON, or the SHA-256 of any other body.
    response: Any = None
    format_version: int = 1
    # The response has a Retry-After header.
    is_shed: bool = False


def read_record(path):
    with lzma.open(path) as file:
        yield from map(msgspec.json.Decoder(Exchange).decode, file)
