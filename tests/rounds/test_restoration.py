"""Saved versions survive the replacement of every disk, one node at a time."""

from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from meshfl.faults.actions import SnapshotDisk, StartNode, StopNode
from meshfl.host.archive import encode_version, list_versions, read_model
from meshfl.host.witness_archive import WitnessArchive
from meshfl.protocol.archive_messages import ArchivedVersion, RestoreReply, RestoreRequest
from meshfl.protocol.history import Save
from meshfl.protocol.records import Version, compute_hash
from meshfl.rounds import restoration
from meshfl.simulator.light_fleet import LightFleet
from meshfl.simulator.profiles import LINK_PROFILES
from meshfl.simulator.store import MemoryStore
from tests.rounds.support import create_simulation, list_events, run_to_round

# LightWorkload's models are SHA-256 digests.
MODEL_BYTES = 32


def restart_node(simulation, node, *disk):
    simulation.apply_action(StopNode(node, "power_loss"))
    simulation.apply_action(StartNode(node, *disk))
    simulation.run_for(1e-3)


def run_until_ready(simulation, node):
    host = simulation.get_hosts()[node]

    def is_ready():
        is_confirmed = all(host.get_status(index).epoch is not None for index in host.specs)
        return is_confirmed and not host.count_restoring_devices()

    assert simulation.run_until(is_ready, 3000)


def list_missing_copies(simulation, saves):
    """Return each witness of `saves` whose node's last disk lacks the version."""
    placement, held = simulation.plan.placement, set()
    for node, outcome in simulation.outcomes.items():
        store = MemoryStore(outcome.disk_images[-1].rows)
        for stored in list_versions(store):
            version = stored.version
            assert compute_hash(read_model(store, version.model_hash)) == version.model_hash
            for index in placement.node_ranges[node] if stored.witnesses else ():
                held.add((placement.device_ids[index], version.cluster_id, version.version))
    return [
        copy
        for save in saves
        for witness in save.witnesses
        if (copy := (witness, save.cluster_id, save.version)) not in held
    ]


def list_saves(simulation, last_round):
    return [save for save in list_events(simulation, Save) if save.round <= last_round]


@pytest.mark.parametrize(
    ("fleet", "profile"),
    [
        (LightFleet(90, 6, 3), "lan"),
        (LightFleet(8, 8, 1, mean_degree=4, round_interval_seconds=60), "wisun-150"),
    ],
)
def test_every_witness_holds_its_versions_again_after_all_disks_were_replaced(fleet, profile):
    with create_simulation(fleet, profile=LINK_PROFILES[profile]) as simulation:
        run_to_round(simulation, 8)
        saves = list_saves(simulation, 7)
        for node in range(fleet.node_count):
            restart_node(simulation, node, "empty")
            run_until_ready(simulation, node)
    assert len(saves) >= 7 * fleet.group_count
    assert list_missing_copies(simulation, saves) == []


def test_the_witnesses_of_a_second_certification_restore_the_version_too():
    with create_simulation(LightFleet(90, 6, 3)) as simulation:
        run_to_round(simulation, 4)
        simulation.run_for(0.3)
        [node] = [node for node, host in simulation.get_hosts().items() if host.get_proposers()]
        simulation.apply_action(StopNode(node, "power_loss"))
        run_to_round(simulation, 6)
        simulation.apply_action(StartNode(node))
        run_to_round(simulation, 8)
        saves = list_saves(simulation, 7)
        for node in range(6):
            restart_node(simulation, node, "empty")
            run_until_ready(simulation, node)
    certifications = {(save.cluster_id, save.version, save.witnesses) for save in saves}
    assert len(certifications) > len({(save.cluster_id, save.version) for save in saves})
    assert list_missing_copies(simulation, saves) == []


def test_an_old_disk_gets_the_versions_since_its_backup():
    with create_simulation(LightFleet(50, 5, 1)) as simulation:
        run_to_round(simulation, 3)
        for node in range(5):
            simulation.apply_action(SnapshotDisk(node, 1))
        run_to_round(simulation, 8)
        saves = list_saves(simulation, 7)
        for node in range(5):
            restart_node(simulation, node, "old", 1)
            run_until_ready(simulation, node)
    assert list_missing_copies(simulation, saves) == []


