"""Revocations that arrive while a witness poll is running."""

from unittest.mock import Mock

import pytest
from pyroaring import BitMap

from meshfl.archive.wire.messages import ArchivedVersion, PolledDevice, RestoreReply
from meshfl.archive.witness_archive import WitnessArchive
from meshfl.archive.witness_index import POLLED_KEY
from meshfl.archive.witness_succession import WitnessSuccession
from meshfl.protocol.records import Version, compute_hash
from meshfl.simulator.store import MemoryStore


class Custodian:
    """Device 0, which polls since device 2, one of 3 witnesses, has been revoked."""

    def __init__(self):
        self.archive, self.search, self.revoked = WitnessArchive(MemoryStore()), Mock(), BitMap()
        version = Version("c1", 2, 1, compute_hash(b"model"))
        self.archive.add_versions([ArchivedVersion(version, ("d0", "d1", "d2"), None, b"model")])
        self.archive.set_witness_indexes({"d0": 0, "d2": 2})
        self.archive.claim_custody("d0", 2)
        port = Mock(index=0, get_revoked_devices=lambda: self.revoked)
        platform = Mock(archive=self.archive, hop_seconds=0.065)
        self.succession = WitnessSuccession(port, platform, self.search, lambda: True, Mock())
        self.revoke_device(2)

    def revoke_device(self, index):
        self.revoked.add(index)
        assert self.succession.check_revocations()

    def answer_first_poll(self):
        devices = tuple(PolledDevice(f"d{i}", i, i, i < 2, False) for i in (0, 1, 3))
        _, handle_reply = self.search.start_search.call_args_list[0].args
        handle_reply(RestoreReply(0, (), has_settled_root=True, devices=devices))

    def is_ready(self):
        return not self.archive.may_lack_copies(self.revoked)


def test_a_swapped_revocation_starts_a_poll():
    custodian = Custodian()
    custodian.answer_first_poll()
    custodian.archive.record_witness_poll(custodian.revoked, is_finished=True)
    assert custodian.is_ready() and not custodian.succession.check_revocations()
    custodian.revoked = BitMap([1])
    assert not custodian.is_ready() and custodian.succession.check_revocations()
    assert custodian.search.start_search.call_count == 2


@pytest.mark.parametrize(
    ("stored", "revoked", "expected"),
    [
        (b"0", [], False),
        (b"1", [4], True),
        (BitMap([4]).serialize(), [4], False),
        (BitMap([4]).serialize(), [5], True),
    ],
)
def test_a_stored_poll_counts_only_for_its_revoked_devices(stored, revoked, expected):
    archive = WitnessArchive(MemoryStore({POLLED_KEY: stored}))
    assert archive.needs_witness_poll(BitMap(revoked)) == expected


def test_revocations_of_other_devices_do_not_restart_a_poll():
    custodian = Custodian()
    for index in range(10, 20):
        custodian.revoke_device(index)
    assert not custodian.is_ready()
    custodian.answer_first_poll()
    assert custodian.is_ready() and custodian.archive.is_witness("d3")
    assert custodian.search.start_search.call_count == 1


def test_a_witness_that_is_revoked_before_its_reply_arrives_does_not_count():
    custodian = Custodian()
    custodian.revoke_device(1)
    custodian.answer_first_poll()
    assert not custodian.is_ready()


def test_a_witness_that_is_revoked_after_its_reply_restarts_the_polls():
    custodian = Custodian()
    custodian.answer_first_poll()
    custodian.archive.set_witness_indexes({"d3": 3})
    custodian.revoke_device(10)
    assert custodian.is_ready() and custodian.search.start_search.call_count == 1
    custodian.revoke_device(1)
    assert not custodian.is_ready() and custodian.search.start_search.call_count == 2
