from dataclasses import replace
from pathlib import Path
from unittest.mock import patch

import pytest
from msgspec import structs
from pyroaring import FrozenBitMap

from meshfl.consensus.events import Resumption
from meshfl.membership.generation_plan import plan_generation
from meshfl.protocol.member_table import UNCOUNTED
from meshfl.protocol.records import Version
from meshfl.simulator.campaign import draw_case, run_case, run_seed
from meshfl.simulator.contributions import ContributorAggregation
from meshfl.simulator.directives import has_directives
from meshfl.simulator.storms import select_storm_losses

SEED_COUNT = 200
# It draws the storm phase.
STORM_SEED = 0
FAILED_SEEDS = [
    int(seed)
    for line in Path(__file__).with_name("failed_seeds.txt").read_text().splitlines()
    for seed in line.partition("#")[0].split()
]
# These failed with other options; see journal/fault-campaign.md and journal/member-counts.md.
FAILED_RADIO_SEEDS = [71, 92, 302, 471, 585]
UNLABELED_SEEDS = [
    65,
    98,
    105,
    175,
    214,
    259,
    317,
    420,
    469,
    485,
    502,
    511,
    543,
    591,
    610,
    761,
    875,
    984,
]


@pytest.mark.parametrize("seed", sorted({*range(SEED_COUNT), *FAILED_SEEDS}))
def test_promises_hold_and_the_fleet_recovers(seed):
    result = run_seed(seed)
    assert result.failures == []
    assert result.saved_version_count > 0


def draw_basic_case(seed):
    """Return the case without a crash loop or a backup restore."""
    with (
        patch("meshfl.simulator.campaign.CRASH_LOOP_SHARE", 0),
        patch("meshfl.faults.random_schedule.BACKUP_SHARE", 0),
    ):
        return draw_case(seed)


def has_additions(seed):
    return has_directives(seed) or draw_basic_case(seed) != draw_case(seed)


@pytest.mark.parametrize("seed", list(filter(has_additions, FAILED_SEEDS)))
def test_a_failed_seed_also_passes_without_the_additions_that_could_mask_its_cause(seed):
    simulation = draw_basic_case(seed).build_simulation()
    assert run_case(simulation, allows_directives=False).failures == []


@pytest.mark.parametrize("seed", [*range(10), *FAILED_RADIO_SEEDS])
def test_promises_hold_and_the_fleet_recovers_on_radio(seed):
    result = run_seed(seed, on_radio=True)
    assert result.failures == []
    assert result.saved_version_count > 0


@pytest.mark.parametrize("seed", UNLABELED_SEEDS)
def test_a_seed_that_failed_with_an_incomplete_member_table_passes(seed):
    assert run_seed(seed).failures == []


@pytest.mark.parametrize("seed", [5005, 5060, 5237])
def test_a_seed_whose_storm_failed_with_late_signatures_passes(seed):
    assert run_seed(seed, late_signature_share=0.2).failures == []


def test_a_seed_that_failed_with_cluster_trees_passes():
    assert run_seed(1180, aggregation_mode="cluster-parents").failures == []


@pytest.mark.parametrize(
    "seed",
    [
        seed
        for seed in (*range(60), 88)
        if draw_case(seed, beyond_model=True).has_reachable_evidence()
    ],
)
def test_one_reachable_intact_disk_prevents_a_fork_beyond_the_fault_model(seed):
    assert run_seed(seed, beyond_model=True).failures == []


def test_an_update_that_counts_twice_is_found(monkeypatch):
    def repeat_first_update(aggregation, updates):
        return b"".join(updates) + updates[0][:4]

    monkeypatch.setattr(ContributorAggregation, "merge_updates", repeat_first_update)
    assert [rule for rule, _ in run_seed(1).failures] == ["wrong_weight"]


def test_a_second_storm_counts_no_revoked_device_as_a_relay(monkeypatch):
    revoked_counts = []

    def record_revoked_count(simulation, random):
        indexes = [index for host in simulation.get_hosts().values() for index in host.specs]
        revoked_counts.append(sum(index in simulation.revoked_devices for index in indexes))
        return select_storm_losses(simulation, random)

    monkeypatch.setattr("meshfl.simulator.storms.select_storm_losses", record_revoked_count)
    run_case(draw_case(442).build_simulation())
    assert revoked_counts == [0, 0]


def test_a_generation_without_a_statement_is_found(monkeypatch):
    monkeypatch.setattr("meshfl.device.resumption.find_first_epoch", lambda _: 10**6)
    assert "without a signed statement" in dict(run_seed(1).failures)["no_statement"]


def test_a_survivor_set_that_omits_an_unrevoked_device_is_found(monkeypatch):
    def build_resumption(first_epoch, revoked):
        return Resumption(first_epoch, FrozenBitMap([*revoked, *range(0, 1000, 10)]))

    monkeypatch.setattr("meshfl.device.resumption.Resumption", build_resumption)
    assert "not revoked" in dict(run_seed(STORM_SEED).failures)["no_statement"]


@pytest.mark.parametrize(
    ("forget_state", "expected_rule"),
    [
        (lambda e: structs.replace(e, member_count=0), "forgotten_members"),
        (lambda e: structs.replace(e, head=Version(e.head.cluster_id)), "forgotten_model"),
    ],
    ids=["members", "models"],
)
def test_a_generation_that_forgets_is_found(forget_state, expected_rule, monkeypatch):
    def plan_faulty_generation(*arguments):
        record = plan_generation(*arguments)
        clusters = tuple(map(forget_state, record.clusters))
        is_empty = not any(entry.member_count for entry in clusters)
        table = bytes([UNCOUNTED]) * len(record.member_table) if is_empty else record.member_table
        return structs.replace(record, clusters=clusters, member_table=table)

    monkeypatch.setattr("meshfl.device.proposer.plan_generation", plan_faulty_generation)
    assert expected_rule in dict(run_seed(STORM_SEED).failures)


def run_sampled_case(seed):
    case = draw_case(seed, min_device_count=120)
    fleet = replace(case.fleet, group_count=1, training_sample_size=40)
    return run_case(replace(case, fleet=fleet).build_simulation())


def test_sampled_clusters_pass_under_faults():
    assert run_sampled_case(1).failures == []


def test_an_update_from_outside_the_sample_is_found(monkeypatch):
    monkeypatch.setattr("meshfl.device.tasks.collect.is_sampled", lambda *_: True)
    assert "not sampled" in dict(run_sampled_case(1).failures)["wrong_weight"]


def test_a_minority_of_the_sample_is_found(monkeypatch):
    def keep_three_updates(_, updates):
        return b"".join(updates)[:12]

    monkeypatch.setattr(ContributorAggregation, "merge_updates", keep_three_updates)
    assert "training stride of 3" in dict(run_sampled_case(1).failures)["wrong_weight"]


def test_unsampled_members_that_did_not_vote_complete_no_majority(monkeypatch):
    monkeypatch.setattr("meshfl.simulator.contributions.decode_indexes", lambda _: FrozenBitMap())
    assert "training stride of 3" in dict(run_sampled_case(1).failures)["wrong_weight"]


def test_unmarked_backups_of_an_earlier_roster_are_found(monkeypatch):
    monkeypatch.setattr("meshfl.simulator.disk.mark_backup", lambda store: None)
    assert "version_fork" in dict(run_seed(8).failures)


def test_a_device_enrolled_during_a_flapping_cut_serves_within_three_rounds():
    assert run_seed(816370).failures == []