def test_a_field_device_keeps_its_budget_and_continues_after_a_crash(
    monkeypatch, received_messages
):
    monkeypatch.setattr(restoration, "FIELD_BUDGET_BYTES", 4 * MODEL_BYTES)
    fleet = LightFleet(8, 8, 1, mean_degree=4, round_interval_seconds=60)

    def list_restored_rounds():
        return {
            archived.version.round
            for _, device, message in received_messages
            if isinstance(message, RestoreReply) and device.port.index == index
            for archived in message.versions
        }

    with create_simulation(fleet, profile=LINK_PROFILES["wisun-150"]) as simulation:
        run_to_round(simulation, 13, 2000)
        saves, placement = list_saves(simulation, 12), simulation.plan.placement
        witness = min(set.intersection(*(set(save.witnesses) for save in saves)))
        index = list(placement.device_ids).index(witness)
        node = int(placement.get_nodes([index])[0])
        restart_node(simulation, node, "empty")
        assert simulation.run_until(list_restored_rounds, 600)
        simulation.run_for(50)
        assert list_restored_rounds() == {1, 2, 3, 4}
        assert simulation.get_hosts()[node].count_restoring_devices() == 1

        received_messages.clear()
        restart_node(simulation, node)
        run_until_ready(simulation, node)
        assert min(list_restored_rounds()) == 4
    assert list_missing_copies(simulation, saves) == []


def test_only_witnesses_ask_for_versions(received_messages):
    with create_simulation(LightFleet(100, 5, 1)) as simulation:
        run_to_round(simulation, 5)
        for node in range(5):
            restart_node(simulation, node, "empty")
            run_until_ready(simulation, node)
    requesters = {m.device_id for *_, m in received_messages if isinstance(m, RestoreRequest)}
    witnesses = {witness for save in list_events(simulation, Save) for witness in save.witnesses}
    assert set() < requesters <= witnesses


def test_after_a_blackout_only_the_witnesses_of_recent_versions_ask(received_messages):
    with create_simulation(LightFleet(120, 6, 2)) as simulation:
        for round_number in (4, 8):
            run_to_round(simulation, round_number)
            [node] = [node for node, host in simulation.get_hosts().items() if host.get_proposers()]
            simulation.apply_action(StopNode(node, "crash"))
            run_to_round(simulation, round_number + 2)
            simulation.apply_action(StartNode(node))
        run_to_round(simulation, 24)
        received_messages.clear()
        for node in range(6):
            restart_node(simulation, node)
        for node in range(6):
            run_until_ready(simulation, node)
        saves = list_events(simulation, Save)
        requesters = {m.device_id for *_, m in received_messages if isinstance(m, RestoreRequest)}
        for node in range(6):
            restart_node(simulation, node, "empty")
            run_until_ready(simulation, node)
    recent_witnesses = {witness for save in saves if save.round >= 15 for witness in save.witnesses}
    assert requesters <= recent_witnesses < {w for save in saves for w in save.witnesses}
    assert list_missing_copies(simulation, list_saves(simulation, 23)) == []


def test_a_search_merges_the_witnesses_that_the_suppliers_know():
    version = Version("c1", 1, 1, compute_hash(b"model"))
    first, second = (ArchivedVersion(version, tuple(w), 0.5, b"model") for w in ("ace", "abe"))
    archive, replies = WitnessArchive(MemoryStore(encode_version(first))), []
    tree = SimpleNamespace(parent=7, children={})
    search = restoration.ArchiveSearch(Mock(), tree, archive, "c")
    search.start_search(1, RestoreRequest(0, "a", (0, ""), 9, 2), replies.append)
    search.handle_reply(7, RestoreReply(0, (second,)))
    assert [sorted(archived.witnesses) for archived in replies[0].versions] == [list("abce")]


def test_a_version_whose_model_is_lost_does_not_hide_the_others():
    versions = [
        ArchivedVersion(Version("c1", number, number, compute_hash(model)), ("a", "b"), 0.5, model)
        for number, model in enumerate([b"first", b"lost", b"third", b"fourth"], 1)
    ]
    rows = [row for version in versions for row in encode_version(version).items()]
    archive = WitnessArchive(MemoryStore({key: value for key, value in rows if value != b"lost"}))
    request = RestoreRequest(0, "b", (0, ""), max_version=9, max_count=2)
    assert archive.read_versions("a", request) == [versions[0], versions[2]]
