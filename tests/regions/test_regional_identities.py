"""Enrollment bodies, revoked grants and renewals in a region behind another one's gateway."""

import pytest

from meshfl.admin.registry import read_registry
from meshfl.errors import InputError
from meshfl.node.credentials import Credentials
from tests.operations.test_change_conflicts import copy_state, run_device_command
from tests.support.waiting import wait_until


def test_a_restored_copy_finds_a_body_and_renews_across_a_border(create_towns):
    fleet = create_towns([4, 4], 8, [((0, 0), (1, 3))], "dtls")
    fleet.start_all()
    copy, url = copy_state(fleet), ("--url", fleet.get_entry(0).api_url)
    wait_until(lambda: fleet.get_client(0).poll_adjacent_regions().regions)
    near, far = (read_registry(fleet.state, name).device_ids for name in "ab")
    # Its index is also that of the other region's border device, whose key stays valid.
    revoked_id = near[far.index(fleet.towns[1][3])]
    run_device_command(fleet.state, "enroll", "new", "--neighbors", fleet.towns[1][0], *url)
    run_device_command(fleet.state, "revoke", revoked_id, *url)
    previous_serial = Credentials(fleet.get_directory(6)).certificate.serial
    assert "1 of 1" in run_device_command(copy, "renew", "--node", "node-6", *url)
    assert Credentials(fleet.get_directory(6)).certificate.serial > previous_serial
    assert read_registry(copy, "b").device_ids == [*far, "new"]


def test_a_restored_copy_refuses_an_identifier_of_another_region(create_towns):
    fleet = create_towns([3, 3], 2)
    fleet.start_all()
    copy = copy_state(fleet)
    fleet.run_command("device", "enroll", "new", "--neighbors", fleet.towns[1][0])
    with pytest.raises(InputError, match="'new' is in use in the region 'b'"):
        run_device_command(copy, "enroll", "new", "--neighbors", fleet.towns[0][0])
