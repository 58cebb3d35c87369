"""Saved versions survive the replacement of every disk, one node at a time."""

import zlib
from itertools import permutations
from types import SimpleNamespace
from unittest.mock import Mock

import pytest
from pyroaring import BitMap

from meshfl.archive import restore_pass
from meshfl.archive.holder_routes import HolderRoutes
from meshfl.archive.layout import (
    encode_version,
    format_store,
    list_keys_after,
    list_versions,
    read_model,
)
from meshfl.archive.search import ArchiveSearch
from meshfl.archive.wire import witness_digests as digests
from meshfl.archive.wire.messages import (
    MAX_VERSION,
    ArchivedVersion,
    RestoreReply,
    RestoreRequest,
)
from meshfl.archive.wire.witness_filter import FILTER_BYTES
from meshfl.archive.witness_archive import WitnessArchive
from meshfl.faults.actions import SetCuts, SnapshotDisk, StartNode, StopNode
from meshfl.host.group_commit import GroupCommit
from meshfl.protocol.history import Save
from meshfl.protocol.records import Version, build_epoch, compute_hash
from meshfl.simulator.light_fleet import LightFleet
from meshfl.simulator.profiles import LINK_PROFILES
from meshfl.simulator.store import MemoryStore
from tests.rounds.support import (
    create_simulation,
    find_nodes,
    get_rounds,
    list_events,
    list_missing_copies,
    list_saves,
    restart_node,
    run_rounds,
    run_to_round,
    run_until_ready,
)

# LightWorkload's models are SHA-256 digests.
MODEL_BYTES = 32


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
    monkeypatch.setattr(restore_pass, "FIELD_BUDGET_BYTES", 4 * MODEL_BYTES)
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
        assert min(list_restored_rounds()) == 5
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


@pytest.mark.parametrize("seed", [0, 12])
def test_after_a_blackout_only_the_witnesses_of_recent_versions_ask(received_messages, seed):
    with create_simulation(LightFleet(120, 6, 2), seed=seed) as simulation:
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


@pytest.mark.parametrize("is_healed_first", [True, False])
def test_witnesses_that_missed_the_announcement_supply_the_version(is_healed_first):
    fleet = LightFleet(7, 7, 1, mean_degree=6, round_interval_seconds=10)
    with create_simulation(fleet) as simulation:
        run_to_round(simulation, 4)
        simulation.run_for(9)
        while (save := list_events(simulation, Save)[-1]).round < 5:
            simulation.run_for(1e-4)
        hosts = simulation.get_hosts()
        nodes = find_nodes(simulation, save.witnesses)
        nodes.sort(key=lambda node: not hosts[node].get_proposers())
        pairs = {(a, b) for a in hosts for b in hosts if (a in nodes[1:]) != (b in nodes[1:])}
        simulation.apply_action(SetCuts(frozenset(pairs)))
        assert simulation.run_until(lambda: max(get_rounds(simulation).values()) > 6, 600)
        if not is_healed_first:
            simulation.apply_action(StopNode(nodes[0], "power_loss"))
        simulation.apply_action(SetCuts(frozenset()))
        run_rounds(simulation, 2)
        if not is_healed_first:
            simulation.apply_action(StartNode(nodes[0], "empty"))
            simulation.run_for(1e-3)
        for node in nodes:
            restart_node(simulation, node, "empty")
            run_until_ready(simulation, node)
    for node in nodes:
        store = MemoryStore(simulation.outcomes[node].disk_images[-1].rows)
        assert save.version in [stored.version.version for stored in list_versions(store)]
        assert read_model(store, bytes.fromhex(save.model_hash))
    if is_healed_first:
        assert list_missing_copies(simulation, [save]) == []


@pytest.mark.parametrize("profile", ["lan", "wisun-150"])
def test_a_blank_witness_gets_its_versions_when_their_holders_return(profile):
    fleet = LightFleet(9, 9, 1, mean_degree=8, round_interval_seconds=60)
    with create_simulation(fleet, profile=LINK_PROFILES[profile]) as simulation:
        run_to_round(simulation, 6)
        saves = list_saves(simulation, 5)
        blank_node, *holder_nodes = find_nodes(simulation, saves[-1].witnesses)
        for node in holder_nodes:
            simulation.apply_action(StopNode(node, "crash"))
        restart_node(simulation, blank_node, "empty")
        host = simulation.get_hosts()[blank_node]
        assert not simulation.run_until(lambda: not host.count_restoring_devices(), 1500)
        for node in holder_nodes:
            simulation.apply_action(StartNode(node))
        run_rounds(simulation, 3)
        assert not host.count_restoring_devices()
    assert list_missing_copies(simulation, saves) == []


