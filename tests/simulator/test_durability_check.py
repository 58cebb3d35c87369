"""The fault campaign finds each of these bugs in the archive."""

import pytest

from meshfl.archive import save_ledger
from meshfl.archive.node_archive import NodeArchive
from meshfl.archive.pull import Puller
from meshfl.simulator.campaign import draw_case, run_case

BUGS = {
    "no_node_saves_a_version": (NodeArchive, "add_versions", "lost_version"),
    "replicas_never_pull": (Puller, "request_rounds", "unready"),
    "listed_without_acknowledgments": (save_ledger.SaveLedger, "add_version", "lost_version"),
}


@pytest.mark.parametrize("name", BUGS)
def test_the_campaign_finds_a_seeded_bug(monkeypatch, name):
    owner, method_name, expected_rule = BUGS[name]
    monkeypatch.setattr(owner, method_name, lambda *_, **__: None)
    results = (run_case(draw_case(seed).build_simulation()) for seed in range(1, 12))
    assert any(expected_rule in dict(result.failures) for result in results)
