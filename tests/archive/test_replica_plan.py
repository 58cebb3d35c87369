import pytest
from pyroaring import BitMap

from meshfl.archive.replica_plan import MAX_ABSENCE_COUNT, ChainInputs, plan_chains
from meshfl.archive.round_search import MissingRoundSearch
from meshfl.archive.wire.reports import ArchiveReport, ReplicaReport
from meshfl.archive.wire.round_coverage import decode_rounds, encode_coverage, encode_rounds
from meshfl.protocol.locations import build_location
from meshfl.protocol.records import Chain, ChainReplica, ClusterEntry, Version, build_epoch

CLUSTERS = (ClusterEntry(Version("c1", 5, 4), 3),)


def plan_chain(chain, reporting=(), held_rounds=(), **inputs):
    """Each node has the device index of its location."""
    head = build_epoch(9, range(9), clusters=CLUSTERS, chains=(chain,))
    replicas = tuple(ReplicaReport(location, location, {"c1": 4}) for location in reporting)
    report = ArchiveReport(encode_coverage({"c1": BitMap(held_rounds)}), replicas)
    [planned] = plan_chains(head, CLUSTERS, (), {}, ChainInputs(report, **inputs))
    return planned


@pytest.mark.parametrize(
    ("reporting", "absence_count", "revoked", "expected"),
    [
        ((1, 2, 3), 0, (), [1, 2, 3]),
        ((1, 2), 0, (), [1, 2, 3]),
        ((1, 2), MAX_ABSENCE_COUNT - 1, (), [1, 2, 7]),
        ((1, 2), 0, (3,), [1, 2, 7]),
        ((1,), 0, (), [1, 2, 3, 7]),
        ((), 0, (), [1, 2, 3, 7, 8]),
    ],
)
def test_an_absent_replica_is_replaced_late_but_two_are_always_present(
    reporting, absence_count, revoked, expected
):
    chain = Chain("c1", replicas=tuple(ChainReplica(n, n, absence_count) for n in (1, 2, 3)))
    planned = plan_chain(chain, reporting, locations=(7, 8), revoked=BitMap(revoked))
    assert [replica.location for replica in planned.replicas] == expected


def test_a_replica_leaves_for_a_new_failure_domain_once_its_replacement_has_reported():
    locations = tuple(build_location(0, node) for node in range(3))
    chain = Chain("c1", replicas=tuple(ChainReplica(n, n) for n in locations))
    chain = plan_chain(chain, locations, locations=(7,))
    assert {replica.location for replica in chain.replicas} == {*locations, 7}
    chain = plan_chain(chain, (*locations, 7), locations=(7,))
    assert {replica.location for replica in chain.replicas} == {*locations[:2], 7}


@pytest.mark.parametrize(
    ("has_field_links", "absence_count", "expected"),
    [(False, 15, [1, 2, 7]), (True, 15, [1, 2, 3]), (True, 98, [1, 2, 3]), (True, 99, [1, 2, 7])],
)
def test_a_field_replica_may_be_absent_for_as_long_as_its_replacement_would_pull(
    has_field_links, absence_count, expected
):
    chain = Chain("c1", replicas=tuple(ChainReplica(n, n, absence_count) for n in (1, 2, 3)))
    clusters = (ClusterEntry(Version("c1", 5, 1200), 3),)
    head = build_epoch(9, range(9), clusters=clusters, chains=(chain,))
    report = ArchiveReport(None, tuple(ReplicaReport(n, n, {"c1": 1200}) for n in (1, 2)))
    inputs = ChainInputs(report, (7, 8), has_field_links=has_field_links)
    [planned] = plan_chains(head, clusters, (), {}, inputs)
    assert [replica.location for replica in planned.replicas] == expected


def search_waves(chain, waves, held_rounds=()):
    """Return the progress after collect waves with the given voters."""
    head = build_epoch(9, range(9), clusters=CLUSTERS, chains=(chain,))
    search, coverage = MissingRoundSearch(), encode_coverage({"c1": BitMap(held_rounds)})
    for voters in waves:
        locations = (replica.location for replica in chain.replicas if replica.location in voters)
        report = ArchiveReport(coverage, tuple(ReplicaReport(n, n, {"c1": 0}) for n in locations))
        progress = search.add_wave(head, report, BitMap(voters), BitMap())
    return progress


@pytest.mark.parametrize("replica_index", [1, None])
@pytest.mark.parametrize(
    ("absent_voters", "is_lost"),
    [((7, 7), False), ((7, 8), True), ((7, 1), False), ((7, 1, 1), False), ((7, 1, 8), True)],
)
def test_waves_add_up_unless_an_absent_replica_may_have_pulled_the_round(
    replica_index, absent_voters, is_lost
):
    replicas, missing_rounds = (ChainReplica(1, replica_index),), encode_rounds(BitMap([2]))
    chain = Chain("c1", replicas=replicas, missing_rounds=missing_rounds)
    search = search_waves(chain, [set(range(9)) - {absent} for absent in absent_voters])
    assert search.rounds == ({"c1": BitMap([2])} if is_lost else {})


@pytest.mark.parametrize(
    ("has_all_voters", "expected"), [(False, ([2, 4], [])), (True, ([4], [2]))]
)
def test_a_round_is_lost_only_if_all_voters_were_asked_for_it(has_all_voters, expected):
    missing_rounds, lost_rounds = encode_rounds(BitMap([2, 3])), encode_rounds(BitMap([1]))
    chain = Chain("c1", missing_rounds=missing_rounds, lost_rounds=lost_rounds)
    search = search_waves(chain, [range(8 + has_all_voters)], held_rounds=[1, 3])
    planned = plan_chain(chain, held_rounds=[1, 3], search=search)
    gaps = planned.missing_rounds, planned.lost_rounds
    assert tuple(list(decode_rounds(rounds)) for rounds in gaps) == expected


@pytest.mark.parametrize(("level", "expected"), [(1, []), (2, [2])])
def test_a_new_proposer_continues_the_search_only_for_the_rounds_that_it_covered(level, expected):
    def plan_next_chain(chain, absent_voter, held_rounds):
        head = build_epoch(9, range(9), clusters=CLUSTERS, chains=(chain,), level=level)
        report = ArchiveReport(encode_coverage({"c1": BitMap(held_rounds)}))
        present = BitMap(range(9)) - BitMap([absent_voter])
        search = MissingRoundSearch().add_wave(head, report, present, BitMap())
        return plan_chains(head, CLUSTERS, (), {}, ChainInputs(report, search=search))[0]

    chain = Chain("c1", missing_rounds=encode_rounds(BitMap([2])))
    for held_rounds, lost_rounds in (([1, 3, 4], expected), ([1, 4], [])):
        planned = plan_next_chain(plan_next_chain(chain, 7, held_rounds), 8, held_rounds)
        assert list(decode_rounds(planned.lost_rounds)) == lost_rounds
