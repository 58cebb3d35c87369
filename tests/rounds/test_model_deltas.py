import numpy as np
import pytest

from meshfl.errors import ProtocolError
from meshfl.faults.actions import StartNode, StopNode
from meshfl.protocol.records import compute_hash, open_model
from meshfl.protocol.round_messages import ModelPush, ModelTransfer
from meshfl.rounds.model_deltas import apply_delta, build_transfer
from meshfl.simulator.light_fleet import LightAggregation, LightFleet
from tests.rounds.support import create_simulation, get_rounds, run_to_round


@pytest.mark.parametrize("length", [200, 203, 256, 257])
def test_a_delta_reproduces_the_model(length):
    generator = np.random.default_rng(length)
    base = open_model(generator.bytes(length))
    model = open_model(base.data[:13] + b"new" + base.data[16:-20] + generator.bytes(20))
    transfer = build_transfer(model, base)
    assert transfer.base_hash == base.hash
    assert len(transfer.model) < 50
    assert apply_delta(transfer.model, base).data == model.data
    for malformed in (transfer.model[:-1], transfer.model + bytes(8), transfer.model[:2]):
        with pytest.raises(ProtocolError):
            apply_delta(malformed, base)


@pytest.mark.parametrize("base", [None, b"a" * 201, b"b" * 200])
def test_a_model_without_a_similar_base_is_sent_whole(base):
    model = open_model(b"a" * 200)
    assert build_transfer(model, base and open_model(base)) == ModelTransfer(model.data)


def test_devices_without_the_base_get_each_new_model(monkeypatch, received_messages):
    def build_candidate(_, model, update):
        return compute_hash((model or b"") + update).ljust(200)

    monkeypatch.setattr(LightAggregation, "build_candidate", build_candidate)
    with create_simulation(LightFleet(100, 5, 3)) as simulation:
        run_to_round(simulation, 3)
        for node, disk in enumerate(["empty", "same", "empty"]):
            simulation.apply_action(StopNode(node, "power_loss"))
            simulation.run_for(6)
            simulation.apply_action(StartNode(node, disk))
            run_to_round(simulation, max(get_rounds(simulation).values()) + 3)
        statuses = simulation.get_statuses().values()
    assert len(statuses) == 100
    assert all(compute_hash(s.served_model) == s.serving.model_hash for s in statuses)
    pushes = [message for *_, message in received_messages if isinstance(message, ModelPush)]
    assert np.mean([len(transfer.model) for push in pushes for _, transfer in push.models]) < 100
