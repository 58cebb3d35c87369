"""A witness with years of versions lists and exports them in the memory of a new node."""

import json

from msgspec.structs import replace

from meshfl.archive.layout import encode_version, list_versions
from meshfl.archive.wire.messages import ArchivedVersion
from meshfl.protocol.records import compute_hash
from meshfl.storage.data_directory import STATE_FILE
from meshfl.storage.store import SqliteStore
from tests.node.test_post_flood import read_peak_bytes
from tests.support.commands import run_command
from tests.support.waiting import wait_until

# Three years of rounds.
ADDED_VERSIONS = range(1000, 106_000)
MAX_GROWTH_BYTES = 15e6


def add_versions(store):
    """Return the identifier of their cluster."""
    template = next(stored for stored in list_versions(store) if stored.holders)
    for start in ADDED_VERSIONS[::1000]:
        batch = {}
        for number in range(start, start + 1000):
            model = b"model %d" % number
            version = replace(
                template.version, version=number, round=number, model_hash=compute_hash(model)
            )
            batch |= encode_version(ArchivedVersion(version, template.holders, 0.1, model))
        store.write_batch(batch)
    return template.version.cluster_id


def list_after_restart(fleet):
    """Return the number of saved versions, and the node's peak memory after their listing."""
    fleet.start_node(0)
    fleet.get_device_id(0)
    versions = json.loads(fleet.get_client(0).send_request("GET", "/v1/versions"))
    return len(versions), read_peak_bytes(fleet.processes[0])


def test_a_long_history_is_listed_and_exported_in_constant_memory(create_fleet, tmp_path):
    fleet = create_fleet(3, 3)
    fleet.start_all()
    wait_until(fleet.get_client(0).list_versions)
    fleet.kill_nodes(0, 1, 2)
    initial_count, initial_bytes = list_after_restart(fleet)
    fleet.stop_node(0)
    data_directory = fleet.get_directory(0) / "data"
    with SqliteStore(data_directory / STATE_FILE, sync_writes=False) as store:
        cluster_id = add_versions(store)
    assert list_after_restart(fleet)[0] == initial_count + len(ADDED_VERSIONS)
    for number, options in (
        (ADDED_VERSIONS[0], ["--url", fleet.get_entry(0).api_url, "--version", ADDED_VERSIONS[0]]),
        (ADDED_VERSIONS[-1], ["--data-dir", data_directory, "--version", ADDED_VERSIONS[-1]]),
    ):
        path = tmp_path / f"{number}.safetensors"
        assert (
            run_command("export", *options, "--cluster", cluster_id, "--output", path).exit_code
            == 0
        )
        assert path.read_bytes() == b"model %d" % number
    assert read_peak_bytes(fleet.processes[0]) - initial_bytes < MAX_GROWTH_BYTES
