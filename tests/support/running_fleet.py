"""Queries to running nodes, through their HTTP API."""

from datetime import timedelta

from prometheus_client.parser import text_string_to_metric_families

from meshfl.client.schema import Reading
from tests.support.waiting import TIMEOUT_SECONDS, wait_until


def get_metric(client, name, **labels):
    families = text_string_to_metric_families(client.send_request("GET", "/metrics").decode())
    samples = (sample for family in families for sample in family.samples)
    return next((s.value for s in samples if s.name == name and s.labels == labels), None)


def post_next_reading(client, device_id, load_kw=12.5):
    """Post the reading that follows the device's newest, and return its timestamp."""
    timestamp = client.get_forecast(device_id).origin + timedelta(minutes=15)
    client.post_readings(device_id, [Reading(timestamp, load_kw)])
    return timestamp


def get_served_versions(clients):
    """Return the version that each device of the nodes serves; 0 for none."""
    devices = (device for client in clients for device in client.list_devices())
    return [device.serving.version if device.serving else 0 for device in devices]


def wait_for_new_version(clients, timeout_seconds=TIMEOUT_SECONDS):
    """Wait until all devices of the nodes serve a version that does not exist yet. Return it."""
    # The epoch after the newest known one may be decided already.
    version = wait_until(lambda: max(client.get_fleet().epoch for client in clients) + 2)
    wait_until(lambda: min(get_served_versions(clients)) >= version, timeout_seconds)
    return version


def find_proposer(clients):
    def list_proposers():
        proposers = [client for client in clients if client.get_summary().proposer_ids]
        return proposers if len(proposers) == 1 else None

    return wait_until(list_proposers)[0]
