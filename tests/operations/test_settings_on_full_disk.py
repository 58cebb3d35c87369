"""A node follows new settings although it cannot store the epoch that holds them."""

from meshfl import api
from meshfl.faults.actions import NodeConditions
from meshfl.launcher.fault_commands import ApplyConditions
from tests.support.running_fleet import find_proposer
from tests.support.waiting import wait_until


def is_serving_new_chain(client):
    servings = [device.serving for device in client.list_devices()]
    return all(s and s.cluster_id.startswith("m") and s.round >= 3 for s in servings)


def test_a_new_horizon_on_a_full_disk_raises_no_model_error(create_fleet):
    fleet = create_fleet(12, 4)
    fleet.start_all()
    clients = [fleet.get_client(node) for node in range(4)]
    proposer = find_proposer(clients)
    node = (clients.index(proposer) + 1) % len(clients)
    fleet.send_command(node, ApplyConditions(NodeConditions(is_disk_full=True)))
    wait_until(lambda: not clients[node].is_ready())
    api.set_settings(fleet.state, {"horizon": 8})
    wait_until(lambda: is_serving_new_chain(proposer))
    fleet.send_command(node, ApplyConditions())
    wait_until(lambda: is_serving_new_chain(clients[node]))
    assert "raised" not in fleet.read_log(node)
    fleet.check_histories()
