"""`meshfl device` and `meshfl link` with equivalent spellings of an identifier."""

import pytest

from meshfl.admin.enrollment import NewDevice, enroll_devices, replace_device
from meshfl.admin.link_changes import change_link
from meshfl.admin.registry import open_operator_state, read_registry
from meshfl.admin.revocation import revoke_devices
from meshfl.errors import InputError
from tests.support.commands import run_command


def enroll_identifiers(state, *device_ids):
    enroll_devices(state, [NewDevice(name, state.registry.device_ids[:1]) for name in device_ids])


def test_link_replace_and_revoke_accept_equivalent_spellings(create_fleet, tmp_path):
    fleet = create_fleet(3, 3)
    with open_operator_state(fleet.state) as state:
        enroll_identifiers(state, "p\u00f4le 7-a")
        initial_id = state.registry.device_ids[1]
        change_link(state, ("po\u0302le 7-a", f"{initial_id} "), is_added=True)
        assert replace_device(state, "p\u00f4le 7\u2011a").name == "node-3"
    path = tmp_path / "revoked.csv"
    path.write_text("device_id\np\u00f4le\u00a07-a\np\u00f4le  7-a\n", encoding="utf-8")
    output = run_command("device", "revoke", "--from", path, "--state", fleet.state).output
    assert "Revoked 1 devices" in output
    assert read_registry(fleet.state).device_ids[3] is None


def test_an_ambiguous_or_revoked_spelling_revokes_no_other_device(create_fleet):
    with open_operator_state(create_fleet(3, 3).state) as state:
        # Release 0.3.0 accepted both enrollments.
        enroll_identifiers(state, "pole 7", "pole 7 ")
        with pytest.raises(InputError, match="exact spelling"):
            revoke_devices(state, ["pole  7"])
        revoke_devices(state, ["pole 7 "])
        with pytest.raises(InputError, match="exact spelling"):
            revoke_devices(state, ["pole 7 "])
        assert state.registry.device_ids[3:] == ["pole 7", None]


def test_a_revoked_identifier_is_enrolled_again_in_its_spelling(create_fleet):
    fleet = create_fleet(3, 3)
    options = "--neighbors", read_registry(fleet.state).device_ids[0], "--state", fleet.state
    with open_operator_state(fleet.state) as state:
        enroll_identifiers(state, "pole\u00a07", "pole\u00a08", "pole 8")
        revoke_devices(state, ["pole\u00a07", "pole\u00a08"])
    run_command("device", "enroll", "pole\u00a07", *options)
    assert read_registry(fleet.state).device_ids[-1] == "pole\u00a07"
    run_command("device", "revoke", "pole\u00a07", "--state", fleet.state)
    run_command("device", "enroll", "pole 7", *options)
    assert read_registry(fleet.state).device_ids[-1] == "pole 7"
    with pytest.raises(InputError, match="pole 8"):
        run_command("device", "enroll", "pole\u00a08", *options)
