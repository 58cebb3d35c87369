"""The suspension of starved nodes: on a virtual clock, and on real processes."""

import signal
import time
from collections import deque
from random import Random
from threading import Event, Thread

import pytest

from meshfl.errors import ProtocolError
from meshfl.node.transport.starvation import SAMPLE_SECONDS, ProcessClocks
from meshfl.node.transport.suspension import PeerSuspension, Progress
from tests.support.waiting import wait_until


class VirtualNode:
    """Always has work, of which it runs `cpu_share`. With a share of 0, it is paused."""

    def __init__(self, name, network):
        self.cpu_share, self.cpu_seconds, self.queued_seconds = 1.0, 0.0, 0.0
        # False for a node that loses the rest of its time in short pauses.
        self.waits_in_run_queue = True
        # While this returns True, the node's event loop does not run.
        self.is_blocked = lambda: False
        self.has_quorum = lambda: True
        self.progress = Progress(0, network.epoch_seconds, False)
        self.active_peers, self.disconnect_count = set(), 0
        self.inbox = deque()
        self.suspension = PeerSuspension(
            lambda peer, status: network.nodes[peer].inbox.append((name, status)), self.set_active
        )
        self.suspension.sample_node = lambda: (
            ProcessClocks(network.now, self.cpu_seconds, network.now, self.queued_seconds),
            self.progress,
        )

    def set_active(self, peer, is_active):
        assert (peer in self.active_peers) != is_active
        self.active_peers ^= {peer}
        self.disconnect_count += not is_active


class VirtualNetwork:
    def __init__(self, links=("ab", "bc", "ac"), epoch_seconds=2.0):
        self.now, self.epoch_seconds, self.step_count = 0.0, epoch_seconds, 0
        self.nodes = {name: VirtualNode(name, self) for name in "abc"}
        for first, second in links:
            self.nodes[first].suspension.add_link(second)
            self.nodes[second].suspension.add_link(first)

    def run_for(self, seconds):
        for _ in range(round(seconds / SAMPLE_SECONDS)):
            self.step_count += 1
            self.now = self.step_count * SAMPLE_SECONDS
            is_new_epoch = self.step_count % round(self.epoch_seconds / SAMPLE_SECONDS) == 0
            for node in self.nodes.values():
                node.cpu_seconds += node.cpu_share * SAMPLE_SECONDS
                if node.cpu_share and node.waits_in_run_queue:
                    node.queued_seconds += (1 - node.cpu_share) * SAMPLE_SECONDS
                if is_new_epoch and node.has_quorum():
                    epoch_count = node.progress.epoch_count + 1
                    node.progress = node.progress._replace(epoch_count=epoch_count)
                if not node.is_blocked():
                    while node.inbox:
                        node.suspension.receive_status(*node.inbox.popleft())
                    node.suspension.update_links()

    def block_nodes(self, names, seconds, cpu_share=0.0):
        for name in names:
            self.nodes[name].cpu_share, self.nodes[name].is_blocked = cpu_share, lambda: True
        self.run_for(seconds)
        for name in names:
            self.nodes[name].cpu_share, self.nodes[name].is_blocked = 1.0, lambda: False
        self.run_for(2 * SAMPLE_SECONDS)

    def count_disconnections(self):
        return sum(node.disconnect_count for node in self.nodes.values())


def test_a_node_that_runs_a_tenth_of_the_time_is_suspended_once_and_then_returns():
    network = VirtualNetwork()
    slow, healthy = network.nodes["a"], network.nodes["b"]
    for _ in range(30):
        network.block_nodes("a", 0.9)
        assert (slow.active_peers, healthy.active_peers) == (set(), {"c"})
        assert "CPU time" in slow.suspension.get_reason()
    network.run_for(3)
    assert (slow.active_peers, slow.suspension.get_reason()) == ({"b", "c"}, None)
    assert healthy.disconnect_count == 1


# At a share of 0.1, waiting in the run queue takes 16 s to lose 70% of 20 s.
STARVATION_CASES = pytest.mark.parametrize(("is_queued", "delay_seconds"), [(False, 0), (True, 16)])


@STARVATION_CASES
@pytest.mark.parametrize(("cpu_share", "is_suspended"), [(0.1, True), (0.4, False)])
def test_a_cpu_quota_suspends_only_a_much_slower_node(
    cpu_share, is_suspended, is_queued, delay_seconds
):
    network = VirtualNetwork()
    network.nodes["a"].cpu_share, network.nodes["a"].waits_in_run_queue = cpu_share, is_queued
    network.run_for(10 + delay_seconds)
    assert network.count_disconnections() == 4 * is_suspended


def test_a_suspended_node_also_leaves_a_peer_that_is_too_busy_to_suspend_it():
    network = VirtualNetwork()
    network.nodes["c"].cpu_share = 0.4
    network.run_for(5)
    network.block_nodes("a", 0.9)
    network.block_nodes("a", 0.9)
    assert network.nodes["c"].active_peers == {"b"}
    network.run_for(5)
    assert network.nodes["c"].active_peers == {"a", "b"}


def test_a_recovered_node_skips_its_backoff_once_a_second_fault_pauses_a_cluster():
    network = VirtualNetwork()
    recovered = network.nodes["a"]
    for _ in range(8):
        while not recovered.active_peers:
            network.run_for(1)
        network.block_nodes("a", 2)
    network.run_for(20)
    assert not recovered.active_peers
    for node in network.nodes.values():
        node.progress = node.progress._replace(has_paused_cluster=True)
    network.run_for(2 * network.epoch_seconds)
    assert recovered.active_peers == {"b", "c"}


