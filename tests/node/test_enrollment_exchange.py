"""Enrollment bodies reach the nodes that need them, and three holders, over lossy sessions."""

from collections import Counter
from functools import partial
from itertools import pairwise
from math import lgamma, log
from random import Random

import pytest
from msgspec import msgpack
from msgspec.structs import replace
from pyroaring import BitMap

from meshfl.errors import ProtocolError
from meshfl.node.change_log import ChangeLog
from meshfl.node.changes import (
    NodeContact,
    PolicyChange,
    build_revocation_set,
    list_chain_hashes,
    sign_change,
    skip_verification,
)
from meshfl.node.enrollment_store import HOLDER_COUNT, Holder, HolderList
from meshfl.node.enrollments import (
    MAX_BODY_BYTES,
    build_body,
    build_enrollment_range,
    open_body,
    sign_body,
)
from meshfl.node.transport.change_messages import Offer, encode_exchange_message
from meshfl.node.transport.enrollment_exchange import EnrollmentExchange
from meshfl.protocol.frames import MAX_DATAGRAM_BYTES
from meshfl.protocol.index_gaps import decode_set, encode_set
from meshfl.protocol.policy import ResolveConflict
from meshfl.protocol.settings import MAX_DEVICE_COUNT, DeviceSpec

LINE = list(pairwise(range(10)))
SEEDS = range(10)


def get_contact(index):
    """Node numbers differ from device indexes, as in a real fleet."""
    return NodeContact(index + 1000, f"node-{index + 1000}", f"host:{index}", (index, index + 1))


def get_holder(key):
    return Holder(get_contact(abs(key)).number, abs(key))


def sign_payload(payload):
    return bytes(72)


class Operator:
    def __init__(self):
        self.changes, self.bodies = [], {}

    def issue_change(self, change):
        parent_hash = list_chain_hashes(self.changes)[-1]
        linked = replace(change, sequence=len(self.changes), parent_hash=parent_hash)
        self.changes.append(sign_change(linked, sign_payload))

    def enroll_devices(self, neighbors_by_index, prefix="d"):
        specs = [DeviceSpec(i, f"{prefix}{i}", tuple(n), i) for i, n in neighbors_by_index.items()]
        bodies = [build_body(spec, get_contact, bytes(50)) for spec in specs]
        self.issue_change(build_enrollment_range(0, bodies, 1))
        position = len(self.changes) - 1, list_chain_hashes(self.changes)[-1]
        self.bodies |= {b.spec.index: sign_body(b, *position, sign_payload) for b in bodies}

    def revoke_devices(self, *indexes):
        nodes = [get_contact(index).number for index in indexes]
        self.issue_change(build_revocation_set(0, indexes, get_contact, nodes, 100))


