"""/readyz follows the disk, also while no round writes to it."""

import asyncio
from concurrent.futures import ThreadPoolExecutor
from unittest.mock import Mock

import pytest

from meshfl.client.node import NodeError
from meshfl.faults.actions import NodeConditions
from meshfl.host.disk_health import DiskHealth
from meshfl.launcher.fault_commands import ApplyConditions
from meshfl.storage.store_writer import StoreWriter
from tests.support.running_fleet import post_next_reading
from tests.support.waiting import wait_until


@pytest.mark.parametrize("has_rounds", [True, False])
def test_a_node_with_a_frozen_disk_is_not_ready(create_fleet, has_rounds):
    fleet = create_fleet(4, 1)
    fleet.start_node(0, "--round-interval", "0.5" if has_rounds else "900")
    client, device_id = fleet.get_client(0), fleet.get_device_id(0)
    wait_until(lambda: client.list_versions() and client.is_ready())
    fleet.send_command(0, ApplyConditions(NodeConditions(write_delay_seconds=3600)))

    def post_until_stalled():
        while not has_rounds:
            post_next_reading(client, device_id)

    with ThreadPoolExecutor() as executor:
        executor.submit(post_until_stalled)
        try:
            wait_until(lambda: not client.is_ready())
            cause = "slow or frozen" if has_rounds else "a write has not returned"
            with pytest.raises(NodeError, match=cause):
                client.send_request("GET", "/readyz")
        finally:
            fleet.kill_nodes(0)


def test_a_lagging_event_loop_is_no_stalled_write(monkeypatch):
    async def check_finished_commit():
        writer = StoreWriter(Mock(), pytest.fail)
        result = writer.submit_batch({b"key": b"value"})
        # This blocks the loop until the commit has returned.
        writer.close()
        assert not result.done() and not writer.is_stalled
        health = DiskHealth()
        health.timeout_seconds, health.get_write_seconds = 600, writer.get_write_seconds
        health.start_write(0)
        assert health.check_failure(600) and health.describe_problem(700) is None

    monkeypatch.setattr("meshfl.storage.store_writer.STALLED_COMMIT_SECONDS", 0)
    asyncio.run(check_finished_commit())
