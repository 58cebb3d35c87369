"""What a node accepts from each authority during and after a rotation."""

import ssl
from unittest.mock import Mock

import pytest
from msgspec import msgpack
from msgspec.structs import replace

from meshfl.admin.authority import (
    create_authority,
    encode_private_key,
    encode_public_key,
    generate_key,
)
from meshfl.errors import ProtocolError
from meshfl.node.authorities import Retirement, Successor
from meshfl.node.authority_files import write_history
from meshfl.node.branch_revocations import BranchRevocation
from meshfl.node.change_log import ChangeLog
from meshfl.node.changes import (
    AuthorityChange,
    DeviceRevocation,
    NodeContact,
    list_chain_hashes,
    sign_change,
)
from meshfl.node.credentials import Credentials
from meshfl.node.enrollment_store import Holder
from meshfl.node.enrollments import build_body, build_enrollment_range, sign_body
from meshfl.node.storage.change_store import ChangeStore
from meshfl.node.transport.secure_channel import SecureChannel, build_context
from meshfl.protocol.settings import DeviceSpec
from meshfl.storage.store import SqliteStore
from meshfl.weather.signatures import (
    sign_announcement,
    sign_issue,
    verify_announcement,
    verify_issue,
)
from meshfl.weather.wire.messages import Issue

OLD = create_authority("fleet")
NEW = OLD.create_successor()
RIVAL = OLD.create_successor()
RETIREMENT = Retirement(1, last_publication=100)
RETIRED_HISTORY = NEW.history.add_retirement(RETIREMENT)


def create_credentials(directory, authority, history):
    directory.mkdir(exist_ok=True)
    key = generate_key()
    pem = authority.issue_certificate(
        "node-0", encode_public_key(key), serial=1, devices=range(1), host="localhost"
    )
    (directory / "node.key").write_bytes(encode_private_key(key))
    (directory / "node.crt").write_bytes(pem)
    write_history(history, directory)
    return Credentials(directory)


def create_log(credentials, signed_changes=()):
    log = ChangeLog(credentials.verify_signature, "node-0")
    log.tracker = credentials
    for signed_change in signed_changes:
        log.add_change(signed_change)
    return log


def extend_chain(chain, authority, change, term=0):
    linked = replace(
        change, sequence=len(chain), parent_hash=list_chain_hashes(chain)[-1], term=term
    )
    return [*chain, sign_change(linked, authority.sign_payload)]


def extend_by_rotation(chain, successor=NEW):
    change = AuthorityChange(0, successor.history.successors[0], Retirement())
    chain = extend_chain(extend_chain(chain, OLD, change), successor, change)
    return extend_chain(chain, successor, replace(change, retirement=RETIREMENT))


CHAIN = extend_by_rotation(extend_chain([], OLD, DeviceRevocation(0, 7)))


def test_a_node_follows_a_rotation_and_keeps_it_without_its_data(tmp_path):
    log = create_log(create_credentials(tmp_path, OLD, OLD.history), CHAIN)
    assert log.change_count == len(CHAIN)
    restarted = Credentials(tmp_path)
    assert restarted.authorities == RETIRED_HISTORY
    assert "retired authority" in restarted.describe_problem()
    assert (tmp_path / "ca.crt").read_text() == ssl.DER_cert_to_PEM_cert(
        NEW.history.certificates[1]
    )


def test_a_start_verifies_only_the_provisioned_changes_and_rotations(tmp_path, monkeypatch):
    credentials, chain = create_credentials(tmp_path, NEW, RETIRED_HISTORY), CHAIN
    for index in range(10, 30):
        chain = extend_chain(chain, NEW, DeviceRevocation(0, index))
    (tmp_path / "changes.msgpack").write_bytes(msgpack.encode(chain))
    monkeypatch.setattr(credentials, "find_signer", Mock(wraps=credentials.find_signer))
    with SqliteStore(tmp_path / "state.sqlite") as store:
        for expected_count in (len(chain), 3):
            credentials.find_signer.reset_mock()
            change_store = ChangeStore(store, writer=None)
            log = change_store.create_log(credentials, "node-0")
            change_store.load_chain(log, tmp_path / "node.toml")
            assert (log.change_count, len(log.revoked_devices)) == (len(chain), 21)
            assert credentials.find_signer.call_count == expected_count


