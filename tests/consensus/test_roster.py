from random import Random

import pytest
from pyroaring import BitMap

from meshfl.consensus.quorum import Tally
from meshfl.consensus.roster import select_admitted, update_roster
from meshfl.protocol.bundles import build_delta_bundle, open_bundle
from meshfl.protocol.deltas import CHUNK_BYTES, compress_delta, expand_delta
from meshfl.protocol.records import build_epoch


def test_an_admission_removes_no_absent_voter():
    assert update_roster(BitMap(range(5)), BitMap([0, 1, 2, 5, 6]), BitMap()) == BitMap(range(7))


def test_a_revoked_device_leaves_and_is_not_admitted():
    assert update_roster(BitMap(range(4)), BitMap([0, 4, 5]), BitMap([0, 1, 5])) == BitMap(
        [2, 3, 4]
    )


@pytest.mark.parametrize(("new_count", "expected_count"), [(9, 19), (10, 10)])
def test_blank_devices_are_admitted_only_while_a_quorum_remains(new_count, expected_count):
    roster = BitMap(range(10))
    tally = Tally(10, 10, 0, 0, present=BitMap(range(10 + new_count)), confirmed=roster)
    assert select_admitted(roster, tally) == BitMap(range(expected_count))


def test_the_roster_is_never_empty():
    assert update_roster(BitMap(range(3)), BitMap(), BitMap(range(3))) == BitMap(range(3))


def test_a_small_change_of_a_large_roster_takes_few_bytes():
    roster = BitMap(Random(0).sample(range(420_000), 400_000))
    parent = build_epoch(0, roster)
    child = build_epoch(1, (roster | BitMap([420_000])) - BitMap([roster[7]]), parent=parent)
    bundle = build_delta_bundle(child, parent)
    assert len(bundle.roster) < 1000 < 50_000 < len(child.encoded_roster)
    assert open_bundle(bundle, parent).roster == child.roster


@pytest.mark.parametrize("size", [1, CHUNK_BYTES, 2 * CHUNK_BYTES + 1])
def test_a_delta_expands_only_when_whole_and_with_its_base(size):
    data = Random(size).randbytes(size)
    base = b"shifted" + data
    delta = compress_delta(data, base)
    assert expand_delta(delta, base, size) == data
    for arguments in ((delta[:-1], base, size), (delta, b"other", size), (2 * delta, base, size)):
        with pytest.raises(ValueError, match="delta"):
            expand_delta(*arguments)
