"""`meshfl recover` respects a rollback that a later one has removed from the policy."""

from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from meshfl.admin import recovered_models, recovered_policy
from meshfl.admin.registry import Generation, SourceEpoch
from meshfl.errors import InputError
from meshfl.protocol.policy import LinkedDirective, Policy, Rollback
from meshfl.protocol.records import NO_EPOCH, ClusterEntry, Version, build_epoch
from meshfl.protocol.settings import FleetSettings

SETTINGS = FleetSettings(fleet_id="fleet")
HEAD = Version("c1", 9, 8, b"9")


@pytest.fixture(autouse=True)
def replace_stores(monkeypatch):
    """A store is a mapping from version to model, and each model is its own hash."""

    def find_model(survivors, _, version):
        return next((s.models[version] for s in survivors if version in s.models), None)

    archive = SimpleNamespace(
        read_candidate_model=lambda store, key: key if key in store.values() else None,
        list_versions=lambda store: [
            SimpleNamespace(version=Version("c1", number, 1, key)) for number, key in store.items()
        ],
    )
    monkeypatch.setattr(recovered_models, "layout", archive)
    monkeypatch.setattr(recovered_models, "find_saved_model", find_model)
    monkeypatch.setattr(recovered_models, "limit_models", limit_models)
    monkeypatch.setattr(
        recovered_models, "open_state_stores", lambda items: [(s, s.models) for s in items]
    )


def limit_models(survivor, max_version):
    versions = (v for v in survivor.models if max_version is None or v <= max_version)
    return build_survivor(survivor.epoch.record.policy, *versions)


def build_survivor(policy, *versions):
    models = {version: b"%d" % version for version in versions}
    number = 4 + 3 * policy.change_count
    epoch = build_epoch(number, range(3), clusters=(ClusterEntry(HEAD, 3),), policy=policy)
    newest_models = {"c1": max(models.items())} if models else {}
    return SimpleNamespace(epoch=epoch, models=models, newest_models=newest_models)


def apply_rollbacks(*outcomes):
    """Return the directives, and the policies before the first and after each of `outcomes`.

    The head is at version 4 before the first rollback, and advances by 3 until the next.
    """
    directives, policies = {}, [Policy()]
    for sequence, (version, is_committed) in enumerate(outcomes):
        rollback = Rollback("c1", version)
        directives[sequence] = linked = LinkedDirective(rollback, 0, b"%d" % sequence)
        policy = policies[-1].apply_directive(sequence, linked, SETTINGS, ["c1"], 9)
        if is_committed is not None:
            policy = policy.finish_rollback(rollback, 4 + 3 * sequence, is_committed=is_committed)
        policies.append(policy)
    return directives, policies


def build_generation(rollback_versions):
    source = SourceEpoch("old", 9, NO_EPOCH.record.lineage, (HEAD,), rollback_versions)
    return Generation("new", 20, source)


@pytest.mark.parametrize(
    ("outcomes", "versions_by_policy_index", "expected_version"),
    [
        pytest.param([(2, True), (1, False)], {}, 2, id="failed"),
        pytest.param([(2, True), (1, None)], {}, 2, id="pending"),
        pytest.param([(2, True), (2, False)], {}, 2, id="failed_repetition"),
        pytest.param([(2, True), (3, True), (1, False)], {}, 3, id="two_committed"),
        pytest.param([(2, True), (1, False)], {1: [7]}, 7, id="trained_since"),
        pytest.param([(2, True)], {1: [4]}, 2, id="witness_of_withdrawn"),
        pytest.param([(2, True), (1, False)], {2: [4]}, 2, id="witness_after_failure"),
        pytest.param([(2, True), (2, True)], {1: [7]}, 2, id="committed_twice"),
        pytest.param([(2, False)], {}, 4, id="only_failed"),
        pytest.param([(2, False), (1, False)], {1: []}, 4, id="failure_on_older_disk"),
    ],
)
def test_a_lost_head_is_not_replaced_by_a_withdrawn_model(
    outcomes, versions_by_policy_index, expected_version
):
    directives, policies = apply_rollbacks(*outcomes)
    disks = {0: [2, 3, 4], -1: []} | versions_by_policy_index
    survivors = [build_survivor(policies[index], *versions) for index, versions in disks.items()]
    source = recovered_models.select_source(HEAD, policies[-1], survivors, [], directives)
    assert source[0] == expected_version


