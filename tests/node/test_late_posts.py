"""A post that a client or a proxy sends again after a later one."""

import asyncio
import json
import math
import os
import signal
from contextlib import closing
from datetime import timedelta
from functools import partial
from http.client import HTTPConnection

import pytest

from meshfl.client.node import MAX_SEQUENCE, SEQUENCE_HEADER
from meshfl.client.schema import Reading
from meshfl.errors import InputError
from meshfl.node.storage import reading_writer
from meshfl.readings.post_order import OutdatedPostError
from tests.node.test_reading_writer import FIRST_TIMESTAMP, ReadingNode, run_async
from tests.support.process_fleet import ProcessFleet
from tests.support.waiting import TIMEOUT_SECONDS


@pytest.mark.parametrize("loads_kw", [(500, 5), (500, math.nan), (math.nan, 5)], ids=str)
@pytest.mark.parametrize("has_restarts", [False, True])
@run_async
async def test_a_late_resend_undoes_no_correction(tmp_path, loads_kw, has_restarts):
    async def post_load(node, sequence):
        await node.post_readings(1, [FIRST_TIMESTAMP], [loads_kw[sequence - 1]], sequence=sequence)

    async def resend_load(node):
        with pytest.raises(OutdatedPostError, match="correction up to number 2"):
            await post_load(node, 1)
        expected_kw = [load_kw for load_kw in (1, loads_kw[1]) if not math.isnan(load_kw)]
        assert node.log.read_readings(1)["load_kw"].tolist() == expected_kw

    async with ReadingNode(tmp_path / "store") as node:
        await node.post_readings(1, [FIRST_TIMESTAMP - 900, FIRST_TIMESTAMP], [1, 1])
        await post_load(node, 1)
        if not has_restarts:
            await post_load(node, 2)
            await resend_load(node)
            return
    for send_post in (lambda node: post_load(node, 2), resend_load):
        async with ReadingNode(tmp_path / "store") as node:
            await send_post(node)


@run_async
async def test_a_resent_first_null_undoes_no_correction_after_a_restart(tmp_path):
    async with ReadingNode(tmp_path / "store") as node:
        await node.post_readings(1, [FIRST_TIMESTAMP - 900], [1], sequence=1)
        await node.post_readings(1, [FIRST_TIMESTAMP], [math.nan], sequence=2)
    async with ReadingNode(tmp_path / "store") as node:
        await node.post_readings(1, [FIRST_TIMESTAMP], [5], sequence=3)
        with pytest.raises(OutdatedPostError, match="correction up to number 3"):
            await node.post_readings(1, [FIRST_TIMESTAMP], [math.nan], sequence=2)


@run_async
async def test_only_a_correction_refuses_lower_numbers_and_only_for_its_device(tmp_path):
    async with ReadingNode(tmp_path / "store") as node:
        for sequence, offset_seconds in (9, 0), (8, 900), (7, 0), (7, 0):
            await node.post_readings(1, [FIRST_TIMESTAMP + offset_seconds], [1], sequence=sequence)
        with pytest.raises(OutdatedPostError):
            await node.post_readings([0, 1], [FIRST_TIMESTAMP] * 2, [2, 2], sequence=6)
        assert not node.log.has_readings(0)
        await node.post_readings(0, [FIRST_TIMESTAMP], [3], sequence=6)
        await node.post_readings(1, [FIRST_TIMESTAMP], [4])
        assert node.log.read_readings(1)["load_kw"].tolist() == [4, 1]


@pytest.mark.parametrize("offset_seconds", [0, -86_400])
@run_async
async def test_a_frequent_sender_refuses_another_senders_post_only_once(tmp_path, offset_seconds):
    async with ReadingNode(tmp_path / "store") as node:
        post_frequent = partial(node.post_readings, 1, [FIRST_TIMESTAMP], [1])
        post_slow = partial(node.post_readings, 1, [FIRST_TIMESTAMP + offset_seconds], [2])
        for sequence in 100, 200:
            await post_frequent(sequence=sequence)
        with pytest.raises(OutdatedPostError, match="number 200"):
            await post_slow(sequence=1)
        await post_frequent(sequence=300)
        with pytest.raises(OutdatedPostError):
            await post_slow(sequence=1)
        await post_slow(sequence=201)
        assert node.log.read_readings(1)["load_kw"][0] == 2
        for post_again, sequence in (post_slow, 201), (post_frequent, 250):
            with pytest.raises(OutdatedPostError, match="number 300"):
                await post_again(sequence=sequence)


