"""Tells which chain of a fork is valid, and takes a data directory off any other."""

import logging
import tempfile
import time
from collections.abc import Sequence
from functools import cache
from pathlib import Path

from pyroaring import AbstractBitMap

from meshfl.admin.recovered_models import format_cluster_prefix
from meshfl.admin.registry import Generation, SourceEpoch
from meshfl.admin.survivors import Survivor
from meshfl.archive import layout
from meshfl.client.status import format_names
from meshfl.consensus.forks import ForkState, assess_fork, is_conflicting
from meshfl.errors import InputError
from meshfl.protocol.records import NO_EPOCH, Epoch, Version, get_cluster_number
from meshfl.storage.backup import copy_database
from meshfl.storage.data_directory import STATE_FILE, open_store
from meshfl.storage.files import sync_directory, sync_trees

COPY_PREFIX = "forked-"

logger = logging.getLogger(__name__)


def select_newest_epoch(
    survivors: Sequence[Survivor], generations: Sequence[Generation], revoked: AbstractBitMap
) -> tuple[str, Epoch]:
    """Return the fleet_id and the newest epoch of the chain that a recovery must continue."""
    survivors = [survivor for survivor in survivors if survivor.epoch.partition]
    if not survivors:
        raise InputError(
            "no data directory holds the fleet's clusters; pass a surviving one with --data-dir, "
            "resume running nodes with --destroyed FILE, or start a new fleet with `meshfl init`"
        )
    survivors = _omit_outdated_recoveries(survivors, generations)
    fleet_id = max(survivors, key=lambda survivor: survivor.epoch.number).fleet_id
    survivors = [survivor for survivor in survivors if survivor.fleet_id == fleet_id]
    heads = {survivor.epoch for survivor in survivors}
    known = heads.union(*(survivor.rivals for survivor in survivors))
    resolutions = [
        (loser, winner)
        for winner in known
        if winner.record.lineage.resolution_number
        for loser in known
        if is_conflicting(loser, winner) and assess_fork(loser, winner, revoked) is ForkState.HALTED
    ]
    valid = (heads | {winner for _, winner in resolutions}) - {loser for loser, _ in resolutions}
    if source := _get_source(generations, fleet_id):
        valid = {epoch for epoch in valid if not _is_superseded(epoch, source)} or valid
    named = valid & {survivor.epoch for survivor in survivors if survivor.is_explicit}
    valid = {e for e in valid if e in named or not any(is_conflicting(e, n) for n in named)}
    newest = max(valid, key=lambda epoch: epoch.number)
    if names := [s.node for s in survivors if s.epoch in valid and is_conflicting(s.epoch, newest)]:
        raise InputError(
            f"{format_names(names)} and the other nodes are on two chains of an undecided fork, so "
            "nothing was changed; name with --data-dir only nodes of the chain to keep"
        )
    return fleet_id, newest


def find_max_valid_version(survivor: Survivor, generations: Sequence[Generation]) -> int | None:
    """Return None unless the directory is known to hold a superseded or undecided chain."""
    source = _get_source(generations, survivor.fleet_id)
    for epoch in survivor.epoch, survivor.newest_head:
        if source and epoch is not NO_EPOCH and _is_superseded(epoch, source):
            return epoch.record.lineage.find_common_number(source.lineage)
    rivals = (rival for rival in survivor.rivals if not (source and _is_superseded(rival, source)))
    return min((survivor.rivals[rival] for rival in rivals), default=None)


def discard_forked_chain(survivor: Survivor, generations: Sequence[Generation]) -> None:
    """If the locked directory is on a forked chain, make its devices rejoin as empty.

    The versions since the fork are removed, since the valid chain uses their names and rounds too.
    A subdirectory keeps the whole former store for `meshfl export`.
    """
    if (max_valid_version := find_max_valid_version(survivor, generations)) is None:
        return
    data_directory = survivor.data_directory
    prefix = time.strftime(f"{COPY_PREFIX}%Y%m%dT%H%M%SZ-", time.gmtime())
    copy_directory = Path(tempfile.mkdtemp(prefix=prefix, dir=data_directory))
    copy_database(data_directory / STATE_FILE, copy_directory)
    sync_trees([copy_directory])
    sync_directory(data_directory)
    with open_store(data_directory / STATE_FILE, survivor.identities[STATE_FILE]) as store:
        store.write_batch(dict.fromkeys(layout.list_keys_after(store, max_valid_version)))
    logger.warning("the versions of the forked chain are kept in %s", copy_directory)


def _omit_outdated_recoveries(
    survivors: Sequence[Survivor], generations: Sequence[Generation]
) -> list[Survivor]:
    """Omit the disks of a generation without versions, if another has reached its source epoch.

    That recovery lacked this disk, so its members, clusters, policy and models may be outdated.
    """
    epochs = {(survivor.fleet_id, survivor.epoch) for survivor in survivors}
    by_fleet_id = {generation.fleet_id: generation for generation in generations}

    @cache
    def is_outdated(fleet_id: str, heads: tuple[Version, ...]) -> bool:
        generation = by_fleet_id[fleet_id]
        if (source := generation.source) is None:
            return False
        prefix = format_cluster_prefix(generation)
        first_heads = [(prefix + get_cluster_number(head.cluster_id), 0) for head in source.heads]
        if [(head.cluster_id, head.round) for head in heads] != first_heads:
            return False
        return is_outdated(source.fleet_id, source.heads) or any(
            epoch.number >= source.number and not _is_superseded(epoch, source)
            for other_fleet_id, epoch in epochs
            if other_fleet_id == source.fleet_id
        )

    return [
        survivor
        for survivor in survivors
        if not is_outdated(survivor.fleet_id, tuple(e.head for e in survivor.epoch.record.clusters))
    ]


def _get_source(generations: Sequence[Generation], fleet_id: str) -> SourceEpoch | None:
    sources = (generation.source for generation in reversed(generations))
    return next((source for source in sources if source and source.fleet_id == fleet_id), None)


def _is_superseded(epoch: Epoch, source: SourceEpoch) -> bool:
    if epoch.number <= source.number:
        return source.lineage.excludes_record(epoch.number, epoch.branch_id)
    return epoch.record.lineage.excludes_record(source.number, source.lineage.get_branch_id())
