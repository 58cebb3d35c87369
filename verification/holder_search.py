"""Visit every state of one node's real archive, against every log within a small scope.

Each invariant concerns one disk, so one node stands for all holders. The other nodes are the
environment: they commit any record, and supply any committed version. No replica reports, so the
records list all earlier rounds as missing, and a round's successor may decide its candidates.

The node may store either of two models as a candidate on its head, accept a record, write, fail a
write, crash, commit any later epoch of the log (skipping those between), and pull any committed
version. An epoch may commit either model, commit none, or end the cluster. It may name the node
only if the node has reported that candidate as durable. A recovery may end the log without its last
epoch.

A violation is a named holder whose disk has the version neither as saved nor as a candidate, a
saved version that the log does not have, a candidate that survives the commit of its epoch or a
successor of its accepted record, or an acknowledgment of a version that the disk lacks.

python verification/holder_search.py [--epochs N]
"""

import argparse
from collections import Counter, deque
from functools import cache
from typing import NamedTuple

from meshfl.archive import layout
from meshfl.archive.node_archive import NodeArchive
from meshfl.archive.replica_plan import ChainInputs, plan_chains
from meshfl.archive.save_ledger import ACKNOWLEDGMENT_LEVEL
from meshfl.archive.wire.messages import ArchivedVersion
from meshfl.archive.wire.reports import VersionHolder
from meshfl.archive.wire.round_coverage import list_final_rounds
from meshfl.protocol.durable import DurableState
from meshfl.protocol.records import ClusterEntry, Version, build_epoch, open_model
from meshfl.simulator.store import MemoryStore

CLUSTER_ID, DEVICE_ID, LOCATION = "c1", "node", 0
MODELS = {model.hash: model for model in map(open_model, (b"first", b"second"))}
FIRST_EPOCH = build_epoch(1, range(4), clusters=(ClusterEntry(Version(CLUSTER_ID), 4),))
RECOVERY_GAP = 100


class State(NamedTuple):
    log: tuple = (FIRST_EPOCH,)
    # The index in `log` of the node's durable head.
    head_index: int = 0
    rows: frozenset = frozenset()
    # The candidates for the next epoch that the node has reported as durable.
    reported: frozenset = frozenset()
    # The node has acknowledged a version that its disk lacks.
    has_false_ack: bool = False


@cache
def build_next_version(parent, version=None, is_named=False, has_ended=False, gap=1):
    """`version` is the new head, if any."""
    clusters = (ClusterEntry(version, 4),) if version else parent.record.clusters
    clusters = () if has_ended else clusters
    holder_ids = (DEVICE_ID if is_named else "x", "y", "z")
    holders = [VersionHolder(name, 1 + index, True) for index, name in enumerate(holder_ids)]
    final_rounds = list_final_rounds(None, parent, clusters)
    holders = {CLUSTER_ID: holders} if version else {}
    return build_epoch(
        parent.number + gap,
        range(4),
        clusters=clusters,
        parent=parent if gap == 1 else None,
        # Two proposals differ in their nonce.
        nonce=int.from_bytes(version.model_hash[:4]) + is_named if version else int(has_ended),
        final_rounds=final_rounds,
        level=ACKNOWLEDGMENT_LEVEL,
        chains=plan_chains(parent, clusters, final_rounds, holders, ChainInputs()),
    )


def list_next_versions(epoch):
    heads = (entry.head for entry in epoch.record.clusters)
    return [head.build_next_version(epoch.number + 1, key) for head in heads for key in MODELS]


def list_committed_versions(log):
    """Return the holders by version."""
    heads = ((entry.head, epoch) for epoch in log for entry in epoch.record.clusters)
    return {head: epoch.chains[CLUSTER_ID].holders for head, epoch in heads if head.round}


def run_inputs(rows, inputs):
    """Boot the archive, and apply `inputs`. Return its store and the archive."""
    store = MemoryStore(dict(rows))
    archive = NodeArchive(store, LOCATION, DEVICE_ID)
    for kind, *arguments in inputs:
        if kind == "validate":
            base, version = arguments
            archive.add_candidate(base, version, MODELS[version.model_hash], DEVICE_ID)
        elif kind == "commit":
            archive.add_commit(DurableState(*arguments), keeps_all=False)
        elif kind == "accept":
            base, proposal = arguments
            archive.add_commit(DurableState(base, accepted=proposal), keeps_all=False)
        else:
            version, holders, epoch = arguments
            model = MODELS[version.model_hash].data
            archive.add_versions([ArchivedVersion(version, holders, None, model)])
            archive.decide_candidates(epoch)
        # A write that fails.
        archive.take_rows()
    return store, archive


