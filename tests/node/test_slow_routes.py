"""A request that takes long delays no unrelated one."""

import asyncio
import time
from unittest.mock import MagicMock

from meshfl.archive.wire.messages import VersionQuery
from meshfl.node.http import metrics
from meshfl.node.http.versions import MAX_MESH_QUERY_COUNT, VersionHandlers


def test_the_metrics_let_the_node_run_between_slow_sensors(monkeypatch):
    def get_sensor_status(index):
        time.sleep(metrics.MAX_SLICE_SECONDS)
        events.append(index)
        asyncio.get_running_loop().call_soon(run_node)

    def run_node():
        events.append("turn")
        node.host.specs.pop(1, None)

    node, events = MagicMock(), []
    node.host.specs = {index: MagicMock(index=index) for index in range(3)}
    node.forecasting.workload.get_sensor_status = get_sensor_status
    monkeypatch.setattr(metrics, "find_stale_causes", lambda *_: [])
    asyncio.run(metrics.NodeCollector(node, MagicMock(), MagicMock()).inspect_sensors())
    assert [event for event in events if event != "turn"] == [0, 2]
    assert events[:3] == [0, "turn", 2]
    assert not node.driver.request_gate.mock_calls


def test_unanswered_listings_do_not_block_the_download_of_a_model():
    def find_versions(query, _, deliver_versions):
        if query.includes_model:
            deliver_versions(["model"])

    async def run_queries():
        query_mesh = VersionHandlers(node)._query_mesh
        listings = [
            asyncio.create_task(query_mesh(VersionQuery(0, None, 0, 9, 9)))
            for _ in range(2 * MAX_MESH_QUERY_COUNT)
        ]
        query = VersionQuery(0, "c1", 1, 1, 1, includes_model=True)
        assert await asyncio.create_task(query_mesh(query)) == ["model"]
        assert not any(listing.done() for listing in listings)

    node = MagicMock()
    node.host.health.max_valid_version = node.host.archive.max_valid_version = None
    node.host.find_current_device().keeper.create_lookup().find_versions = find_versions
    asyncio.run(run_queries())