@pytest.mark.parametrize("is_holder_late", [False, True])
@pytest.mark.parametrize("is_saturated", [False, True])
def test_another_node_supplies_the_versions_that_all_witnesses_lost(
    monkeypatch, is_saturated, is_holder_late
):
    if is_saturated:
        monkeypatch.setattr("meshfl.archive.restoration.MAX_FALSE_POSITIVE_COUNT", 0)
    with create_simulation(LightFleet(32, 16, 1, mean_degree=24)) as simulation:
        run_to_round(simulation, 6)
        saves = list_saves(simulation, 5)
        witness_nodes = set(find_nodes(simulation, {w for save in saves for w in save.witnesses}))
        holder_node, *other_nodes = sorted(set(range(16)) - witness_nodes)
        for node in other_nodes:
            restart_node(simulation, node, "empty")
            run_until_ready(simulation, node)
        if is_holder_late:
            simulation.apply_action(StopNode(holder_node, "crash"))
        for node in sorted(witness_nodes):
            restart_node(simulation, node, "empty")
        if is_holder_late:
            run_rounds(simulation, 40)
            hosts = simulation.get_hosts()
            assert all(hosts[node].count_restoring_devices() for node in witness_nodes)
            simulation.apply_action(StartNode(holder_node))
        for node in sorted(witness_nodes):
            run_until_ready(simulation, node)
    assert list_missing_copies(simulation, saves) == []


def test_no_copy_is_sent_while_witnesses_supply_all_versions(received_messages):
    with create_simulation(LightFleet(90, 6, 3)) as simulation:
        run_to_round(simulation, 8)
        saves = list_saves(simulation, 7)
        node, *_ = find_nodes(simulation, saves[-1].witnesses)
        restart_node(simulation, node, "empty")
        run_until_ready(simulation, node)
    messages = [message for *_, message in received_messages]
    nonces = {m.nonce for m in messages if isinstance(m, RestoreRequest) and m.includes_copies}
    replies = [m for m in messages if isinstance(m, RestoreReply) and m.nonce in nonces]
    assert {reply.versions for reply in replies} == {()}
    assert list_missing_copies(simulation, saves) == []


def test_no_device_asks_in_a_fleet_without_faults(received_messages):
    with create_simulation(LightFleet(90, 6, 3)) as simulation:
        run_to_round(simulation, 10)
    assert not [m for *_, m in received_messages if isinstance(m, RestoreRequest)]


def test_a_saturated_filter_makes_no_other_device_ask(monkeypatch, received_messages):
    monkeypatch.setattr(WitnessArchive, "build_witness_filter", lambda *_: 256**FILTER_BYTES - 1)
    with create_simulation(LightFleet(100, 5, 1)) as simulation:
        run_to_round(simulation, 5)
        for node in range(5):
            restart_node(simulation, node, "empty")
            run_until_ready(simulation, node)
    requesters = {m.device_id for *_, m in received_messages if isinstance(m, RestoreRequest)}
    assert requesters <= {w for save in list_events(simulation, Save) for w in save.witnesses}
    assert list_missing_copies(simulation, list_saves(simulation, 4)) == []


def test_bounded_comparisons_list_every_lacking_witness_in_turn():
    hashes = [digests.hash_witness(f"d{index:07}") for index in range(1000)]
    offers = tuple(digests.PairDigest(value, 1, True, 4, 7) for value in hashes)
    states = tuple(digests.PairDigest(value, 1, False, 4, 7) for value in hashes[500:])
    listed = set()
    for epoch in range(50):
        parts = [digests.merge_digests([], d, epoch, True) for d in (offers, states)]
        merged = digests.merge_digests(parts, (), epoch, True)
        lacking = digests.find_lacking_witnesses(merged, epoch, True)
        assert max(len(p.digests) for p in (*parts, merged)) <= digests.MAX_FIELD_DIGEST_COUNT
        assert len(lacking.holder_counts) <= digests.MAX_FIELD_LACKING_COUNT
        listed.update(lacking.holder_counts)
    assert listed == set(hashes[:500])


def test_a_witness_does_not_answer_for_another_whose_identifier_has_the_same_crc32():
    witnesses = "CG-1055CB5028", "CG-D758CD1FF0", "CG-F000000002"
    assert zlib.crc32(witnesses[0].encode()) == zlib.crc32(witnesses[1].encode())
    version = ArchivedVersion(Version("c1", 1, 1, compute_hash(b"model")), witnesses, 0.5, b"model")
    archive = WitnessArchive(MemoryStore(encode_version(version)))

    def compare_witnesses(device_ids):
        merged = digests.DigestSet()
        for device_id in device_ids:
            merged = digests.merge_digests([merged], archive.build_digests(device_id, 5), 5, False)
        return digests.find_lacking_witnesses(merged, 5, False).holder_counts

    for blank_id, *other_ids in permutations(witnesses):
        assert compare_witnesses([blank_id, *other_ids]) == {}
        assert compare_witnesses(other_ids) == {digests.hash_witness(blank_id): 2}