def test_evenly_loaded_nodes_are_never_suspended():
    network, random = VirtualNetwork(), Random(0)
    network.block_nodes("abc", 2)
    network.run_for(5)
    for _ in range(200):
        for node in network.nodes.values():
            node.cpu_share = random.uniform(0.02, 0.25)
        network.run_for(0.5)
    assert network.count_disconnections() == 0


def test_nodes_that_take_turns_on_a_crowded_core_are_never_suspended():
    network = VirtualNetwork()
    for name in "abc" * 10:
        network.nodes[name].cpu_share = 0.1
        network.run_for(5)
        network.nodes[name].cpu_share = 1.0
    assert network.count_disconnections() == 0


def test_a_long_computation_is_no_starvation():
    network = VirtualNetwork()
    network.block_nodes("a", 10, cpu_share=1.0)
    assert network.count_disconnections() == 0


def test_rounds_at_the_default_interval_wait_for_a_starved_node():
    network = VirtualNetwork(epoch_seconds=900)
    network.nodes["a"].cpu_share = 0.05
    network.run_for(1000)
    assert network.count_disconnections() == 0


@STARVATION_CASES
def test_a_node_whose_only_path_is_starved_has_it_resumed_by_all_peers(is_queued, delay_seconds):
    network = VirtualNetwork(links=("ab", "bc"))
    relay = network.nodes["b"]
    relay.cpu_share, network.nodes["c"].has_quorum = 0.1, lambda: len(relay.active_peers) == 2
    relay.waits_in_run_queue = is_queued
    network.run_for(2 + delay_seconds)
    assert relay.active_peers == set()
    for _ in range(6):
        network.run_for(10)
        assert relay.active_peers == {"a", "c"}


@pytest.mark.parametrize(("has_paused_cluster", "max_seconds"), [(True, 60), (False, 900)])
@STARVATION_CASES
def test_a_node_that_stays_starved_takes_part_periodically(
    has_paused_cluster, max_seconds, is_queued, delay_seconds
):
    network = VirtualNetwork()
    for node in network.nodes.values():
        node.progress = node.progress._replace(has_paused_cluster=has_paused_cluster)
    slow = network.nodes["a"]
    slow.cpu_share, slow.waits_in_run_queue = 0.1, is_queued
    network.run_for(max_seconds + 2 + delay_seconds)
    assert (slow.active_peers, slow.disconnect_count) == ({"b", "c"}, 2)
    network.run_for(10)
    assert slow.active_peers == set()


@STARVATION_CASES
def test_a_node_that_is_starved_only_while_it_takes_part_returns_ever_more_rarely(
    is_queued, delay_seconds
):
    network = VirtualNetwork()
    slow = network.nodes["a"]
    slow.waits_in_run_queue = is_queued
    # Each of at least 6 suspensions is delayed.
    for _ in range(2 * (300 + 6 * delay_seconds)):
        slow.cpu_share = 0.1 if slow.active_peers else 1.0
        network.run_for(0.5)
    assert 5 < network.nodes["b"].disconnect_count < 15


@STARVATION_CASES
def test_a_link_stays_inactive_until_the_peer_has_seen_its_suspension(is_queued, delay_seconds):
    network = VirtualNetwork()
    slow, healthy = network.nodes["a"], network.nodes["b"]
    slow.cpu_share, slow.is_blocked = 0.1, lambda: "a" not in healthy.active_peers
    healthy.has_quorum = lambda: False
    slow.waits_in_run_queue = is_queued
    network.run_for(20 + delay_seconds)
    assert healthy.active_peers == {"c"}
    slow.is_blocked = lambda: False
    network.run_for(3)
    assert (slow.disconnect_count, healthy.active_peers) == (2, {"a", "c"})


@pytest.mark.parametrize("payload", [b"", b"\xc1", b"\x91\xff", b"\x91\xa1\xff"])
def test_a_malformed_status_is_refused(payload):
    with pytest.raises(ProtocolError, match="malformed peer status"):
        VirtualNetwork().nodes["a"].suspension.receive_status("b", payload)


def test_a_starved_proposer_is_replaced_reports_its_lag_and_catches_up(create_fleet):
    fleet = create_fleet(80, 4)
    fleet.start_all()
    clients = [fleet.get_client(node) for node in range(4)]
    wait_until(lambda: clients[0].get_summary().epoch > 6)
    slow_node = next(node for node in range(4) if clients[node].get_summary().proposer_ids)
    should_stop, process = Event(), fleet.processes[slow_node]

    def starve_process():
        while not should_stop.wait(0.1):
            process.send_signal(signal.SIGSTOP)
            time.sleep(0.9)
            process.send_signal(signal.SIGCONT)

    thread = Thread(target=starve_process)
    thread.start()
    try:
        wait_until(
            lambda: all(
                group.state == "paused" and "CPU time" in group.reason
                for group in clients[slow_node].get_summary().groups
            )
        )
        healthy_nodes = [node for node in range(4) if node != slow_node]
        wait_until(lambda: any(clients[node].get_summary().proposer_ids for node in healthy_nodes))
        fleet.wait_for_new_version(*healthy_nodes)
    finally:
        should_stop.set()
        thread.join()
    fleet.wait_for_new_version(*range(4))
    fleet.check_histories()
