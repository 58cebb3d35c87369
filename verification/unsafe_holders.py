"""Bugs in the holder rule, which verification/holder_search.py must find.

Each function returns a context manager that seeds one. See journal/recorded-holders.md.
"""

from unittest.mock import patch

from meshfl.archive import node_archive
from meshfl.archive.holder_rule import Outcome, judge_by_epoch, judge_by_version
from meshfl.archive.node_archive import NodeArchive


def _replace_outcome(original, replacement, applies=lambda candidate, epoch: True):
    def judge(candidate, epoch):
        outcome = judge_by_epoch(candidate, epoch)
        return replacement if outcome is original and applies(candidate, epoch) else outcome

    return patch.object(node_archive, "judge_by_epoch", judge)


def _has_round(candidate, epoch):
    return epoch.last_rounds.get(candidate.version.cluster_id) == candidate.version.round


def _is_skipped(candidate, epoch):
    return epoch.last_rounds.get(candidate.version.cluster_id, 0) > candidate.version.round


def reject_skipped_candidates():
    """A holder keeps only the models of its newest head."""
    return _replace_outcome(Outcome.UNDECIDED, Outcome.REJECTED, _is_skipped)


def reject_on_base_epoch():
    """Another device of the node commits the base epoch late, which drops the candidate."""
    return _replace_outcome(
        Outcome.UNDECIDED, Outcome.REJECTED, lambda c, epoch: epoch.number == c.base_number
    )


def reject_after_final_round():
    """A former cluster's final round counts as proof, although a recovery may have lowered it."""

    def is_after_final_round(candidate, epoch):
        last_round = epoch.last_rounds.get(candidate.version.cluster_id, 0)
        return not epoch.record.clusters and last_round < candidate.version.round

    return _replace_outcome(Outcome.UNDECIDED, Outcome.REJECTED, is_after_final_round)


def report_before_fsync():
    return patch.object(
        NodeArchive, "is_candidate_durable", lambda archive, v: v in archive.list_candidates()
    )


def commit_any_candidate():
    """A holder saves each candidate of a head's round, without comparing the models."""
    return _replace_outcome(Outcome.REJECTED, Outcome.COMMITTED, _has_round)


def commit_by_round_number():
    """A later round counts as proof, without its parent hash."""

    def judge(candidate, committed):
        is_later = committed.round > candidate.version.round
        return Outcome.COMMITTED if is_later else judge_by_version(candidate, committed)

    return patch.object(node_archive, "judge_by_version", judge)


def keep_rejected_candidates():
    return _replace_outcome(Outcome.REJECTED, Outcome.UNDECIDED)


def commit_any_accepted_record():
    """A later epoch counts as proof of an accepted record, without its lineage."""

    def find_record(candidate, number, lineage):
        is_later = candidate.records and number > candidate.version.version
        return candidate.records[-1] if is_later else None

    return patch.object(node_archive, "find_ancestor", find_record)


def ignore_accepted_records():
    return patch.object(node_archive, "find_ancestor", lambda *_: None)


def acknowledge_before_fsync():
    return patch.object(node_archive.layout, "build_version_key", lambda number, cluster_id: b"")
