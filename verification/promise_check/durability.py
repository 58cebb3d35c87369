"""P1 and acknowledged readings. Only the replacement of a disk excuses a loss from it."""

import math
from bisect import bisect_left
from collections import Counter, defaultdict
from datetime import datetime

import numpy as np

from verification.promise_check.fault_log import REPLACED_DISKS

# A forecast can equal the last reading by chance, but not this many times in a row.
MAX_ECHO_COUNT = 3


def get_reading_key(post):
    """Return the device identifier, Unix microseconds and load of a post, as a node stores them."""
    [reading] = post.request
    time_us = round(datetime.fromisoformat(reading["timestamp"]).timestamp() * 1e6)
    return post.subject, time_us, float(np.float32(reading["load_kw"]))


def may_be_witness(clusters_by_epoch, cluster_id, version):
    """A witness stores a version as a member of the epoch before it, and may move with it.

    Polls miss epochs, and a blackout skips numbers. So a device that was seen in either epoch is
    refuted if it was never in the cluster from its last response before the version on.
    """
    last_epoch = max((epoch for epoch in clusters_by_epoch if epoch < version), default=None)
    if last_epoch is None or clusters_by_epoch.keys().isdisjoint((version - 1, version)):
        return True
    return cluster_id in (seen for epoch, seen in clusters_by_epoch.items() if epoch >= last_epoch)


class DurabilityChecker:
    def __init__(self, results, fault_events, safety):
        self._check = results.check
        self._safety = safety
        self._replacement_times = defaultdict(list)
        for event in fault_events:
            if event.kind in REPLACED_DISKS:
                self._replacement_times[event.nodes[0]].append(event.time)
        self._device_nodes = {}
        # By (device identifier, disk number).
        self._newest_readings = {}
        self._echo_counts = Counter()
        # Reading keys: posted and not shed, acknowledged by a final disk, and found on one.
        self._admitted_readings = set()
        self._acknowledged_readings = set()
        self._stored_readings = set()
        self.saved_versions = set()
        self._listed_versions = defaultdict(set)
        self._final_versions = defaultdict(set)
        self._fetched_models = set()
        self._ready_nodes = set()
        # By cluster and version: when a response first showed it as saved.
        self._save_times = {}
        # The epoch by which all devices of a node were first seen confirmed on its final disk.
        self._rejoin_epochs = {}

    def add_exchange(self, exchange):
        if exchange.request and not exchange.is_shed:
            self._admitted_readings.add(get_reading_key(exchange))
        replacement_times = self._replacement_times[exchange.node]
        disk_number = bisect_left(replacement_times, exchange.start_time)
        if disk_number != bisect_left(replacement_times, exchange.end_time):
            return
        is_final_disk = disk_number == len(replacement_times)
        if exchange.request and exchange.status == 200 and is_final_disk:
            self._acknowledged_readings.add(get_reading_key(exchange))
        match exchange.operation, exchange.status:
            case "post", 200:
                self._newest_readings[exchange.subject, disk_number] = exchange.request[0]
            case "ready", 200:
                self._ready_nodes.add(exchange.node)
            case "fleet_versions", 200:
                self._check_fleet_versions(exchange)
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
        for reading in self._stored_readings:
            self._check("reading_shed", reading in self._admitted_readings, *reading)
        for node, names in self._listed_versions.items():
            for name in names:
                self._check("version_kept", name in self._final_versions[node], node, *name)
        # Each node is a failure domain, and a quorum spans at least half of the nodes.
        all_nodes = set(self._device_nodes.values())
        required_node_count = min(3, len(all_nodes) / 2)
        for cluster_id, version, model_hash, witnesses in self.saved_versions:
            self._check_witnesses(cluster_id, version, witnesses)
            nodes = {self._device_nodes.get(witness) for witness in witnesses}
            self._check("witnesses", len(nodes) >= required_node_count, cluster_id, version, nodes)
            for node in nodes:
                is_replaced = bool(self._replacement_times[node])
                is_kept = (node, model_hash) in self._fetched_models
                if not is_replaced or version > self._rejoin_epochs.get(node, math.inf):
                    self._check("model_kept", is_kept, node, cluster_id, version)
            for node, names in self._final_versions.items():
                if (cluster_id, version) in names:
                    is_kept = (node, model_hash) in self._fetched_models
                    self._check("model_listed", is_kept, node, cluster_id, version)
            # After a disk replacement, only a replica gets a model back, and not every witness.
            if self._ready_nodes == all_nodes:
                copy_count = sum((node, model_hash) in self._fetched_models for node in all_nodes)
                is_restored = copy_count >= required_node_count
                self._check("model_restored", is_restored, cluster_id, version, copy_count)

    def _check_fleet_versions(self, exchange):
        """The listing has each version saved before the request, from its oldest entry on."""
        listed = defaultdict(set)
        for version in exchange.response:
            listed[version["cluster_id"]].add(version["version"])
        for (cluster_id, version), save_time in self._save_times.items():
            versions = listed[cluster_id]
            if save_time < exchange.start_time and version >= min(versions, default=0):
                self._check(
                    "fleet_versions", version in versions, exchange.node, cluster_id, version
                )

    def _check_witnesses(self, cluster_id, version, witnesses):
        memberships = (self._safety.memberships[witness] for witness in witnesses)
        member_count = sum(may_be_witness(seen, cluster_id, version) for seen in memberships)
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
            self._save_times.setdefault(name, exchange.end_time)
            if exchange.operation == "all_versions":
                self._final_versions[exchange.node].add(name)
            elif is_final_disk:
                self._listed_versions[exchange.node].add(name)
