"""Checks each generation that running nodes started against the operator's signed statement.

A proposer's claim is no evidence. The nodes record the statements that they have verified, and each
voter holds one before it answers. For example, a record that skips to epoch 10^12 + 600,000 needs a
statement with a `first_epoch` in its gap, which revokes every voter outside its survivors.
"""

from pyroaring import BitMap

from meshfl.checker.epochs import EpochLog
from meshfl.checker.evidence import Evidence, expand_ranges
from meshfl.checker.verdict import Findings
from meshfl.protocol.history import STATEMENT_LEVEL, Propose, Statement
from meshfl.protocol.index_sets import decode_indexes

UNVERIFIED_CLAIM = "generations"


def check_statements(evidence: Evidence, log: EpochLog, findings: Findings) -> None:
    for record in (record for record in log.records.values() if record.starts_generation):
        if record.level < STATEMENT_LEVEL:
            findings.has_unrecorded_claim = True
            findings.notes.append(
                f"the statement for epoch {record.epoch} could not be checked, because nodes "
                f"record none below protocol level {STATEMENT_LEVEL}"
            )
            continue
        if not (error := _find_error(evidence, record)):
            continue
        # A proposer without the statement may recover the record of another one.
        may_be_lost = evidence.find_unrecorded_devices(expand_ranges(record.roster), record.epoch)
        if may_be_lost:
            findings.unverified_counts[UNVERIFIED_CLAIM] += 1
        else:
            entry = evidence.proposals.get_entry(record)
            findings.add_violation("P4", "no_statement", f"epoch {record.epoch} {error}", entry)


def _find_error(evidence: Evidence, record: Propose) -> str | None:
    if not (statements := _list_statements(evidence, record)):
        return "starts a generation without a signed statement"
    revoked = BitMap().union(*(decode_indexes(statement.revoked) for statement in statements))
    for decide in evidence.decisions.devices:
        if decide.epoch_hash == record.epoch_hash and decide.survivors:
            omitted = expand_ranges(decide.previous_roster) - expand_ranges(decide.survivors)
            if unrevoked := omitted - revoked:
                return f"counts device index {unrevoked.min()} as destroyed, which is not revoked"
    return None


def _list_statements(evidence: Evidence, record: Propose) -> list[Statement]:
    """A generation may also replace an undecided one in its gap, and inherits its statement."""
    parent_number = record.epoch - 1 - record.gap_length
    replaced = (
        other
        for other in evidence.proposals.devices
        if other.starts_generation and parent_number < other.epoch <= record.epoch
    )
    min_number = min(other.epoch - other.gap_length for other in replaced)
    return [item for item in evidence.statements if min_number <= item.first_epoch <= record.epoch]
