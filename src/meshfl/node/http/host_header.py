"""Keeps web pages from reading a server that listens on loopback and needs no token.

A site can resolve its own name to 127.0.0.1 (DNS rebinding). The browser then lets it read the
responses, but still sends that name, as in `Host: site.example:8080`.
"""

import re

from aiohttp import web

from meshfl.client.node import is_loopback

_HOST_PATTERN = re.compile(r"(?:\[(?P<address>[^]]*)]|(?P<name>[^:]*))(?::\d*)?")
# A proxy's name for its upstream, or a placeholder: no site has a name without a dot.
_BARE_LABEL_PATTERN = re.compile(r"[\w-]*")


def check_host_header(request: web.Request) -> None:
    """Raise 403 unless the header names loopback, or is one label without a port."""
    header = request.headers.get("Host", "").lower()
    match = _HOST_PATTERN.fullmatch(header)
    host = match and (match["address"] or match["name"])
    if not (is_loopback(host or "") or _BARE_LABEL_PATTERN.fullmatch(header)):
        raise web.HTTPForbidden(text="the Host header must be localhost or a loopback address")
