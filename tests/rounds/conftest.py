import pytest

from meshfl.device.device import Device


@pytest.fixture
def received_messages(monkeypatch):
    """The source, the receiving Device and the message of every delivery."""
    deliveries = []
    receive_message = Device.receive_message

    def record_message(device, source, message):
        deliveries.append((source, device, message))
        receive_message(device, source, message)

    monkeypatch.setattr(Device, "receive_message", record_message)
    return deliveries
