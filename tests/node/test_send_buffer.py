from unittest.mock import Mock

import pytest

from meshfl.node.transport import connection as connection_module
from meshfl.node.transport.connection import MAX_SEND_BUFFER_BYTES, Connection, FrameKind

BURST_BYTES = 10 * MAX_SEND_BUFFER_BYTES


@pytest.mark.parametrize(
    ("buffered_bytes_by_time", "is_open"),
    [
        ({0: BURST_BYTES, 59: BURST_BYTES}, True),
        ({0: BURST_BYTES, 30: 0, 61: BURST_BYTES, 120: BURST_BYTES}, True),
        ({0: BURST_BYTES, 30: BURST_BYTES, 61: BURST_BYTES}, False),
        ({0: BURST_BYTES, 1: 1 << 30}, True),
        ({0: BURST_BYTES, 1: (1 << 30) + 1}, False),
        ({0: (1 << 30) + 1}, False),
    ],
)
def test_only_a_send_buffer_that_does_not_drain_closes_the_connection(
    monkeypatch, buffered_bytes_by_time, is_open
):
    connection, transport, clock = Connection(Mock()), Mock(), Mock()
    monkeypatch.setattr(connection_module, "parse_certificate", Mock())
    monkeypatch.setattr(connection_module, "monotonic", clock)
    connection.connection_made(transport)
    for time, buffered_bytes in buffered_bytes_by_time.items():
        clock.return_value, transport.get_write_buffer_size.return_value = time, buffered_bytes
        connection.send_frame(FrameKind.KEEPALIVE)
    assert connection.is_open == is_open != transport.abort.called
