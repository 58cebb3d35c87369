"""The directives that `publish --keep` signs to reverse a discarded branch."""

from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from meshfl.admin import resolution
from meshfl.admin.resolution import _restore_settings, _reverse_rollbacks, list_kept_directives
from meshfl.client.schema import ClusterInfo, FleetInfo, RollbackInfo
from meshfl.node.changes import PolicyChange
from meshfl.protocol.policy import (
    DEFAULT_POLICY,
    LinkedDirective,
    ResolveConflict,
    Rollback,
    SetFrozen,
    SetSettings,
)
from meshfl.protocol.settings import FleetSettings


@pytest.mark.parametrize("name", ["gossip_steps", "horizon"])
def test_a_discarded_setting_is_reversed(name):
    settings, fleet = FleetSettings(fleet_id="fleet"), SimpleNamespace(changed_settings={name: 8})
    expected = SetSettings(((name, getattr(settings, name)),))
    assert _restore_settings([], fleet, settings) == [expected]


def restore_settings(kept_values, changed_settings, discarded_names):
    directives = [SetSettings(tuple(values.items())) for values in kept_values]
    fleet, settings = (
        SimpleNamespace(changed_settings=changed_settings),
        FleetSettings(fleet_id="f"),
    )
    return [dict(d.values) for d in _restore_settings(directives, fleet, settings, discarded_names)]


def test_a_discarded_return_to_the_former_value_is_reversed():
    kept_values = [{"gossip_steps": 5}, {"horizon": 8, "gossip_steps": 7}]
    restored = restore_settings(kept_values, {"horizon": 8, "gossip_steps": 5}, {"gossip_steps"})
    assert restored == [{"gossip_steps": 7}]


def test_discarded_holidays_are_reversed_in_a_directive_of_their_own():
    kept_values = [{"holidays": "DE"}, {"holidays": "FR", "gossip_steps": 7}]
    discarded = {"holidays": "DE", "gossip_steps": 5}
    restored = restore_settings(kept_values, discarded, discarded.keys())
    assert restored == [{"gossip_steps": 7}, {"holidays": "FR"}]


def test_no_value_of_a_refused_directive_is_restored():
    kept_values = [{"gossip_steps": 5}, {"horizon": 8, "gossip_steps": 7}]
    assert restore_settings(kept_values, {"gossip_steps": 9}, {"gossip_steps"}) == [
        {"gossip_steps": 5}
    ]


def test_a_horizon_that_both_branches_have_set_is_not_reversed():
    settings, fleet = FleetSettings(fleet_id="f"), SimpleNamespace(changed_settings={"horizon": 8})
    assert (
        _restore_settings([], fleet, settings, {"horizon"}, [SetSettings((("horizon", 8),))]) == []
    )


@pytest.mark.parametrize(
    ("kept_versions", "discarded_versions", "pending_version", "expected_versions"),
    [
        ([2], [5, 7], None, [10]),
        ([2], None, None, [10]),
        ([2, 5], [7], None, [20]),
        ([2, 5, 7], None, None, []),
        # An earlier release has left the rollbacks of another conflict in effect.
        ([], [], None, []),
        ([2, 5, 7], [9], 9, [30]),
    ],
)
def test_a_discarded_rollback_is_reversed(
    kept_versions, discarded_versions, pending_version, expected_versions
):
    cluster = SimpleNamespace(
        cluster_id="c1",
        version=30,
        rollback=pending_version and RollbackInfo(pending_version, "pending"),
        rollback_ranges=[(2, 4), (5, 10), (7, 20)],
        replaced_cluster_ids={},
    )
    kept, discarded, expected = (
        versions and [Rollback("c1", version) for version in versions]
        for versions in (kept_versions, discarded_versions, expected_versions)
    )
    fleet = SimpleNamespace(clusters=[cluster])
    assert list(_reverse_rollbacks(kept, discarded, fleet)) == expected


def create_cluster(rollback, rollback_ranges):
    return ClusterInfo(
        "c1", 5, 30, 30, "", "", "", None, None, rollback=rollback, rollback_ranges=rollback_ranges
    )


@pytest.mark.parametrize(
    ("state", "is_applied", "expected"),
    [("committed", True, [Rollback("c1", 10)]), ("failed", True, []), ("committed", False, [])],
)
def test_the_newest_rollback_tells_which_of_two_with_one_target_has_committed(
    state, is_applied, expected
):
    fleet = SimpleNamespace(clusters=[create_cluster(RollbackInfo(5, state), [(5, 10)])])
    rollbacks = [Rollback("c1", 5)]
    assert list(_reverse_rollbacks(rollbacks, rollbacks, fleet, rollbacks * is_applied)) == expected


def test_an_inferred_fork_reverses_no_version_that_a_recovery_has_selected():
    cluster = replace(create_cluster(None, [(5, 10)]), replaced_cluster_ids={10: "g0-c1"})
    assert list(_reverse_rollbacks([], None, SimpleNamespace(clusters=[cluster]))) == []


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="docs/reference/known-issues.md")
def test_a_failed_rollback_hides_no_earlier_discarded_one():
    """The kept rollback to version 5 has failed, and both discarded ones have committed."""
    cluster = create_cluster(RollbackInfo(15, "committed"), [(5, 10), (15, 20)])
    discarded, fleet = [Rollback("c1", 5), Rollback("c1", 15)], SimpleNamespace(clusters=[cluster])
    signed = list(_reverse_rollbacks(discarded[:1], discarded, fleet, discarded))
    assert signed == [Rollback("c1", 10)]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="docs/reference/known-issues.md")
