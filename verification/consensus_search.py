"""Visit every state of the real replica and proposer within a small scope.

A violation is a second decision on one epoch, or a served version below one that any boot of the
voter served, or a new record that ends a confirmation on which its phase 1 counted. Proposer 0's
records give cluster a a new version, and count every voter there. Proposer 1's move every voter to
cluster b, whose version stays.

Any request may reach any voter at any time and any number of times. A proposer may end a phase with
any subset of the votes, and start one from any decided epoch. A voter may learn any decided epoch.
Voter 0 may restart with its current, first or any sealed disk, or an empty one; others keep theirs.
With backups, each voter of the first roster may restore one of its first or current disk instead.
With a replacement, a last voter runs device 0's next incarnation, beside voter 0 and from an empty
disk. Only proposer 0 knows of it. With a copy, the last voter is a second process of device 0, on
its first disk. Proposer 0's records name that boot, and proposer 1's the newest boot of voter 0.
A scope with unnamed devices has two confirmed processes of device 0 instead, which no record names.
With a statement, a proposer has revoked some voters and must start a generation. They may run on.
A generation may supersede other decisions, but no version name may get two models. Without an old
disk, it may supersede only one epoch, or two if a quorum may lack the statement.

python verification/consensus_search.py [SCOPE...]
"""

import argparse
import copy
import gc
import sys
import time
from collections import Counter, deque
from functools import cache
from itertools import product
from typing import NamedTuple

from msgspec import Struct, structs
from pyroaring import BitMap, FrozenBitMap

from meshfl.consensus import events, promises
from meshfl.consensus.acceptor import NOTHING
from meshfl.consensus.forks import is_conflicting
from meshfl.consensus.proposer import Phase, Proposer
from meshfl.consensus.quorum import VoterStatus, decode_vote_set
from meshfl.consensus.replica import ReplicaCore
from meshfl.consensus.seals import SealHolder
from meshfl.protocol.boots import NamedBoot, NodeBoot
from meshfl.protocol.durable import DurableState
from meshfl.protocol.levels import MAX_LEVEL
from meshfl.protocol.records import NO_BALLOT, ClusterEntry, Epoch, Version, build_epoch
from meshfl.protocol.round_messages import BootClaim

# The nonces of two records are this far apart, as those of different boots.
NONCE_STRIDE = 1 << 32
# Every replica runs as index 0, so that equal voters are equal objects. The two incarnations of a
# replaced device run as this index instead.
REPLACED_INDEX = 1
# With a copy, the two processes of device 0. Each restart adds 1 to the nonce.
ORIGINAL_BOOT, COPY_BOOT = NodeBoot(1, 100, True), NodeBoot(1, 200, True)
FIRST_EPOCH = 10**12
UNNAMED_BOOT = NodeBoot(1, 0, False, FrozenBitMap([0]))


class Scope(NamedTuple):
    # The first roster, and the roster that each of the two proposers puts in its records.
    roster: tuple = (0, 1, 2)
    next_rosters: tuple | None = None
    # Limits on the whole run.
    prepare_count: int = 2
    epoch_count: int = 1
    restart_count: int = 0
    # Voter 0 alone restarts, unless this is set. Then each voter may, with the same disk.
    restarts_all: bool = False
    has_backups: bool = False
    # The first stop of voter 0 is a clean one, and its only old disks are the sealed ones.
    has_seals: bool = False
    # The holder's answer may be lost, and voter 0 may then stop cleanly.
    loses_vouchers: bool = False
    # Until it restarts, each write of voter 0 is a step of its own, and can be lost.
    has_delayed_writes: bool = False
    # Unless this is set, nothing else happens between a phase's first vote and its end, a request
    # is lost when its phase ends, and a voter learns an epoch only from a request that names it.
    is_interleaved: bool = False
    # Voter 0 may learn an epoch without a request, and thus serve the last one's version.
    learns_early: bool = False
    # If not empty, no voter starts confirmed, and only proposer 0 knows that these are installed.
    installed: tuple = ()
    has_replacement: bool = False
    # If set, all voters start from a fresh record that names this incarnation of device 0.
    recorded_incarnation: int | None = None
    # If set, there is a copy, and all voters start from a fresh record that names this boot.
    # That record and its parent count toward `epoch_count`.
    recorded_boot: NodeBoot | None = None
    # Voter 0 has yet to learn that record.
    has_lagging_original: bool = False
    # The devices below this index each run on an unnamed node.
    unnamed_count: int = 0
    # By proposer, the devices that it knows as destroyed; None if it has no statement.
    destroyed: tuple = (None, None)
    # Once a generation's record exists, a quorum has its statement, and so has each new phase 1.
    stores_statement: bool = False
    has_old_disks: bool = True
    # Without old disks, the epochs that a generation may supersede.
    max_skipped_count: int = 1
    # No voter learns that a record was abandoned, as if its proposer had crashed.
    loses_abandonment: bool = False
    # If not empty, the proposer of each phase 1.
    turns: tuple = ()
    level: int = MAX_LEVEL


