"""Computes a run's results from its history and the true link qualities.

A site is the mesh position of an initial device index. It is connected while good links that never
flap join it to a majority of its region.
"""

import math
from bisect import bisect_right
from collections import defaultdict

import numpy as np
from scipy.sparse import coo_array, triu
from scipy.sparse.csgraph import connected_components

from benchmarks.radio_field.cases import INTERVAL_SECONDS
from meshfl.faults.actions import ReplaceDevice, SetCuts
from meshfl.node.changes import format_node_name
from meshfl.protocol import history
from meshfl.simulator.channel import list_directed_links

SAMPLE_SECONDS = 30
# A version is expected on all connected members this long after its save.
SERVE_TIMEOUT_SECONDS = 780
GOOD_LOSS = 0.1
MAX_LAG_ROUNDS = 3
# A cluster is expected to save only while more than this share of its members is connected.
MAJORITY_SHARE = 0.55
NO_CLUSTER = 0


def list_stable_links(plan):
    """Return each link once, if both of its directions are good."""
    links, qualities = list_directed_links(plan.placement), plan.link_qualities
    is_stable = np.ones(len(links[0]), bool)
    if qualities:
        # If all links flap, none is excluded for it.
        is_stable = qualities.outage_shares == qualities.outage_shares.min()
        is_stable &= qualities.losses <= GOOD_LOSS
    graph = coo_array((is_stable, links))
    return np.column_stack(triu(graph.multiply(graph.T)).nonzero())


class FieldMetrics:
    """Call `take_sample` every SAMPLE_SECONDS."""

    def __init__(self, case, simulation):
        self._case, self._simulation = case, simulation
        plan = simulation.plan
        self._regions = [RegionMetrics(case, region) for region in plan.list_regions()]
        by_node = {format_node_name(n): self._regions[r] for n, r in enumerate(plan.node_regions)}
        simulation.entry_listeners.append(lambda entry: by_node[entry.node].add_entry(entry))
        simulation.action_listeners.append(self._add_action)
        self.interval_bytes = []

    def _add_action(self, action):
        if isinstance(action, ReplaceDevice):
            self._regions[action.region].replace_device(action.site)
        elif isinstance(action, SetCuts):
            for region in self._regions:
                region.set_cuts(action.blocked_pairs)

    def take_sample(self, now):
        case = self._case
        for region in self._regions:
            region.take_sample(now)
        if now >= case.start_time and (now - case.start_time) % INTERVAL_SECONDS == 0:
            self._simulation.record_traffic()
            byte_counts = np.concatenate([region.take_byte_counts() for region in self._regions])
            if now > case.start_time and byte_counts.any():
                self.interval_bytes.append(byte_counts)

    def build_result(self):
        """The time to model is that of the slowest region. All regions' rounds count alike."""
        regions, byte_counts = self._regions, np.array(self.interval_bytes or [[math.nan]])
        round_seconds = [s for region in regions for s in region.list_round_seconds() or [math.inf]]
        due_count, missed_count = np.sum([region.count_saves() for region in regions], axis=0)
        max_lags = np.concatenate([region.max_lags for region in regions])
        expected_count = sum(region.expected_count for region in regions)
        model_seconds = [region.model_seconds for region in regions]
        return {
            "saved_share": float((due_count - missed_count) / max(1, due_count)),
            "served_share": sum(r.current_count for r in regions) / (expected_count or math.nan),
            "max_lag_rounds": int(max_lags.max()),
            "lagging_device_count": int((max_lags > MAX_LAG_ROUNDS).sum()),
            "time_to_model_seconds": max(model_seconds),
            "region_model_seconds": model_seconds,
            "median_round_seconds": float(np.median(round_seconds)),
            "p99_round_seconds": float(np.percentile(round_seconds, 99, method="higher")),
            "max_round_seconds": max(round_seconds),
            "round_seconds": round_seconds,
            "interval_kilobytes": (byte_counts.mean(axis=1) / 1000).round(1).tolist(),
            "interval_ratios": (byte_counts.max(axis=1) / byte_counts.mean(axis=1))
            .round(1)
            .tolist(),
            "mean_kilobytes": byte_counts.mean() / 1000,
            "busiest_kilobytes": byte_counts.max() / 1000,
            "busiest_ratio": (byte_counts.max(axis=1) / byte_counts.mean(axis=1)).max(),
        }