def test_a_repeated_recovery_avoids_the_withdrawn_model_of_an_added_disk():
    directives, policies = apply_rollbacks((2, True))
    policy, survivors = replace(policies[1], rollbacks=()), [build_survivor(policies[0], 2, 4)]
    source = recovered_models.select_source(
        Version("gnew-1"), policy, survivors, [build_generation({})], directives
    )
    assert source == (2, b"2")


@pytest.mark.parametrize("is_committed", [False, True])
def test_a_rollback_without_a_model_is_recorded_after_a_finished_one(is_committed):
    directives, policies = apply_rollbacks((2, is_committed), (7, None))
    epoch = build_survivor(policies[1]).epoch
    policy = recovered_policy.recover_policy(epoch, directives, SETTINGS, 20)
    assert recovered_policy.list_rollback_versions(policy, lambda *_: None) == {"c1": (7,)}


@pytest.mark.parametrize(("first_model", "expected_source"), [(b"4", (9, b"9")), (b"7", None)])
def test_only_a_rollback_that_had_a_model_excludes_the_added_head(first_model, expected_source):
    head, survivors = Version("gnew-1", model_hash=first_model), [build_survivor(Policy(), 4, 9)]
    generations = [build_generation({"c1": (7,)})]
    assert recovered_models._find_origin(head, Policy(), survivors, generations) == expected_source


def test_a_rollback_that_failed_twice_selects_no_model():
    directives, policies = apply_rollbacks((2, False), (2, False))
    survivors = [build_survivor(policies[0], 2, 3, 4), build_survivor(policies[-1])]
    assert recovered_models.select_source(HEAD, policies[-1], survivors, [], directives)[0] == 4


def test_a_withdrawn_model_is_avoided_without_a_disk_from_before_the_rollback():
    directives, policies = apply_rollbacks((2, True))
    survivors = [build_survivor(policies[1], 2, 4)]
    assert recovered_models.select_source(HEAD, policies[1], survivors, [], directives) == (2, b"2")


@pytest.mark.parametrize(
    ("outcomes", "versions", "expected_version"),
    [
        pytest.param([(2, True)], [1, 3, 4], 1, id="older_than_the_target"),
        pytest.param([(2, True)], [3, 4], None, id="only_withdrawn"),
        pytest.param([(2, True), (6, True)], [2, 4, 7], 2, id="withdrawn_by_the_first"),
        pytest.param([(2, True), (4, True)], [2, 3, 6], 3, id="restored_by_the_second"),
    ],
)
def test_a_lost_target_is_replaced_by_its_newest_ancestor(outcomes, versions, expected_version):
    directives, policies = apply_rollbacks(*outcomes)
    survivors = [build_survivor(policies[-1], *versions)]
    source = recovered_models.select_source(HEAD, policies[-1], survivors, [], directives)
    assert (source and source[0]) == expected_version


def test_a_rollback_of_an_earlier_release_needs_the_head_or_the_operator():
    directives, policies = apply_rollbacks((2, True))
    policy = replace(policies[1], withdrawals=(), first_recorded_rollback=None)

    def select_version(policy, *versions):
        survivors = [build_survivor(policy, *versions)]
        return recovered_models.select_source(HEAD, policy, survivors, [], directives)[0]

    assert (select_version(policy, 4, 9), select_version(policy, 2)) == (9, 2)
    with pytest.raises(InputError, match=r"version 4, .* --train-from c1=VERSION"):
        select_version(policy, 2, 4)
    assert select_version(replace(policy, rollbacks=(Rollback("c1", 4),)), 2, 4) == 4


def test_a_rollback_that_a_recovery_took_withdraws_the_former_head():
    generations = [build_generation({"c1": (2,)})]
    assert recovered_models.list_taken_rollbacks("gnew-1", 9, generations) == []
    withdrawals = recovered_models.list_taken_rollbacks("gnew-1", 2, generations)
    policy, head = Policy(withdrawals=tuple(withdrawals)), Version("gnew-1", 22, 2, b"22")
    survivors = [build_survivor(Policy(), 2, 9)]
    assert recovered_models.select_source(head, policy, survivors, generations, {}) == (2, b"2")
