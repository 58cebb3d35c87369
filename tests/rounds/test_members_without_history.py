"""A cluster trains although most of its members are new sensors without readings."""

from typing import get_args

import pytest

from meshfl.protocol.history import Candidate
from meshfl.protocol.records import ClusterEntry, Version
from meshfl.protocol.settings import AggregationMode
from meshfl.rounds.sums import count_eligible_members
from meshfl.rounds.wire.reports import ClusterSum
from meshfl.simulator.light_fleet import LightFleet, LightWorkload
from tests.rounds.support import run_to_round
from tests.support.simulated_fleet import (
    check_promises,
    collect_entries,
    get_newest_epoch,
    set_running,
    start_simulation,
)


def limit_history(monkeypatch, trained_indexes):
    """Give the devices outside `trained_indexes` no signature, update or score."""

    def patch_method(name):
        method = getattr(LightWorkload, name)

        def omit_results(workload, devices, *arguments):
            results = zip(devices, method(workload, devices, *arguments), strict=True)
            return [result if device in trained_indexes else None for device, result in results]

        monkeypatch.setattr(LightWorkload, name, omit_results)

    for name in ("compute_signatures", "compute_updates", "score_models"):
        patch_method(name)


@pytest.mark.parametrize("mode", get_args(AggregationMode))
@pytest.mark.parametrize(
    ("stopped_indexes", "is_training"),
    [(range(50, 60), True), ([0, 1, 2, *range(50, 60)], True), ([0, 1, 2, 3], False)],
)
def test_only_absent_members_with_history_count_toward_the_required_updates(
    monkeypatch, mode, stopped_indexes, is_training
):
    limit_history(monkeypatch, range(8))
    with start_simulation(
        LightFleet(60, 4, 1, mean_degree=20, aggregation_mode=mode)
    ) as simulation:
        run_to_round(simulation, 3)
        set_running(simulation, stopped_indexes, False)
        simulation.run_for(10)
        candidates = [entry.event for entry in collect_entries(simulation, 10, Candidate)]
        model_count = len({candidate.model_hash for candidate in candidates})
    assert model_count >= 5 if is_training else model_count == 1
    assert {candidate.eligible_count for candidate in candidates} == {8}
    check_promises(simulation)


def test_the_eligible_count_includes_every_eligible_member_that_answered():
    total = ClusterSum(0, 90, ineligible_count=80, update_count=10)
    assert count_eligible_members(ClusterEntry(Version("c1"), 100), total, 30) == 10


def test_few_members_with_history_validate_every_round_of_a_large_cluster(monkeypatch):
    limit_history(monkeypatch, range(996, 1000))
    with start_simulation(LightFleet(1000, 4, 1)) as simulation:
        run_to_round(simulation, 2)
        first = get_newest_epoch(simulation)
        assert simulation.run_until(
            lambda: get_newest_epoch(simulation).number >= first.number + 8, 100
        )
        last = get_newest_epoch(simulation)
    round_count = last.record.clusters[0].head.round - first.record.clusters[0].head.round
    assert round_count == last.number - first.number
