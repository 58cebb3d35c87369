"""Messages that match the wire schema, but hold a malformed encoding."""

import numpy as np
import pytest

from meshfl.archive.wire.messages import HolderRoute, RangeRequest, SearchReply
from meshfl.device.message_checks import check_message
from meshfl.errors import ProtocolError
from meshfl.host.host import Host
from meshfl.learning.aggregation import ModelAggregation
from meshfl.learning.codec import NO_MODEL_TAG, encode_updates, get_model_tag
from meshfl.learning.registry import load_model
from meshfl.membership.wire.messages import JoinRetry, Signature
from meshfl.membership.wire.reports import MembershipReport, Survey
from meshfl.protocol.answers import CollectAnswer
from meshfl.protocol.bundles import Bundle
from meshfl.protocol.history import Candidate
from meshfl.protocol.mesh_messages import Reply
from meshfl.protocol.messages import ForkNotice
from meshfl.protocol.round_messages import HeadPart, HeadTransfer, ModelTransfer, ProposalPart
from meshfl.protocol.settings import FleetSettings
from meshfl.protocol.votes import Votes
from meshfl.rounds.wire.reports import ClusterSum, TrainingReport
from meshfl.simulator.light_fleet import UPDATE_BYTES, LightAggregation, LightWorkload
from meshfl.simulator.simulation import Simulation
from tests.mesh.support import list_roots, plan_fleet, wait_until_served
from tests.rounds.support import list_events

BUNDLE = Bundle(b"\0", None, None)


def build_reply(**fields):
    return Reply(1, True, 1, 0, 0, (), CollectAnswer(**fields))


def send_from_root(monkeypatch, profile, build_message):
    """Return the errors of refused frames, and the counters of the receiving node."""
    receive_frame, errors = Host.receive_frame, []

    def record_error(*arguments):
        try:
            receive_frame(*arguments)
        except ProtocolError as error:
            errors.append(str(error))

    monkeypatch.setattr(Host, "receive_frame", record_error)
    with Simulation(plan_fleet(3, 3, profile, links=[(0, 1), (1, 2), (0, 2)])) as simulation:
        wait_until_served(simulation, 3, 100)
        hosts = {index: host for host in simulation.get_hosts().values() for index in host.specs}
        [root] = list_roots(simulation)
        sender = hosts[root].find_current_device()
        child = min(sender.waves.children)
        serving = hosts[child].get_status(child).serving
        sender.port.send(child, build_message(serving))
        simulation.run_for(1)
        assert hosts[child].get_status(child).serving == serving
        wait_until_served(simulation, 4, 1000)
        assert hosts[child].counters.device_errors == 0
        return errors, hosts[child].counters


@pytest.mark.parametrize("profile", ["lan", "wisun-150"])
@pytest.mark.parametrize(
    "message",
    [
        JoinRetry(1, b"", {0: b"\0"}),
        ForkNotice(BUNDLE, None, False),
        HeadTransfer(BUNDLE),
        RangeRequest(1, {"c1": b"\1"}, None, 1),
        SearchReply(1, (), missed=b"\1"),
        HolderRoute(b"\1"),
        Signature(b"\0", False),
        build_reply(votes=Votes(b"\0")),
        build_reply(membership=MembershipReport(Survey(summary=b"\0"))),
    ],
)
def test_a_malformed_encoding_closes_only_its_connection(monkeypatch, profile, message):
    [error], _ = send_from_root(monkeypatch, profile, lambda _: message)
    assert error.startswith(f"malformed {type(message).__name__}")


@pytest.mark.parametrize(
    "build_message",
    [
        lambda _: ProposalPart(1, 0, True, b"\0"),
        lambda _: HeadPart(0, True, b"\0"),
        lambda serving: ModelTransfer(b"\xff", serving.model_hash),
    ],
)
def test_a_message_that_only_the_device_can_decode_closes_its_connection(
    monkeypatch, build_message
):
    [error], counters = send_from_root(monkeypatch, "wisun-150", build_message)
    assert error.startswith("malformed")
    assert counters.invalid_messages == 1


@pytest.mark.parametrize(
    "update", [b"\0", encode_updates(np.ones((1, 2), np.float32), quantize=False)[0]]
)
def test_a_malformed_update_is_refused(update):
    aggregation = ModelAggregation(load_model(FleetSettings(fleet_id="fleet")))
    with pytest.raises(ProtocolError, match="malformed Reply"):
        check_message(
            build_reply(training=TrainingReport((ClusterSum(0, 1, update=update),))), aggregation
        )


@pytest.mark.parametrize("model", ["analog", "linear", "mlp"])
def test_only_a_node_with_the_same_model_settings_checks_the_length(model):
    sender, receiver = (
        ModelAggregation(load_model(FleetSettings(fleet_id="fleet", model=model, horizon=horizon)))
        for horizon in (4, 8)
    )
    [own] = sender.encode_updates(np.ones((1, 2), np.float32))
    for update in (own, sender.merge_updates([own, own]), sender.compact_update(own)):
        reply = build_reply(training=TrainingReport((ClusterSum(0, 1, update=update),)))
        check_message(reply, receiver)
        with pytest.raises(ProtocolError, match="has 2 values"):
            check_message(reply, sender)


def test_built_in_models_never_share_a_model_tag():
    aggregations = [
        ModelAggregation(load_model(FleetSettings(fleet_id="fleet", model=model, horizon=horizon)))
        for model in ("analog", "linear", "mlp")
        for horizon in range(1, 193)
    ]
    updates = [sender.encode_updates(np.ones((1, 2), np.float32))[0] for sender in aggregations]
    assert len(set(map(get_model_tag, updates)) - {NO_MODEL_TAG}) == len(aggregations)


def test_no_node_checks_the_length_of_a_custom_models_update():
    custom, built_in = (
        ModelAggregation(load_model(FleetSettings(fleet_id="fleet", model=model)))
        for model in ("meshfl.learning.mlp:MlpModel", "mlp")
    )
    [update] = custom.encode_updates(np.ones((1, 2), np.float32))
    assert get_model_tag(update) == b"\xff\xff"
    for receiver in (custom, built_in):
        receiver.check_update(update)


@pytest.mark.parametrize("profile", ["lan", "wisun-150"])
@pytest.mark.parametrize("faulty_index", range(7))
def test_an_update_of_the_wrong_length_is_dropped_without_a_restart(
    monkeypatch, profile, faulty_index
):
    compute_updates, merge_updates = LightWorkload.compute_updates, LightAggregation.merge_updates

    def lengthen_update(workload, devices, *arguments):
        updates = zip(devices, compute_updates(workload, devices, *arguments), strict=True)
        return [bytes(device == faulty_index) + update for device, update in updates]

    def merge_equal_lengths(aggregation, updates):
        if set(map(len, updates)) != {len(updates[0])}:
            raise ValueError("updates must have one size")
        return bytes(len(updates[0]) - UPDATE_BYTES) + merge_updates(aggregation, updates)

    monkeypatch.setattr(LightWorkload, "compute_updates", lengthen_update)
    monkeypatch.setattr(LightAggregation, "merge_updates", merge_equal_lengths)
    links = [(index, index + 1) for index in range(6)]
    with Simulation(plan_fleet(7, 7, profile, links=links)) as simulation:
        wait_until_served(simulation, 3, 100)
    # Two updates of different lengths do not show which is wrong, so one more may be dropped.
    assert min(event.update_count for event in list_events(simulation, Candidate)) >= 5
    assert not any(outcome.device_error_count for outcome in simulation.outcomes.values())
