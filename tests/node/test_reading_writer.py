"""Posted readings on a real store: windows, restarts, crashes, disk use and the migration."""

import asyncio
import hashlib
import math
import struct
from collections import defaultdict
from contextlib import suppress
from functools import wraps
from unittest.mock import Mock
from zoneinfo import ZoneInfo

import numpy as np
import pytest
from numpy.testing import assert_array_equal

from meshfl.errors import StorageError
from meshfl.node.storage import reading_writer
from meshfl.node.storage.reading_migration import migrate_readings
from meshfl.node.storage.reading_writer import ReadingWriter, Sender
from meshfl.readings.buffer import MAX_WINDOW_STEPS, ReadingBuffer
from meshfl.readings.log import ReadingLog
from meshfl.readings.posted import StepTotals, build_entries
from meshfl.readings.series import EMPTY_SERIES, Series
from meshfl.readings.window import build_window
from meshfl.storage.store import SqliteStore, UncertainWriteError
from meshfl.storage.store_writer import StoreWriter
from tests.readings.files import DAY, START

ZONE = "Europe/Berlin"
# Ten years before START, so that no random schedule reaches the present.
FIRST_TIMESTAMP = START - 3650 * DAY
HISTORIES = [
    Series(FIRST_TIMESTAMP // 900 - 960, np.arange(960, dtype=np.float32)),
    EMPTY_SERIES,
]


class HistorySource:
    def load_series(self, device_ids, step_seconds):
        return [HISTORIES[min(int(device_id), 1)] for device_id in device_ids]


class CountingStore(SqliteStore):
    """Counts reads and writes. All writes fail once `write_limit` is reached."""

    write_count = read_byte_count = 0
    write_limit = math.inf

    def write_batch(self, batch):
        if self.write_count >= self.write_limit:
            raise StorageError("injected failure")
        self.write_count += 1
        super().write_batch(batch)

    def scan_backward(self, *arguments):
        rows = super().scan_backward(*arguments)
        self.read_byte_count += sum(len(value) for _, value in rows)
        return rows


class ReadingNode:
    def __init__(self, path, device_count=2):
        self.store = CountingStore(path, sync_writes=False)
        migrate_readings(self.store)
        self.log = ReadingLog(self.store)
        devices = {index: str(index) for index in range(device_count)}
        options = {"train_fraction": 1, "step_seconds": 900, "time_zone": ZONE, "log": self.log}
        self.buffer = ReadingBuffer(HistorySource(), devices, **options)
        self.buffer.restore_windows(devices)
        self._store_writer = StoreWriter(self.store, pytest.fail)
        self.errors = []
        self.writer = ReadingWriter(self._store_writer, self.log, self.buffer, self.errors.append)

    async def post_readings(self, devices, timestamps, loads, **sender_fields):
        entries = build_entries(devices, timestamps, loads)
        return await self.writer.append_entries(entries, Sender(**sender_fields))

    async def __aenter__(self):
        return self

    async def __aexit__(self, *_):
        await self.writer.wait_for_compaction()
        self._store_writer.close()
        self.store.close()
        assert self.errors == []


def run_async(test):
    return wraps(test)(lambda **arguments: asyncio.run(test(**arguments)))


def draw_request(random, known_timestamps):
    """Return timestamps and loads: new, fine, late, repeated, withdrawn, or after an outage."""
    newest = max(known_timestamps, default=FIRST_TIMESTAMP)
    count = random.choice([1, 1, 3, 100, 1500])
    interval = random.choice([0.25, 60, 900, 900, 3600])
    offset_days = random.choice([0, 0, 0, 0, -0.02, -3, -40, -100, 25, 60]) * random.random()
    timestamps = newest + round(offset_days * DAY) + interval * np.arange(1, count + 1)
    if known_timestamps and random.random() < 0.2:
        timestamps = random.choice(sorted(known_timestamps)[-random.choice([3, 9999]) :], 3)
    if random.random() < 0.2:
        random.shuffle(timestamps)
    loads = random.normal(10, 5, len(timestamps)).astype(np.float32)
    loads[random.random(len(loads)) < random.choice([0, 0, 0, 0.5, 1])] = np.nan
    return timestamps.tolist(), loads.tolist()


def compute_expected_window(history, loads_by_timestamp):
    if not loads_by_timestamp:
        return history if len(history.values) else EMPTY_SERIES.copy_range(0, 1)
    sums, counts = defaultdict(float), defaultdict(int)
    for timestamp, load in sorted(loads_by_timestamp.items()):
        sums[int(timestamp // 900)] += load
        counts[int(timestamp // 900)] += 1
    totals = StepTotals(*(np.array(list(c)) for c in (sums, sums.values(), counts.values())), 0)
    return build_window(history, totals, 900, ZoneInfo(ZONE)).unpack_series()


def check_window(node, device, loads_by_timestamp):
    expected = compute_expected_window(HISTORIES[device], loads_by_timestamp)
    assert node.buffer.get_window(device).first_step == expected.first_step
    assert_array_equal(node.buffer.get_window(device).values, expected.values)


async def post_random_request(node, random, device, loads_by_timestamp):
    timestamps, loads = draw_request(random, loads_by_timestamp)
    with suppress(StorageError):
        await node.post_readings(device, timestamps, loads)
        for timestamp, load in zip(timestamps, loads, strict=True):
            loads_by_timestamp.pop(timestamp, None)
            if not math.isnan(load):
                loads_by_timestamp[timestamp] = load


async def check_random_requests(node, random, device, loads_by_timestamp):
    before, revision = node.buffer.get_window(device), node.buffer.get_revision(device)
    past = before.copy_range(before.first_step, before.end_step - 1)
    request_count, arguments = random.choice([1, 3]), (node, random, device, loads_by_timestamp)
    await asyncio.gather(*(post_random_request(*arguments) for _ in range(request_count)))
    check_window(node, device, loads_by_timestamp)
    if node.buffer.get_revision(device) == revision:
        after = node.buffer.get_window(device).clip_range(0, past.end_step)
        assert_array_equal(after.values, past.clip_range(after.first_step, past.end_step).values)


@pytest.mark.parametrize("seed", range(12))
@run_async
async def test_windows_depend_only_on_the_acknowledged_readings(tmp_path, seed):
    random, acknowledged = np.random.default_rng(seed), [{}, {}]
    for _ in range(5):
        async with ReadingNode(tmp_path / "store") as node:
            for device, loads in enumerate(acknowledged):
                check_window(node, device, loads)
                expected = [(timestamp * 1e6, loads[timestamp]) for timestamp in sorted(loads)]
                assert_array_equal(node.log.read_readings(device).tolist(), expected)
            # The disk fails at any write, also inside a compaction.
            node.store.write_limit = random.integers(10, 40)
            for _ in range(12):
                device = int(random.integers(2))
                await check_random_requests(node, random, device, acknowledged[device])


@run_async
async def test_backfill_after_many_fine_readings_counts_at_once(tmp_path):
    async with ReadingNode(tmp_path / "store") as node:
        for timestamps in np.split(START + np.arange(29 * 3600), 29):
            await node.post_readings(1, timestamps, np.ones(3600))
        await node.post_readings(1, START + 900 * np.arange(-1344, 0), np.arange(1344))
        assert_array_equal(node.buffer.get_window(1).values, [*range(1344), *[1] * 116])


@run_async
async def test_start_reads_only_the_window(tmp_path):
    steps = np.arange(20 * MAX_WINDOW_STEPS)
    async with ReadingNode(tmp_path / "store") as node:
        await node.post_readings(0, FIRST_TIMESTAMP + 900 * steps, steps)
    async with ReadingNode(tmp_path / "store") as node:
        assert_array_equal(node.buffer.get_window(0).values, steps[-MAX_WINDOW_STEPS:])
        assert node.store.read_byte_count < (tmp_path / "store").stat().st_size / 8
        assert node.log.pending_count == 0
        assert_array_equal(node.log.read_readings(0)["load_kw"], steps)


@pytest.mark.parametrize("device_count", [1, 8])
@run_async
async def test_single_posts_with_jitter_take_under_16_bytes(tmp_path, device_count):
    random, reading_count = np.random.default_rng(0), 8000
    async with ReadingNode(tmp_path / "store", device_count) as node:
        for number in range(reading_count):
            timestamp = START + 900 * (number // device_count) + random.random()
            await node.post_readings(number % device_count, [timestamp], [random.random()])
    assert (tmp_path / "store").stat().st_size <= 16 * reading_count


@run_async
async def test_readings_of_many_devices_take_one_commit(tmp_path):
    async with ReadingNode(tmp_path / "store", 2000) as node:
        await node.post_readings(range(2000), [START] * 2000, range(2000))
        assert [node.buffer.get_window(d).values[-1] for d in range(2000)] == list(range(2000))
    assert node.store.write_count == 1


@pytest.mark.parametrize(
    ("error_type", "message"),
    [(StorageError, "were not stored"), (UncertainWriteError, "may be after a restart")],
)
@run_async
async def test_a_refusal_says_whether_the_readings_can_reappear(tmp_path, error_type, message):
    async with ReadingNode(tmp_path / "store") as node:
        node.store.write_batch = Mock(side_effect=error_type("injected failure"))
        with pytest.raises(StorageError, match=message):
            await node.post_readings(1, [START], [1])
        assert not node.log.has_readings(1)


@run_async
async def test_reading_of_1970_is_stored_but_set_aside(tmp_path):
    async with ReadingNode(tmp_path / "store") as node:
        assert await node.post_readings(1, [START, 900], [1, 2]) == [1]
        assert node.buffer.outlying_posts == {1: 900}
    async with ReadingNode(tmp_path / "store") as node:
        assert node.buffer.get_window(1).values.tolist() == [1]
        assert node.buffer.outlying_posts == {1: 900}
        assert node.log.read_readings(1)["load_kw"].tolist() == [2, 1]


@run_async
async def test_clock_that_was_set_back_hides_no_acknowledged_reading(tmp_path, monkeypatch):
    async with ReadingNode(tmp_path / "store") as node:
        await node.post_readings(1, [START], [1])
    monkeypatch.setattr("time.time", lambda: 60.0)
    async with ReadingNode(tmp_path / "store") as node:
        assert node.buffer.get_window(1).values.tolist() == [1]


def get_newest_timestamp(node, device=1):
    return 900 * (node.buffer.get_window(device).end_step - 1)


@pytest.mark.parametrize("lead_seconds", [3 * 3600, 2 * DAY, 365 * DAY])
@run_async
async def test_reading_posted_while_the_clock_was_ahead_is_set_aside(
    tmp_path, monkeypatch, lead_seconds
):
    future = START + lead_seconds
    monkeypatch.setattr("time.time", lambda: future)
    async with ReadingNode(tmp_path / "store") as node:
        await node.post_readings(1, [START, future], [1, 9])
        assert get_newest_timestamp(node) == future
        monkeypatch.setattr("time.time", lambda: START + 900)
        assert node.buffer.get_window(1).values.tolist() == [1]
    for _ in range(2):
        async with ReadingNode(tmp_path / "store") as node:
            assert node.buffer.outlying_posts == {1: future}
            await node.post_readings(1, [START + 900], [2])
            assert node.buffer.get_window(1).values.tolist() == [1, 2]
    async with ReadingNode(tmp_path / "store") as node:
        await node.post_readings(1, [future], [math.nan])
        assert node.buffer.outlying_posts == {}
        assert node.log.read_readings(1)["load_kw"].tolist() == [1, 2]


@run_async
async def test_continuous_readings_outrank_the_clock_until_a_current_post(tmp_path, monkeypatch):
    end = START + 2 * DAY
    monkeypatch.setattr("time.time", lambda: end)
    async with ReadingNode(tmp_path / "store") as node:
        await node.post_readings(1, range(START, end + 1, 900), np.ones(193))
        monkeypatch.setattr("time.time", lambda: end - 5 * 3600)
        await node.post_readings(1, [START], [2])
        assert get_newest_timestamp(node) == end
        await node.post_readings(1, [end - 5 * 3600], [2])
        assert get_newest_timestamp(node) == end - 5 * 3600
    async with ReadingNode(tmp_path / "store") as node:
        assert get_newest_timestamp(node) == end - 5 * 3600
        monkeypatch.setattr("time.time", lambda: end)
        assert get_newest_timestamp(node) == end


@pytest.mark.parametrize(
    ("device", "timestamp", "load"),
    [
        (2, START + DAY, 2),
        (0, START + DAY, 2),
        (1, START + DAY, 1),
        (1, START + DAY, math.nan),
        (1, START + 5 * DAY, math.nan),
    ],
    ids=["other's backfill", "other's correction", "retry", "withdrawal", "future null"],
)
@run_async
async def test_a_post_under_a_clock_that_is_behind_hides_no_reading(
    tmp_path, monkeypatch, device, timestamp, load
):
    end = START + 4 * DAY
    monkeypatch.setattr("time.time", lambda: end)
    async with ReadingNode(tmp_path / "store", 3) as node:
        for index in (0, 1):
            await node.post_readings(index, range(START, end + 1, 900), np.ones(385))
        monkeypatch.setattr("time.time", lambda: START + DAY)
        await node.post_readings(device, [timestamp], [load])
        assert get_newest_timestamp(node) == end
    async with ReadingNode(tmp_path / "store", 3) as node:
        assert get_newest_timestamp(node) == end


@run_async
async def test_each_post_after_a_clock_correction_is_the_origin(tmp_path, monkeypatch):
    monkeypatch.setattr("time.time", lambda: START + 4 * 3600)
    async with ReadingNode(tmp_path / "store") as node:
        await node.post_readings(1, range(START, START + 4 * 3600, 900), np.ones(16))
    for timestamp in range(START + 900, START + 6 * 3600, 900):
        # The sensor's clock is a minute ahead.
        monkeypatch.setattr("time.time", lambda now=timestamp - 60: now)
        async with ReadingNode(tmp_path / "store") as node:
            await node.post_readings(1, [timestamp], [2])
            assert get_newest_timestamp(node) == timestamp
        async with ReadingNode(tmp_path / "store") as node:
            assert get_newest_timestamp(node) == timestamp


@pytest.mark.parametrize("is_continuous", [False, True])
@run_async
async def test_a_clock_can_be_corrected_repeatedly(tmp_path, monkeypatch, is_continuous):
    for now, lead_hours in [(START + 900, 9), (START + 1800, 6), (START + 2700, 20)]:
        future = now + 3600 * lead_hours
        monkeypatch.setattr("time.time", lambda future=future: future)
        async with ReadingNode(tmp_path / "store") as node:
            timestamps = range(START, future + 1, 900) if is_continuous else [START, future]
            await node.post_readings(1, timestamps, np.ones(len(timestamps)))
            assert get_newest_timestamp(node) == future
            monkeypatch.setattr("time.time", lambda now=now: now)
            assert get_newest_timestamp(node) == (future if is_continuous else now - 900)
            await node.post_readings(1, [now], [2])
            assert get_newest_timestamp(node) == now
        async with ReadingNode(tmp_path / "store") as node:
            assert get_newest_timestamp(node) == now


@run_async
async def test_a_concurrent_backfill_after_a_correction_hides_no_reading(tmp_path, monkeypatch):
    monkeypatch.setattr("time.time", lambda: START + DAY)
    async with ReadingNode(tmp_path / "store") as node:
        await node.post_readings(1, [START + DAY], [1])
        monkeypatch.setattr("time.time", lambda: START - 300)
        await node.post_readings(1, [START - 900], [1])
        await asyncio.gather(*(node.post_readings(1, [t], [1]) for t in (START, START - DAY)))
        assert get_newest_timestamp(node) == START
    async with ReadingNode(tmp_path / "store") as node:
        assert get_newest_timestamp(node) == START


@run_async
async def test_a_late_load_under_a_clock_behind_the_sender_hides_no_reading(tmp_path, monkeypatch):
    now = end = START + 4 * DAY
    monkeypatch.setattr("time.time", lambda: now)
    async with ReadingNode(tmp_path / "store") as node:
        await node.post_readings(1, range(START, end + 1, 900), np.ones(385))
        now = START + DAY
        await node.post_readings(1, [now], [2], clock_time=end)
        assert (get_newest_timestamp(node), node.buffer.outlying_posts) == (end, {})
    async with ReadingNode(tmp_path / "store") as node:
        assert node.buffer.get_window(1).values.tolist() == [1] * 96 + [2] + [1] * 288
        # Both clocks were ahead after all.
        await node.post_readings(1, [now], [3], clock_time=now + 5)
        assert get_newest_timestamp(node) == now


@run_async
async def test_a_late_load_for_the_hour_of_a_wrong_clock_counts_as_a_correction(
    tmp_path, monkeypatch
):
    """Without the sender's clock, the later readings are reported, and return with the clock."""
    now = end = START + 4 * DAY
    monkeypatch.setattr("time.time", lambda: now)
    async with ReadingNode(tmp_path / "store") as node:
        await node.post_readings(1, range(START, end + 1, 900), np.ones(385))
        now = START + DAY
        await node.post_readings(1, [now], [2])
        assert (get_newest_timestamp(node), node.buffer.outlying_posts) == (now, {1: end})
    async with ReadingNode(tmp_path / "store") as node:
        assert (get_newest_timestamp(node), node.buffer.outlying_posts) == (now, {1: end})
        now = end
        assert (get_newest_timestamp(node), node.buffer.outlying_posts) == (end, {})
        assert node.buffer.get_window(1).values.tolist() == [1] * 96 + [2] + [1] * 288


@pytest.mark.parametrize("post_count", [1, 2])
@run_async
async def test_a_clock_correction_outlasts_an_outage(tmp_path, monkeypatch, post_count):
    now = START + DAY
    monkeypatch.setattr("time.time", lambda: now)
    async with ReadingNode(tmp_path / "store") as node:
        await node.post_readings(1, range(START, now, 900), np.ones(96))
        for now in (START + 900, START + 1800)[:post_count]:
            await node.post_readings(1, [now], [2])
    now += 6 * 3600
    async with ReadingNode(tmp_path / "store") as node:
        assert get_newest_timestamp(node) == now


@pytest.mark.parametrize("lead_seconds", [1800, 3600, 4500])
@pytest.mark.parametrize("reading_count", [8, 9, 10, 11])
@run_async
async def test_the_origin_follows_a_small_clock_correction(
    tmp_path, monkeypatch, lead_seconds, reading_count
):
    now = START
    monkeypatch.setattr("time.time", lambda: now + 5)
    async with ReadingNode(tmp_path / "store") as node:
        for index in range(20):
            now += 900 - lead_seconds * (index == reading_count)
            await node.post_readings(1, [now], [index])
            assert get_newest_timestamp(node) == now


@pytest.mark.parametrize("later_offset_seconds", [-365 * DAY, 3600])
@run_async
async def test_posts_that_a_reset_clock_accepts_are_used(
    tmp_path, monkeypatch, later_offset_seconds
):
    now = end = FIRST_TIMESTAMP + DAY
    monkeypatch.setattr("time.time", lambda: now)
    async with ReadingNode(tmp_path / "store") as node:
        await node.post_readings(0, range(FIRST_TIMESTAMP, end, 900), np.ones(96))
    now -= 365 * DAY
    async with ReadingNode(tmp_path / "store") as node:
        for timestamp in range(end, end + 6 * 3600, 900):
            assert await node.post_readings(0, [timestamp], [2]) == []
            assert get_newest_timestamp(node, 0) == timestamp
    now = FIRST_TIMESTAMP + later_offset_seconds
    async with ReadingNode(tmp_path / "store") as node:
        assert get_newest_timestamp(node, 0) == timestamp


@run_async
async def test_a_slow_clock_keeps_using_the_posts_that_it_accepted(tmp_path, monkeypatch):
    now, end = FIRST_TIMESTAMP - DAY, FIRST_TIMESTAMP + DAY
    monkeypatch.setattr("time.time", lambda: now)
    async with ReadingNode(tmp_path / "store") as node:
        await node.post_readings(0, range(FIRST_TIMESTAMP, end + 1, 900), np.ones(97))
    now = FIRST_TIMESTAMP + 3600
    async with ReadingNode(tmp_path / "store") as node:
        assert get_newest_timestamp(node, 0) == end


async def correct_future_file(directory, monkeypatch, future_timestamps, skew_seconds=0):
    """Post under a file that ends in 2 days, correct it, and expect a current origin."""
    now = FIRST_TIMESTAMP
    monkeypatch.setattr("time.time", lambda: now)
    future_history = Series(FIRST_TIMESTAMP // 900 - 768, HISTORIES[0].values)
    async with ReadingNode(directory / "store") as node:
        node.buffer.load_histories([0])
        node.buffer.replace_histories({"0": future_history})
        await node.post_readings(0, future_timestamps, np.ones(len(future_timestamps)))
        assert get_newest_timestamp(node, 0) == future_timestamps[-1]
        node.buffer.replace_histories({"0": HISTORIES[0]})
        await node.post_readings(0, [now + skew_seconds], [2])
        assert get_newest_timestamp(node, 0) == now
    async with ReadingNode(directory / "store") as node:
        assert get_newest_timestamp(node, 0) == now
        assert node.buffer.outlying_posts == {0: future_timestamps[-1]}


@pytest.mark.parametrize("skew_seconds", [0, 30])
@run_async
async def test_a_corrected_history_file_sets_future_posts_aside(
    tmp_path, monkeypatch, skew_seconds
):
    timestamps = range(FIRST_TIMESTAMP + 2 * DAY, FIRST_TIMESTAMP + 3 * DAY, 900)
    await correct_future_file(tmp_path, monkeypatch, timestamps, skew_seconds)


@run_async
async def test_future_posts_without_a_gap_are_set_aside(tmp_path, monkeypatch):
    timestamps = range(FIRST_TIMESTAMP, FIRST_TIMESTAMP + 3 * DAY, 900)
    await correct_future_file(tmp_path, monkeypatch, timestamps)
    async with ReadingNode(tmp_path / "store") as node:
        for timestamp in range(FIRST_TIMESTAMP + 900, FIRST_TIMESTAMP + 10 * DAY, 13 * 900):
            # The sensor's clock is a minute ahead.
            monkeypatch.setattr("time.time", lambda now=timestamp - 60: now)
            await node.post_readings(0, [timestamp], [2])
            assert get_newest_timestamp(node, 0) == timestamp


@run_async
async def test_a_file_that_is_corrected_hours_later_sets_future_posts_aside(tmp_path, monkeypatch):
    now = FIRST_TIMESTAMP - 3 * 3600
    monkeypatch.setattr("time.time", lambda: now)
    future_history = Series(FIRST_TIMESTAMP // 900 - 768, HISTORIES[0].values)
    async with ReadingNode(tmp_path / "store") as node:
        node.buffer.load_histories([0])
        node.buffer.replace_histories({"0": future_history})
        await node.post_readings(0, [FIRST_TIMESTAMP + 5 * DAY], [1])
    now = FIRST_TIMESTAMP
    async with ReadingNode(tmp_path / "store") as node:
        assert get_newest_timestamp(node, 0) == FIRST_TIMESTAMP - 900
        now += 3 * DAY
        node.buffer.replace_histories({"0": Series(now // 900 - 960, HISTORIES[0].values)})
        await node.post_readings(0, [now], [2])
        assert get_newest_timestamp(node, 0) == now
    grown = Series(now // 900 - 960, HISTORIES[0].values)
    monkeypatch.setitem(globals(), "HISTORIES", [grown, *HISTORIES[1:]])
    async with ReadingNode(tmp_path / "store") as node:
        assert get_newest_timestamp(node, 0) == now


KNOWN_ISSUE = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="docs/reference/known-issues.md"
)


@pytest.mark.parametrize("has_new_post", [True, False])
@run_async
async def test_a_corrected_file_is_remembered_after_it_regains_its_end(
    tmp_path, monkeypatch, has_new_post
):
    now = FIRST_TIMESTAMP
    monkeypatch.setattr("time.time", lambda: now)
    later_history = Series(FIRST_TIMESTAMP // 900 - 768, HISTORIES[0].values)
    async with ReadingNode(tmp_path / "store") as node:
        node.buffer.load_histories([0])
        node.buffer.replace_histories({"0": later_history})
        await node.post_readings(0, [FIRST_TIMESTAMP + 5 * DAY], [1])
        node.buffer.replace_histories({"0": HISTORIES[0]})
    now += 2 * DAY
    monkeypatch.setitem(globals(), "HISTORIES", [later_history, *HISTORIES[1:]])
    async with ReadingNode(tmp_path / "store") as node:
        if has_new_post:
            await node.post_readings(0, [now], [2])
        assert get_newest_timestamp(node, 0) == (now if has_new_post else now - 900)


@run_async
async def test_a_file_that_grows_under_a_slow_clock_hides_no_post(tmp_path, monkeypatch):
    now = FIRST_TIMESTAMP - DAY
    monkeypatch.setattr("time.time", lambda: now)
    async with ReadingNode(tmp_path / "store") as node:
        await node.post_readings(0, [FIRST_TIMESTAMP + DAY], [1])
        grown = Series(FIRST_TIMESTAMP // 900 - 959, HISTORIES[0].values)
        # One poll reads the file while it is rewritten.
        node.buffer.replace_histories({"0": grown._replace(values=grown.values[:500])})
        node.buffer.replace_histories({"0": grown})
        now = FIRST_TIMESTAMP + 3600
        await node.post_readings(1, [FIRST_TIMESTAMP - DAY], [1])
        assert get_newest_timestamp(node, 0) == FIRST_TIMESTAMP + DAY
    async with ReadingNode(tmp_path / "store") as node:
        assert get_newest_timestamp(node, 0) == FIRST_TIMESTAMP + DAY


@pytest.mark.parametrize("gap_seconds", [0, 6 * 3600])
@pytest.mark.parametrize("has_backfill", [False, True])
@run_async
async def test_a_slow_clock_is_not_taken_for_a_corrected_file(
    tmp_path, monkeypatch, gap_seconds, has_backfill
):
    now = FIRST_TIMESTAMP - DAY
    monkeypatch.setattr("time.time", lambda: now)
    timestamps = range(FIRST_TIMESTAMP + gap_seconds, FIRST_TIMESTAMP + DAY, 900)
    async with ReadingNode(tmp_path / "store") as node:
        await node.post_readings(0, timestamps, np.ones(len(timestamps)))
        now = FIRST_TIMESTAMP + 3600
        if has_backfill:
            await node.post_readings(1, [FIRST_TIMESTAMP - DAY], [1])
        assert get_newest_timestamp(node, 0) == timestamps[-1]
    async with ReadingNode(tmp_path / "store") as node:
        assert get_newest_timestamp(node, 0) == timestamps[-1]


@pytest.mark.parametrize("row", [struct.pack(">QQ", 7, 5), struct.pack(">QQQ", 7, 5, 6)])
def test_a_clock_correction_of_either_format_applies(row):
    log = ReadingLog()
    log.add_clock_rows({b"readings/clock": (7).to_bytes(8)})
    log.add_clock_rows({b"readings/clock" + bytes(4): row})
    assert log.get_clock_correction(0) == (7, 5)


def build_released_row(device, timestamps, loads):
    value = np.column_stack([timestamps, loads]).astype("<f8").tobytes()
    suffix = struct.pack(">IQ16s", device, int(min(timestamps)), hashlib.sha256(value).digest())
    return {b"readings/v1/" + suffix: value}


@run_async
async def test_migration_survives_a_crash_after_each_transaction(tmp_path):
    steps, rows = np.arange(20_000), {}
    for step in steps:
        rows |= build_released_row(0, [START + 900 * step], [step])
    rows |= build_released_row(1, START + steps / 4, steps)
    # The released version ignored a later load for the same timestamp, and accepted the year 2090.
    rows |= build_released_row(1, [START + 1], [-1]) | build_released_row(0, [3_786_912_000], [-1])
    with SqliteStore(tmp_path / "store", sync_writes=False) as store:
        store.write_batch(rows)
    for _ in range(2):
        with CountingStore(tmp_path / "store") as store, pytest.raises(StorageError):
            store.write_limit = 1
            migrate_readings(store)
    async with ReadingNode(tmp_path / "store") as node:
        assert_array_equal(node.log.read_readings(0)["load_kw"], [*steps, -1])
        assert node.log.read_readings(1).tolist() == [((START + s / 4) * 1e6, s) for s in steps]
        assert_array_equal(node.buffer.get_window(0).values, steps[-MAX_WINDOW_STEPS:])
        assert node.buffer.outlying_posts == {0: 3_786_912_000}
    assert (tmp_path / "store").stat().st_size < 8 * 2 * len(steps)


@run_async
async def test_late_readings_of_many_devices_delay_no_other_post(tmp_path, monkeypatch):
    monkeypatch.setattr(reading_writer, "MAX_UPDATE_SECONDS", 0)
    devices, timestamp = list(range(100)), FIRST_TIMESTAMP + 100 * DAY
    async with ReadingNode(tmp_path / "readings.sqlite", len(devices)) as node:
        buffer, resumption = node.buffer, asyncio.Event()
        monkeypatch.setattr(reading_writer, "yield_until_idle", resumption.wait)
        async with asyncio.timeout(20):
            await node.post_readings(devices, [timestamp] * 100, [5.0] * 100)
            await node.post_readings(99, [timestamp, timestamp + 900], [np.nan, 7.0])
        assert 98 in buffer.queued_records
        assert buffer.get_window(98).values[-1] == 5
        np.testing.assert_equal(buffer.get_window(99).values[-2:], [np.nan, 7])
        resumption.set()
        while buffer.queued_records:
            await asyncio.sleep(0)
        assert {buffer.get_window(device, 1).values[-1] for device in devices[:99]} == {5}


@run_async
async def test_a_post_of_several_journal_rows_survives_a_restart(tmp_path, monkeypatch):
    monkeypatch.setattr(reading_writer, "MIN_PENDING_READINGS", 20_000)
    path, timestamps = tmp_path / "readings.sqlite", FIRST_TIMESTAMP + 60 * np.arange(15_000)
    async with ReadingNode(path) as node:
        await node.post_readings(0, timestamps, np.arange(15_000))
        assert len(node.store.scan_prefix(b"j")) == 4
    async with ReadingNode(path) as node:
        assert node.log.read_readings(0)["load_kw"].tolist() == list(range(15_000))
        await node.post_readings(0, timestamps[::2], np.zeros(7500))
        await node.writer.wait_for_compaction()
        assert node.store.scan_prefix(b"j") == []
        await node.post_readings(0, timestamps[1:12_000], np.full(11_999, 2))
        expected = [0, *[2] * 11_999, *(index * (index % 2) for index in range(12_000, 15_000))]
        assert node.log.read_readings(0)["load_kw"].tolist() == expected


@KNOWN_ISSUE
@run_async
async def test_late_readings_of_many_devices_delay_no_post_of_another(tmp_path):
    devices = np.arange(1, 2001)
    async with ReadingNode(tmp_path / "store", device_count=len(devices) + 1) as node:

        def post_step(step_index):
            timestamps = np.full(len(devices), FIRST_TIMESTAMP + 900 * step_index)
            return node.post_readings(devices.tolist(), timestamps.tolist(), [1] * len(devices))

        await post_step(8)
        late_post = asyncio.create_task(post_step(0))
        await asyncio.sleep(0)
        await node.post_readings(0, [FIRST_TIMESTAMP], [1])
        newest_window = node.buffer.build_repeated_window(int(devices[-1])).series
        await late_post
        # The small post is answered before the last late reading is applied.
        assert np.isfinite(newest_window.values).sum() == 1
