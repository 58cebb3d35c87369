"""A holder that misses the commit of its version keeps it, and saves it when it catches up."""

from contextlib import nullcontext
from pathlib import Path

import pytest

from meshfl.archive.layout import (
    encode_states,
    list_blobs,
    list_candidates,
    list_versions,
    read_model,
    read_newest_epoch,
)
from meshfl.errors import MeshflError
from meshfl.faults.actions import StartNode, StopNode
from meshfl.protocol.durable import DurableState
from meshfl.protocol.history import Propose, Save
from meshfl.protocol.policy import SetFrozen, SetSettings
from meshfl.protocol.records import compute_hash, open_model
from meshfl.simulator.light_fleet import LightFleet
from meshfl.simulator.store import MemoryStore
from tests.rounds.support import (
    find_nodes,
    list_events,
    list_held_versions,
    run_to_round,
    run_until_ready,
)
from tests.support.commands import run_json
from tests.support.simulated_fleet import check_promises, start_simulation

FLEET = LightFleet(9, 9, 1, mean_degree=8, round_interval_seconds=60)


def stop_holders_before_commit(simulation):
    """Return the next Save, and the nodes of its holders other than the proposer."""
    run_to_round(simulation, 3)
    simulation.run_for(10)
    hosts, proposals = simulation.get_hosts(), []
    simulation.entry_listeners.append(
        lambda e: isinstance(e.event, Propose) and proposals.append(e)
    )
    [previous] = [save for save in list_events(simulation, Save) if save.round == 3]
    nodes = [n for n in find_nodes(simulation, previous.witnesses) if not hosts[n].get_proposers()]
    last_time = max(e.time for e in simulation.entries if isinstance(e.event, Propose))
    step_seconds = simulation.plan.options.profile.hop_seconds / 2
    simulation.run_for(
        last_time + FLEET.round_interval_seconds - 400 * step_seconds - simulation.time
    )
    while not proposals:
        simulation.run_for(step_seconds)
    for node in nodes:
        simulation.apply_action(StopNode(node, "power_loss"))
    assert simulation.run_until(lambda: list_events(simulation, Save)[-1].round == 4, 300)
    save = list_events(simulation, Save)[-1]
    assert len(nodes) >= 2 and set(nodes) <= set(find_nodes(simulation, save.witnesses))
    return save, nodes


def open_disk(simulation, node):
    return MemoryStore(simulation.outcomes[node].disk_images[-1].rows)


@pytest.mark.parametrize("profile", ["lan", "wisun-150"])
@pytest.mark.parametrize(
    "directive",
    [None, SetFrozen(True), SetSettings((("horizon", 8),))],
    ids=["training", "frozen", "ended"],
)
def test_a_holder_that_skips_the_record_lists_its_version(profile, directive):
    with start_simulation(FLEET, profile) as simulation:
        save, nodes = stop_holders_before_commit(simulation)
        if directive:
            simulation.issue_directive(min(simulation.get_hosts()), directive)
        simulation.run_for(200)
        for node in nodes:
            simulation.apply_action(StartNode(node))
        simulation.run_for(300)
        for node in nodes:
            run_until_ready(simulation, node, timeout_seconds=60)
    for store in (open_disk(simulation, node) for node in nodes):
        stored = [v.holders for v in list_versions(store) if v.version.version == save.version]
        assert stored == [save.witnesses]
        assert all(candidate.version.round > 4 for candidate in list_candidates(store))
    check_promises(simulation)


@pytest.mark.parametrize("directive", [None, SetSettings((("horizon", 8),))])
def test_the_only_surviving_holder_saves_a_version_whose_commit_it_never_saw(directive):
    with start_simulation(FLEET) as simulation:
        save, (kept_node, *stopped_nodes) = stop_holders_before_commit(simulation)
        if directive:
            simulation.issue_directive(min(simulation.get_hosts()), directive)
        simulation.run_for(200)
        # All other copies of the round are lost, but not those of the next one.
        for host in simulation.get_hosts().values():
            if 4 in host.archive.rounds.get("c1", ()):
                host.archive._index.remove_round("c1", 4)
        for node in stopped_nodes:
            simulation.apply_action(StartNode(node, "empty"))
        simulation.apply_action(StartNode(kept_node))
        simulation.run_for(400)
        hosts = simulation.get_hosts()
        assert sum(4 in host.archive.rounds.get("c1", ()) for host in hosts.values()) >= 3
    assert ("c1", save.version) in list_held_versions(simulation, [kept_node])


def test_a_holder_that_never_saw_the_commit_exports_a_candidate_and_no_version(
    monkeypatch, tmp_path
):
    with start_simulation(FLEET) as simulation:
        save, (node, *_) = stop_holders_before_commit(simulation)
    store = open_disk(simulation, node)
    monkeypatch.setattr("meshfl.cli.export_command.open_snapshot", lambda _: nullcontext(store))
    command = "export", "--data-dir", tmp_path, "--output", tmp_path / "models"
    assert [row["round"] for row in run_json(*command, "--all")] == [1, 2, 3]
    rows = run_json(*command, "--candidates", "--version", save.version)
    paths = {row["model_hash"]: Path(row["path"]) for row in rows}
    assert compute_hash(paths[save.model_hash].read_bytes()).hex() == save.model_hash
    assert all(path.name.startswith("candidate-c1-") for path in paths.values())
    assert len(set(paths.values())) == len(rows) and not any(row["witnesses"] for row in rows)


def test_a_former_holder_exports_no_older_model_as_the_newest(monkeypatch, tmp_path):
    with start_simulation(FLEET) as simulation:
        _, (node, *_) = stop_holders_before_commit(simulation)
        run_to_round(simulation, 8)
    holder = find_nodes(simulation, list_events(simulation, Save)[-1].witnesses)[0]
    store, source = open_disk(simulation, node), open_disk(simulation, holder)
    # The node learns of the newest epoch, first without its model and then with it.
    epoch = read_newest_epoch(source)
    head = epoch.get_head("c1")
    monkeypatch.setattr("meshfl.cli.export_command.open_snapshot", lambda _: nullcontext(store))
    command = "export", "--data-dir", tmp_path, "--output", tmp_path / "models"
    store.write_batch(encode_states(1 << 32, {DurableState(epoch): [node]}))
    store.write_batch(list_blobs(DurableState(epoch), ()))
    with pytest.raises(MeshflError, match="the newest versions are unknown"):
        run_json(*command)
    assert not (tmp_path / "models").exists()
    models = frozenset([open_model(read_model(source, head.model_hash))])
    store.write_batch(list_blobs(DurableState(epoch, models=models), ()))
    assert [row["model_hash"] for row in run_json(*command)] == [head.model_hash.hex()]
    with pytest.raises(MeshflError, match=f"incomplete.* of the {head.round} rounds of c1"):
        run_json(*command, "--all")
    assert len(list((tmp_path / "models").iterdir())) == 4
