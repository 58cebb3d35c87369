"""Round times and recovery times, from the histories of a real or simulated run."""

import math
from bisect import bisect
from collections import Counter, defaultdict
from itertools import pairwise

import numpy as np

from benchmarks.many_machines.schedule import RECOVERY_SECONDS
from meshfl.protocol.history import Commit, Propose, Save, WaveEnd
from meshfl.synthetic.geometry import label_components

MILESTONE_TYPES = Propose, Save, WaveEnd


def count_members(entries, times):
    """Return, for each of the ascending `times`, one node's number of members by cluster."""
    cluster_ids, counts = {}, []
    for entry in entries:
        while len(counts) < len(times) and entry.time > times[len(counts)]:
            counts.append(Counter(cluster_ids.values()))
        if isinstance(entry.event, Commit) and entry.event.cluster_id:
            cluster_ids |= dict.fromkeys(entry.devices, entry.event.cluster_id)
    return counts + [Counter(cluster_ids.values())] * (len(times) - len(counts))


def list_majority_clusters(member_counts, node_links, absent_nodes, min_member_count=1):
    """Return the clusters with most of their members in the largest component of present nodes.

    A cluster needs `min_member_count` members there.
    The result is empty unless that component also has most of all members.
    """
    links = node_links[~np.isin(node_links, list(absent_nodes)).any(axis=1)]
    labels = label_components(len(member_counts), links)
    component = np.flatnonzero(labels == np.bincount(labels).argmax())
    connected = sum((member_counts[node] for node in component), Counter())
    totals = sum(member_counts, Counter())
    if 2 * connected.total() <= totals.total():
        return set()
    return {
        cluster_id
        for cluster_id, count in connected.items()
        if 2 * count > totals[cluster_id] and count >= min_member_count
    }


def get_percentile(values, percent):
    return float(np.percentile(values, percent, method="inverted_cdf"))


class Timeline:
    def __init__(self, milestones):
        self._proposals, self._waves = [], []
        self._proposal_times = {}
        # By cluster and version, when it was first reported saved.
        self._save_times = defaultdict(dict)
        for entry in sorted(milestones, key=lambda entry: entry.time):
            event = entry.event
            if isinstance(event, Propose):
                self._proposals.append(entry)
                self._proposal_times.setdefault(event.epoch, entry.time)
            elif isinstance(event, Save):
                self._save_times[event.cluster_id].setdefault(event.version, entry.time)
            elif isinstance(event, WaveEnd):
                self._waves.append(entry)
        if not self._proposals:
            raise SystemExit("error: the histories hold no proposal; the fleet never had a quorum")

    def get_proposal(self, time):
        """Return the newest proposal at `time`, or else the first."""
        return self._proposals[max(0, bisect(self._proposals, time, key=lambda e: e.time) - 1)]

    def list_clusters(self, start_time, end_time):
        """Return the clusters that exist at both times."""
        first, last = (self.get_proposal(time).event.heads for time in (start_time, end_time))
        return {head.cluster_id for head in first} & {head.cluster_id for head in last}

    def measure_recovery(self, start_time, end_time, cluster_ids):
        """Return, by cluster, the seconds until it saved a version proposed after `start_time`.

        The value is infinite if that did not happen by `end_time`.
        """
        return {
            cluster_id: min(
                (
                    time - start_time
                    for version, time in self._save_times[cluster_id].items()
                    if self._proposal_times[version] > start_time and time <= end_time
                ),
                default=math.inf,
            )
            for cluster_id in cluster_ids
        }

    def count_root_changes(self, start_time, end_time):
        proposals = (entry for entry in self._proposals if start_time < entry.time <= end_time)
        roots = [entry.devices for entry in (self.get_proposal(start_time), *proposals)]
        return sum(first != second for first, second in pairwise(roots))

    def measure_fault(self, fault, majority_ids, recovery_seconds=RECOVERY_SECONDS):
        result = {"fault": fault.kind}
        end_time = fault.end_time + recovery_seconds
        times = fault.start_time, fault.end_time, end_time
        result["proposers"] = [self.get_proposal(time).node for time in times]
        for name, period in zip(("start", "end"), pairwise(times), strict=True):
            cluster_ids = self.list_clusters(*period)
            cluster_ids &= majority_ids if name == "start" else cluster_ids
            seconds = list(self.measure_recovery(*period, cluster_ids).values())
            result[f"after_{name}"] = {
                "seconds": round(max(seconds, default=math.inf), 2),
                "cluster_count": len(seconds),
                "unsaved_count": seconds.count(math.inf),
                "epoch_count": sum(
                    period[0] < t <= period[1] for t in self._proposal_times.values()
                ),
                "root_change_count": self.count_root_changes(*period),
            }
        return result

    def measure_rounds(self, end_time):
        """Return the worst cluster's gaps. The unfinished one counts with its age at `end_time`."""
        gaps, skipped_count = [], 0
        for cluster_id in self.list_clusters(end_time, end_time):
            saves = {v: time for v, time in self._save_times[cluster_id].items() if time < end_time}
            gaps.append(np.diff([*(saves.values() or [self._proposals[0].time]), end_time]))
            skipped_count += sum(second - first - 1 for first, second in pairwise(sorted(saves)))
        durations = defaultdict(list)
        for entry in self._waves:
            if entry.time < end_time and entry.node == self.get_proposal(entry.time).node:
                durations[entry.event.kind].append(entry.event.duration_seconds)
        return {
            "round_count": min(map(len, gaps)),
            "skipped_version_count": skipped_count,
            "root_change_count": self.count_root_changes(0, end_time),
            "mean_seconds": round(
                max(np.mean(row[:-1] if row[1:].size else row) for row in gaps), 2
            ),
            **{
                f"p{percent}_seconds": round(max(get_percentile(row, percent) for row in gaps), 2)
                for percent in (50, 99, 100)
            },
            "median_wave_seconds": {
                kind: round(get_percentile(row, 50), 2) for kind, row in durations.items()
            },
        }