def test_a_refusal_that_this_copy_has_not_seen_is_not_signed_again():
    """The fleet has refused the common horizon, and accepted the discarded one."""
    expected = [{"horizon": FleetSettings(fleet_id="f").horizon}]
    assert restore_settings([{"horizon": 8}], {"horizon": 12}, {"horizon"}) == expected


def list_signed_directives(common, changed_settings, rollback_ranges, repeated_index=None):
    """The epoch has applied one directive after `common`, on a branch that no gateway has."""
    linked = {
        index: LinkedDirective(item, 0, b"", int(index == repeated_index))
        for index, item in enumerate(common)
    }
    registry = SimpleNamespace(
        changes=[],
        refused_changes=[],
        build_change_log=lambda: SimpleNamespace(directives=linked),
        nodes=[SimpleNamespace(config=SimpleNamespace(settings=FleetSettings(fleet_id="f")))],
    )
    rollback = RollbackInfo(rollback_ranges[-1][0], "committed") if rollback_ranges else None
    cluster = create_cluster(rollback, rollback_ranges)
    fleet = FleetInfo("f", 40, "", 5, [cluster], [], None, len(common) + 1, changed_settings, "ab")
    fleet = replace(fleet, protocol_level=2)
    return list_kept_directives(SimpleNamespace(registry=registry), fleet, [])


def test_a_superseded_horizon_from_before_the_fork_is_not_set_again():
    common = [SetSettings((("horizon", 12),)), SetSettings((("horizon", 8), ("gossip_steps", 2)))]
    *earlier, last = list_signed_directives(common, {"horizon": 8, "gossip_steps": 3}, [])
    assert last == common[1] and not any("horizon" in dict(item.values) for item in earlier)


@pytest.mark.parametrize(
    "ranges", [[(3, 6), (5, 20)], [(3, 6), (5, 7), (3, 20)]], ids=["new-target", "repeated-target"]
)
def test_only_the_rollback_after_the_fork_is_reversed(ranges):
    common = [Rollback("c1", version) for version, _ in ranges[:-1]]
    assert list_signed_directives(common, {}, ranges) == [Rollback("c1", 20)]


def test_a_rollback_that_a_resolution_has_repeated_counts_once():
    common = [Rollback("c1", 3), ResolveConflict(), Rollback("c1", 3)]
    signed = list_signed_directives(common, {}, [(3, 6), (3, 20)], repeated_index=2)
    assert signed == [Rollback("c1", 20)]


def test_a_kept_setting_takes_effect_although_the_fork_is_inferred_too_late():
    """The fork precedes both directives, but the epoch shows the effect of the second."""
    kept = [SetSettings((("gossip_steps", 2),)), SetFrozen(False)]
    assert list_signed_directives(kept, {}, []) == kept[:1]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="docs/reference/known-issues.md")
@pytest.mark.parametrize("directive", [SetSettings((("horizon", 8),)), Rollback("c1", 3)])
def test_an_inferred_fork_drops_no_kept_directive(directive):
    """The fork precedes both directives, but the epoch shows the effect of the second."""
    assert directive in list_signed_directives([directive, SetFrozen(False)], {}, [])


def test_a_discarded_rollback_of_an_ended_cluster_is_named(monkeypatch, caplog):
    discarded = [PolicyChange(0, Rollback("c2", 3))]
    monkeypatch.setattr(resolution, "_list_discarded_changes", lambda *_: discarded)
    assert list_signed_directives([], {}, []) == []
    assert "rollback of c2 to version 3 cannot be reversed" in caplog.text


ROLLBACK, FREEZE = Rollback("c1", 5), SetFrozen(True)
KEPT_CHAIN = [
    LinkedDirective(ROLLBACK, 0, b"0"),
    LinkedDirective(ResolveConflict(), 1, b"1", 2),
    LinkedDirective(ROLLBACK, 1, b"2", 1),
    LinkedDirective(ResolveConflict(), 2, b"3", 2),
    LinkedDirective(ROLLBACK, 2, b"4", 1),
    LinkedDirective(FREEZE, 2, b"5"),
]


@pytest.mark.parametrize("arrival_count", [1, 2, 6])
@pytest.mark.parametrize("first_branch", [[], [LinkedDirective(ResolveConflict(), 0, b"other")]])
def test_a_kept_directive_is_applied_once_on_either_branch(first_branch, arrival_count):
    """`arrival_count` further changes reach the proposer before each epoch."""
    chains = [KEPT_CHAIN[:stop] for stop in range(arrival_count, 7, arrival_count)]
    policy, settings, applied = DEFAULT_POLICY, FleetSettings(fleet_id="f"), []
    for chain in (first_branch, *chains):
        for sequence, linked in policy.list_pending(dict(enumerate(chain))):
            policy = policy.apply_directive(sequence, linked, settings, ["c1"], 1)
            applied.append(linked.directive)
    assert [item for item in applied if item != ResolveConflict()] == [ROLLBACK, FREEZE]
    assert (policy.position, policy.chain_hash) == ((2, 6), b"5")
