from random import Random

from hypothesis import given, settings
from hypothesis import strategies as st
from pyroaring import BitMap

from meshfl.protocol.index_sets import decode_indexes, encode_indexes
from meshfl.protocol.settings import MAX_DEVICE_COUNT


@settings(derandomize=True, deadline=None)
@given(st.sets(st.integers(0, 40) | st.integers(0, MAX_DEVICE_COUNT - 1)))
def test_any_index_set_survives_its_encoding(indexes):
    for expected in (indexes, indexes | {0, MAX_DEVICE_COUNT - 1}):
        assert set(decode_indexes(encode_indexes(expected))) == expected


def test_the_roaring_bitmaps_of_released_records_still_decode():
    assert list(decode_indexes(BitMap([3, 70_000]).serialize())) == [3, 70_000]


def test_a_joiner_of_a_large_fleet_takes_under_two_bytes():
    assert len(encode_indexes(Random(0).sample(range(400_000), 240))) < 1.75 * 240
