"""A field replica pulls consecutive versions as deltas."""

import pytest
from msgspec.structs import replace

from meshfl.archive.version_deltas import decode_versions, encode_versions
from meshfl.archive.wire.messages import ArchivedVersion, SearchReply
from meshfl.protocol.records import Version, compute_hash
from meshfl.simulator.light_fleet import LightAggregation, LightFleet
from meshfl.simulator.profiles import LINK_PROFILES
from tests.rounds.support import (
    create_simulation,
    list_missing_copies,
    list_replica_nodes,
    list_saves,
    restart_node,
    run_until_ready,
)

# With a digest of 32 bytes, a model has the default size, and its delta that of a usual round.
PADDING = bytes(1873)


def build_version(cluster_id, round_number, model):
    fields = {"round": round_number, "version": round_number, "model_hash": compute_hash(model)}
    return ArchivedVersion(Version(cluster_id, **fields), ("a",), None, model)


def test_deltas_give_the_same_versions_and_a_false_one_is_omitted():
    versions = [
        build_version(cluster_id, number, PADDING + bytes([number] * (1 + number // 8)))
        for cluster_id in "ab"
        for number in (1, 2, 5, 8)
    ]
    encoded = sorted(encode_versions(versions), key=lambda archived: archived.key)
    assert [bool(archived.delta) for archived in encoded[::2]] == [False, True, True, False]
    versions.sort(key=lambda archived: archived.key)
    assert decode_versions(encoded) == versions
    for delta in b"\xff", encoded[4].delta[:-8] + bytes(8):
        damaged = [*encoded[:4], replace(encoded[4], delta=delta), *encoded[5:]]
        assert decode_versions(damaged) == versions[:4] + versions[5:]
    assert decode_versions(encoded[2:3]) == []


@pytest.mark.parametrize(
    ("level", "min_interval_count", "max_interval_count"), [(1, 6, 12), (2, 0, 3)]
)
def test_a_blank_field_replica_pulls_100_versions(
    monkeypatch, received_messages, level, min_interval_count, max_interval_count
):
    build_candidate = LightAggregation.build_candidate
    monkeypatch.setattr(
        LightAggregation, "build_candidate", lambda *a: PADDING + build_candidate(*a)
    )
    fleet = LightFleet(8, 8, 1, mean_degree=4, round_interval_seconds=60)
    with create_simulation(
        fleet, profile=LINK_PROFILES["wisun-150"], first_level=level
    ) as simulation:
        simulation.run_for(102 * fleet.round_interval_seconds)
        saves, start_time = list_saves(simulation, 100), simulation.time
        restart_node(simulation, node := min(list_replica_nodes(simulation)), "empty")
        run_until_ready(simulation, node, timeout_seconds=1200)
        interval_count = (simulation.time - start_time) / fleet.round_interval_seconds
    assert min_interval_count <= interval_count <= max_interval_count
    assert list_missing_copies(simulation, saves) == []
    replies = (m for *_, m in received_messages if isinstance(m, SearchReply))
    assert any(archived.delta for reply in replies for archived in reply.versions) == (level == 2)
