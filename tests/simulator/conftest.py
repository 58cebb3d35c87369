import pytest

from meshfl.errors import ProtocolError
from meshfl.protocol.frames import decode_message, encode_message


@pytest.fixture(autouse=True)
def check_sent_messages(monkeypatch):
    """Decode every sent message. A peer would only drop its link, and the test go on."""
    violations = set()

    def encode_checked_message(message):
        encoded = encode_message(message)
        try:
            decode_message(encoded)
        except ProtocolError as error:
            violations.add(f"{type(message).__name__}: {error}")
        return encoded

    monkeypatch.setattr("meshfl.host.port.encode_message", encode_checked_message)
    yield
    assert not violations