@pytest.mark.parametrize("known_count", range(len(CHAIN) + 1))
@pytest.mark.parametrize("fork_count", range(len(CHAIN) + 1))
def test_the_old_key_neither_extends_nor_forks_a_chain(tmp_path, known_count, fork_count):
    log = create_log(credentials := create_credentials(tmp_path, NEW, RETIRED_HISTORY))
    for signed_change in CHAIN[:known_count]:
        log.add_change(signed_change, is_stored=True)
    forged = extend_chain(CHAIN[:fork_count], OLD, DeviceRevocation(0, 8), term=9)
    forged = extend_by_rotation(forged, RIVAL)[fork_count:]
    for signed_change in forged[:2]:
        assert log.add_change(signed_change) is None
    with pytest.raises(ProtocolError, match="not from this fleet's authority"):
        log.add_change(forged[2])
    assert log.change_count == known_count and credentials.authorities == RETIRED_HISTORY
    for signed_change in CHAIN[known_count:]:
        log.add_change(signed_change)
    assert (log.change_count, list(log.revoked_devices)) == (len(CHAIN), [7])


def test_a_conflicting_branch_of_the_old_key_gives_way_to_a_rotation(tmp_path):
    branch = extend_chain([], OLD, DeviceRevocation(0, 8))
    log = create_log(create_credentials(tmp_path, OLD, OLD.history), branch)
    for signed_change in extend_chain(CHAIN, NEW, DeviceRevocation(0, 9), term=1):
        log.add_change(signed_change)
    assert (log.term, list(log.revoked_devices)) == (1, [7, 8, 9])


def test_the_old_key_revokes_on_another_branch_only_with_the_new_keys_signature(tmp_path):
    log = create_log(create_credentials(tmp_path, NEW, RETIRED_HISTORY), CHAIN)
    revocation = BranchRevocation(0, b"", 100, extend_chain([], OLD, DeviceRevocation(0, 8))[0])
    log.receive_branch_revocation(revocation)
    assert 8 not in log.revoked_devices
    encoded = (msgpack.encode(revocation),)
    change = AuthorityChange(0, NEW.history.successors[0], RETIREMENT, encoded)
    log.add_change(extend_chain(CHAIN, NEW, change)[-1])
    assert 8 in log.revoked_devices


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="docs/reference/known-issues.md")
def test_a_revocation_on_another_branch_outlasts_a_rotation(tmp_path):
    """A node behind a cut has the revocation from before the rotation, and follows a resolution."""
    resolved = extend_chain(CHAIN, NEW, DeviceRevocation(0, 9), term=1)
    branch = extend_chain([], OLD, DeviceRevocation(0, 8))
    returned = create_log(create_credentials(tmp_path / "a", OLD, OLD.history), branch + resolved)
    peer = create_log(create_credentials(tmp_path / "b", OLD, OLD.history), resolved)
    [revocation] = (r for r in returned.branch_revocations.values() if r.signed_change in branch)
    peer.receive_branch_revocation(revocation)
    assert 8 in peer.revoked_devices


def test_the_old_key_signs_no_body_of_a_later_enrollment(tmp_path):
    contacts = {
        0: NodeContact(0, "node-0", "a:1", (0, 1)),
        9: NodeContact(9, "node-9", "b:1", (9, 10)),
    }
    body = build_body(DeviceSpec(9, "new", (0,), 9), contacts.__getitem__, b"")
    chain = extend_chain(CHAIN, NEW, build_enrollment_range(0, [body], 5))
    store = create_log(create_credentials(tmp_path, NEW, RETIRED_HISTORY), chain).enrollments
    position = len(CHAIN), list_chain_hashes(chain)[-1]
    with pytest.raises(ProtocolError, match="former authority"):
        store.add_body(sign_body(body, *position, OLD.sign_payload))
    store.add_body(sign_body(body, *position, NEW.sign_payload))
    assert list(store.indexes) == [9]


@pytest.fixture
def old_enrollment(tmp_path):
    """Return a store after a rotation, and a function that signs a body from before it."""
    contacts = {i: NodeContact(i, f"node-{i}", "a:1", (i, i + 1)) for i in (0, 9, 10)}

    def create_body(index):
        return build_body(DeviceSpec(index, "new", (0,), index), contacts.__getitem__, b"")

    chain = extend_by_rotation(
        extend_chain([], OLD, build_enrollment_range(0, [create_body(9)], 5))
    )
    store = create_log(create_credentials(tmp_path, NEW, RETIRED_HISTORY), chain).enrollments

    def sign_old_body(index, sequence):
        chain_hash = list_chain_hashes(chain)[sequence + 1]
        return sign_body(create_body(index), sequence, chain_hash, OLD.sign_payload)

    return store, sign_old_body


@pytest.mark.parametrize(("index", "sequence"), [(10, 0), (9, 1)])
def test_the_old_key_signs_no_body_outside_its_enrollment(old_enrollment, index, sequence):
    store, sign_old_body = old_enrollment
    with pytest.raises(ProtocolError, match="former authority"):
        store.add_body(sign_old_body(index, sequence))


