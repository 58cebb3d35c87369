"""Real one-device nodes on DTLS."""

from tests.support.running_fleet import get_metric
from tests.support.waiting import wait_until


def test_silent_peer_shows_as_down_and_rejoins_after_a_restart(create_fleet):
    fleet = create_fleet(3, 3, "uniform", "dtls")
    fleet.start_all()
    root = next(node for node in range(3) if fleet.get_client(node).get_summary().proposer_ids)
    client, child = fleet.get_client(root), (root + 1) % 3

    def get_link_state():
        return get_metric(client, "meshfl_peer_up", peer=f"node-{child}")

    assert get_link_state() == 1
    fleet.kill_nodes(child)
    wait_until(lambda: get_link_state() == 0)
    assert get_metric(client, "meshfl_link_failures_total") >= 1
    fleet.start_node(child)
    fleet.wait_for_new_version(0, 1, 2)
    assert get_link_state() == 1
    fleet.check_histories()
