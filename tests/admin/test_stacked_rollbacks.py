"""A rollback without a saved model does not hide an earlier one of its cluster."""

from types import SimpleNamespace

import pytest

from meshfl.admin import control, recovered_models, recovered_policy
from meshfl.admin.registry import Generation, SourceEpoch
from meshfl.errors import MeshflError
from meshfl.protocol.policy import LinkedDirective, Policy, Rollback, Withdrawal
from meshfl.protocol.records import NO_EPOCH, ClusterEntry, Version, build_epoch
from meshfl.protocol.settings import FleetSettings


@pytest.mark.parametrize(
    ("models", "expected"), [({2: b"first"}, 2), ({2: b"first", 3: b"second"}, 3)]
)
def test_recover_selects_the_newest_pending_rollback_with_a_model(monkeypatch, models, expected):
    monkeypatch.setattr(recovered_models, "find_saved_model", lambda *args: models.get(args[-1]))
    policy = Policy(rollbacks=(Rollback("c1", 2), Rollback("c1", 3), Rollback("c2", 2)))
    source = recovered_models.select_source(Version("c1", 5, 4), policy, [], [], {})
    assert source == (expected, models[expected])


def build_survivor(monkeypatch, models):
    """Return a survivor with `models`, by version of the cluster "c1"."""

    def find_saved_model(_, cluster_id, version):
        return models.get(version) if cluster_id == "c1" else None

    def limit_models(survivor, max_version):
        version = max(key for key in models if key <= (max_version or key))
        return SimpleNamespace(epoch=NO_EPOCH, newest_models={"c1": (version, models[version])})

    monkeypatch.setattr(recovered_models, "find_saved_model", find_saved_model)
    monkeypatch.setattr(recovered_models, "limit_models", limit_models)
    return limit_models(None, None)


def test_recover_finds_the_target_of_a_rollback_that_a_generation_has_renamed(monkeypatch):
    survivor = build_survivor(monkeypatch, {2: b"target", 5: b"withdrawn"})
    policy = Policy(rollbacks=(Rollback("g6417d5ff-1", 2),))
    source = recovered_models.select_source(Version("g6417d5ff-1"), policy, [survivor], [], {})
    assert source == (2, b"target")


def test_a_rollback_after_a_generation_withdraws_the_versions_of_the_former_cluster(monkeypatch):
    survivor = build_survivor(monkeypatch, {2: b"target", 5: b"withdrawn"})
    policy = Policy(withdrawals=(Withdrawal("g6417d5ff-1", 2, 10**12),))
    source = recovered_models.select_source(Version("c1", 5, 4), policy, [survivor], [], {})
    assert source == (2, b"target")


def test_the_failure_of_another_rollback_does_not_imply_an_unchanged_model(monkeypatch, tmp_path):
    cluster = SimpleNamespace(cluster_id="c1", rollback=Rollback("c1", 3, "failed"))
    fleet = SimpleNamespace(clusters=[cluster])
    monkeypatch.setattr(control, "_issue_directive", lambda *_: fleet)
    with pytest.raises(MeshflError, match="superseded; another one, to version 3, is failed"):
        control.roll_back_cluster(tmp_path, "c1", 2)


def test_a_repeated_rollback_without_a_model_cancels_no_pending_one():
    policy = Policy(rollbacks=(Rollback("c1", 2), Rollback("c1", 3)))
    epoch = build_epoch(
        5, range(3), clusters=(ClusterEntry(Version("c1", 5, 4), 3),), policy=policy
    )
    directives = {0: LinkedDirective(Rollback("c1", 3), 0, b"hash")}
    recovered = recovered_policy.recover_policy(
        epoch, directives, FleetSettings(fleet_id="fleet"), 9
    )
    assert (recovered.change_count, recovered.rollbacks) == (1, policy.rollbacks)


@pytest.mark.parametrize(
    ("first_versions", "second_versions", "expected"),
    [((), (2,), 2), ((), (2, 3), 3), ((2,), (2, 3), 3), ((3,), (2,), None)],
)
def test_a_repeated_recovery_considers_each_rollback_that_none_has_cancelled(
    monkeypatch, first_versions, second_versions, expected
):
    first_models, models = (
        dict.fromkeys(keys, b"model") for keys in (first_versions, second_versions)
    )
    policy = Policy(rollbacks=(Rollback("c1", 2), Rollback("c1", 3)))
    targets = recovered_policy.list_rollback_versions(policy, lambda _, key: first_models.get(key))
    source_epoch = SourceEpoch("old", 5, NO_EPOCH.record.lineage, (Version("c1", 5, 4),), targets)
    monkeypatch.setattr(recovered_models, "find_saved_model", lambda *args: models.get(args[-1]))
    generations = [Generation("new", 9, source_epoch)]
    source = recovered_models.select_source(Version("gnew-1"), Policy(), [], generations, {})
    assert source == (expected and (expected, b"model"))
