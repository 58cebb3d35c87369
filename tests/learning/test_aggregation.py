from functools import reduce

import numpy as np
import pytest
import safetensors.numpy

from meshfl.learning.codec import decode_update, encode_model, encode_sum
from tests.learning.support import create_buffer, create_workload, generate_loads, train_model


@pytest.fixture(scope="module", params=["analog", "linear", "mlp"])
def workload(request):
    return create_workload(create_buffer(generate_loads(6)), model=request.param)


def test_a_gossip_exchange_preserves_the_sum(workload):
    aggregation = workload.aggregation
    first, second = workload.compute_updates([0, 1], None, 1)
    mixed = [
        aggregation.mix_updates(first, first, second),
        aggregation.mix_updates(second, second, first),
    ]
    totals = [decode_update(aggregation.merge_updates(pair)) for pair in ([first, second], mixed)]
    np.testing.assert_allclose(*totals, atol=1e-4)
    np.testing.assert_allclose(*map(decode_update, mixed), atol=1e-4)


def test_small_updates_survive_400_merges_into_a_large_sum(workload):
    first, *others = workload.compute_updates(range(6), None, 1)
    large = encode_sum(decode_update(first) * 20_000, first)
    merged = reduce(lambda *pair: workload.aggregation.merge_updates(pair), others * 80, large)
    expected = 80 * sum(map(decode_update, others))
    error = decode_update(merged) - decode_update(large) - expected
    assert error[0] == 0
    assert np.linalg.norm(error) < 0.01 * np.linalg.norm(expected[1:])


def test_malformed_updates_raise_value_error(workload):
    aggregation = workload.aggregation
    (update,) = workload.compute_updates([0], None, 1)
    truncated = [update[:size] for size in (0, 3, 4, 8, 11, 12, 16, -1, -4)]
    for malformed in [
        *truncated,
        update + bytes(4),
        b"\x02" + update[1:],
        b"\x01\x07" + update[2:],
    ]:
        with pytest.raises(ValueError):
            aggregation.merge_updates([update, malformed])
        with pytest.raises(ValueError):
            aggregation.mix_updates(update, update, malformed)
        with pytest.raises(ValueError):
            aggregation.build_candidate(None, malformed)


def test_malformed_models_raise_value_error(workload):
    model = train_model(workload, range(3))
    tensors = safetensors.numpy.load(model)
    for malformed in [
        b"",
        model[:60],
        model[:-1],
        safetensors.numpy.save(tensors, {"meshfl": "2"}),
        encode_model({"output": tensors["output"]}),
        encode_model({**tensors, "output": tensors["output"] * np.nan}),
    ]:
        with pytest.raises(ValueError):
            workload.compute_updates([0], malformed, 2)
        with pytest.raises(ValueError):
            workload.score_models([0], [malformed])


@pytest.mark.parametrize("value", [np.nan, np.inf])
def test_a_sum_that_is_not_finite_gives_no_candidate(workload, value):
    (update,) = workload.compute_updates([0], None, 1)
    total = decode_update(update) * 1000
    total[5] = value
    assert workload.aggregation.build_candidate(None, encode_sum(total, update)) is None


def test_blends_move_toward_the_donors(workload):
    aggregation = workload.aggregation
    own, donor = train_model(workload, range(3)), train_model(workload, range(3, 6))
    (update,) = workload.compute_updates([0], None, 1)
    assert aggregation.build_blends(own, update, []) == []
    start, end, half, quarter = (
        np.float32(aggregation.decode_model(model)["output"])
        for model in [own, donor, *aggregation.build_blends(own, update, [donor])]
    )
    np.testing.assert_allclose(half, (start + end) / 2, atol=2e-3)
    np.testing.assert_allclose(quarter, (3 * start + end) / 4, atol=2e-3)


def test_some_damped_candidate_passes_the_validation_gate(workload):
    aggregation = workload.aggregation
    head = train_model(workload, range(6))
    parameters = aggregation.decode_model(head)
    bad = encode_model({**parameters, "output": parameters["output"] + 20})
    damped = [aggregation.build_damped_candidate(head, bad, count) for count in range(1, 13)]
    head_loss, *losses = np.mean(workload.score_models(range(6), [head, *damped]), axis=0)
    assert losses[0] > 1.1 * head_loss > losses[-1]
