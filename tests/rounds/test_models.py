"""Model transfers, observed through a simulated fleet without faults."""

from collections import defaultdict

from meshfl.device.device import Device
from meshfl.protocol.round_messages import ModelPush, ModelRequest, ModelTransfer, Validation
from tests.mesh.test_waves import DEVICE_COUNT, run_to_round, start_simulation


def test_a_model_crosses_a_link_once_and_only_validation_participants_request_it(monkeypatch):
    received = defaultdict(list)
    receive_message = Device.receive_message

    def record_message(device, source, message):
        received[type(message)].append((source, device.port.index, message))
        receive_message(device, source, message)

    with start_simulation(seed=0) as simulation:
        run_to_round(simulation, 3)
        monkeypatch.setattr(Device, "receive_message", record_message)
        run_to_round(simulation, 6)
    transfers = [(*link, transfer) for *link, transfer in received[ModelTransfer]]
    transfers += [(*link, model) for *link, push in received[ModelPush] for _, model in push.models]
    assert len(transfers) == len(set(transfers)) > 2 * DEVICE_COUNT
    requesters = {source for source, _, _ in received[ModelRequest]}
    assert requesters <= {target for _, target, _ in received[Validation]}
