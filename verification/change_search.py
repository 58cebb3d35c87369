"""Exhaustive search of the exchange of signed changes, on the product's chain and exchange.

    python verification/change_search.py [SCOPE...]

It visits every state that deliveries in any order, timeouts, operator posts and a budget of faults
can reach. A fault loses or repeats a message, fires a timer early, or restarts a node on its own,
its first or an empty disk.

Safety, in every state: a chain is a prefix of one that the operator signed; it loses a change only
to a higher term; and a reported conflict names the first change that differs.
Liveness: from every state, fault-free steps reach one without messages or timers. There, any two
neighbors have one chain, or both report their conflict.
"""

import argparse
import math
import pickle
import time
from collections import defaultdict, deque
from dataclasses import dataclass, replace
from functools import cache
from io import BytesIO
from typing import NamedTuple

from meshfl.node.change_chain import ChangeChain
from meshfl.node.changes import DeviceReset, list_chain_hashes, sign_change, skip_verification
from meshfl.node.transport.change_exchange import ATTEMPTS_PER_SOURCE, ChangeExchange

# A change takes two chunks of the first size, and a chunk of the second holds several changes.
SMALL_MESSAGE_BYTES, LARGE_MESSAGE_BYTES = 104, 1000


def build_chain(text, linked=True):
    """Each letter is a change, and a capital one raises the term."""
    changes, term = [], 0
    for letter in text:
        term += letter.isupper()
        parent_hash = list_chain_hashes(changes)[-1] if linked or term else None
        change = DeviceReset(len(changes), ord(letter), parent_hash=parent_hash, term=term)
        changes.append(sign_change(change, lambda payload: b""))
    return changes


@dataclass(frozen=True)
class Scope:
    # By node. The nodes form a line.
    first_chains: tuple[str, ...]
    # (node, chain) in the order in which the operator posts them.
    posts: tuple[tuple[int, str], ...] = ()
    fault_count: int = 1
    message_bytes: int = LARGE_MESSAGE_BYTES
    # False for the changes of release 0.2, which name no parent.
    linked: bool = True
    # As on a stream link, a claim carries the newest change.
    pushes: bool = False


SCOPES = {
    "chunks": Scope(("ab", ""), fault_count=3, message_bytes=SMALL_MESSAGE_BYTES),
    "relay": Scope(("", "", ""), ((0, "a"),), fault_count=2),
    "two-sources": Scope(("a", "", "b")),
    "concurrent-posts": Scope(("", ""), ((0, "a"), (1, "b")), fault_count=2, pushes=True),
    "deep-conflict": Scope(("abcd", "axy"), fault_count=2),
    "resolution": Scope(("a", "xy"), ((0, "aR"),)),
    "stale-post": Scope(("ab", ""), ((1, "xy"),), message_bytes=SMALL_MESSAGE_BYTES),
    "unlinked": Scope(("ab", "x"), ((0, "abR"),), linked=False, pushes=True),
}


class State(NamedTuple):
    # The pickled exchange of each node, with its chain.
    nodes: tuple[bytes, ...]
    # (source, target, message), in no order.
    messages: frozenset
    post_count: int
    remaining_fault_count: int


class ViolationError(Exception):
    pass


def serialize_node(exchange):
    """Encode a node canonically. Time is always 0, and every running timer is due at 1."""
    for peer in exchange.peers.values():
        for timer in (peer.status_timer, peer.request_timer):
            timer.deadline = 1.0 if timer.deadline < math.inf else math.inf
        peer.status_timer.attempt_count = 0
        peer.request_timer.attempt_count = min(
            peer.request_timer.attempt_count, ATTEMPTS_PER_SOURCE
        )
    pickler = pickle.Pickler(output := BytesIO())
    pickler.fast = True
    pickler.dump(exchange)
    return output.getvalue()


def deserialize_node(serialized):
    exchange = pickle.loads(serialized)
    return exchange.chain, exchange


