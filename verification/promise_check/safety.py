"""P2 and P3, which hold whatever the faults."""

from bisect import bisect_left
from collections import Counter, defaultdict


class SafetyChecker:
    def __init__(self, results):
        self._check = results.check
        # By cluster identifier: the highest round that any response has shown.
        self.head_rounds = defaultdict(int)
        # By device identifier, then epoch.
        self.memberships = defaultdict(dict)
        self.epochs = {}
        self._names = {}
        self._links = {}
        self._model_versions = defaultdict(int)
        # By device identifier: (end time, version) of each response that showed a higher version.
        self._served = defaultdict(lambda: [(0.0, 0)])
        self._downloads = []

    def add_exchange(self, exchange):
        if exchange.status != 200:
            return
        response = exchange.response
        match exchange.operation:
            case "devices":
                for device in response:
                    self._add_device(exchange, device)
            case "forecast" if response["serving"]:
                self._add_serving(exchange, exchange.subject, response["serving"])
            case "served_model":
                floor = self._get_floor(exchange.subject, exchange.start_time)
                self._downloads.append((exchange.subject, response, floor))
            case "fleet":
                # `health` is not part of the epoch: its age differs in every response.
                epoch_fields = response | {"health": None}
                first = self.epochs.setdefault(response["epoch"], epoch_fields)
                self._check("one_epoch", first == epoch_fields, exchange.node, response["epoch"])
                for head in response["clusters"]:
                    self._add_link(head)
            case "versions" | "all_versions" | "fleet_versions":
                for version in response:
                    self._add_link(version)

    def finish_checks(self):
        for (cluster_id, round_number), link in self._links.items():
            if parent := self._links.get((cluster_id, round_number - 1)):
                is_linked = link["parent_hash"] == parent["record_hash"]
                self._check("chain", is_linked and link["version"] > parent["version"], link)
        for device_id, model_hash, floor in self._downloads:
            version = self._model_versions[model_hash]
            self._check("model_bytes", version >= max(floor, 1), device_id, model_hash, floor)
        cluster_ids = {
            epoch: {cluster["cluster_id"] for cluster in fleet["clusters"]}
            for epoch, fleet in self.epochs.items()
        }
        for device_id, clusters in self.memberships.items():
            for epoch in clusters.keys() & cluster_ids.keys():
                self._check("one_cluster", clusters[epoch] in cluster_ids[epoch], device_id, epoch)
        counts = Counter(pair for seen in self.memberships.values() for pair in seen.items())
        for epoch, fleet in self.epochs.items():
            for cluster in fleet["clusters"]:
                count = counts[epoch, cluster["cluster_id"]]
                context = epoch, cluster["cluster_id"], count, cluster["member_count"]
                self._check("member_count", count <= cluster["member_count"], *context)

    def _add_device(self, exchange, device):
        epoch, cluster_id, serving = device["epoch"], device["cluster_id"], device["serving"]
        if epoch is not None:
            first = self.memberships[device["device_id"]].setdefault(epoch, cluster_id)
            self._check("one_cluster", cluster_id and first == cluster_id, device, first)
        if serving or device["state"] == "training":
            required_epoch = serving["version"] if serving else 1
            self._check("committed", (epoch or 0) >= required_epoch, device)
        if serving:
            self._add_serving(exchange, device["device_id"], serving)

    def _get_floor(self, device_id, start_time):
        """Return the highest version in a response that ended before `start_time`."""
        served = self._served[device_id]
        return served[bisect_left(served, (start_time,)) - 1][1]

    def _add_serving(self, exchange, device_id, serving):
        self._add_version(serving)
        version, floor = serving["version"], self._get_floor(device_id, exchange.start_time)
        self._check("monotonic", version >= floor, device_id, floor, version, exchange.start_time)
        if version > self._served[device_id][-1][1]:
            self._served[device_id].append((exchange.end_time, version))

    def _add_version(self, version):
        cluster_id, model_hash = version["cluster_id"], version["model_hash"]
        identity = version["version"], version["round"], model_hash
        for field in ("version", "round"):
            first = self._names.setdefault((cluster_id, field, version[field]), identity)
            self._check("one_model", first == identity, cluster_id, first, identity)
        self.head_rounds[cluster_id] = max(self.head_rounds[cluster_id], version["round"])
        self._model_versions[model_hash] = max(self._model_versions[model_hash], version["version"])

    def _add_link(self, link):
        self._add_version(link)
        first = self._links.setdefault((link["cluster_id"], link["round"]), link)
        is_same = all(first[field] == link[field] for field in ("record_hash", "parent_hash"))
        self._check("chain", is_same, first, link)