class Mesh:
    """One-device nodes, by index. Messages are lost, repeated and reordered.

    With an odd seed, only the sessions between adjacent indexes belong to the tree.
    """

    def __init__(self, links, seed=0):
        self.operator, self.exchanges, self.paused = Operator(), {}, set()
        self.sent_bytes, self.now, self._random = Counter(), 0, Random(seed)
        self._has_tree = seed % 2 == 1
        for index in {index for link in links for index in link}:
            self.start_blank(index)
        for link in links:
            self.open_session(*link)

    def start_blank(self, index, neighbors=()):
        log = ChangeLog(skip_verification, get_contact(index).name, None, range(index, index + 1))
        self.exchanges[index] = EnrollmentExchange(log.enrollments, MAX_DATAGRAM_BYTES, get_holder)
        if self._has_tree:
            self.exchanges[index].is_tree_peer = partial(self._are_adjacent, index)
        if index in self.operator.bodies:
            self.post_changes(index)
            log.enrollments.add_body(self.operator.bodies[index])
        for neighbor in neighbors:
            self.open_session(index, neighbor)

    def _are_adjacent(self, *indexes):
        return tuple(sorted(indexes)) in pairwise(sorted(self.exchanges))

    def open_session(self, first, second):
        for local, remote in ((first, second), (second, first)):
            self.exchanges[local].remove_peer(remote)
            self.exchanges[local].add_peer(remote)

    def remove_node(self, index):
        for neighbor in self.exchanges.pop(index).peers:
            self.exchanges[neighbor].remove_peer(index)

    def post_changes(self, gateway, indexes=()):
        store = self.exchanges[gateway].store
        for signed_change in self.operator.changes:
            store.chain.add_change(signed_change)
        assert all(store.add_posted_body(self.operator.bodies[i], BitMap()) for i in indexes)

    def run_step(self):
        self.now += 1
        running = [item for item in self.exchanges.items() if item[0] not in self.paused]
        sent = [(i, *pair) for i, exchange in running for pair in exchange.take_messages(self.now)]
        for source, _, message in sent:
            assert len(message) <= MAX_DATAGRAM_BYTES
            self.sent_bytes[source] += len(message)
        delivered = [item for item in sent * 2 if self._random.random() < 0.7]
        self._random.shuffle(delivered)
        for source, target, message in delivered:
            if target not in self.paused:
                exchange = self.exchanges[target]
                for signed_change in exchange.receive_message(source, message, self.now):
                    exchange.chain.add_change(signed_change)
        return bool(sent)

    def run_until_silent(self):
        for _ in range(5000):
            if not self.run_step():
                running = self.exchanges.keys() - self.paused
                deadline = min(self.exchanges[index].next_deadline for index in running)
                if deadline > self.now + 500:
                    return
                self.now = max(self.now, deadline - 1)
        raise AssertionError("the nodes never stop sending")

    def list_holders(self, index):
        return sorted(i for i, item in self.exchanges.items() if index in item.store.indexes)

    def search_bodies(self, gateway, indexes, token=1):
        found, query = [], encode_set(indexes)
        for _ in range(2000):
            found += self.exchanges[gateway].poll_search(token, query, len(found), 5000, self.now)
            self.run_step()
        return found


@pytest.mark.parametrize("seed", SEEDS)
def test_a_posted_body_stays_on_three_nodes_until_the_new_node_has_three_holders(seed):
    mesh = Mesh(LINE, seed)
    mesh.operator.enroll_devices({10: [8, 9]})
    mesh.post_changes(0, [10])
    mesh.run_until_silent()
    assert mesh.list_holders(10) == [0, 1, 2]
    assert {exchange.chain.change_count for exchange in mesh.exchanges.values()} == {1}
    mesh.start_blank(10, [8, 9])
    mesh.run_until_silent()
    for exchange in mesh.exchanges.values():
        exchange.store.release_joined(BitMap(range(11)))
    mesh.run_until_silent()
    assert {8, 9, 10} <= set(mesh.list_holders(10)) <= {7, 8, 9, 10}
    log = mesh.exchanges[8].chain
    assert log.get_peers("node-1008", {}) == {"node-1010": "host:10"}
    assert log.apply_to_specs("node-1008", [DeviceSpec(8, "d8", (7,), 8)])[0].neighbors == (7, 10)


@pytest.mark.parametrize("seed", SEEDS)
def test_the_body_of_a_leaf_outlasts_the_replacement_of_every_holder(seed):
    mesh = Mesh(LINE, seed)
    mesh.operator.enroll_devices({10: [9]})
    mesh.start_blank(10, [9])
    mesh.run_until_silent()
    for index in (8, 9, 10, 8):
        assert mesh.list_holders(10) == [8, 9, 10]
        mesh.start_blank(index, {index - 1, index + 1} - {11})
        mesh.run_until_silent()
    assert mesh.list_holders(10) == [8, 9, 10]


