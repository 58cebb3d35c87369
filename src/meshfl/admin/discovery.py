"""Finds the nodes of a running fleet, and the credentials for their HTTP API."""

from collections.abc import Sequence
from pathlib import Path

from meshfl.client.fleet import FleetClient
from meshfl.client.node import DEFAULT_TIMEOUT_SECONDS, NodeClient
from meshfl.errors import InputError
from meshfl.node.config import API_TOKEN_FILE, CA_CERTIFICATE_FILE, read_node_list


def read_token(path: Path) -> str:
    return path.read_text(encoding="ascii", errors="replace").strip()


def connect_fleet(
    state_directory: Path | str | None = None,
    *,
    urls: Sequence[str] = (),
    token: str | None = None,
    ca_file: Path | str | None = None,
    timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS,
) -> FleetClient:
    """Return a client of `urls`, or else of all nodes of `state_directory`. Sends no request.

    `token` and `ca_file` default to those in `state_directory`.
    """
    names: dict[str, str | None] = dict.fromkeys(urls)
    if state_directory is not None:
        directory = Path(state_directory)
        names = names or {entry.api_url: entry.name for entry in read_node_list(directory)}
        if token is None and (directory / API_TOKEN_FILE).exists():
            token = read_token(directory / API_TOKEN_FILE)
        if ca_file is None and (directory / CA_CERTIFICATE_FILE).exists():
            ca_file = directory / CA_CERTIFICATE_FILE
    if not names:
        raise InputError("no node given; pass --state DIR or --url URL")
    return FleetClient(
        [
            NodeClient(url, token, ca_file, name=name, timeout_seconds=timeout_seconds)
            for url, name in names.items()
        ]
    )
