import pytest
from pyroaring import BitMap

from meshfl.archive.replica_plan import MAX_ABSENCE_COUNT, ChainInputs, plan_chains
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
    ("has_all_voters", "expected"), [(False, ([2, 4], [])), (True, ([4], [2]))]
)
def test_a_round_is_lost_only_if_all_voters_were_asked_for_it(has_all_voters, expected):
    missing_rounds, lost_rounds = encode_rounds(BitMap([2, 3])), encode_rounds(BitMap([1]))
    chain = Chain("c1", missing_rounds=missing_rounds, lost_rounds=lost_rounds)
    planned = plan_chain(chain, held_rounds=[1, 3], has_all_voters=has_all_voters)
    gaps = planned.missing_rounds, planned.lost_rounds
    assert tuple(list(decode_rounds(rounds)) for rounds in gaps) == expected
