import numpy as np
import pytest

from meshfl.clustering.encoding import decode_signatures
from meshfl.clustering.summary import decode_summary, merge_summaries, summarize_signature
from tests.clustering.point_clouds import draw_groups, summarize_fleet


@pytest.mark.parametrize("fan_out", [1, 3, 1000])
def test_summary_is_bounded_and_preserves_moments(fan_out):
    signatures = draw_groups(1500, 300, 7)
    summary = summarize_fleet(signatures, fan_out)
    sample, others = decode_summary(summary)
    nodes, points = sample.append_rows(others), decode_signatures(signatures)
    assert 450 < len(sample) < 575 and len(others) <= 71
    assert len(summary) <= 35 * len(nodes)
    assert np.bincount(nodes.centroids.argmax(axis=1), nodes.counts).tolist() == [1500, 300, 7]
    mean = np.average(nodes.centroids, axis=0, weights=nodes.counts)
    assert mean == pytest.approx(points.mean(axis=0), abs=1)  # One quantization step.
    squares = ((nodes.centroids - mean) ** 2).sum(axis=1) + nodes.spreads.sum(axis=1)
    variance = np.average(squares, weights=nodes.counts)
    assert variance == pytest.approx(points.var(axis=0).sum(), rel=0.05)


def test_a_summary_for_stream_links_is_complete_and_is_compacted_at_the_root():
    signatures = draw_groups(1500, 300, 7)
    summary, *others = (summarize_signature(s, str(i), 1807) for i, s in enumerate(signatures))
    for other in others:
        summary = merge_summaries([summary, other], is_compact=False)
    sample, supernodes = decode_summary(merge_summaries([summary]))
    nodes = sample.append_rows(supernodes)
    assert len(supernodes) <= 71
    assert np.bincount(nodes.centroids.argmax(axis=1), nodes.counts).tolist() == [1500, 300, 7]


def test_identical_signatures_are_contracted():
    sample, others = decode_summary(summarize_fleet(draw_groups(1) * 1000))
    assert len(sample) + others.counts.sum() == 1000
    assert not others.spreads.any()


def test_wrong_fleet_size_keeps_the_summary_bounded_and_complete():
    summaries = [summarize_signature(signature, "a", 0) for signature in draw_groups(1000)]
    sample, others = decode_summary(merge_summaries(summaries))
    assert (len(sample), others.counts.sum()) == (768, 232)


@pytest.mark.parametrize(
    "corrupt", [lambda data: b"", lambda data: data[:-9], lambda data: b"\x63" + data[1:]]
)
def test_malformed_input_raises_value_error(corrupt):
    (signature,) = draw_groups(1)
    with pytest.raises(ValueError, match="expected a signature"):
        summarize_signature(corrupt(signature), "a", 1)
    for summary in (summarize_signature(signature, "a", 1), summarize_fleet(draw_groups(100))):
        with pytest.raises(ValueError, match="expected a summary"):
            merge_summaries([corrupt(summary)])