class Search:
    def __init__(self, scope):
        self.scope = scope
        texts = {"", *scope.first_chains, *(text for _, text in scope.posts)}
        self.chains = {text: build_chain(text, scope.linked) for text in texts}
        self.step_node, self.check_pair = cache(self.step_node), cache(self.check_pair)
        self.list_timers = cache(self.list_timers)

    def list_neighbors(self, node):
        return [n for n in (node - 1, node + 1) if 0 <= n < len(self.scope.first_chains)]

    def list_timers(self, serialized):
        return [
            (key, name)
            for key, peer in deserialize_node(serialized)[1].peers.items()
            for name in ("status_timer", "request_timer")
            if getattr(peer, name).deadline < math.inf
        ]

    def step_node(self, node, serialized, event):
        """Return the node after `event`, and the messages that it sends."""
        chain, exchange = deserialize_node(serialized) if serialized else (None, None)
        changes = []
        match event:
            case ("boot", text):
                changes = chain.signed_changes if text is None else self.chains[text]
                chain = ChangeChain(skip_verification)
                exchange = ChangeExchange(chain, self.scope.message_bytes)
                for neighbor in self.list_neighbors(node):
                    exchange.add_peer(neighbor)
            case ("session", neighbor):
                exchange.remove_peer(neighbor)
                exchange.add_peer(neighbor)
            case ("post", text, start):
                changes = self.chains[text][start:]
            case ("receive", source, message):
                changes = exchange.receive_message(source, message)
            case ("timeout", neighbor, name):
                getattr(exchange.peers[neighbor], name).deadline = 0.0
        for change in changes:
            before, term = list(chain.signed_changes), chain.term
            chain.add_change(change)
            after = chain.signed_changes
            if not any(signed[: len(after)] == after for signed in self.chains.values()):
                raise ViolationError(f"node {node} mixes two branches")
            if chain.term <= term and after[: len(before)] != before:
                raise ViolationError(f"node {node} lost a change without a higher term")
        sent = exchange.take_messages(0.0, exchange.peers if self.scope.pushes else ())
        return serialize_node(exchange), frozenset((node, *pair) for pair in sent)

    def apply_event(self, state, node, *event):
        serialized, sent = self.step_node(node, state.nodes[node], event)
        nodes = (*state.nodes[:node], serialized, *state.nodes[node + 1 :])
        return State(nodes, state.messages | sent, *state[2:])

    def list_fault_free_steps(self, state):
        for envelope in state.messages:
            source, target, message = envelope
            rest = state._replace(messages=state.messages - {envelope})
            yield self.apply_event(rest, target, "receive", source, message)
        if not state.messages:
            yield from self.list_timeouts(state)
        if state.post_count < len(self.scope.posts):
            node, text = self.scope.posts[state.post_count]
            posted = state._replace(post_count=state.post_count + 1)
            # The whole chain, or only its newest change.
            for start in (0, -1):
                yield self.apply_event(posted, node, "post", text, start)

    def list_timeouts(self, state):
        for node, serialized in enumerate(state.nodes):
            for timer in self.list_timers(serialized):
                yield self.apply_event(state, node, "timeout", *timer)

    def list_faults(self, state):
        state = state._replace(remaining_fault_count=state.remaining_fault_count - 1)
        for envelope in state.messages:
            source, target, message = envelope
            yield state._replace(messages=state.messages - {envelope})
            yield self.apply_event(state, target, "receive", source, message)
        yield from self.list_timeouts(state)
        for node, first_chain in enumerate(self.scope.first_chains):
            kept = frozenset(envelope for envelope in state.messages if node not in envelope[:2])
            for disk in (None, first_chain, ""):
                restarted = self.apply_event(state._replace(messages=kept), node, "boot", disk)
                for neighbor in self.list_neighbors(node):
                    restarted = self.apply_event(restarted, neighbor, "session", node)
                yield restarted

    def check_pair(self, serialized, neighbor, neighbor_serialized, is_final):
        (chain, exchange), (other, _) = (
            deserialize_node(serialized),
            deserialize_node(neighbor_serialized),
        )
        pairs = enumerate(zip(chain.signed_changes, other.signed_changes, strict=False))
        expected = next((sequence for sequence, (a, b) in pairs if a != b), None)
        reported = exchange.get_conflict(neighbor)
        if reported not in (None, expected) and chain.term == other.term:
            raise ViolationError(f"a conflict is reported at {reported}, expected {expected}")
        is_reported = reported is not None and chain.term == other.term
        if is_final and is_reported == (chain.head_hash == other.head_hash):
            raise ViolationError(f"the exchange with node {neighbor} ended without a result")

    def explore_states(self):
        """Return the number of states. Raise ViolationError."""
        first = State((b"",) * len(self.scope.first_chains), frozenset(), 0, self.scope.fault_count)
        for node, text in enumerate(self.scope.first_chains):
            first = self.apply_event(first, node, "boot", text)
        numbers, queue, predecessors, final_numbers = (
            {first: 0},
            deque([first]),
            defaultdict(list),
            [],
        )
        while queue:
            state = queue.popleft()
            steps = list(self.list_fault_free_steps(state))
            for node, serialized in enumerate(state.nodes):
                for neighbor in self.list_neighbors(node):
                    self.check_pair(serialized, neighbor, state.nodes[neighbor], not steps)
            for successor in (
                *steps,
                *(self.list_faults(state) if state.remaining_fault_count else ()),
            ):
                if successor not in numbers:
                    numbers[successor] = len(numbers)
                    queue.append(successor)
            for successor in steps:
                predecessors[numbers[successor]].append(numbers[state])
            if not steps:
                final_numbers.append(numbers[state])
        live = set(final_numbers)
        while final_numbers:
            reached = set(predecessors[final_numbers.pop()]) - live
            live |= reached
            final_numbers += reached
        if len(live) < len(numbers):
            raise ViolationError(f"the exchange never ends from {len(numbers) - len(live)} states")
        return len(numbers)


def search_scope(name, **overrides):
    return Search(replace(SCOPES[name], **overrides)).explore_states()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(usage=__doc__)
    parser.add_argument("scopes", nargs="*", help=", ".join(SCOPES))
    for scope_name in parser.parse_args().scopes or SCOPES:
        start_time = time.monotonic()
        state_count = search_scope(scope_name)
        print(
            f"{scope_name}: {state_count:,} states in {time.monotonic() - start_time:.1f} s",
            flush=True,
        )
