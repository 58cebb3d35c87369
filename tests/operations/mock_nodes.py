"""One HTTP server that stands in for many nodes, to test observers on large or unusual fleets."""

import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import msgspec

from meshfl.client import schema

PAUSE_REASON = "no quorum: 2 voters present, 5 required"
BRIDGE_SENT_BYTES = 50_000


class RequestHandler(BaseHTTPRequestHandler):
    def do_GET(self):
        body = self.server.bodies.get(self.path.partition("?limit=")[0])
        self.send_response(503 if body is None else 200)
        self.end_headers()
        self.wfile.write(body or b"")

    def log_message(self, *_):
        pass


class MockNodes(ThreadingHTTPServer):
    """Node `i` is at the path /`i`. The first device is a bridge, and the last node is paused."""

    request_queue_size = 1024

    def __init__(self, device_ids, node_count):
        super().__init__(("127.0.0.1", 0), RequestHandler)
        self.urls = [f"http://127.0.0.1:{self.server_port}/{node}" for node in range(node_count)]
        self.url_options = [f"--url={url}" for url in self.urls]
        self.bodies = {}
        member_counts = len(device_ids) // 2, (len(device_ids) + 1) // 2
        clusters = [
            schema.ClusterInfo(f"c{number}", count, 8, 7, "aa", "bb", "cc", 0.01, 0.125 * number)
            for number, count in enumerate(member_counts, 1)
        ]
        bounds = {"lower_bound": 0.001, "conductance": 0.004, "upper_bound": 0.063}
        certificate = {"member_counts": member_counts, "verdict": "separated", "epoch": 3, **bounds}
        fleet = schema.FleetInfo("fleet", 8, "dd", len(device_ids), clusters, [certificate])
        versions = [schema.SavedVersion("c1", 7, 6, "bb", "ee", "ff", device_ids[:3])]
        for node in range(node_count):
            summary = build_summary(node, device_ids[node::node_count], node == node_count - 1)
            for path, body in (
                ("fleet", fleet),
                ("versions", versions),
                ("summary?devices=true", summary),
                ("summary", msgspec.structs.replace(summary, devices=None)),
            ):
                self.bodies[f"/{node}/v1/{path}"] = msgspec.json.encode(body)
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def __exit__(self, *_):
        self.shutdown()
        self.server_close()


def build_summary(node, device_ids, is_paused):
    state, reason = ("paused", PAUSE_REASON) if is_paused else ("training", None)
    group_indexes = [index % 2 for index in range(len(device_ids))]
    groups = [
        schema.DeviceGroup(state, reason, 8, f"c{index + 1}", None, group_indexes.count(index))
        for index in range(2)
    ]
    sent_bytes = [1000] * len(device_ids)
    if node == 0:
        sent_bytes[0] = BRIDGE_SENT_BYTES
    columns = schema.DeviceColumns(device_ids, group_indexes, sent_bytes)
    return schema.NodeSummary(f"node-{node}", "fleet", 8, [], groups, columns)