SCOPES = {
    "duel": Scope(prepare_count=3),
    "lost_writes": Scope(restart_count=1, has_delayed_writes=True),
    "old_disks": Scope(restart_count=1),
    "move": Scope(epoch_count=2),
    "blackout": Scope(restart_count=3, restarts_all=True),
    "four_voters": Scope(roster=(0, 1, 2, 3), restart_count=2, restarts_all=True),
    "five_voters": Scope(roster=(0, 1, 2, 3, 4), restart_count=2, restarts_all=True),
    "seal_reuse": Scope(restart_count=2, has_seals=True),
    "lost_voucher": Scope(restart_count=3, has_seals=True, loses_vouchers=True),
    "old_versions": Scope(prepare_count=1, restart_count=1, learns_early=True),
    "sealed_versions": Scope(epoch_count=2, restart_count=2, has_seals=True, learns_early=True),
    "confirmation": Scope(prepare_count=3, epoch_count=2, restart_count=1),
    "roster_change": Scope(next_rosters=((1, 2, 3), (0, 3)), prepare_count=3, epoch_count=2),
    "seal_expiry": Scope(prepare_count=3, epoch_count=2, restart_count=2, has_seals=True),
    "earlier_roster": Scope((0, 1), ((0, 1, 2),) * 2, restart_count=2, has_backups=True),
    "grown_roster": Scope(
        (0,), ((0, 1, 2),) * 2, prepare_count=3, epoch_count=2, restart_count=1, has_backups=True
    ),
    "staged_start": Scope(roster=(0, 1, 2, 3, 4), installed=(0, 1, 2), restart_count=1),
    "replacement": Scope(prepare_count=3, epoch_count=2, has_replacement=True),
    "unrecorded_key": Scope(epoch_count=2, has_replacement=True, recorded_incarnation=0),
    "recorded_key": Scope(epoch_count=2, has_replacement=True, recorded_incarnation=1),
    "replacement_blackout": Scope(restart_count=2, restarts_all=True, has_replacement=True),
    "unnamed_copy": Scope(epoch_count=3, recorded_boot=ORIGINAL_BOOT),
    "named_copy": Scope(epoch_count=3, recorded_boot=COPY_BOOT),
    "alternating_copies": Scope(prepare_count=3, epoch_count=4, recorded_boot=ORIGINAL_BOOT),
    "copy_blackout": Scope(
        epoch_count=3, restart_count=2, restarts_all=True, recorded_boot=COPY_BOOT
    ),
    "sealed_original": Scope(
        epoch_count=3,
        restart_count=1,
        has_seals=True,
        recorded_boot=COPY_BOOT,
        has_lagging_original=True,
    ),
    "resealed_original": Scope(
        epoch_count=3, restart_count=2, has_seals=True, recorded_boot=ORIGINAL_BOOT
    ),
    "one_halved_vote": Scope(unnamed_count=1),
    "all_unnamed": Scope(roster=(0, 1, 2, 3, 4), unnamed_count=5),
    "unnamed_blackout": Scope(restart_count=2, restarts_all=True, unnamed_count=1),
    "unnamed_growth": Scope(
        next_rosters=((0, 1, 2, 3), (0, 1)), prepare_count=3, epoch_count=2, unnamed_count=4
    ),
    "unnamed_seals": Scope(epoch_count=2, restart_count=2, has_seals=True, unnamed_count=1),
    "statement": Scope(restart_count=1, destroyed=((2,), None)),
    "skipped_record": Scope(prepare_count=3, restart_count=1, destroyed=((2,), None)),
    "false_statement": Scope(
        prepare_count=3, epoch_count=2, restart_count=1, destroyed=((2,), None)
    ),
    "intact_survivors": Scope(
        prepare_count=3, epoch_count=2, restart_count=1, destroyed=((2,), None), has_old_disks=False
    ),
    "hidden_rival": Scope(
        prepare_count=3, restart_count=1, destroyed=((2,), None), loses_abandonment=True
    ),
    "storm": Scope(restart_count=3, restarts_all=True, destroyed=((2,), (2,))),
    "five_in_a_storm": Scope(roster=(0, 1, 2, 3, 4), restart_count=1, destroyed=((3, 4), (4,))),
    "two_statements": Scope(prepare_count=3, restart_count=1, destroyed=((2,), (1,))),
    "carried_ballot": Scope(
        prepare_count=4,
        epoch_count=2,
        restart_count=1,
        destroyed=((2,), None),
        has_old_disks=False,
        turns=(1, 0, 0, 1),
    ),
    "stale_generation": Scope(
        prepare_count=4, epoch_count=2, restart_count=1, destroyed=((2,), None), turns=(0, 1, 1, 0)
    ),
    "stored_statement": Scope(
        prepare_count=4,
        epoch_count=3,
        destroyed=((2,), None),
        stores_statement=True,
        has_old_disks=False,
        loses_abandonment=True,
        turns=(0, 1, 1, 1),
    ),
    "level_1_statement": Scope(
        prepare_count=3, epoch_count=2, restart_count=1, destroyed=((2,), None), level=1
    ),
    "level_1_stale_record": Scope(
        prepare_count=5,
        epoch_count=4,
        destroyed=((2,), None),
        has_old_disks=False,
        max_skipped_count=2,
        loses_abandonment=True,
        turns=(0, 1, 1, 1, 1),
        level=1,
    ),
    "level_1_late_recovery": Scope(
        prepare_count=5,
        epoch_count=3,
        destroyed=((2,), None),
        has_old_disks=False,
        max_skipped_count=2,
        loses_abandonment=True,
        turns=(0, 1, 1, 0, 1),
        level=1,
    ),
    "interleaved": Scope(is_interleaved=True),
    "interleaved_duel": Scope(prepare_count=3, is_interleaved=True),
    "interleaved_disks": Scope(restart_count=1, is_interleaved=True),
    "interleaved_seals": Scope(restart_count=2, has_seals=True, is_interleaved=True),
}


