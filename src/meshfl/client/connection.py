"""The connection of one request. Once it is closed, no further byte of that request is sent.

For example, a post times out during an outage. An ordinary close would leave the kernel to deliver
it when the link heals, after the caller's correction.
"""

import socket
import ssl
import struct
from http.client import HTTP_PORT, HTTPS_PORT, HTTPConnection

# struct linger with a time of 0: close discards unacknowledged data, and resets the connection.
_ABORTIVE_CLOSE = struct.pack("ii", 1, 0)


class NodeConnection(HTTPConnection):
    """`timeout` is the limit that applies now: for the connection, and then for the response."""

    def __init__(
        self,
        address: str,
        tls_context: ssl.SSLContext | None,
        connect_timeout_seconds: float,
        response_timeout_seconds: float,
    ) -> None:
        self.default_port = HTTPS_PORT if tls_context else HTTP_PORT
        super().__init__(address, timeout=connect_timeout_seconds)
        self._tls_context, self._response_timeout_seconds = tls_context, response_timeout_seconds

    def connect(self) -> None:
        super().connect()
        self.timeout = self._response_timeout_seconds
        self.sock.settimeout(self.timeout)
        self.sock.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, _ABORTIVE_CLOSE)
        if self._tls_context:
            # No certificate can hold the zone of a link-local address.
            host = self.host.partition("%")[0]
            self.sock = self._tls_context.wrap_socket(self.sock, server_hostname=host)
