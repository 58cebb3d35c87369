"""Random walks over the real planner and readiness rules, without a network.

Any majority answers a collect wave, any subset of it commits the record, and pulls are arbitrarily
slow. An operator replaces a disk whenever all nodes are ready, also those that are cut off.
"""

from random import Random
from types import SimpleNamespace

import pytest
from pyroaring import BitMap

from meshfl.archive import readiness
from meshfl.archive.replica_plan import ChainInputs, plan_chains
from meshfl.archive.reports import build_report, merge_reports
from meshfl.archive.round_search import MissingRoundSearch
from meshfl.archive.wire.reports import VersionHolder
from meshfl.archive.wire.round_coverage import list_final_rounds
from meshfl.protocol.locations import build_location
from meshfl.protocol.records import (
    NO_EPOCH,
    Chain,
    ChainReplica,
    ClusterEntry,
    Version,
    build_epoch,
)


class Node:
    def __init__(self, index, domain):
        self.index, self.location = index, build_location(domain, index)
        self.replace_disk()

    def replace_disk(self):
        self.archive = SimpleNamespace(rounds={"c1": BitMap()}, final_rounds={}, awaited_number=0)
        self.archive.list_acks = lambda _: ()
        self.head, self.is_confirmed = NO_EPOCH, False

    def commit_epoch(self, epoch, is_fresh=False):
        self.head, self.is_confirmed = epoch, self.is_confirmed or is_fresh
        self.archive.awaited_number = readiness.compute_awaited_number(
            self.archive, epoch, self.location, BitMap(), is_fresh=self.is_confirmed
        )

    def list_lacking_rounds(self):
        return readiness.list_lacking_rounds(self.archive, self.head, self.location).get("c1", ())

    def is_ready(self):
        is_waiting = not self.is_confirmed or self.archive.awaited_number is not None
        return not (is_waiting or self.list_lacking_rounds())


def run_epoch(random, search, present, head):
    for node in present:
        node.commit_epoch(head)
    reports = [build_report(node.archive, head, node.location, node.index) for node in present]
    locations = tuple(node.location for node in present[:4])
    report, voters = merge_reports([*filter(None, reports)]), BitMap(n.index for n in present)
    inputs = ChainInputs(report, locations, search.add_wave(head, report, voters, BitMap()))
    clusters, holders = head.record.clusters if random.random() < 0.97 else (), {}
    if clusters and random.random() < 0.5:
        version = clusters[0].head.build_next_version(head.number + 1, b"model")
        clusters, holder_nodes = (ClusterEntry(version, 3),), random.sample(present, 3)
        holders["c1"] = [
            VersionHolder(str(node.index), node.location, True) for node in holder_nodes
        ]
        for node in holder_nodes:
            node.archive.rounds["c1"].add(version.round)
    final_rounds = list_final_rounds(inputs.report.coverage, head, clusters)
    chains = plan_chains(head, clusters, final_rounds, holders, inputs)
    parts = head.number + 1, head.roster, b"", clusters
    epoch = build_epoch(*parts, final_rounds=final_rounds, chains=chains, level=2)
    # A new replica that misses the record is the worst case.
    skipping = [
        n for n in present if n.location not in head.replicated_ids and random.random() < 0.5
    ]
    for node in (node for node in present if node not in skipping):
        node.commit_epoch(epoch, is_fresh=True)
    return epoch


def list_rarest_holders(nodes, head):
    """Return the nodes that hold the round with the fewest copies."""
    rounds = range(1, head.last_rounds.get("c1", 0) + 1)
    holders = ([node for node in nodes if number in node.archive.rounds["c1"]] for number in rounds)
    return min(holders, key=len, default=nodes)


def run_walk(seed):
    """Return the number of replaced disks, or None if a version was lost."""
    random, replaced_count = Random(seed), 0
    nodes = [Node(index, random.randrange(4)) for index in range(random.randint(4, 7))]
    head = build_epoch(1, range(len(nodes)), clusters=(ClusterEntry(Version("c1"), 3),))
    present, search = nodes, MissingRoundSearch()
    for _ in range(30):
        if random.random() < 0.3:
            present = random.sample(nodes, random.randint(len(nodes) // 2 + 1, len(nodes)))
        head = run_epoch(random, search, present, head)
        for node in present:
            if random.random() < 0.7:
                node.archive.rounds["c1"].update(node.list_lacking_rounds())
        if all(node.is_ready() for node in nodes):
            random.choice(list_rarest_holders(nodes, head)).replace_disk()
            replaced_count += 1
        held = BitMap.union(*(node.archive.rounds["c1"] for node in nodes))
        if len(held) < head.last_rounds.get("c1", 0):
            return None
    return replaced_count


def test_no_version_is_lost_when_each_disk_is_replaced_after_all_nodes_are_ready():
    replaced_counts = list(map(run_walk, range(200)))
    assert None not in replaced_counts and sum(replaced_counts) > 2000


def test_the_walks_lose_a_version_if_an_incomplete_replica_is_ready(monkeypatch):
    monkeypatch.setattr(Node, "is_ready", lambda node: node.is_confirmed)
    assert any(run_walk(seed) is None for seed in range(200))


@pytest.mark.parametrize(
    ("replicas", "expected"),
    [
        ((ChainReplica(1, 1), ChainReplica(2, 2)), True),
        ((ChainReplica(1, 1), ChainReplica(2, 2, absence_count=1), ChainReplica(3)), False),
        ((ChainReplica(1, 1),), False),
        ((ChainReplica(0), ChainReplica(2, 2, absence_count=1)), True),
    ],
)
def test_a_boot_waits_for_two_replicas_that_have_reported_unless_it_is_alone(replicas, expected):
    node, clusters = Node(0, 0), (ClusterEntry(Version("c1", 5, 1), 3),)
    node.commit_epoch(build_epoch(5, (), b"", clusters, chains=(Chain("c1", (), replicas),)), True)
    assert node.is_ready() == expected


def test_each_revocation_restarts_the_wait_until_a_record_excludes_its_device():
    archive, clusters = Node(0, 0).archive, (ClusterEntry(Version("c1", 5, 1), 3),)
    chains = (Chain("c1", (), (ChainReplica(1, 1), ChainReplica(2, 2))),)
    steps = [
        (5, range(6), [], None),
        (5, range(6), [5], 6),
        # Device 4 is revoked after it has answered the collect wave of epoch 6.
        (6, range(5), [4, 5], 7),
        (7, range(4), [4, 5], None),
        # Another revocation with the same count of devices.
        (7, range(4), [3, 5], 8),
    ]
    for number, roster, revoked, expected in steps:
        epoch = build_epoch(number, roster, b"", clusters, chains=chains)
        archive.awaited_number = readiness.compute_awaited_number(
            archive, epoch, 0, BitMap(revoked), is_fresh=True
        )
        assert archive.awaited_number == expected