# A recovery continues at version numbers of over 32 bits.
@pytest.mark.parametrize("first", [1, 1 << 41])
def test_a_long_history_is_indexed_once_and_searched_in_pages(first):
    versions = [
        ArchivedVersion(
            Version("c1", n, n - first + 1, compute_hash(b"model")), ("a", "b"), 0.5, b"model"
        )
        for n in range(first, first + 5000)
    ]
    missing = [versions[10], versions[4500]]

    def open_archive(excluded):
        held = (version for version in versions if version not in excluded)
        store, batch = MemoryStore(dict(r for v in held for r in encode_version(v).items())), {}
        WitnessArchive(store).extend_batch(batch, [])
        store.write_batch(batch)
        observed_store = Mock(wraps=store)
        archive = WitnessArchive(observed_store)
        observed_store.scan_range.assert_not_called()
        return archive

    holder, requester = open_archive([]), open_archive(missing)
    rank_sums = [digest.rank_sum for digest in holder.build_digests("a", first + 5000)]
    assert rank_sums == [5000, 10_000, 10_000]
    supplied, last_version = [], -1
    while last_version < MAX_VERSION:
        request = RestoreRequest(0, "b", (last_version + 1, ""), MAX_VERSION, 64)
        request = requester.describe_held_versions(request)
        assert sum(len(bitmap) for _, bitmap in request.held) < 100
        reply = holder.read_versions("a", request)
        supplied += reply.versions
        last_version = request.max_version
    assert supplied == missing


def test_an_idle_node_writes_its_new_index():
    version = Version("c1", 5, 4, compute_hash(b"model"))
    store = MemoryStore(encode_version(ArchivedVersion(version, ("a", "b"), 0.5, b"model")))
    format_store(store, [0], build_epoch(0, range(3)))
    group_commit = GroupCommit(store)
    store.write_batch(group_commit.take_batch(0))
    group_commit.complete_write(True, 0)
    assert group_commit.take_batch(0) is None
    assert GroupCommit(store).take_batch(0) is None


def test_a_witness_does_not_offer_the_deleted_versions_of_a_superseded_chain():
    store, batch = MemoryStore(), {}
    archive = WitnessArchive(store)
    version = Version("c1", 5, 4, compute_hash(b"model"))
    archive.add_versions([ArchivedVersion(version, (), 0.5, b"model", ("a", "b"))])
    archive.extend_batch(batch, [])
    store.write_batch(batch)
    assert WitnessArchive(store).is_witness("a")
    store.write_batch(dict.fromkeys(list_keys_after(store, 4)))
    assert not WitnessArchive(store).is_witness("a")


def create_leaf_search(archive):
    """Return the search of device c, whose parent has index 7."""
    tree = SimpleNamespace(parent=7, children={}, is_root=False)
    port = Mock(index=1, get_revoked_devices=BitMap)
    responder = Mock(answer_request=lambda r: archive.read_versions("c", r), draw_nonce=lambda: 0)
    return ArchiveSearch(port, tree, HolderRoutes(port, Mock(), tree), responder)


def test_a_search_merges_the_witnesses_that_the_suppliers_know():
    version = Version("c1", 1, 1, compute_hash(b"model"))
    first, second = (ArchivedVersion(version, tuple(w), 0.5, b"model") for w in ("ace", "abe"))
    archive, replies = WitnessArchive(MemoryStore(encode_version(first))), []
    search = create_leaf_search(archive)
    search.start_search(RestoreRequest(0, "a", (0, ""), 9, 2), replies.append)
    search.handle_reply(7, RestoreReply(0, (second,)))
    assert [sorted(archived.witnesses) for archived in replies[0].versions] == [list("abce")]


def test_a_search_ends_when_its_last_link_goes_down():
    search, replies = create_leaf_search(WitnessArchive(MemoryStore())), []
    search.start_search(RestoreRequest(0, "a", (0, ""), 9, 2), replies.append)
    search.handle_link_down(7)
    assert [(reply.versions, reply.is_complete) for reply in replies] == [((), False)]


def test_a_version_whose_model_is_lost_does_not_hide_the_others():
    versions = [
        ArchivedVersion(Version("c1", number, number, compute_hash(model)), ("a", "b"), 0.5, model)
        for number, model in enumerate([b"first", b"lost", b"third", b"fourth"], 1)
    ]
    rows = [row for version in versions for row in encode_version(version).items()]
    archive = WitnessArchive(MemoryStore({key: value for key, value in rows if value != b"lost"}))
    request = RestoreRequest(0, "b", (0, ""), max_version=9, max_count=2)
    assert archive.read_versions("a", request).versions == (versions[0], versions[2])
