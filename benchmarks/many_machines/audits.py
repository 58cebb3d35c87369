"""Checks of a run that `meshfl verify` lacks: the disks' content, and exact member counts."""

from collections import Counter

from benchmarks.many_machines.inspect_disk import format_version_name
from meshfl.checker.evidence import expand_ranges
from meshfl.protocol.history import Commit, Propose, Save

MAX_EXAMPLE_COUNT = 5
# The report of a save can follow the loss of a witness's disk by this long.
MAX_REPORT_DELAY_SECONDS = 5


def describe_errors(errors):
    return {"error_count": len(errors), "errors": errors[:MAX_EXAMPLE_COUNT]}


def count_commits(entries):
    """Return how many of a node's devices committed each (epoch hash, cluster)."""
    devices = {}
    for entry in entries:
        if isinstance(event := entry.event, Commit) and event.cluster_id:
            devices.setdefault((event.epoch_hash, event.cluster_id), set()).update(entry.devices)
    return Counter({key: len(indexes) for key, indexes in devices.items()})


def audit_member_counts(milestones, commit_counts, device_count):
    """No count with its joiners is below the commits, and the counts add up to the roster.

    A joiner may count twice. A device that missed the first count has no cluster until it joins.
    """
    committed_hashes = {epoch_hash for epoch_hash, _ in commit_counts}
    proposals = {e.event.epoch_hash: e.event for e in milestones if isinstance(e.event, Propose)}
    records = [proposals[epoch_hash] for epoch_hash in committed_hashes & proposals.keys()]
    records.sort(key=lambda record: record.epoch)
    errors = []
    for record in records:
        errors += (
            f"epoch {record.epoch} counts {head.max_member_count} of {count} in {head.cluster_id}"
            for head in record.heads
            if (count := commit_counts[record.epoch_hash, head.cluster_id] - head.learner_count)
            > head.max_member_count
        )
        total = sum(head.member_count for head in record.heads)
        roster_size = len(expand_ranges(record.roster))
        joiner_count = sum(len(expand_ranges(head.joiners)) for head in record.heads)
        if total > roster_size + joiner_count:
            errors.append(f"epoch {record.epoch} counts {total} in a roster of {roster_size}")
    counts = {"checked_epoch_count": len(records), "uncounted_device_count": device_count - total}
    return counts | describe_errors(errors)


def audit_disks(milestones, device_nodes, logs):
    """Each acknowledged reading is on its disk, and each saved version on its witnesses' disks."""
    inspections = {
        node: [(item["stop_time"], set(item["versions"])) for item in log["inspections"]]
        for node, log in logs.items()
    }
    errors, copy_count = [], 0
    for entry in (entry for entry in milestones if isinstance(entry.event, Save)):
        save = entry.event
        name = format_version_name(save.cluster_id, save.version, save.model_hash)
        for node in {device_nodes[w] for w in save.witnesses if w in device_nodes}:
            blank_time = logs[node].get("blank_disk", {}).get("time", 0)
            if entry.time < blank_time + MAX_REPORT_DELAY_SECONDS:
                continue
            results = [name in names for time, names in inspections[node] if entry.time < time]
            copy_count += len(results)
            errors += [f"node {node} lacks version {name}"] * results.count(False)
    reading_count = 0
    for node, log in logs.items():
        reading_count += log["inspections"][-1]["reading_count"]
        for item in log["inspections"]:
            errors += (f"node {node} lacks reading {reading}" for reading in item["lost_readings"])
    return {
        "power_loss_count": sum(len(log["inspections"]) - 1 for log in logs.values()),
        "blank_disk_count": sum("blank_disk" in log for log in logs.values()),
        "checked_copy_count": copy_count,
        "checked_reading_count": reading_count,
    } | describe_errors(errors)
