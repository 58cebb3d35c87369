from random import Random

import pytest
from pyroaring import BitMap

from meshfl.inspection.absences import MAX_GROUP_COUNT, AbsenceLog, decode_page
from meshfl.inspection.wire.messages import AbsenceBounds, AbsencePage, QueryFailure
from meshfl.protocol.frames import MAX_PART_BYTES, encode_message
from meshfl.protocol.index_runs import encode_runs


def read_pages(log, now):
    bounds, start_index = {}, 0
    while start_index is not None:
        page = log.build_page(start_index, now)
        assert len(encode_message(page)) <= MAX_PART_BYTES
        assert len(page.groups) <= MAX_GROUP_COUNT
        bounds |= decode_page(page)
        start_index = page.next_index
    return bounds


def test_only_a_device_that_the_root_has_seen_has_an_upper_bound():
    log, roster = AbsenceLog(), BitMap(range(4))
    assert log.build_page(0, 0) == QueryFailure("no_route")
    log.add_wave(roster, BitMap([0, 1, 2]), 10, 12, has_quorum=True)
    log.add_wave(roster, BitMap([0, 1]), 20, 25, has_quorum=True)
    assert read_pages(log, 100) == {2: AbsenceBounds(75, 90), 3: AbsenceBounds(88, None)}
    assert log.explain_absence(2, 100) == QueryFailure("absent", bounds=AbsenceBounds(75, 90))
    assert log.explain_absence(1, 100) is None
    assert log.explain_absence(4, 100) == QueryFailure("unknown")
    log.add_wave(roster - BitMap([3]), BitMap([0, 1, 2]), 110, 112, has_quorum=True)
    assert read_pages(log, 120) == {}


def test_bounds_stay_true_while_groups_merge():
    random, log, roster = Random(0), AbsenceLog(), BitMap(range(2000))
    present, answer_times = BitMap(range(1900)), {}
    for time in range(0, 50_000, 100):
        present = present ^ BitMap(random.sample(range(1950), 5))
        answer_times |= dict.fromkeys(present, time + 5)
        log.add_wave(roster, present, time, time + 10, has_quorum=True)
    bounds = read_pages(log, 50_000)
    assert BitMap(bounds) == roster - present
    for index, entry in bounds.items():
        if index not in answer_times:
            assert entry.max_seconds is None
            continue
        seconds = 50_000 - answer_times[index]
        assert seconds / 2 - 100 <= entry.min_seconds <= seconds <= entry.max_seconds


def test_pages_list_a_third_of_400_000_devices():
    log, roster = AbsenceLog(), BitMap(range(400_000))
    absent = BitMap(Random(0).sample(range(400_000), 130_000))
    log.add_wave(roster, roster - absent, 0, 1, has_quorum=True)
    assert list(read_pages(log, 2)) == list(absent)


@pytest.mark.parametrize("encoded", [b"", b"\0\0\0\1", encode_runs(BitMap(range(1 << 22)))])
def test_a_malformed_or_oversized_page_is_refused(encoded):
    with pytest.raises(ValueError, match=r"no run|truncated|more than"):
        decode_page(AbsencePage(((AbsenceBounds(0, None), encoded),), None, 0, True))
