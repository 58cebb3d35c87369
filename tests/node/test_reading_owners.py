"""Posted readings belong to a device's identifier, whichever index it has."""

import asyncio
import math
from contextlib import asynccontextmanager
from datetime import UTC, datetime

import pytest

from meshfl.client.node import NodeError
from meshfl.client.schema import Reading
from meshfl.errors import StorageError
from meshfl.node.forecasting import Forecasting
from meshfl.node.storage.reading_owners import COPY_COUNT, OWNERS_PREFIX, read_slots
from meshfl.protocol.settings import DeviceSpec, FleetSettings
from meshfl.readings.posted import build_entries
from meshfl.storage.data_directory import open_store
from meshfl.storage.pages import PAGE_BYTES
from meshfl.storage.store import SqliteStore
from meshfl.storage.store_writer import StoreWriter
from tests.node.test_reading_writer import CountingStore, run_async
from tests.node.test_write_ahead_log import IDENTITY
from tests.operations.test_change_conflicts import copy_state, list_device_ids, run_device_command
from tests.readings.files import START
from tests.support.waiting import wait_until

# The larger request is compacted into chunks, and the smaller one stays in the journal.
READING_COUNTS = [3, 300]


@asynccontextmanager
async def open_node(directory, devices, are_indexes_reused=False, write_limit=math.inf):
    (directory / "fleet").mkdir(exist_ok=True)
    with CountingStore(directory / "store", sync_writes=False) as store:
        store.write_limit, writer = write_limit, StoreWriter(store, pytest.fail)
        node = Forecasting(
            *(FleetSettings(fleet_id="fleet"), devices, directory / "fleet", directory / "cache"),
            *(store, writer, pytest.fail),
            are_indexes_reused=are_indexes_reused,
        )
        node.store = store
        yield node
        await node.reading_writer.wait_for_compaction()
        writer.close()
        await asyncio.sleep(0)


async def post_load(node, index, load, reading_count=1):
    timestamps = range(START, START + 900 * reading_count, 900)
    entries = build_entries(index, timestamps, [load] * reading_count)
    await node.reading_writer.append_entries(entries)


def add_device(node, index, device_id, are_indexes_reused=True):
    spec = DeviceSpec(index, device_id, (), election_rank=index)
    node.add_device(spec, are_indexes_reused=are_indexes_reused)


def list_loads(node, index):
    return [load for load in node.buffer.get_window(index).values if not math.isnan(load)]


def delete_rows(directory, prefix):
    with SqliteStore(directory / "store") as store:
        store.write_batch({key: None for key, _ in store.scan_prefix(prefix)})


@pytest.mark.parametrize("lost_copy", [None, *range(COPY_COUNT)])
@pytest.mark.parametrize("reading_count", READING_COUNTS)
@run_async
async def test_readings_follow_identifiers_that_exchange_indexes(
    tmp_path, reading_count, lost_copy
):
    async with open_node(tmp_path, {5: "factory"}) as node:
        await post_load(node, 5, 5000, reading_count)
    async with open_node(tmp_path, {5: "cottage"}, are_indexes_reused=True) as node:
        assert list_loads(node, 5) == []
        await post_load(node, 5, 2, reading_count)
        add_device(node, 6, "factory")
        assert list_loads(node, 6) == [5000] * reading_count
    if lost_copy is not None:
        delete_rows(tmp_path, OWNERS_PREFIX + bytes([lost_copy]))
    for factory, cottage in ((6, 5), (5, 6)):
        async with open_node(tmp_path, {factory: "factory", cottage: "cottage"}) as node:
            assert list_loads(node, factory) == [5000] * reading_count
            assert list_loads(node, cottage) == [2] * reading_count


@run_async
async def test_an_identifier_returns_to_its_first_index_with_later_readings(tmp_path):
    async with open_node(tmp_path, {5: "factory"}) as node:
        await post_load(node, 5, 1)
        add_device(node, 6, "factory")
        await post_load(node, 6, 2, 3)
        add_device(node, 5, "factory")
        assert list_loads(node, 5) == [2, 2, 2]


@run_async
async def test_the_owner_is_stored_with_the_first_reading_after_a_failed_write(tmp_path):
    async with open_node(tmp_path, {0: "first"}, write_limit=1) as node:
        add_device(node, 5, "factory")
        with pytest.raises(StorageError):
            await post_load(node, 5, 5000)
        node.store.write_limit = math.inf
        await post_load(node, 5, 5000)
    async with open_node(tmp_path, {5: "cottage", 6: "factory"}) as node:
        assert (list_loads(node, 5), list_loads(node, 6)) == ([], [5000])


@pytest.mark.parametrize("are_indexes_reused", [False, True])
@pytest.mark.parametrize("reading_count", READING_COUNTS)
@run_async
async def test_readings_of_format_2_go_to_a_later_device_unless_indexes_are_reused(
    tmp_path, reading_count, are_indexes_reused
):
    async with open_node(tmp_path, {0: "first", 5: "unknown"}) as node:
        await post_load(node, 0, 1, reading_count)
        await post_load(node, 5, 5000, reading_count)
    delete_rows(tmp_path, OWNERS_PREFIX)
    async with open_node(tmp_path, {0: "first"}, are_indexes_reused) as node:
        add_device(node, 5, "later", are_indexes_reused)
        assert list_loads(node, 0) == [1] * reading_count
        assert list_loads(node, 5) == ([] if are_indexes_reused else [5000] * reading_count)


def test_a_discarded_enrollment_keeps_its_readings(create_fleet):
    fleet = create_fleet(3, 1)
    fleet.start_node(0)
    client, copy = fleet.get_client(0), copy_state(fleet)
    options = "--node", "node-0", "--neighbors", fleet.get_device_id(0)
    run_device_command(copy, "enroll", "factory", *options)
    instants = [datetime.fromtimestamp(START + 900 * step, UTC) for step in range(288)]
    client.post_readings("factory", [Reading(instant, 5000 + instant.hour) for instant in instants])
    origin = client.get_forecast("factory").origin
    fleet.stop_node(0)
    run_device_command(fleet.state, "enroll", "cottage", *options)
    fleet.start_node(0)
    wait_until(client.list_devices)
    run_device_command(fleet.state, "publish", "--keep", "local")
    fleet.wait_for_exit(0)
    fleet.start_node(0)
    wait_until(lambda: "cottage" in list_device_ids(fleet, 0))
    run_device_command(fleet.state, "publish")
    with pytest.raises(NodeError, match="too few readings"):
        client.get_forecast("cottage")
    run_device_command(fleet.state, "enroll", "factory", *options)
    assert client.get_forecast("factory").origin == origin


@pytest.mark.parametrize("device_count", [1, 170, 330, 400, 1000])
@run_async
async def test_owners_survive_any_destroyed_page_and_regain_their_copies(tmp_path, device_count):
    devices = {index: f"meter-{index}" for index in range(device_count)}
    async with open_node(tmp_path, devices) as node:
        expected_rows = node.store.scan_prefix(OWNERS_PREFIX)
    content = (path := tmp_path / "store").read_bytes()
    for offset in range(0, len(content), PAGE_BYTES):
        path.write_bytes(content[:offset] + bytes(PAGE_BYTES) + content[offset + PAGE_BYTES :])
        with open_store(path, IDENTITY) as store:
            assert read_slots(store) == {device_id: index for index, device_id in devices.items()}
        async with open_node(tmp_path, devices) as node:
            assert node.store.scan_prefix(OWNERS_PREFIX) == expected_rows
