"""Bearer tokens of the API.

A write token cannot read: a client that could both correct a reading and read the forecast could
search for the load that reproduces an earlier forecast. A POST of changes or weather takes the
read token, because only the authority's signature makes it valid.

On loopback every user may read, so posting readings takes the write token there too. Only root and
the node's own user are exempt: they can read that token, and the readings, from the disk.
"""

import hmac
import os
from contextlib import suppress
from enum import Enum
from pathlib import Path

from aiohttp import web

from meshfl.client.node import SIGNED_PATHS, read_token
from meshfl.node.config import (
    API_TOKEN_FILE,
    METRICS_TOKEN_FILE,
    WRITE_TOKEN_FILE,
    NodeConfig,
    hash_token,
)
from meshfl.node.http.local_user import find_client_user

# A truncated or empty token file must not open the API. 32 hexadecimal digits are 128 bits.
MIN_TOKEN_LENGTH = 32


class Role(Enum):
    READ = f"the fleet's read token ({API_TOKEN_FILE})"
    METRICS = f"the fleet's metrics token ({METRICS_TOKEN_FILE})"
    WRITE = f"this node's write token ({WRITE_TOKEN_FILE} beside its node.toml)"


def get_allowed_roles(method: str, path: str) -> tuple[Role, ...]:
    if method == "POST":
        return (Role.READ,) if path.startswith(SIGNED_PATHS) else (Role.WRITE,)
    if path in ("/healthz", "/readyz"):
        return tuple(Role)
    return (Role.METRICS, Role.READ) if path == "/metrics" else (Role.READ,)


def needs_token_on_loopback(request: web.Request) -> bool:
    if Role.READ in get_allowed_roles(request.method, request.path):
        return False
    client, server = map(request.get_extra_info, ("peername", "sockname"))
    return not (client and server and find_client_user(client, server) in (0, os.geteuid()))


class TokenChecker:
    def __init__(self, config: NodeConfig, node_directory: Path) -> None:
        self._config = config
        self._write_token_path = node_directory / WRITE_TOKEN_FILE

    def authorize_request(self, request: web.Request) -> None:
        """Raise 401 for an unknown token, and 403 for a token that lacks the request's role."""
        scheme, _, token = request.headers.get("Authorization", "").partition(" ")
        role = self._find_role(token.strip()) if scheme.lower() == "bearer" else None
        allowed_roles = get_allowed_roles(request.method, request.path)
        if role in allowed_roles:
            return
        text = f"send {allowed_roles[0].value} as `Authorization: Bearer TOKEN`"
        if Role.WRITE in allowed_roles and not self._write_token_path.exists():
            text += "; `meshfl upgrade` creates that file"
        if role is None:
            raise web.HTTPUnauthorized(text=text, headers={"WWW-Authenticate": "Bearer"})
        raise web.HTTPForbidden(text=f"{role.value} does not permit this request; {text}")

    def _find_role(self, token: str) -> Role | None:
        digest = hash_token(token)
        if hmac.compare_digest(digest, self._config.api_token_sha256):
            return Role.READ
        if hmac.compare_digest(digest, self._config.metrics_token_sha256):
            return Role.METRICS
        # The file is read for each request, so that a replaced token needs no restart.
        with suppress(OSError):
            expected = read_token(self._write_token_path)
            if len(expected) >= MIN_TOKEN_LENGTH and hmac.compare_digest(
                digest, hash_token(expected)
            ):
                return Role.WRITE
        return None
