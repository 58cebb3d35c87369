"""Seed each of 12 safety bugs into a temporary copy of the source, and name a test that fails.

The exit code is 1 if a bug survives, or if the tests fail without one.

python verification/seeded_bugs.py [BUG...]
"""

import argparse
import os
import re
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import NamedTuple

REPOSITORY = Path(__file__).parent.parent
PACKAGE = REPOSITORY / "src" / "meshfl"


class Bug(NamedTuple):
    source_path: str
    original: str
    replacement: str
    test_path: str


BUGS = {
    "vote_after_older_write": Bug(
        "consensus/acceptor.py",
        "if state is not self._submitted:",
        "if False:",
        "consensus/test_scenarios.py",
    ),
    "forgotten_promise": Bug(
        "archive/layout.py", "row.promised,", "row.accepted_ballot,", "host/test_restart_state.py"
    ),
    "forgotten_acceptance": Bug(
        "archive/layout.py", "if row.accepted_hash is None", "if True", "host/test_restart_state.py"
    ),
    "no_fsync_per_commit": Bug("storage/store.py", '"FULL"', '"NORMAL"', "node/test_store_sync.py"),
    "refused_seal_applied": Bug(
        "host/sealing.py",
        "if message.step is SealStep.VOUCHED:",
        "if True:",
        "simulator/test_planned_restart.py",
    ),
    "unconfirmed_device_sealed": Bug(
        "host/sealing.py",
        "replica.core.get_version_bound()",
        "replica.core.get_version_bound() or 0",
        "simulator/test_planned_restart.py",
    ),
    "majority_of_lower_count": Bug(
        "device/validation.py",
        "new.majority_base_count",
        "min(entry.member_count, new.member_count)",
        "simulator/test_quorum_rules.py",
    ),
    "witness_before_fsync": Bug(
        "archive/node_archive.py",
        "version in self._candidates and not is_unwritten",
        "version in self._candidates",
        "archive/test_holder_search.py",
    ),
    "frozen_model_from_minority": Bug(
        "rounds/candidates.py",
        "and total.member_count >= count_required_members",
        "and count_required_members",
        "simulator/test_quorum_rules.py",
    ),
    "first_quorum_in_any_epoch": Bug(
        "device/policy_planner.py",
        " if head.number == 0 else ()",
        "",
        "simulator/test_quorum_rules.py",
    ),
    "counted_after_missed_repartition": Bug(
        "membership/membership.py",
        "self.is_counted and is_current",
        "self.is_counted",
        "simulator/test_membership.py",
    ),
    "forgotten_blank_disk": Bug(
        "archive/layout.py", "row.is_empty,", "False,", "host/test_restart_state.py"
    ),
}


def seed_bug(bug):
    """Return the text of the bug's source file with the bug."""
    text = (PACKAGE / bug.source_path).read_text()
    if (count := text.count(bug.original)) != 1:
        raise ValueError(f"{bug.source_path} has {bug.original!r} {count} times, expected once")
    return text.replace(bug.original, bug.replacement)


def find_failing_test(test_paths, bug=None):
    with tempfile.TemporaryDirectory() as directory:
        package = shutil.copytree(PACKAGE, Path(directory) / "meshfl")
        if bug is not None:
            (package / bug.source_path).write_text(seed_bug(bug))
        result = subprocess.run(
            [sys.executable, "-m", "pytest", "-xq", *(f"tests/{path}" for path in test_paths)],
            cwd=REPOSITORY,
            env=os.environ | {"PYTHONPATH": directory},
            capture_output=True,
            text=True,
        )
    failure = re.search(r"^FAILED (\S+)", result.stdout, re.MULTILINE)
    if result.returncode and not failure:
        sys.exit(result.stdout + result.stderr)
    return failure and failure[1]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("bugs", nargs="*", metavar="BUG", help=f"any of {', '.join(BUGS)}")
    bugs = {name: BUGS[name] for name in parser.parse_args().bugs or BUGS}
    if test_name := find_failing_test(sorted({bug.test_path for bug in bugs.values()})):
        sys.exit(f"{test_name} fails without a seeded bug")
    has_survivor = False
    for name, bug in bugs.items():
        test_name = find_failing_test([bug.test_path], bug)
        print(f"{name}: {test_name or 'SURVIVES'}", flush=True)
        has_survivor |= not test_name
    sys.exit(has_survivor)


if __name__ == "__main__":
    main()
