"""The sans-IO exchange of signed changes."""

import math

import pytest

from meshfl.node import change_chain
from meshfl.node.change_chain import ChangeChain
from meshfl.node.changes import RevocationBatch, sign_change, skip_verification
from meshfl.node.transport.change_exchange import MAX_RETRY_SECONDS, ChangeExchange, RetryTimer
from meshfl.protocol.frames import MAX_DATAGRAM_BYTES, MAX_FRAME_BYTES
from verification.change_search import SCOPES, ViolationError, build_chain, search_scope


def create_exchange(signed_changes, *peer_keys, max_message_bytes=MAX_DATAGRAM_BYTES):
    chain = ChangeChain(skip_verification)
    for signed_change in signed_changes:
        assert chain.add_change(signed_change)
    exchange = ChangeExchange(chain, max_message_bytes)
    for key in peer_keys:
        exchange.add_peer(key)
    return exchange


def deliver_messages(exchanges, now):
    """Run until no exchange sends, and return the messages. Those to an absent key are lost."""
    messages = []
    while sent := [(key, *pair) for key in exchanges for pair in exchanges[key].take_messages(now)]:
        for source, target, message in sent:
            messages.append(message)
            if receiver := exchanges.get(target):
                for signed_change in receiver.receive_message(source, message):
                    receiver.chain.add_change(signed_change)
    return messages


@pytest.mark.parametrize("name", SCOPES)
def test_every_schedule_with_one_fault_ends_in_agreement_or_a_reported_conflict(name):
    assert search_scope(name, fault_count=1) > 100


@pytest.mark.parametrize(
    ("owner", "attribute", "mutant", "scope"),
    [
        (
            RetryTimer,
            "start_attempt",
            lambda timer, _: setattr(timer, "deadline", math.inf),
            "relay",
        ),
        (ChangeExchange, "_find_mismatch", lambda *_: None, "concurrent-posts"),
        (change_chain, "_has_parent", lambda _, parent: parent is not None, "stale-post"),
    ],
    ids=["no retry", "counts only", "no link"],
)
def test_the_search_finds_a_seeded_bug(monkeypatch, owner, attribute, mutant, scope):
    monkeypatch.setattr(owner, attribute, mutant)
    with pytest.raises(ViolationError):
        search_scope(scope, fault_count=1)


def test_empty_chains_send_nothing():
    assert deliver_messages({0: create_exchange([], 1), 1: create_exchange([], 0)}, 0) == []


def test_a_download_resumes_after_any_outage_and_its_chunks_fit_a_datagram():
    changes = [
        sign_change(RevocationBatch(sequence, list(range(size)), [], 0), lambda _: bytes(71))
        for sequence, size in enumerate([1] * 300 + [50_000, 1])
    ]
    exchanges = {0: create_exchange(changes, 1), 1: create_exchange([], 0)}
    now = lost_count = 0
    while now < 86400:
        lost_count += len(exchanges[0].take_messages(now))
        now = exchanges[0].next_deadline
    assert lost_count < 86400 / MAX_RETRY_SECONDS + 10
    assert max(map(len, deliver_messages(exchanges, now))) <= MAX_DATAGRAM_BYTES
    assert exchanges[1].chain.signed_changes == changes
    assert exchanges[0].next_deadline == exchanges[1].next_deadline == math.inf


def test_a_download_leaves_a_dead_source():
    changes = build_chain("ab")
    exchanges = {0: create_exchange([], 1, 2), 1: create_exchange(changes, 0)}
    [(_, claim)] = create_exchange(changes, 0).take_messages(0)
    exchanges[0].receive_message(2, claim)
    for now in range(31):
        deliver_messages(exchanges, now)
    assert exchanges[0].chain.signed_changes == changes


def test_one_message_on_a_stream_brings_few_changes_of_a_long_chain():
    changes = [
        sign_change(RevocationBatch(sequence, [sequence], [], 0), lambda _: bytes(71))
        for sequence in range(100)
    ]
    exchanges = {
        0: create_exchange(changes, 1, max_message_bytes=MAX_FRAME_BYTES),
        1: create_exchange([], 0, max_message_bytes=MAX_FRAME_BYTES),
    }
    assert max(map(len, deliver_messages(exchanges, 0))) < 20 * len(changes[-1])
    assert exchanges[1].chain.signed_changes == changes
