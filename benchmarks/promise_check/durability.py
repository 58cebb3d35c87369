"""P1 and acknowledged readings. Only the replacement of a disk excuses a loss from it."""

import math
from bisect import bisect_left
from collections import Counter, defaultdict
from datetime import datetime

import numpy as np

# A forecast can equal the last reading by chance, but not this many times in a row.
MAX_ECHO_COUNT = 3


class DurabilityChecker:
    def __init__(self, results, fault_events, safety):
        self._check = results.check
        self._safety = safety
        self._replacement_times = defaultdict(list)
        for event in fault_events:
            if event.kind in ("old", "empty"):
                self._replacement_times[event.nodes[0]].append(event.time)
        self._device_nodes = {}
        # By (device identifier, disk number).
        self._newest_readings = {}
        self._echo_counts = Counter()
        # (device identifier, Unix microseconds, load), acknowledged by and found on a final disk.
        self._acknowledged_readings = set()
        self._stored_readings = set()
        self.saved_versions = set()
        self._listed_versions = defaultdict(set)
        self._final_versions = defaultdict(set)
        self._fetched_models = set()
        # The epoch by which all devices of a node were first seen confirmed on its final disk.
        self._rejoin_epochs = {}

    def add_exchange(self, exchange):
        replacement_times = self._replacement_times[exchange.node]
        disk_number = bisect_left(replacement_times, exchange.start_time)
        if disk_number != bisect_left(replacement_times, exchange.end_time):
            return
        is_final_disk = disk_number == len(replacement_times)
        match exchange.operation, exchange.status:
            case "post", 200:
                self._newest_readings[exchange.subject, disk_number] = exchange.request[0]
                if is_final_disk:
                    reading = exchange.request[0]
                    time_us = round(datetime.fromisoformat(reading["timestamp"]).timestamp() * 1e6)
                    load_kw = float(np.float32(reading["load_kw"]))
                    self._acknowledged_readings.add((exchange.subject, time_us, load_kw))
            case "stored", 200:
                self._stored_readings.update(
                    (exchange.subject, *pair) for pair in exchange.response
                )
            case "forecast", 200:
                if reading := self._newest_readings.get((exchange.subject, disk_number)):
                    self._check_forecast(exchange, reading)
            case "devices", 200:
                self._add_devices(exchange, is_final_disk)
            case "versions" | "all_versions", 200:
                self._add_versions(exchange, is_final_disk)
            case "model", 200 if exchange.response == exchange.subject:
                self._fetched_models.add((exchange.node, exchange.subject))

    def finish_checks(self):
        for reading in self._acknowledged_readings:
            self._check("reading_kept", reading in self._stored_readings, *reading)
        for node, names in self._listed_versions.items():
            for name in names:
                self._check("version_kept", name in self._final_versions[node], node, *name)
        # Each node is a failure domain, and a quorum spans at least half of the nodes.
        required_node_count = min(3, len(set(self._device_nodes.values())) / 2)
        for cluster_id, version, model_hash, witnesses in self.saved_versions:
            self._check_witnesses(cluster_id, version, witnesses)
            nodes = {self._device_nodes.get(witness) for witness in witnesses}
            self._check("witnesses", len(nodes) >= required_node_count, cluster_id, version, nodes)
            for node in nodes:
                is_replaced = bool(self._replacement_times[node])
                if not is_replaced or version > self._rejoin_epochs.get(node, math.inf):
                    is_kept = (node, model_hash) in self._fetched_models
                    self._check("model_kept", is_kept, node, cluster_id, version)

    def _check_witnesses(self, cluster_id, version, witnesses):
        """A witness is refuted if it was seen in that epoch, and never in the cluster since."""
        member_count = sum(
            version not in clusters
            or clusters[version] == cluster_id
            or any(epoch > version and seen == cluster_id for epoch, seen in clusters.items())
            for clusters in (self._safety.memberships[witness] for witness in witnesses)
        )
        self._check("witnesses", member_count >= 3, cluster_id, version, sorted(witnesses))

    def _check_forecast(self, exchange, reading):
        device_id, forecast = exchange.subject, exchange.response
        origin, expected = map(datetime.fromisoformat, (forecast["origin"], reading["timestamp"]))
        self._check("reading_used", origin >= expected, device_id, forecast["origin"], reading)
        is_echo = reading["load_kw"] and any(
            math.isclose(load_kw, reading["load_kw"], rel_tol=1e-6)
            for load_kw in forecast["load_kw"]
        )
        self._echo_counts[device_id] = self._echo_counts[device_id] + 1 if is_echo else 0
        self._check("no_echo", self._echo_counts[device_id] < MAX_ECHO_COUNT, device_id, reading)

    def _add_devices(self, exchange, is_final_disk):
        self._device_nodes |= {device["device_id"]: exchange.node for device in exchange.response}
        epochs = [device["epoch"] for device in exchange.response]
        if is_final_disk and None not in epochs:
            self._rejoin_epochs.setdefault(exchange.node, max(epochs))

    def _add_versions(self, exchange, is_final_disk):
        for version in exchange.response:
            name = version["cluster_id"], version["version"]
            self.saved_versions.add((*name, version["model_hash"], frozenset(version["witnesses"])))
            if exchange.operation == "all_versions":
                self._final_versions[exchange.node].add(name)
            elif is_final_disk:
                self._listed_versions[exchange.node].add(name)