class Disk(NamedTuple):
    state: DurableState
    # The seal's nonce, the arguments of its voucher, and then each unvouched boot's nonce.
    seal: tuple | None = None


class Voter(NamedTuple):
    """Objects appear as their index in Search.objects, so that states hash and sort quickly."""

    replica: int
    disk: int
    # By proposer, the vote on its current request; 0 if there is none.
    votes: tuple = (0, 0)
    # The request that the replica has yet to answer, or 0.
    request: int = 0
    has_write: bool = False
    delays_writes: bool = False
    # The highest version that any boot has served.
    served_version: int = 0
    # Set only with `loses_vouchers`.
    has_voucher: bool = False


class State(NamedTuple):
    voters: tuple
    proposers: tuple
    holder: int
    decided: frozenset
    current_requests: tuple = (0, 0)
    requests: frozenset = frozenset()
    proposed_hashes: frozenset = frozenset()
    old_disks: frozenset = frozenset()
    prepare_count: int = 0
    restart_count: int = 0
    is_statement_stored: bool = False


class ViolationError(Exception):
    pass


def choose_cluster(epoch):
    return tuple(epoch.cluster_indexes or "ab")[epoch.record.nonce // NONCE_STRIDE % 2]


def add_version(entry, number, model_hash=b"model"):
    return structs.replace(entry, head=entry.head.build_next_version(number, model_hash))


def find_conflict(epoch, decided, scope):
    """Return how the decision on `epoch` contradicts the `decided` epochs, if it does."""
    models = {(e.head.cluster_id, e.head.version): e.head.model_hash for e in epoch.record.clusters}
    for other in decided:
        is_sibling = other.record.parent_hash == epoch.record.parent_hash
        has_generation = other.starts_generation or epoch.starts_generation
        if is_sibling and other.hash != epoch.hash and not has_generation:
            return f"decides a second epoch {epoch.number}"
        for head in (entry.head for entry in other.record.clusters):
            if models.get((head.cluster_id, head.version), head.model_hash) != head.model_hash:
                return f"gives version {head.version} of {head.cluster_id} a second model"
        if is_conflicting(epoch, other):
            return f"decides epoch {epoch.number}, which conflicts with {other.number}"
        former, first = sorted((epoch, other), key=lambda item: item.number)
        is_skipped = first.starts_generation and first.record.last_gap[0] < former.number
        skipped_count = former.record.ancestor_count - first.record.ancestor_count + 1
        may_skip = 1 < skipped_count <= scope.max_skipped_count and not former.starts_generation
        if is_skipped and not (is_sibling or may_skip or scope.has_old_disks):
            return f"continues the former generation with epoch {former.number}"
    return None


def apply_input(replica, value):
    """Apply a request, a decided epoch, or a tuple of a method's name and its arguments."""
    if isinstance(value, tuple):
        ready = getattr(replica, value[0])(*value[1:]) or NOTHING
    elif isinstance(value, Epoch):
        ready = replica.learn_epoch(value)
    else:
        ready = replica.answer_request(value)
    replica.assign_cluster(choose_cluster(replica.head))
    return ready


def extend_seal(replica, hashes, version_bound, nonces):
    if replica.accepted and replica.can_extend_seal(replica.accepted):
        return (*hashes, replica.accepted.hash), version_bound, (*nonces, replica.boot.nonce)
    return hashes, version_bound, nonces


def freeze_value(value):
    if isinstance(value, Epoch):
        return value.hash
    if isinstance(value, Struct):
        return type(value), *map(freeze_value, structs.astuple(value))
    if isinstance(value, ReplicaCore):
        return freeze_value(value.__getstate__())
    if isinstance(value, Proposer | SealHolder):
        return freeze_value(vars(value))
    if isinstance(value, dict):
        return dict, *map(freeze_value, value.items())
    return tuple(map(freeze_value, value)) if isinstance(value, tuple) else value


def replace_item(items, index, item):
    return (*items[:index], item, *items[index + 1 :])


class Search:
    def __init__(self, scope):
        self.scope = scope
        self.objects, self._object_ids = [None], {None: 0}
        # How many distinct steps of the core had each outcome; shows that a scope is not vacuous.
        self.outcome_counts = Counter()
        self._next_rosters = scope.next_rosters or (scope.roster, scope.roster)
        rosters = (scope.roster, scope.installed or scope.roster, *self._next_rosters)
        rosters += tuple(filter(None, scope.destroyed))
        self._voter_count = max(map(max, rosters)) + 1
        # Voters with the same rosters and faults are interchangeable.
        classes = {}
        self._has_second_process = bool(
            scope.has_replacement or scope.recorded_boot or scope.unnamed_count
        )
        for index in range(self._voter_count):
            has_faults = index == 0 and (scope.restart_count > 0 or self._has_second_process)
            key = has_faults, index < scope.unnamed_count, *(index in roster for roster in rosters)
            classes.setdefault(key, []).append(index)
        self._classes = [slice(indexes[0], indexes[-1] + 1) for indexes in classes.values()]
        # By voter, the distance from the index that it runs as to its device's.
        self._vote_shifts = list(range(self._voter_count))
        if self._has_second_process:
            self._classes.append(slice(self._voter_count, None))
            shift = -REPLACED_INDEX if scope.has_replacement else 0
            self._vote_shifts = [shift, *self._vote_shifts[1:], shift]
        self._step_object = cache(self._step_object)
        self._step_voter = cache(self._step_voter)
        self._end_phase = cache(self._end_phase)

    def find_violation(self):
        """Return the number of states visited, and the fewest steps to a violation or None."""
        initial = self._build_initial_state()
        parents, queue = {initial: None}, deque([initial])
        while queue:
            state = queue.popleft()
            try:
                for label, successor in self._list_successors(state):
                    voters = [v for part in self._classes for v in sorted(successor.voters[part])]
                    successor = State(tuple(voters), *successor[1:])
                    if successor not in parents:
                        parents[successor] = state, label
                        queue.append(successor)
            except ViolationError as error:
                steps = [str(error)]
                while parents[state]:
                    state, label = parents[state]
                    steps.append(label)
                return len(parents), steps[::-1]
        return len(parents), None

    def _intern(self, value):
        object_id = self._object_ids.setdefault(freeze_value(value), len(self.objects))
        if object_id == len(self.objects):
            self.objects.append(value)
        return object_id

    def _build_initial_state(self):
        origins = (ClusterEntry(Version(name), 3, answered_count=3) for name in "ab")
        clusters = tuple(add_version(entry, 1) for entry in origins)
        head = build_epoch(1, self.scope.roster, clusters=clusters, nonce=1, level=self.scope.level)
        first = voter = self._boot_voter(ReplicaCore(0, DurableState(head, is_empty=False)))
        successors = []
        if self.scope.has_replacement:
            first = self._boot_voter(ReplicaCore(REPLACED_INDEX, self.objects[voter.disk].state))
            successors = [self._boot_voter(ReplicaCore(REPLACED_INDEX, DurableState(), 1))]
        first = first._replace(delays_writes=self.scope.has_delayed_writes)
        voters = (first, *[voter] * (self._voter_count - 1), *successors)
        if count := self.scope.unnamed_count:
            state = self.objects[voter.disk].state
            unnamed = self._boot_voter(ReplicaCore(0, state, boot=UNNAMED_BOOT))
            voters = (*[unnamed] * count, *voters[count:], unnamed)
        if self.scope.recorded_incarnation is not None:
            recorded = {REPLACED_INDEX: self.scope.recorded_incarnation}
            head = build_epoch(2, head.roster, b"", clusters, head, 2, incarnations=recorded)
            for event_id in map(self._intern, (("add_marker", 1), head)):
                voters = tuple(self._step_voter(voter, event_id, (0, 0)) for voter in voters)
        if self.scope.recorded_boot is not None:
            head, voters = self._add_copy(head, voters)
        blank = Disk(DurableState())
        return State(
            voters,
            (self._intern(Proposer()),) * 2,
            self._intern(SealHolder()),
            decided=frozenset({self._intern(head)}),
            proposed_hashes=frozenset({head.hash}),
            old_disks=frozenset(() if self.scope.has_seals else (voter.disk, self._intern(blank))),
        )

    def _add_copy(self, head, voters):
        """Confirm the original, then commit the record that the scope describes."""

        def name_boot(boot, number, parent):
            boots = {(boot.node_number, 0): NamedBoot(boot.nonce, 1)}
            clusters = head.record.clusters
            return build_epoch(number, head.roster, b"", clusters, parent, number, boots=boots)

        first = name_boot(ORIGINAL_BOOT, 2, head)
        second = name_boot(self.scope.recorded_boot, 3, first)
        disk = DurableState(first, is_empty=False)
        boots = ORIGINAL_BOOT, *(self.objects[v.replica].boot for v in voters[1:]), COPY_BOOT
        voters = [self._boot_voter(ReplicaCore(0, disk, 0, boot)) for boot in boots]
        for index in range(self.scope.has_lagging_original, len(voters)):
            voters[index] = self._step_voter(voters[index], self._intern(second), (0, 0))
        return second, tuple(voters)

    def _boot_voter(self, replica):
        voter = Voter(self._intern(replica), self._intern(Disk(replica.durable)))
        if self.scope.installed or replica.durable.is_empty:
            return voter
        return self._step_voter(voter, self._intern(("add_marker", 0)), (0, 0))

    def _step_object(self, object_id, event_id):
        machine = copy.copy(self.objects[object_id])
        ready = machine.step(self.objects[event_id])
        return self._intern(machine), ready

    def _step_voter(self, voter, event_id, current_requests):
        """Apply an event, or with an `event_id` of 0 complete the write."""
        replica = copy.copy(self.objects[voter.replica])
        if event_id:
            ready = apply_input(replica, self.objects[event_id])
            if isinstance(self.objects[event_id], events.Request):
                voter = voter._replace(request=event_id)
        else:
            ready = replica.complete_write(replica.start_write())
            disk = self.objects[voter.disk]._replace(state=replica.durable)
            voter = voter._replace(disk=self._intern(disk))
        voter = voter._replace(replica=self._intern(replica), has_write=not replica.is_durable)
        if served := replica.get_servable_version():
            if served.version < voter.served_version:
                raise ViolationError(
                    f"a voter serves version {served.version} after {voter.served_version}"
                )
            if served.cluster_id == "b":
                self.outcome_counts["sealed_version"] += 1
            voter = voter._replace(served_version=served.version)
        if ready.vote is not None:
            # A refusal only raises the next ballot, which _start_prepare may do in any case.
            if ready.vote.is_granted and voter.request in current_requests:
                proposer = current_requests.index(voter.request)
                voter = voter._replace(
                    votes=replace_item(voter.votes, proposer, self._intern(ready.vote)),
                )
            voter = voter._replace(request=0)
        if voter.has_write and not voter.delays_writes:
            return self._step_voter(voter, 0, current_requests)
        return voter

    def _set_voter(self, state, index, voter):
        return State(replace_item(state.voters, index, voter), *state[1:])

    def _list_successors(self, state):
        scope = self.scope
        voting = [
            p
            for p in (0, 1)
            if isinstance(self.objects[state.current_requests[p]], events.Prepare)
            or any(voter.votes[p] for voter in state.voters)
        ]
        is_exclusive = bool(voting) and not scope.is_interleaved
        requests = [state.current_requests[p] for p in voting] if is_exclusive else state.requests
        for index, voter in enumerate(state.voters):
            may_learn = scope.is_interleaved or (scope.learns_early and index == 0 and not voting)
            for name, stepped in self._list_voter_steps(state, voter, requests, may_learn):
                if stepped != voter:
                    label = sys.intern(f"voter {index}: {name}")
                    yield label, self._set_voter(state, index, stepped)
            has_backup = scope.has_backups and index in scope.roster
            is_restartable = (index == 0 or scope.restarts_all or has_backup) and not is_exclusive
            if is_restartable and state.restart_count < scope.restart_count:
                yield from self._list_restarts(state, index)
        if scope.has_seals and not is_exclusive:
            yield from self._list_vouchers(state)
        for proposer in voting if is_exclusive else (0, 1):
            if state.current_requests[proposer]:
                for subset in product(*({0, voter.votes[proposer]} for voter in state.voters)):
                    yield from self._list_phase_ends(state, proposer, subset)
            elif state.prepare_count < scope.prepare_count and (
                not scope.turns or scope.turns[state.prepare_count] == proposer
            ):
                yield from self._list_prepares(state, proposer)

    def _list_voter_steps(self, state, voter, requests, may_learn):
        current = state.current_requests
        if voter.has_write:
            yield "Persisted", self._step_voter(voter, 0, current)
        for event_id in state.decided:
            informed = self._step_voter(voter, event_id, current)
            if may_learn:
                yield "Learn", informed
            for request in requests:
                if self.objects[request].head_number == self.objects[event_id].number:
                    name = type(self.objects[request]).__name__
                    yield name, self._step_voter(informed, request, current)

    def _list_restarts(self, state, index):
        voter = state.voters[index]
        replica, disk = self.objects[voter.replica], self.objects[voter.disk]
        stops = [("crashes", state)] if state.restart_count or not self.scope.has_seals else []
        if self.scope.has_seals and replica.status <= VoterStatus.VOUCHED:
            is_vouched = replica.status is VoterStatus.VOUCHED
            hashes = tuple(sorted(state.proposed_hashes))
            contents = hashes, replica.get_version_bound(), (replica.boot.nonce,)
            contents = extend_seal(replica, *disk.seal[1]) if is_vouched else contents
            holder = copy.deepcopy(self.objects[state.holder])
            holder.register_seal(state.restart_count)
            sealed = self._intern(disk._replace(seal=(state.restart_count, contents)))
            stopped = self._set_voter(state, index, voter._replace(disk=sealed))
            old_disks = state.old_disks | {sealed}
            stops.append(
                ("seals", stopped._replace(holder=self._intern(holder), old_disks=old_disks))
            )
        elif self.scope.loses_vouchers and disk.seal and not voter.has_voucher:
            sealed = self._intern(disk._replace(seal=(*disk.seal, state.restart_count)))
            stopped = self._set_voter(state, index, voter._replace(disk=sealed))
            stops.append(("stops", stopped._replace(old_disks=state.old_disks | {sealed})))
        # The boots that no record names stay equal, which keeps the voters interchangeable.
        boot = replica.boot._replace(nonce=replica.boot.nonce + replica.boot.needs_name)
        for verb, stopped in stops:
            current = stopped.voters[index].disk
            for disk_id in self._list_old_disks(stopped, index) | {current}:
                durable = self.objects[disk_id].state
                booted = self._intern(
                    ReplicaCore(replica.index, durable, replica.incarnation, boot)
                )
                restarted = stopped._replace(restart_count=state.restart_count + 1)
                label = (
                    f"voter {index} {verb}, boots {'its' if disk_id == current else 'an old'} disk"
                )
                started = Voter(booted, disk_id, voter.votes, served_version=voter.served_version)
                yield label, self._set_voter(restarted, index, started)

    def _list_old_disks(self, state, index):
        if not self.scope.has_backups:
            return state.old_disks if index == 0 and self.scope.has_old_disks else frozenset()
        disks = (self.objects[disk_id] for disk_id in (*state.old_disks, state.voters[index].disk))
        return {self._intern(Disk(structs.replace(disk.state, is_empty=True))) for disk in disks}

    def _list_vouchers(self, state):
        voter = state.voters[0]
        if (seal := self.objects[voter.disk].seal) is None:
            return
        holder = copy.deepcopy(self.objects[state.holder])
        if holder.verify_seal(seal[0], state.restart_count, seal[2:]):
            event_id = self._intern(("apply_voucher", *seal[1]))
            voter = self._step_voter(voter, event_id, state.current_requests)
            state = state._replace(holder=self._intern(holder))
            if self.scope.loses_vouchers:
                yield "voter 0 loses its voucher", state
                voter = voter._replace(has_voucher=True)
            yield "voter 0: Vouched", self._set_voter(state, 0, voter)

    def _list_prepares(self, state, proposer):
        highest = max(self.objects[voter.replica].promised for voter in state.voters)
        for event_id, promised in product(state.decided, {NO_BALLOT, highest}):
            head = self.objects[event_id]
            if head.record.ancestor_count < self.scope.epoch_count:
                nonce = (2 * (10 * proposer + state.prepare_count + 1) + proposer) * NONCE_STRIDE
                installed = FrozenBitMap(self.scope.installed if proposer == 0 else ())
                resumption = self._build_resumption(0 if state.is_statement_stored else proposer)
                event = events.StartPrepare(head, promised, nonce, installed, None, resumption)
                machine, ready = self._step_object(state.proposers[proposer], self._intern(event))
                started = self._set_proposer(state, proposer, machine, self._intern(ready.request))
                label = f"proposer {proposer} prepares {ready.request.ballot} after {head.number}"
                yield label, started._replace(prepare_count=state.prepare_count + 1)

    def _build_resumption(self, proposer):
        """Another list of devices is a later statement."""
        first, own = self.scope.destroyed[0], self.scope.destroyed[proposer]
        return own and events.Resumption(FIRST_EPOCH * (1 + (own != first)), FrozenBitMap(own))

    def _set_proposer(self, state, proposer, machine, request):
        if not request and state.prepare_count == self.scope.prepare_count:
            # This proposer takes no further step, so its state does not matter.
            machine = 0
        voters = tuple(
            voter._replace(
                votes=replace_item(voter.votes, proposer, 0),
            )
            for voter in state.voters
        )
        current_requests = replace_item(state.current_requests, proposer, request)
        old_requests = state.requests if self.scope.is_interleaved else frozenset()
        return state._replace(
            voters=voters,
            proposers=replace_item(state.proposers, proposer, machine),
            current_requests=current_requests,
            requests=old_requests.union(filter(None, current_requests)),
        )

    def _end_phase(self, proposer, machine_id, request, subset, boot):
        """Return the proposer, its next request and its Ready after the votes in `subset`."""
        parts = [
            structs.replace(vote, voters=decode_vote_set(vote.voters).shift(shift).serialize())
            for shift, vote in zip(
                self._vote_shifts, map(self.objects.__getitem__, subset), strict=True
            )
            if vote is not None
        ]
        machine, votes = copy.copy(self.objects[machine_id]), promises.merge_votes(parts)
        ready = machine.step(events.VotesReceived(self.objects[request], votes))
        if ready.decided:
            is_majority = ready.tally.has_confirmed_majority()
            is_vouched = is_majority and 2 * len(ready.tally.confirmed) <= ready.tally.roster_size
            outcome = "vouched" if is_vouched else "majority" if is_majority else "supermajority"
            self.outcome_counts[outcome if ready.tally.has_usual_quorum() else "survivors"] += 1
            if self._has_second_process and subset[-1] and 0 in ready.tally.confirmed:
                self.outcome_counts["confirmed_successor"] += 1
        elif ready.proposed:
            self.outcome_counts["recovery"] += 1
        elif machine.phase is Phase.PREPARED:
            outcome = "abandoned" if ready.tally.has_usual_quorum() else "skipped"
            if ready.starts_generation and not self.scope.destroyed[proposer]:
                outcome = "replaced"
            self.outcome_counts[outcome if votes.accepted else "new_record"] += 1
            first, second = machine.head.record.clusters
            clusters = first if proposer else add_version(first, ready.next_number), second
            roster = BitMap(self._next_rosters[proposer])
            if any(self.scope.destroyed):
                clusters = self._plan_named_clusters(machine, ready, self.objects[request].ballot)
                roster = machine.head.roster - BitMap(self.scope.destroyed[proposer] or ())
            signed = {REPLACED_INDEX: 1} if self.scope.has_replacement and not proposer else {}
            claim = BootClaim(boot.node_number, 0, boot.nonce, machine.head.number, 0)
            event = events.ProposeRecord(
                roster, clusters=clusters, incarnations=signed, claims=(claim,) * boot.needs_name
            )
            proposal = machine.step(event)
            ready = structs.replace(proposal, tally=ready.tally)
        return self._intern(machine), self._intern(ready.request), ready

    def _plan_named_clusters(self, machine, ready, ballot):
        """Return clusters whose new names or models differ from those of every other ballot."""
        entries = machine.head.record.clusters
        if ready.starts_generation:
            names = (f"{ballot}-{entry.head.cluster_id}" for entry in entries)
            return tuple(ClusterEntry(Version(name), 3, answered_count=3) for name in names)
        return tuple(add_version(e, ready.next_number, repr(ballot).encode()) for e in entries)

    def _is_confirmed_voter_displaced(self, state, subset, ready):
        """A bare majority with that voter could then neither decide nor abandon the record."""
        if not self.scope.recorded_boot or 0 not in ready.tally.confirmed:
            return False
        replicas = (self.objects[state.voters[index].replica] for index in (0, -1) if subset[index])
        return any(
            replica.status is VoterStatus.CONFIRMED
            and not replica.is_displaced()
            and replica.head.hash == ready.proposed.record.parent_hash
            and replica.get_accept_status(ready.proposed) is not VoterStatus.CONFIRMED
            for replica in replicas
        )

    def _list_phase_ends(self, state, proposer, subset):
        boot = self.objects[state.voters[0 if proposer else -1].replica].boot
        machine, request, ready = self._end_phase(
            proposer, state.proposers[proposer], state.current_requests[proposer], subset, boot
        )
        if any(subset) and not ready.tally.has_quorum():
            return
        label = f"proposer {proposer} ends its phase with {len(ready.tally.present)} votes"
        successor = self._set_proposer(state, proposer, machine, request)

        def deliver_event(source, index, event):
            event_id = self._intern(event)
            voter = self._step_voter(source.voters[index], event_id, source.current_requests)
            return self._set_voter(source, index, voter)

        if ready.is_record_new:
            if self._is_confirmed_voter_displaced(state, subset, ready):
                raise ViolationError(f"{label}, and displaces a confirmed voter")
            epoch_hash = ready.proposed.hash
            successor = successor._replace(proposed_hashes=state.proposed_hashes | {epoch_hash})
            if self.scope.stores_statement and ready.proposed.starts_generation:
                successor = successor._replace(is_statement_stored=True)
            # Any boot that precedes the record may hold a marker, whether or not it voted.
            marker = "add_marker", ready.proposed.record.nonce - 1
            for index in range(len(state.voters)):
                successor = deliver_event(successor, index, marker)
        if epoch := ready.decided:
            others = map(self.objects.__getitem__, state.decided)
            if conflict := find_conflict(epoch, others, self.scope):
                raise ViolationError(f"{label}, and {conflict}")
            decided = state.decided | {self._intern(epoch)}
            successor = successor._replace(decided=decided)
        if ready.abandoned and not self.scope.loses_abandonment:
            for index in range(len(state.voters)):
                successor = deliver_event(successor, index, ("abandon_record", ready.abandoned))
        yield label, successor


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scopes", nargs="*", metavar="SCOPE", help=f"any of {', '.join(SCOPES)}")
    gc.disable()
    has_violation = False
    for name in parser.parse_args().scopes or SCOPES:
        start_time, search = time.process_time(), Search(SCOPES[name])
        state_count, steps = search.find_violation()
        seconds = time.process_time() - start_time
        verdict = "\n  ".join(["VIOLATION", *steps]) if steps else "no violation"
        outcomes = ", ".join(sorted(search.outcome_counts))
        print(
            f"{name}: {state_count:,} states in {seconds:.0f} s ({outcomes}): {verdict}", flush=True
        )
        has_violation |= bool(steps)
    sys.exit(has_violation)


if __name__ == "__main__":
    main()
