"""History events that describe epoch records."""

import numpy as np
from pyroaring import AbstractBitMap

from meshfl.groups.catalog import list_group_ids
from meshfl.membership.locks import Lock, get_lock
from meshfl.membership.table_updates import select_unlabeled
from meshfl.protocol.history import Collect, Decide, HeadSummary, Propose, Save
from meshfl.protocol.index_sets import decode_indexes, encode_indexes
from meshfl.protocol.policy import MODEL_SETTINGS
from meshfl.protocol.records import Ballot, Epoch
from meshfl.protocol.settings import FleetSettings


def describe_collect(epoch: Epoch, voters: AbstractBitMap) -> Collect:
    return Collect(epoch.hex_hash, encode_indexes(voters))


def describe_proposal(epoch: Epoch, settings: FleetSettings) -> Propose:
    record, policy = epoch.record, epoch.record.policy
    pending_ids = {item.cluster_id for item in policy.rollbacks if item.state == "pending"}
    frozen = (entry for entry in record.clusters if get_lock(entry, policy) is Lock.FROZEN)
    frozen_ids = pending_ids.union(entry.head.cluster_id for entry in frozen)
    group_ids = list_group_ids(epoch.partition, record.catalog)
    heads = tuple(
        HeadSummary(
            entry.head.cluster_id,
            entry.member_count,
            entry.head.version,
            entry.head.round,
            entry.head.record_hash.hex(),
            entry.head.parent_hash.hex(),
            entry.head.model_hash.hex(),
            _list_ranges(decode_indexes(entry.joiners)) if entry.joiners else (),
            entry.max_member_count,
            entry.learners,
            group_id,
        )
        for entry, group_id in zip(record.clusters, group_ids, strict=True)
    )
    settings = policy.override_settings(settings)
    setting_names = sorted({*MODEL_SETTINGS, *policy.select_known_settings()})
    return Propose(
        epoch.number,
        epoch.hex_hash,
        record.parent_hash.hex(),
        _list_ranges(epoch.roster),
        record.partition_hash.hex(),
        heads,
        epoch.number - record.last_gap[0] - 1 if record.last_gap[1] == epoch.number else 0,
        tuple(sorted(frozen_ids)),
        settings.round_interval_seconds,
        encode_indexes(select_unlabeled(epoch.member_table)),
        tuple((name, getattr(settings, name)) for name in setting_names),
        policy.min_version,
        epoch.starts_generation,
        record.level,
    )


def describe_saves(epoch: Epoch) -> list[Save]:
    """A record of release 0.4 or earlier, which a proposer may recover, names no holders."""
    heads = (entry.head for entry in epoch.record.clusters)
    return [
        Save(head.cluster_id, head.version, head.round, head.model_hash.hex(), chain.holders)
        for head in heads
        if head.version == epoch.number and (chain := epoch.chains.get(head.cluster_id))
    ]


def describe_decision(
    epoch: Epoch,
    previous: Epoch,
    ballot: Ballot,
    installed: AbstractBitMap,
    survivors: AbstractBitMap,
) -> Decide:
    roster = _list_ranges(previous.roster)
    return Decide(
        epoch.number, epoch.hex_hash, roster, ballot, *map(_list_ranges, (installed, survivors))
    )


def _list_ranges(devices: AbstractBitMap) -> tuple[tuple[int, int], ...]:
    indexes = np.asarray(devices.to_array(), dtype=np.int64)
    starts = indexes[np.diff(indexes, prepend=-2) != 1]
    ends = indexes[np.diff(indexes, append=-2) != 1] + 1
    return tuple(zip(starts.tolist(), ends.tolist(), strict=True))
