"""Devices share immutable sets of models, so no device's change may reach another."""

from types import SimpleNamespace
from unittest.mock import Mock, call

import pytest

from meshfl.protocol.caches import ROUND_CACHES
from meshfl.protocol.records import ClusterEntry, Version, build_epoch, open_model
from meshfl.protocol.round_messages import ModelPush, ModelRequest, ModelTransfer
from meshfl.rounds.model_deltas import build_transfer
from meshfl.rounds.model_sets import MAX_MODEL_COUNT, select_stored
from meshfl.rounds.models import ModelCache

PARENT = 9
FIRST, SECOND, THIRD = (open_model(bytes(80) + bytes([number])) for number in range(3))
PUSH = ModelPush(((0b01, ModelTransfer(FIRST.data)), (0b10, ModelTransfer(SECOND.data))))


def create_cache(stored=(), child_masks=()):
    children = {child: SimpleNamespace(cluster_mask=mask) for child, mask in enumerate(child_masks)}
    tree = SimpleNamespace(children=children, parent=PARENT, is_root=False)
    port = Mock()
    return ModelCache(port, tree, frozenset(stored)), port


def build_head(*models):
    versions = (Version(f"c{index}", 1, 1, model.hash) for index, model in enumerate(models))
    return build_epoch(1, range(3), clusters=tuple(ClusterEntry(head, 3) for head in versions))


def test_a_full_cache_keeps_witnessed_models():
    witnessed = open_model(b"witnessed")
    cache, _ = create_cache([witnessed])
    for number in range(2 * MAX_MODEL_COUNT):
        cache.add_model(b"%d" % number)
    assert len(cache.models) == MAX_MODEL_COUNT
    assert cache.get_model(witnessed.hash) == b"witnessed"


def test_devices_with_equal_models_share_a_set_until_one_changes():
    (first, _), (second, _) = create_cache(), create_cache()
    first.push_models(PUSH)
    assert not second.models
    second.add_model(FIRST.data)
    second.add_model(SECOND.data)
    assert first.held is second.held
    first.pin_models([SECOND.hash])
    first.request_model(THIRD.hash)
    first.retain_heads(build_head(SECOND))
    assert (list(first.models.values()), first.held.pinned) == ([SECOND], {SECOND})
    assert list(second.models.values()) == [FIRST, SECOND]
    assert not second.held.pinned
    assert not second.requests


def test_a_delta_yields_its_model_only_on_a_device_that_holds_the_base():
    push = ModelPush(((1, build_transfer(SECOND, FIRST)),))
    (holder, _), (relay, relay_port) = create_cache([FIRST]), create_cache(child_masks=[1])
    holder.push_models(push)
    relay.push_models(push)
    assert holder.get_model(SECOND.hash) == SECOND.data
    assert not relay.models
    relay_port.send.assert_called_once_with(0, push)


def test_a_child_gets_the_models_of_its_clusters_once_unless_it_has_fetched_them():
    cache, port = create_cache(child_masks=[0b01, 0b11, 0b100])
    cache.request_model(FIRST.hash, requester=1)
    cache.push_models(PUSH)
    cache.push_models(PUSH)
    assert port.send.call_args_list == [
        call(PARENT, ModelRequest(FIRST.hash)),
        call(1, ModelTransfer(FIRST.data)),
        call(1, ModelPush(PUSH.models[1:])),
        call(0, ModelPush(PUSH.models[:1])),
    ]


@pytest.mark.parametrize("clears_caches", [False, True])
def test_a_device_stores_its_own_and_its_pinned_models(clears_caches):
    cache, _ = create_cache([THIRD])
    cache.push_models(PUSH)
    if clears_caches:
        ROUND_CACHES.clear()
    head = build_head(FIRST, SECOND)
    assert select_stored(cache.held, head, 0b10) == {SECOND, THIRD}
    assert select_stored(cache.held, head, 0) == {THIRD}
