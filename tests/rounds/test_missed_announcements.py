"""A saved version is listed although its witnesses missed the announcement."""

import pytest

from meshfl.archive.layout import list_versions
from meshfl.faults.actions import SetCuts
from meshfl.protocol.history import Save
from meshfl.protocol.policy import SetFrozen, SetSettings
from meshfl.simulator.light_fleet import LightFleet
from meshfl.simulator.store import MemoryStore
from tests.rounds.support import (
    find_nodes,
    list_events,
    list_held_versions,
    revoke_devices,
    run_to_round,
    run_until_ready,
)
from tests.support.simulated_fleet import check_promises, cut_off_nodes, start_simulation

FLEET = LightFleet(9, 9, 1, mean_degree=8, round_interval_seconds=60)


def drop_next_announcement(simulation, monkeypatch):
    """Return the unannounced Save, and the nodes of its witnesses."""
    run_to_round(simulation, 3)
    simulation.run_for(10)
    monkeypatch.setattr("meshfl.archive.certification.SavedHeads", lambda *_: None)
    save_count = len(list_events(simulation, Save))
    assert simulation.run_until(lambda: len(list_events(simulation, Save)) > save_count, 100)
    simulation.run_for(5)
    monkeypatch.undo()
    save = list_events(simulation, Save)[-1]
    hosts = simulation.get_hosts()
    # The proposer stays, since a new one would certify the head again.
    nodes = sorted(
        find_nodes(simulation, save.witnesses), key=lambda n: not hosts[n].get_proposers()
    )
    return save, nodes


@pytest.mark.parametrize("profile", ["lan", "wisun-150"])
@pytest.mark.parametrize(
    ("directive", "returning_count"),
    [(None, 3), (None, 1), (SetFrozen(True), 3), (SetSettings((("horizon", 8),)), 3)],
    ids=["training", "one witness left", "frozen", "ended"],
)
def test_witnesses_list_a_version_whose_announcement_was_lost(
    monkeypatch, profile, directive, returning_count
):
    with start_simulation(FLEET, profile) as simulation:
        save, nodes = drop_next_announcement(simulation, monkeypatch)
        cut_off_nodes(simulation, set(nodes[1:]))
        if directive:
            simulation.issue_directive(nodes[0], directive)
        simulation.run_for(130)
        if returning_count == 3:
            simulation.apply_action(SetCuts(frozenset()))
        simulation.run_for(300)
        for node in nodes[:returning_count]:
            run_until_ready(simulation, node, timeout_seconds=60)
    for node in nodes[:returning_count]:
        stored = list_versions(MemoryStore(simulation.outcomes[node].disk_images[-1].rows))
        assert [v.witnesses for v in stored if v.version.version == save.version] == [
            save.witnesses
        ]
    check_promises(simulation)


@pytest.mark.parametrize("profile", ["lan", "wisun-150"])
@pytest.mark.parametrize("is_revoked", [False, True])
def test_an_ended_head_is_listed_once_a_successor_replaces_its_absent_witness(
    monkeypatch, profile, is_revoked
):
    with start_simulation(FLEET, profile) as simulation:
        save, nodes = drop_next_announcement(simulation, monkeypatch)
        hosts = simulation.get_hosts()
        cut_off_nodes(simulation, set(nodes[1:]))
        simulation.issue_directive(nodes[0], SetSettings((("horizon", 8),)))
        with monkeypatch.context() as patch:
            patch.setattr("meshfl.archive.certification.SavedHeads", lambda *_: None)
            simulation.run_for(130)
        cut_off_nodes(simulation, {nodes[2]})
        simulation.run_for(400)
        # Two known copies are too few.
        assert save.version in dict(hosts[nodes[1]].archive.list_unannounced_versions())
        if is_revoked:
            revoke_devices(simulation, [spec.device_id for spec in hosts[nodes[2]].specs.values()])
        simulation.run_for(400 if is_revoked else 1500)
    key = save.cluster_id, save.version
    assert sum(key in list_held_versions(simulation, [node]) for node in range(9)) >= 3
    check_promises(simulation)
