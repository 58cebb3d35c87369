import numpy as np
import pytest

from meshfl.learning.codec import compact_update, decode_update, encode_sum, encode_updates
from tests.learning.support import create_buffer, create_workload, generate_loads


@pytest.mark.parametrize("values", [[1e-9, -3.14159265, 0, 7e8, 0, 0], [0, 0, 0], [1.9999999]])
def test_a_compact_update_keeps_16_bits_and_omits_trailing_zeros(values):
    (update,) = encode_updates(np.array([values], np.float32), quantize=False, weight=3)
    compact = compact_update(update)
    assert len(compact) == 12 + 3 * len(np.trim_zeros(values, "b"))
    np.testing.assert_allclose(decode_update(compact), [3, *values], rtol=1.6e-5)
    assert compact_update(compact) == compact
    for malformed in (compact[:-1], compact + bytes(12), compact[:8] + b"\xff" * 4):
        with pytest.raises(ValueError):
            decode_update(malformed)


@pytest.mark.parametrize("horizon", [4, 96])
def test_400_roundings_of_a_large_sum_leave_the_loss_unchanged(horizon):
    workload = create_workload(create_buffer(generate_loads(8)), horizon=horizon)
    aggregation, updates = workload.aggregation, workload.compute_updates(range(8), None, 1)
    exact = rounded = encode_sum(decode_update(aggregation.merge_updates(updates)) * 1e4, b"")
    for update in updates * 50:
        exact = aggregation.merge_updates([exact, update])
        rounded = aggregation.compact_update(aggregation.merge_updates([rounded, update]))
    assert len(rounded) < 0.76 * len(exact)
    models = [aggregation.build_candidate(None, total) for total in (exact, rounded)]
    losses = np.mean(workload.score_models(range(8), models), axis=0)
    assert losses[1] == pytest.approx(losses[0], rel=1e-3)
