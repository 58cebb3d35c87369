"""Unsafe variants of the protocol, as patches that last for a `with` block.

The seeded bugs show that the checker can fail (tests/checker/test_seeded_bugs.py).
`remove_quorums` is the simple design in which a split cluster forks (split_cluster.py).
"""

from contextlib import contextmanager
from unittest.mock import patch

from msgspec.structs import replace

from meshfl.archive import holders
from meshfl.consensus import next_record
from meshfl.consensus.acceptor import Acceptor
from meshfl.consensus.events import Accept
from meshfl.consensus.quorum import Tally
from meshfl.consensus.replica import ReplicaCore
from meshfl.device.device import Device
from meshfl.protocol.records import HOLDER_COUNT
from meshfl.protocol.round_messages import Propose
from meshfl.rounds import candidates


def vote_before_fsync():
    answer_request = Acceptor.answer_request

    def answer_without_waiting(acceptor, request):
        ready = answer_request(acceptor, request)
        if isinstance(request, Accept) and ready.needs_write:
            return replace(ready, vote=acceptor._held_vote)
        return ready

    return patch.object(Acceptor, "answer_request", answer_without_waiting)


def shorten_quorum():
    def has_almost_majority(tally):
        return 2 * (tally.confirmed_count + 1) > tally.roster_size

    return patch.object(Tally, "has_confirmed_majority", has_almost_majority)


def require_two_holders():
    return patch.object(holders, "HOLDER_COUNT", 2)


def remove_boot_nonce():
    """Any committed partition confirms a restarted device, however old the record is."""
    return patch.object(ReplicaCore, "can_confirm", lambda core: bool(core.head.record.clusters))


def remove_version_floor():
    return patch.object(ReplicaCore, "version_floor", property(lambda _: 0, lambda *_: None))


def train_before_commit():
    receive_message = Device.receive_message

    def train_on_accept(device, source, message):
        receive_message(device, source, message)
        accepted = device.replica.core.accepted
        cluster_id = device.replica.durable.cluster_id
        if isinstance(message, Propose) and accepted and cluster_id in accepted.cluster_indexes:
            device.participant.get_trainer().start_round(accepted, cluster_id, {}, device.replica)

    return patch.object(Device, "receive_message", train_on_accept)


@contextmanager
def remove_quorums():
    """After the bootstrap, whichever members can reach each other publish the next version."""
    with (
        patch.object(Tally, "has_confirmed_majority", lambda tally: tally.confirmed_count > 0),
        patch.object(candidates, "count_required_members", lambda _: HOLDER_COUNT),
        patch.object(next_record, "lacks_majority", lambda _: False),
        patch.object(candidates, "count_required_updates", lambda *_: HOLDER_COUNT),
    ):
        yield