class RegionMetrics:
    """Arrays are indexed by site."""

    def __init__(self, case, plan):
        self._case, self._placement = case, plan.placement
        self._stable_links = self._uncut_links = list_stable_links(plan)
        site_count = len(plan.placement.device_ids)
        # By device index.
        self._sites = np.arange(site_count)
        self._current_indexes = np.arange(site_count)
        self._is_running = np.zeros(site_count, bool)
        self._connect_times = np.full(site_count, math.inf)
        self._first_serve_times = np.full(site_count, math.inf)
        self._member_clusters, self._served_clusters = np.zeros((2, site_count), int)
        self._served_versions, self.max_lags = np.zeros((2, site_count), int)
        self._byte_counts = np.zeros(site_count, int)
        self._cluster_numbers = defaultdict(lambda: len(self._cluster_numbers) + 1)
        # By cluster number, the save time of each version. NO_CLUSTER has those of all clusters.
        self._save_times = defaultdict(dict)
        self._minority_times = defaultdict(list)
        self._cluster_spans, self._proposals, self._clusters = {}, {}, set()
        # The start of the first collect wave of a majority since the last decision, and the same by
        # the epoch that it led to.
        self._collect_time, self._round_start_times = None, {}
        # By version, pairs of a time and the number of devices that began to serve it then.
        self._serve_counts = defaultdict(list)
        self._checked_versions = set()
        self.expected_count = self.current_count = 0
        self.model_seconds = math.inf

    def replace_device(self, site):
        self._current_indexes[site] = len(self._sites)
        self._sites = np.append(self._sites, site)

    def set_cuts(self, blocked_pairs):
        node_count = len(self._placement.node_ranges)
        keys = self._placement.get_nodes(self._stable_links) @ [node_count, 1]
        blocked_keys = [first * node_count + second for first, second in blocked_pairs]
        self._uncut_links = self._stable_links[~np.isin(keys, blocked_keys)]

    def _get_sites(self, indexes):
        """Omit replaced devices: a successor starts before its predecessor stops."""
        sites = self._sites[indexes]
        return sites[self._current_indexes[sites] == indexes]

    def add_entry(self, entry):
        numbers = self._cluster_numbers
        match event := entry.event:
            case history.Start() | history.Stop():
                sites = self._get_sites(entry.devices)
                self._is_running[sites] = isinstance(event, history.Start)
                self._connect_times[sites], self._served_versions[sites] = math.inf, 0
                self._first_serve_times[sites] = math.inf
            case history.Serve():
                sites = self._get_sites(entry.devices)
                self._served_clusters[sites] = numbers[event.cluster_id]
                self._served_versions[sites] = event.version
                np.minimum.at(self._first_serve_times, sites, entry.time)
                start_time = self._round_start_times.get(event.version, math.inf)
                if count := np.count_nonzero(self._connect_times[sites] <= start_time):
                    self._serve_counts[event.version].append((entry.time, count))
            case history.Commit() if event.cluster_id:
                self._member_clusters[self._get_sites(entry.devices)] = numbers[event.cluster_id]
            case history.Save():
                for cluster in (numbers[event.cluster_id], NO_CLUSTER):
                    self._save_times[cluster].setdefault(event.version, entry.time)
            case history.WaveEnd(kind="collect") if 2 * event.reply_count > len(self._is_running):
                self._collect_time = self._collect_time or entry.time - event.duration_seconds
            case history.Propose():
                self._proposals[event.epoch_hash] = {numbers[h.cluster_id] for h in event.heads}
            case history.Decide():
                self._set_clusters(self._proposals[event.epoch_hash], entry.time)
                if self._collect_time and event.epoch not in self._round_start_times:
                    self._round_start_times[event.epoch] = self._collect_time
                    self._collect_time = None
            case history.Traffic() if entry.devices:
                np.add.at(self._byte_counts, self._sites[entry.devices], event.byte_counts)

    def _set_clusters(self, clusters, time):
        case, spans, self._clusters = self._case, self._cluster_spans, clusters
        for cluster in spans.keys() - clusters:
            spans[cluster][1] = min(spans[cluster][1], time)
        start_time = max(case.start_time, time) if spans else case.start_time
        for cluster in clusters:
            spans.setdefault(cluster, [start_time, case.end_time])

    def _find_connected_sites(self):
        links = self._uncut_links[self._is_running[self._uncut_links].all(axis=1)]
        graph = coo_array((np.ones(len(links)), links.T), shape=(len(self._is_running),) * 2)
        labels = connected_components(graph, directed=False)[1]
        is_connected = labels == np.bincount(labels).argmax()
        return is_connected & (is_connected.mean() > 0.5)

    def take_sample(self, now):
        case, is_connected = self._case, self._find_connected_sites()
        self._connect_times = np.where(is_connected, np.minimum(self._connect_times, now), math.inf)
        member_counts = np.bincount(self._member_clusters)
        connected_counts = np.bincount(self._member_clusters, is_connected)
        is_minority = connected_counts <= np.maximum(2, MAJORITY_SHARE * member_counts)
        for cluster in np.flatnonzero(is_minority & (member_counts > 0)).tolist():
            self._minority_times[cluster].append(now)
        if now >= case.boot_seconds and self.model_seconds == math.inf:
            # A device that has restarted since the boot counts only after one interval.
            limit = max(case.boot_seconds + SAMPLE_SECONDS, now - INTERVAL_SECONDS)
            times = np.sort(self._first_serve_times[self._connect_times <= limit])
            if len(times) and (time := times[math.ceil(0.99 * len(times)) - 1]) <= now:
                # A site without a model may have counted until this sample.
                self.model_seconds = max(time, now - SAMPLE_SECONDS, case.boot_seconds)
                self.model_seconds = float(self.model_seconds - case.boot_seconds)
        for version, save_time in list(self._save_times[NO_CLUSTER].items()):
            if version not in self._checked_versions and now >= save_time + SERVE_TIMEOUT_SECONDS:
                self._checked_versions.add(version)
                self._check_version(version, now)

    def take_byte_counts(self):
        byte_counts, self._byte_counts = self._byte_counts, np.zeros_like(self._byte_counts)
        return byte_counts

    def _check_version(self, version, now):
        is_measured = self._save_times[NO_CLUSTER][version] >= self._case.start_time
        for site in np.flatnonzero(self._connect_times <= now - INTERVAL_SECONDS).tolist():
            served_version = int(self._served_versions[site])
            cluster = (self._served_clusters if served_version else self._member_clusters)[site]
            # A device that has no cluster yet is compared with the one that saved least.
            clusters = [cluster] if cluster in self._clusters else self._clusters
            chains = [self._save_times[other] for other in clusters]
            # A device without a model lags by the versions saved since it was connected.
            min_time = 0 if served_version else float(self._connect_times[site])
            lag = min(
                sum(served_version < v <= version and time >= min_time for v, time in chain.items())
                for chain in chains
            )
            self.max_lags[site] = max(self.max_lags[site], lag)
            if is_measured and all(version in chain for chain in chains):
                self.expected_count += 1
                self.current_count += lag == 0

    def count_saves(self):
        """Return the number of possible (cluster, interval) pairs, and of those without a save.

        Intervals follow the rounds' phase: a gap of 1,350 s between saves is one missed interval.
        """
        expected_count = missed_count = 0
        for cluster, (start_time, end_time) in self._cluster_spans.items():
            if end_time <= start_time:
                continue
            excluded = self._minority_times[cluster]
            saves = sorted(
                t for t in self._save_times[cluster].values() if start_time < t < end_time
            )
            times = [start_time, *saves, end_time]
            gaps = np.diff([t - SAMPLE_SECONDS * bisect_right(excluded, t) for t in times])
            expected_count += round(gaps.sum() / INTERVAL_SECONDS)
            missed_count += sum(max(0, round(gap / INTERVAL_SECONDS) - bool(saves)) for gap in gaps)
        return expected_count, missed_count

    def list_round_seconds(self):
        """A round lasts from its first collect wave until 99% of its eventual servers serve it.

        Only the devices that have been connected since that wave count.
        """
        durations = []
        for version, start_time in self._round_start_times.items():
            if start_time > self._case.start_time and self._serve_counts[version]:
                times, counts = np.array(self._serve_counts[version]).T
                last = counts.cumsum().searchsorted(0.99 * counts.sum())
                durations.append(round(float(times[last]) - start_time, 1))
        return durations