def test_only_the_enrolled_node_vouches_for_a_body_of_a_retired_key(old_enrollment):
    store, sign_old_body = old_enrollment
    store.add_body(sign_old_body(9, 0), source=Holder(4, 4))
    assert not store.indexes
    store.add_body(sign_old_body(9, 0), source=Holder(9, 9))
    assert list(store.indexes) == [9]


def test_a_second_rotation_does_not_extend_the_weather_of_the_first_key(tmp_path):
    """The node has missed both rotations, and got the second one at a handshake."""
    third, retirement = NEW.create_successor(), Retirement(2, last_publication=200)
    credentials = create_credentials(tmp_path, third, third.history.add_retirement(retirement))
    change = AuthorityChange(0, third.history.successors[1], retirement)
    create_log(credentials, extend_chain(CHAIN, third, change))
    verify_signature = Credentials(tmp_path).verify_relayed_weather
    verify_announcement(sign_announcement(100, OLD.sign_payload), verify_signature)
    verify_announcement(sign_announcement(200, NEW.sign_payload), verify_signature)
    with pytest.raises(ProtocolError, match="retired"):
        verify_announcement(sign_announcement(101, OLD.sign_payload), verify_signature)


def test_a_replaced_key_announces_no_future_weather_before_its_retirement(tmp_path):
    verify_signature = create_credentials(tmp_path, NEW, NEW.history).verify_relayed_weather
    verify_announcement(sign_announcement(100, OLD.sign_payload), verify_signature)
    with pytest.raises(ProtocolError, match="replaced"):
        verify_announcement(sign_announcement(2**53 - 1, OLD.sign_payload), verify_signature)


def test_the_old_key_signs_no_later_weather(tmp_path):
    verify_signature = create_credentials(tmp_path, NEW, RETIRED_HISTORY).verify_relayed_weather
    verify_announcement(sign_announcement(100, OLD.sign_payload), verify_signature)
    verify_announcement(sign_announcement(101, NEW.sign_payload), verify_signature)
    with pytest.raises(ProtocolError, match="retired"):
        verify_announcement(sign_announcement(101, OLD.sign_payload), verify_signature)


def test_the_old_key_signs_no_later_issue_under_an_earlier_publication(tmp_path):
    """Such an issue would make its zone ignore or expire the operator's."""
    verify_signature = create_credentials(tmp_path, NEW, RETIRED_HISTORY).verify_relayed_weather
    last, later = (Issue("zone", seconds, 0, (b"", b"", b"")) for seconds in (3700, 3701))
    verify_issue(sign_issue(last, 100, OLD.sign_payload), verify_signature)
    verify_issue(sign_issue(later, 101, NEW.sign_payload), verify_signature)
    with pytest.raises(ProtocolError, match="retired"):
        verify_issue(sign_issue(later, 100, OLD.sign_payload), verify_signature)


def test_only_an_endorsement_of_the_newest_authority_adds_a_successor():
    endorsed, rival = NEW.history.successors[0], RIVAL.history.successors[0]
    assert NEW.history.add_successor(rival) == NEW.history
    for forged in (
        Successor(rival.certificate, endorsed.endorsement),
        Successor(rival.certificate, rival.certificate),
        Successor(b"", b""),
    ):
        assert OLD.history.add_successor(forged) == OLD.history


def shake_hands(dialer, acceptor):
    """Return the dialer's certificate as the acceptor has verified it."""
    channels = [
        SecureChannel(build_context(side, [b"test"], is_datagram=False), side is dialer, None)
        for side in (dialer, acceptor)
    ]
    data = b""
    for channel in channels * 2:
        channel.advance_handshake(data)
        data = channel.take_output()
    return channels[1].read_peer_certificate()


def test_a_rival_successor_of_the_old_key_certifies_no_peer(tmp_path):
    """Its chain ends at the old authority, which a holder of a certificate still loads."""
    node = create_credentials(tmp_path / "node", NEW, RETIRED_HISTORY)
    intruder = create_credentials(tmp_path / "intruder", RIVAL, RIVAL.history)
    with pytest.raises(ProtocolError, match="another fleet"):
        shake_hands(intruder, node)
    node.accept_expired_peers(True)
    assert node.is_retired(shake_hands(intruder, node))


def test_a_node_that_lacks_the_second_rotation_accepts_its_certificates(tmp_path):
    third = NEW.create_successor()
    node = create_credentials(tmp_path / "node", NEW, RETIRED_HISTORY)
    peer = create_credentials(tmp_path / "peer", third, third.history.add_retirement(RETIREMENT))
    assert not node.is_retired(shake_hands(peer, node))
