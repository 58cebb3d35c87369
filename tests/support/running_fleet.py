"""Queries to running nodes, through their HTTP API."""

from tests.support.waiting import wait_until


def get_served_versions(clients):
    """Return the version that each device of the nodes serves; 0 for none."""
    devices = (device for client in clients for device in client.list_devices())
    return [device.serving.version if device.serving else 0 for device in devices]


def wait_for_new_version(clients):
    """Wait until all devices of the nodes serve a version that does not exist yet. Return it."""
    # The epoch after the newest known one may be decided already.
    version = wait_until(lambda: max(client.get_fleet().epoch for client in clients) + 2)
    wait_until(lambda: min(get_served_versions(clients)) >= version)
    return version


def find_proposer(clients):
    def list_proposers():
        proposers = [client for client in clients if client.get_summary().proposer_ids]
        return proposers if len(proposers) == 1 else None

    return wait_until(list_proposers)[0]
