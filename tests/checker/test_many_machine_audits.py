"""The audits of benchmarks/many_machines fail on a lost version or reading, or a wrong count."""

from collections import Counter

import pytest

from benchmarks.many_machines import audits
from meshfl.protocol.history import Entry, HeadSummary, Propose, Save

SAVE = Entry(10.0, "node-0", [0], Save("c1", 2, 1, "ab" * 32, ("d0",)))


@pytest.mark.parametrize(
    ("stop_time", "versions", "lost_readings", "error_count"),
    [
        (20, ["c1 2 abababab"], [], 0),
        (9, [], [], 0),
        (20, [], [], 1),
        (20, ["c1 2 cdcdcdcd"], [], 1),
        (20, ["c1 2 abababab"], [["d0", 900, 1.5]], 1),
    ],
)
def test_disk_audit(stop_time, versions, lost_readings, error_count):
    inspection = {"stop_time": stop_time, "versions": versions, "lost_readings": lost_readings}
    logs = {0: {"inspections": [inspection | {"reading_count": 1}]}}
    assert audits.audit_disks([SAVE], {"d0": 0}, logs)["error_count"] == error_count


@pytest.mark.parametrize(("member_count", "error_count"), [(9, 1), (10, 0), (11, 1)])
def test_member_count_audit(member_count, error_count):
    head = HeadSummary("c1", member_count, 0, 0, "", "", "", max_member_count=member_count)
    proposal = Entry(1.0, "node-0", [0], Propose(1, "hash", "", ((0, 10),), "", (head,)))
    result = audits.audit_member_counts([proposal], Counter({("hash", "c1"): 10}), 10)
    assert result["error_count"] == error_count
