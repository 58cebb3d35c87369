"""The result of checking histories."""

from collections import Counter
from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import Literal

from msgspec import Struct, json, structs

from meshfl.protocol.history import Entry
from meshfl.protocol.regions import Region

Promise = Literal["P1", "P2", "P3", "P4", "liveness"]
# The histories prove all claims if "passed", most if "partial", and too few if "incomplete".
Status = Literal["passed", "violated", "partial", "incomplete"]
EXIT_CODES: dict[Status, int] = {"passed": 0, "violated": 1, "partial": 2, "incomplete": 2}


class Violation(Struct, frozen=True):
    promise: Promise
    rule: str
    message: str
    # The history entries that contradict the rule, each reduced to one device.
    counterexample: tuple[Entry, ...]


class Verdict(Struct, frozen=True):
    status: Status
    # The first violation of each rule: forks first, then the shortest counterexamples.
    violations: tuple[Violation, ...]
    # What could not be checked, and why.
    notes: tuple[str, ...]
    device_count: int
    epoch_count: int
    saved_version_count: int

    @property
    def passed(self) -> bool:
        return self.status == "passed"

    @property
    def is_mostly_proven(self) -> bool:
        """Whether `status` is the best that a run with lost or unfinished histories can expect."""
        return self.status in ("passed", "partial")

    @property
    def exit_code(self) -> int:
        return EXIT_CODES[self.status]

    def format_text(self) -> str:
        headline = {
            "passed": "P1 to P4 hold",
            "violated": "VIOLATION",
            "partial": "No violation was found, but some claims lack evidence",
            "incomplete": "The histories are too incomplete to tell",
        }[self.status]
        lines = [
            f"{headline}: {self.device_count:,} devices, {self.epoch_count:,} epochs, "
            f"{self.saved_version_count:,} saved versions"
        ]
        for violation in self.violations:
            lines.append(f"{violation.promise} ({violation.rule}): {violation.message}")
            lines.extend(f"  {json.encode(entry).decode()}" for entry in violation.counterexample)
        lines.extend(f"note: {note}" for note in self.notes)
        return "\n".join(lines)


def merge_verdicts(verdicts: list[Verdict]) -> Verdict:
    severity_order = "passed", "partial", "incomplete", "violated"
    return Verdict(
        max((verdict.status for verdict in verdicts), key=severity_order.index),
        tuple(violation for verdict in verdicts for violation in verdict.violations),
        tuple(note for verdict in verdicts for note in verdict.notes),
        max(verdict.device_count for verdict in verdicts),
        sum(verdict.epoch_count for verdict in verdicts),
        sum(verdict.saved_version_count for verdict in verdicts),
    )


def join_regions(verdicts: Mapping[Region, Verdict]) -> Verdict:
    """Return the fleet's verdict, which is incomplete if a region has no history."""
    regions = sorted(verdicts, key=lambda region: region.number)
    named = [_name_region(region.name, verdicts[region]) for region in regions]
    recorded_names = {region.name for region in regions}
    names = dict.fromkeys(name for region in regions for name in region.names)
    if missing_names := [repr(name) for name in names if name not in recorded_names]:
        note = f"these regions have no history: {', '.join(missing_names)}"
        named.append(Verdict("incomplete", (), (note,), 0, 0, 0))
    device_count = sum(verdict.device_count for verdict in named)
    return structs.replace(merge_verdicts(named), device_count=device_count)


def _name_region(name: str, verdict: Verdict) -> Verdict:
    if not name:
        return verdict
    prefix = f"region {name!r}: "
    notes = verdict.notes + ("its histories are too incomplete",) * (verdict.status == "incomplete")
    violations = (structs.replace(v, message=prefix + v.message) for v in verdict.violations)
    return structs.replace(
        verdict, violations=tuple(violations), notes=tuple(prefix + note for note in notes)
    )


@dataclass
class Findings:
    """Collects violations, and counts the claims whose evidence may have been lost."""

    violations: dict[str, Violation] = field(default_factory=dict)
    unverified_counts: Counter[str] = field(default_factory=Counter)
    # Some claim is of a kind for which the nodes record no evidence; a note names it.
    has_unrecorded_claim: bool = False
    notes: list[str] = field(default_factory=list)

    def add_violation(
        self, promise: Promise, rule: str, message: str, *entries: Entry, device: int | None = None
    ) -> None:
        """Keep the violation if it is the rule's first. Entries are reduced to `device`."""
        if rule not in self.violations:
            counterexample = tuple(
                structs.replace(entry, devices=entry.devices[:1] if device is None else [device])
                for entry in entries
            )
            self.violations[rule] = Violation(promise, rule, message, counterexample)
