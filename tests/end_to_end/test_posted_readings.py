from datetime import timedelta

from meshfl.client.schema import Reading
from tests.support.waiting import wait_until

STEP = timedelta(minutes=15)


def test_backfill_and_correction_count_at_once_and_survive_a_kill(create_fleet):
    # A node without a quorum keeps its local model, so only readings can change the forecast.
    fleet = create_fleet(3, 3)
    fleet.start_node(0)
    client, device_id = fleet.get_client(0), fleet.get_device_id(0)
    start = client.get_forecast(device_id).origin + 1345 * STEP

    def post_loads(timestamps, load_kw):
        client.post_readings(device_id, [Reading(timestamp, load_kw) for timestamp in timestamps])
        return client.get_forecast(device_id).load_kw

    fine_timestamps = [start + timedelta(seconds=seconds) for seconds in range(7200)]
    first_loads = post_loads(fine_timestamps, 20.0)
    backfilled_loads = post_loads([start - step * STEP for step in range(1, 1345)], 15.0)
    assert backfilled_loads != first_loads
    assert post_loads(fine_timestamps[-900:], 24.0) != backfilled_loads
    assert post_loads(fine_timestamps[-900:], 20.0) == backfilled_loads
    fleet.kill_nodes(0)
    fleet.start_node(0)
    assert wait_until(lambda: client.get_forecast(device_id)).load_kw == backfilled_loads
