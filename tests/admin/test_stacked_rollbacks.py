"""A rollback without a saved model does not hide an earlier one of its cluster."""

from types import SimpleNamespace

import pytest

from meshfl.admin import control, recovered_models
from meshfl.errors import MeshflError
from meshfl.protocol.policy import Policy, Rollback
from meshfl.protocol.records import Version


@pytest.mark.parametrize(
    ("models", "expected"), [({2: b"first"}, 2), ({2: b"first", 3: b"second"}, 3)]
)
def test_recover_selects_the_newest_pending_rollback_with_a_model(monkeypatch, models, expected):
    monkeypatch.setattr(recovered_models, "find_saved_model", lambda *args: models.get(args[-1]))
    policy = Policy(rollbacks=(Rollback("c1", 2), Rollback("c1", 3), Rollback("c2", 2)))
    source = recovered_models.select_source(Version("c1", 5, 4), policy, [], [])
    assert source == (expected, models[expected])


def test_the_failure_of_another_rollback_does_not_imply_an_unchanged_model(monkeypatch, tmp_path):
    cluster = SimpleNamespace(cluster_id="c1", rollback=Rollback("c1", 3, "failed"))
    fleet = SimpleNamespace(clusters=[cluster])
    monkeypatch.setattr(control, "_issue_directive", lambda *_: fleet)
    with pytest.raises(MeshflError, match="superseded; another one, to version 3, is failed"):
        control.roll_back_cluster(tmp_path, "c1", 2)
