"""Which errors of the event loop reach a node's log."""

from unittest.mock import Mock

import pytest

from meshfl.node.event_loop import report_loop_error

CLOSED_ERROR = RuntimeError("unable to perform operation on <TCPTransport>; the handler is closed")


@pytest.mark.parametrize(
    ("message", "error", "is_logged"),
    [
        ("Fatal error on SSL protocol", CLOSED_ERROR, False),
        ("Fatal error on SSL protocol", RuntimeError("a fault of the protocol"), True),
        ("Exception in callback", CLOSED_ERROR, True),
    ],
)
def test_only_a_flush_to_a_lost_tls_connection_is_not_logged(message, error, is_logged):
    loop = Mock()
    report_loop_error(loop, {"message": message, "exception": error})
    assert loop.default_exception_handler.called == is_logged


@pytest.mark.parametrize(
    ("error", "is_logged"), [(ConnectionResetError(), False), (KeyError(), True)]
)
def test_an_unread_reset_of_a_handshake_logs_no_traceback(error, is_logged):
    loop = Mock()
    report_loop_error(loop, {"message": "Future exception was never retrieved", "exception": error})
    assert loop.default_exception_handler.called == is_logged
