"""A meter that reports too rarely for a signature is told so."""

from contextlib import closing
from datetime import UTC, datetime, timedelta

from meshfl.client.schema import Reading
from tests.support.process_fleet import ProcessFleet
from tests.support.waiting import wait_until


def test_the_reason_of_a_meter_that_reports_every_four_hours_names_its_interval(tmp_path):
    (tmp_path / "empty").mkdir()
    now = datetime.now(UTC).replace(minute=0, second=0, microsecond=0)
    with closing(ProcessFleet(tmp_path, 3, 1)) as fleet:
        fleet.start_node(0, "--fleet", tmp_path / "empty")
        client = fleet.get_client(0)
        sparse, hourly, _ = (device.device_id for device in wait_until(client.list_devices))
        for device_id, ages in (sparse, range(0, 25 * 24, 4)), (hourly, range(24)):
            readings = [Reading(now - timedelta(hours=age), 1 + age % 24) for age in ages]
            client.post_readings(device_id, readings)

        def list_waiting_devices():
            devices = client.list_devices()
            return {device.state for device in devices} == {"insufficient_history"} and devices

        devices = wait_until(list_waiting_devices)
    assert ["over an hour apart" in device.reason for device in devices] == [True, False, False]