class Search:
    def __init__(self, epoch_count=3, input_count=1):
        """The node takes at most `input_count` inputs between two writes."""
        self.epoch_count, self.input_count = epoch_count, input_count
        self.outcome_counts = Counter()

    def find_violation(self):
        """Return the number of states, and the first violation or None."""
        queue, visited = deque([State()]), {State()}
        while queue:
            state = queue.popleft()
            if violation := self.check_state(state):
                return len(visited), violation
            for successor in (*self.list_log_steps(state), *self.list_node_steps(state)):
                if successor not in visited:
                    visited.add(successor)
                    queue.append(successor)
        return len(visited), None

    def list_log_steps(self, state):
        parent = state.log[-1]
        if len(state.log) > self.epoch_count or parent.number > RECOVERY_GAP:
            return []
        epochs = [build_next_version(parent), build_next_version(parent, has_ended=True)]
        epochs.append(build_next_version(state.log[-2:][0], has_ended=True, gap=RECOVERY_GAP))
        for version in list_next_versions(parent):
            epochs.append(build_next_version(parent, version))
            if version in state.reported:
                epochs.append(build_next_version(parent, version, is_named=True))
        return [State((*state.log, epoch), state.head_index, state.rows) for epoch in epochs]

    def list_node_steps(self, state, inputs=(), head_index=None):
        """Yield the results of a crash and of a write, after each sequence of inputs."""
        head_index = state.head_index if head_index is None else head_index
        head, (store, archive) = state.log[head_index], run_inputs(state.rows, inputs)
        durable = filter(archive.is_candidate_durable, list_next_versions(state.log[-1]))
        saved_rounds = {stored.version.round for stored in layout.list_versions(store)}
        has_false_ack = any(ack.round not in saved_rounds for ack in archive.list_acks(head))
        yield state._replace(reported=state.reported.union(durable), has_false_ack=has_false_ack)
        store.write_batch(archive.take_rows())
        yield state._replace(head_index=head_index, rows=frozenset(store.take_snapshot().items()))
        if len(inputs) == self.input_count:
            return
        steps = [(("validate", head, v), head_index) for v in list_next_versions(head)]
        for version in filter(archive.is_candidate_durable, list_next_versions(head)):
            steps.append((("accept", head, build_next_version(head, version, True)), head_index))
        steps += [(("commit", state.log[i]), i) for i in range(head_index, len(state.log))]
        for version, holders in list_committed_versions(state.log).items():
            steps.append((("pull", version, holders, head), head_index))
        for item, index in steps:
            yield from self.list_node_steps(state, (*inputs, item), index)

    def check_state(self, state):
        store, committed = MemoryStore(dict(state.rows)), list_committed_versions(state.log)
        saved = {stored.version for stored in layout.list_versions(store)}
        candidates = {c.version: c.model for c in layout.list_candidates(store)}
        if state.has_false_ack:
            return "false acknowledgment"
        if saved - committed.keys():
            return "uncommitted version"
        for version in (v for v, holders in committed.items() if DEVICE_ID in holders):
            model = candidates.get(version) or layout.read_model(store, version.model_hash)
            if version not in {*saved, *candidates} or model != MODELS[version.model_hash].data:
                return "lost version"
            self.outcome_counts["saved" if version in saved else "undecided"] += 1
        is_leaked = any(v.version == state.log[state.head_index].number for v in candidates)
        head = state.log[state.head_index]
        ancestors = state.log[: state.head_index] if head.number < RECOVERY_GAP else ()
        branches = {(epoch.number, epoch.branch_id) for epoch in ancestors}
        is_leaked |= any(
            (candidate.version.version, record.branch_id) in branches
            for candidate in layout.list_candidates(store)
            for record in candidate.records
        )
        return "leaked candidate" if is_leaked else None


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--epochs", type=int, default=3)
    parser.add_argument("--inputs", type=int, default=1, help="between two writes")
    arguments = parser.parse_args()
    search = Search(arguments.epochs, arguments.inputs)
    state_count, violation = search.find_violation()
    print(f"{state_count:,} states, {violation or 'no violation'}, {dict(search.outcome_counts)}")
    raise SystemExit(violation is not None)


if __name__ == "__main__":
    main()