@pytest.mark.parametrize("seed", SEEDS)
def test_posted_bodies_outlast_the_revocation_of_every_holder(seed):
    mesh = Mesh([(a, b) for a in range(20) for b in range(a + 1, min(a + 9, 20))], seed)
    mesh.operator.enroll_devices({index: [19] for index in range(20, 50)})
    mesh.post_changes(0, range(20, 50))
    for _ in range(6):
        mesh.run_until_silent()
        holders = mesh.list_holders(20)
        assert HOLDER_COUNT <= len(holders) <= 2 * HOLDER_COUNT
        assert all(mesh.list_holders(index) == holders for index in range(20, 50))
        mesh.remove_node(holders[0])
        mesh.operator.revoke_devices(holders[0])
        mesh.post_changes(19)


@pytest.mark.parametrize("is_session_closed", [False, True])
def test_a_peer_that_dies_before_its_receipt_is_no_holder(is_session_closed):
    mesh = Mesh([(0, index) for index in range(1, 5)])
    mesh.operator.enroll_devices({5: [4]})
    mesh.post_changes(0)
    mesh.run_until_silent()
    mesh.paused = {1}
    mesh.post_changes(0, [5])
    mesh.run_step()
    if is_session_closed:
        mesh.remove_node(1)
    mesh.run_until_silent()
    assert mesh.list_holders(5) == [0, 2, 3]


def test_a_holder_that_stops_with_two_sessions_stays_in_its_list():
    mesh = Mesh([(0, 1), (0, 2), (0, 3)])
    mesh.operator.enroll_devices({4: [3]})
    mesh.post_changes(0, [4])
    mesh.run_until_silent()
    exchange, holder_list = mesh.exchanges[0], mesh.exchanges[0].store.get_list(4)
    holder = holder_list.holders[1].device
    # The key `-holder` is an older session with the same node.
    exchange.add_peer(-holder)
    mesh.open_session(0, holder)
    mesh.paused = {-holder}
    for _ in range(50):
        mesh.run_step()
    mesh.remove_node(holder)
    exchange.remove_peer(-holder)
    mesh.run_until_silent()
    assert exchange.store.get_list(4) == holder_list


@pytest.mark.parametrize("seed", SEEDS)
def test_a_new_holder_restores_a_blank_one_that_only_it_reaches(seed):
    mesh = Mesh([(0, 1), (0, 2)], seed)
    mesh.operator.enroll_devices({4: [2]})
    mesh.post_changes(0, [4])
    mesh.run_until_silent()
    mesh.remove_node(1)
    mesh.remove_node(2)
    mesh.start_blank(3, [0])
    mesh.start_blank(2, [3])
    mesh.run_until_silent()
    mesh.operator.revoke_devices(1)
    mesh.post_changes(0)
    mesh.run_until_silent()
    assert mesh.list_holders(4) == [0, 2, 3]


def test_a_revocation_deletes_the_bodies_and_refuses_the_key():
    mesh = Mesh(LINE)
    mesh.operator.enroll_devices({10: [8, 9]})
    mesh.start_blank(10, [8, 9])
    mesh.run_until_silent()
    mesh.remove_node(10)
    mesh.operator.revoke_devices(10)
    mesh.post_changes(0)
    mesh.run_until_silent()
    assert mesh.list_holders(10) == []
    assert mesh.exchanges[8].chain.get_peers("node-1008", {}) == {}
    for exchange in mesh.exchanges.values():
        assert exchange.chain.is_key_revoked("node-1010", 1, range(10, 11))
        assert not exchange.chain.is_key_revoked("node-1009", 1, range(9, 10))


def test_a_discarded_branch_takes_its_bodies_along():
    mesh = Mesh(LINE)
    mesh.operator.enroll_devices({10: [0]})
    mesh.post_changes(0, [10])
    mesh.run_until_silent()
    discarded_body, mesh.operator = mesh.operator.bodies[10], Operator()
    mesh.operator.enroll_devices({10: [9]}, prefix="other")
    mesh.operator.issue_change(PolicyChange(0, ResolveConflict(), term=1))
    mesh.post_changes(9, [10])
    mesh.run_until_silent()
    assert mesh.list_holders(10) == [7, 8, 9]
    assert mesh.exchanges[0].chain.get_peers("node-1000", {}) == {}
    assert not mesh.exchanges[0].store.add_posted_body(discarded_body, BitMap())
    assert mesh.search_bodies(0, [10]) == [mesh.operator.bodies[10]]


