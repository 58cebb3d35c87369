"""Counts the checks and violations of each promise."""

from collections import Counter, defaultdict

# What the manual promises to a client. A run must exercise every one to pass.
PROMISES = {
    "witnesses": "P1 a saved version has witnesses: 3 members, in 3 failure domains",
    "model_kept": "P1 each witness with a surviving disk returns the saved model",
    "version_kept": "P1 a node with a surviving disk still lists each saved version",
    "model_listed": "P1 a node returns the model of each version that it lists, whatever its disk",
    "model_restored": "P1 with all nodes ready, 3 of them return each model, whatever their disks",
    "fleet_versions": "P1 any node lists a cluster's recent saved versions",
    "one_model": "P2 one model for a cluster and version, one version for a round",
    "chain": "P2 each round extends the previous one, with a higher version",
    "monotonic": "P2 the version that a device serves never goes down",
    "model_bytes": "P2 a served model's bytes are those of a current version",
    "one_epoch": "P3 all nodes agree on each epoch",
    "one_cluster": "P3 a device is in exactly one existing cluster in each epoch",
    "member_count": "P3 no more devices report a cluster than its epoch counts",
    "committed": "P3 a device trains and serves only under an epoch that it has committed",
    "minority_stops": "P4 a minority commits no new epoch",
    "minority_reason": "P4 a minority reports that it is paused, with counts",
    "lag": "P4 a reconnected device is at most 3 rounds behind",
    "no_echo": "P5 a forecast does not echo the last reading",
    "reading_used": "a forecast starts from the newest acknowledged reading, or a later one",
    "reading_kept": "an acknowledged reading is still on its surviving disk",
    "reading_shed": "a post that was refused with Retry-After stored nothing",
    "forecast": "a running device answers with a finite forecast, even alone",
    "available": "a node without an injected fault answers every request",
    "progress": "every cluster saves a new version once faults have ended",
}


class Results:
    def __init__(self):
        self.check_counts = Counter()
        self.violations = defaultdict(list)

    def check(self, promise, holds, *context):
        assert promise in PROMISES
        self.check_counts[promise] += 1
        if not holds:
            self.violations[promise].append(context)

    def get_exit_code(self):
        return 1 if self.violations else 2 if PROMISES.keys() - self.check_counts.keys() else 0

    def format_text(self):
        lines = [f"{'checks':>11} {'violations':>10}"]
        for promise, description in PROMISES.items():
            violations = self.violations.get(promise, [])
            lines.append(f"{self.check_counts[promise]:>11,} {len(violations):>10,}  {description}")
            lines.extend(f"{'':>24}{context}" for context in violations[:3])
        outcome = ("passed", "VIOLATED", "incomplete: a promise was not exercised")
        return "\n".join([*lines, outcome[self.get_exit_code()]])
