"""Writes the node directories of a new fleet, on all cores if there are many."""

import os
from collections.abc import Callable, Iterable, Iterator
from itertools import islice
from pathlib import Path

from joblib import Parallel, cpu_count, delayed
from msgspec import msgpack

from meshfl.admin.authority import decode_authority, encode_private_key
from meshfl.admin.registry import NodeRecord, OperatorState, write_node_directory
from meshfl.node.config import DATA_DIRECTORY, Provisioning
from meshfl.node.files import PRIVATE_DIRECTORY_MODE, create_file, sync_trees
from meshfl.node.storage.data_directory import STATE_FILE, Identity, encode_first_state
from meshfl.protocol.records import build_epoch

# A task takes about a second, which is also the time to start a worker process.
NODES_PER_TASK = 500

Task = list[tuple[NodeRecord, Provisioning]]


def write_node_directories(
    state: OperatorState,
    nodes: Iterable[tuple[NodeRecord, Provisioning]],
    node_count: int,
    report_progress: Callable[[int, int], None],
) -> list[bytes]:
    """Return the public key of each of `nodes`, which is consumed while the workers write."""
    authority_pems = encode_private_key(state.authority.key), state.authority.encode_certificate()
    worker_count = min(cpu_count(), max(node_count // NODES_PER_TASK, 1))
    results = Parallel(worker_count, return_as="generator", batch_size=1)(
        delayed(_run_task)(state.state_directory, authority_pems, task)
        for task in _encode_tasks(iter(nodes))
    )
    public_keys: list[bytes] = []
    for keys in results:
        public_keys += keys
        report_progress(len(public_keys), node_count)
    if node_count > NODES_PER_TASK:
        # One call replaces nine of fsync per node, but also waits for other programs' writes.
        os.sync()
    else:
        sync_trees(state.state_directory / entry.name for entry in state.entries)
    return public_keys


def _encode_tasks(nodes: Iterator[tuple[NodeRecord, Provisioning]]) -> Iterator[bytes]:
    while task := list(islice(nodes, NODES_PER_TASK)):
        yield msgpack.encode(task)


def _run_task(
    state_directory: Path, authority_pems: tuple[bytes, bytes], task: bytes
) -> list[bytes]:
    authority = decode_authority(*authority_pems)
    nodes = msgpack.decode(task, type=Task)
    epoch = build_epoch(0, range(nodes[0][1].initial_device_count or 0))
    for record, provisioning in nodes:
        directory = state_directory / record.config.name
        write_node_directory(authority, directory, record, provisioning)
        identity = Identity(record.config.settings.fleet_id, record.config.name)
        content = encode_first_state(identity, range(*record.initial_devices), epoch)
        (directory / DATA_DIRECTORY).mkdir(PRIVATE_DIRECTORY_MODE)
        create_file(directory / DATA_DIRECTORY / STATE_FILE, content)
    return [record.public_key for record, _ in nodes]
