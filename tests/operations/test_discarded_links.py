"""A discarded branch's revocation is final, although it may have relied on that branch's links."""

import pytest

from meshfl.admin.link_changes import change_link
from meshfl.admin.registry import open_operator_state
from meshfl.admin.revocation import revoke_devices
from meshfl.node.options import ExitCode
from tests.admin.test_mesh_changes import list_links
from tests.operations.test_change_conflicts import copy_state, run_device_command
from tests.support.commands import run_command


@pytest.mark.parametrize(("kept_side", "transport"), [("local", "dtls"), ("fleet", "stream")])
def test_a_leaf_keeps_the_link_that_replaced_its_revoked_relay(create_fleet, kept_side, transport):
    fleet = create_fleet(5, 5, "uniform", transport)
    fleet.start_all()
    *others, relay, leaf = map(fleet.get_device_id, range(5))
    for device_id in others:
        run_command("link", "remove", leaf, device_id, "--state", fleet.state)
    fleet.wait_for_new_version(*range(5))
    discarded, kept = copy_state(fleet), fleet.state

    def issue_changes(state_directory):
        with open_operator_state(state_directory) as state:
            if state_directory == kept:
                change_link(state, tuple(others[:2]), is_added=False)
                return
            for device_id in others[:2]:
                change_link(state, (leaf, device_id), is_added=True)
            revoke_devices(state, [relay])

    published, resolving = (discarded, kept) if kept_side == "local" else (kept, discarded)
    issue_changes(published)
    issue_changes(resolving)
    run_device_command(published, "publish")
    fleet.wait_for_new_version(4)
    run_device_command(resolving, "publish", "--keep", kept_side)
    assert fleet.wait_for_exit(3) == ExitCode.REVOKED
    assert [link for link in list_links(resolving) if leaf in link] == [
        "-".join(sorted([leaf, others[0]]))
    ]
    fleet.wait_for_new_version(0, 1, 2, 4)