def test_a_body_whose_index_was_a_voter_at_its_post_is_not_released():
    mesh = Mesh(LINE)
    mesh.operator.enroll_devices({10: [9]})
    mesh.post_changes(0)
    store, roster = mesh.exchanges[0].store, BitMap(range(11))
    store.add_posted_body(mesh.operator.bodies[10], roster)
    store.release_joined(roster)
    assert 10 in store.indexes


@pytest.mark.parametrize("seed", range(3))
def test_a_search_returns_each_body_once_through_any_node(seed):
    mesh = Mesh([*LINE, (2, 6), (3, 9)], seed)
    indexes = range(10, 610)
    mesh.operator.enroll_devices({index: [0] for index in indexes})
    mesh.post_changes(8, indexes[::2])
    mesh.post_changes(5, indexes[1::2])
    mesh.run_until_silent()
    for token, gateway in enumerate((1, 8), 1):
        found = mesh.search_bodies(gateway, indexes[5:], token)
        assert sorted(found) == sorted(mesh.operator.bodies[index] for index in indexes[5:])
    mesh.run_until_silent()


def test_a_distant_node_sends_and_keeps_the_same_for_any_number_of_enrollments():
    sent_bytes = []
    for count in (1, 300):
        mesh = Mesh(LINE)
        mesh.operator.enroll_devices({index: [0] for index in range(10, 10 + count)})
        mesh.post_changes(0, range(10, 10 + count))
        mesh.run_until_silent()
        assert not mesh.exchanges[6].store.indexes
        assert len(mesh.operator.changes[0]) < 250
        sent_bytes.append(mesh.sent_bytes[6])
    assert sent_bytes[1] < 2 * sent_bytes[0]


def test_a_new_claim_waits_on_a_session_outside_the_tree_until_the_peer_is_behind():
    mesh = Mesh([(0, 1)])
    for exchange in mesh.exchanges.values():
        exchange.is_tree_peer = lambda key: False
    mesh.run_until_silent()
    mesh.operator.revoke_devices(5)
    mesh.post_changes(0)
    mesh.run_until_silent()
    assert not mesh.sent_bytes
    assert mesh.exchanges[1].reset_backoff(0, mesh.now, change_count=1)
    mesh.run_until_silent()
    assert 5 in mesh.exchanges[1].chain.revoked_devices


def test_a_neighbor_gets_the_body_although_its_change_came_from_another_peer():
    mesh = Mesh([(0, 1)])
    mesh.operator.enroll_devices({2: [1]})
    mesh.start_blank(2, [1])
    neighbor = mesh.exchanges[1]
    neighbor.is_tree_peer = lambda key: key == 0
    for source, target in ((2, 1), (1, 2)):
        messages = mesh.exchanges[source].take_messages(mesh.now)
        status = next(message for key, message in messages if key == target)
        mesh.exchanges[target].receive_message(source, status)
    mesh.post_changes(1)
    mesh.run_until_silent()
    assert mesh.list_holders(2) == [0, 1, 2]


def test_a_resolution_crosses_a_session_outside_the_tree():
    mesh = Mesh([(0, 1)])
    for gateway, count in ((0, 3), (1, 1)):
        mesh.exchanges[gateway].is_tree_peer = lambda key: False
        mesh.operator = Operator()
        for index in range(2, 2 + count):
            mesh.operator.enroll_devices({index: [gateway]})
        mesh.post_changes(gateway)
    mesh.run_until_silent()
    mesh.operator.issue_change(PolicyChange(0, ResolveConflict(), term=1))
    mesh.post_changes(1)
    mesh.run_until_silent()
    assert mesh.exchanges[0].chain.signed_changes == mesh.operator.changes