@pytest.mark.parametrize("stored_sequence", [None, 5])
@run_async
async def test_a_delayed_repetition_undoes_no_correction(tmp_path, stored_sequence):
    async with ReadingNode(tmp_path / "store") as node:
        post_load = partial(node.post_readings, 1, [FIRST_TIMESTAMP])
        for sequence in 2, 3:
            await post_load([1], sequence=sequence)
        with pytest.raises(OutdatedPostError):
            await post_load([500], sequence=1)
        await post_load([500], sequence=stored_sequence)
        await post_load([5], sequence=6)
        with pytest.raises(OutdatedPostError):
            await post_load([500], sequence=4)


@pytest.mark.parametrize("offset_seconds", [0, 900])
@run_async
async def test_a_refused_first_attempt_exempts_no_stored_one(tmp_path, offset_seconds):
    async with ReadingNode(tmp_path / "store") as node:
        for sequence in 10, 25:
            await node.post_readings(1, [FIRST_TIMESTAMP], [1], sequence=sequence)
        post_load = partial(node.post_readings, 1, [FIRST_TIMESTAMP + offset_seconds])
        await post_load([400], sequence=30)
        with pytest.raises(OutdatedPostError):
            await post_load([400], sequence=20)
        await post_load([5], sequence=40)
        with pytest.raises(OutdatedPostError):
            await post_load([400], sequence=30)


@run_async
async def test_a_post_is_not_stored_if_its_client_leaves_during_a_compaction(tmp_path, monkeypatch):
    async with ReadingNode(tmp_path / "store") as node:
        monkeypatch.setattr(reading_writer, "MAX_BACKLOG_READINGS", -math.inf)
        is_closed = asyncio.Event()
        monkeypatch.setattr(node.writer, "wait_for_compaction", is_closed.wait)
        asyncio.get_running_loop().call_later(0.01, is_closed.set)
        with pytest.raises(InputError, match="closed the connection"):
            await node.post_readings(
                1, [FIRST_TIMESTAMP], [500], is_connected=lambda: not is_closed.is_set()
            )
        assert not node.log.has_readings(1)


@pytest.fixture(scope="module")
def fleet(tmp_path_factory):
    with closing(ProcessFleet(tmp_path_factory.mktemp("late-posts"), 3, 1)) as fleet:
        fleet.start_all()
        yield fleet


def start_next_post(fleet, device, headers):
    """Send only the headers. Return the connection, the body, and the forecast before the post."""
    forecast = fleet.get_client(0).get_forecast(device.device_id)
    reading = {"timestamp": forecast.timestamps[0].isoformat(), "load_kw": forecast.load_kw[0]}
    address, body = fleet.get_entry(0).api_url.removeprefix("http://"), json.dumps([reading])
    connection = HTTPConnection(address, timeout=TIMEOUT_SECONDS)
    path = f"/v1/devices/{device.device_id}/readings"
    connection.request("POST", path, headers=headers | {"Content-Length": str(len(body))})
    return connection, body.encode(), forecast


def test_a_node_stores_no_post_that_arrives_with_the_close_of_its_connection(fleet):
    client = fleet.get_client(0)
    device = client.list_devices()[0]
    connection, body, forecast = start_next_post(fleet, device, {})
    # After this later request, the first one's handler awaits its body.
    client.post_readings(device.device_id, [])
    fleet.processes[0].send_signal(signal.SIGSTOP)
    os.waitid(os.P_PID, fleet.processes[0].pid, os.WSTOPPED)
    connection.send(body)
    connection.close()
    fleet.processes[0].send_signal(signal.SIGCONT)
    client.post_readings(device.device_id, [Reading(forecast.origin - timedelta(days=1), None)])
    assert client.get_forecast(device.device_id).origin == forecast.origin


def test_a_node_refuses_an_outdated_number_and_the_client_overtakes_a_high_one(fleet, monkeypatch):
    # An upload can outlast the deadline for retries.
    monkeypatch.setattr("meshfl.client.node.RETRY_TIMEOUT_FACTOR", 0)
    client = fleet.get_client(0)
    device = client.list_devices()[1]

    def post_with_number(sequence):
        headers = {SEQUENCE_HEADER: str(sequence)}
        connection, body, forecast = start_next_post(fleet, device, headers)
        with closing(connection):
            connection.send(body)
            return connection.getresponse().status, forecast

    status, forecast = post_with_number(1)
    assert status == 200
    client.post_readings(device.device_id, [Reading(forecast.timestamps[0], None)])
    assert post_with_number(1)[0] == 409
    assert client.get_forecast(device.device_id).origin == forecast.origin
    assert [post_with_number(text)[0] for text in ("-1", "1.5", MAX_SEQUENCE + 1)] == [400] * 3
    assert post_with_number(MAX_SEQUENCE)[0] == 200
    client.post_readings(device.device_id, [Reading(forecast.timestamps[0], None)])
    assert client.get_forecast(device.device_id).origin == forecast.origin