def test_short_changes_cross_a_link_of_the_tree_in_three_messages():
    mesh = Mesh([(0, 1)])
    for exchange in mesh.exchanges.values():
        exchange.is_tree_peer = lambda key: True
    mesh.run_until_silent()
    mesh.operator.enroll_devices({2: [0]})
    mesh.operator.revoke_devices(5)
    mesh.post_changes(0)
    for source in (0, 1, 0):
        [(target, message)] = mesh.exchanges[source].take_messages(mesh.now)
        for signed_change in mesh.exchanges[target].receive_message(source, message):
            mesh.exchanges[target].chain.add_change(signed_change)
    assert mesh.exchanges[1].chain.signed_changes == mesh.operator.changes
    assert not mesh.run_step()


def test_an_unsigned_body_is_refused():
    mesh = Mesh([(0, 1)])
    mesh.operator.enroll_devices({2: [0]})
    mesh.post_changes(0)

    def refuse_signature(payload, signature):
        raise ProtocolError("invalid signature")

    mesh.exchanges[0].chain.verify_signature = refuse_signature
    offer = Offer(0, HolderList(()), b"", [mesh.operator.bodies[2]])
    with pytest.raises(ProtocolError):
        mesh.exchanges[0].receive_message(1, encode_exchange_message(offer))
    assert mesh.list_holders(2) == []


def test_the_largest_body_fits_into_a_datagram():
    body = build_body(DeviceSpec(9, "", (), 9), get_contact, b"")
    body = replace(body, new_node=bytes(MAX_BODY_BYTES - len(msgpack.encode(body)) - 1 + 33))
    signed_body = sign_body(body, 1 << 40, bytes(16), sign_payload)
    holder_list = HolderList((Holder(1 << 40, MAX_DEVICE_COUNT),) * HOLDER_COUNT, 1 << 40, 1 << 40)
    message = encode_exchange_message(Offer(1 << 40, holder_list, b"", [signed_body]))
    assert len(message) <= MAX_DATAGRAM_BYTES
    assert open_body(signed_body, skip_verification).new_node == body.new_node


@pytest.mark.parametrize(("device_count", "count"), [(400_000, 5000), (12_500, 156)])
def test_a_revocation_is_near_the_entropy_of_its_set(device_count, count):
    indexes = Random(1).sample(range(device_count), count)
    operator = Operator()
    operator.revoke_devices(*indexes)
    log_choices = lgamma(device_count + 1) - lgamma(count + 1) - lgamma(device_count - count + 1)
    assert len(operator.changes[0]) < 1.02 * log_choices / log(256) + 200
    change_log = ChangeLog(skip_verification)
    change_log.add_change(operator.changes[0])
    assert change_log.revoked_devices == BitMap(indexes)


def test_a_node_with_a_further_device_keeps_its_key_until_that_is_revoked():
    operator, change_log = Operator(), ChangeLog(skip_verification)
    for index, emptied_nodes in ((2, []), (7, [1002])):
        operator.issue_change(
            build_revocation_set(0, [index], lambda _: get_contact(2), emptied_nodes, 100)
        )
        change_log.add_change(operator.changes[-1])
        assert change_log.is_key_revoked("node-1002", 1, range(2, 3)) == bool(emptied_nodes)


@pytest.mark.parametrize("seed", SEEDS)
def test_a_damaged_set_decodes_or_is_refused(seed):
    random = Random(seed)
    for values in ([], [0], [MAX_DEVICE_COUNT - 1], range(900), random.sample(range(9000), 99)):
        encoded = bytearray(encode_set(values))
        assert list(decode_set(bytes(encoded))) == sorted(values)
        for position in range(len(encoded)):
            encoded[position] = random.randrange(256)
            try:
                assert all(value < MAX_DEVICE_COUNT for value in decode_set(bytes(encoded))[-1:])
            except ProtocolError as error:
                assert "malformed" in str(error)
