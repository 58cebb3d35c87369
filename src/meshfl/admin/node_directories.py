"""Writes node directories, on all cores if there are many."""

from collections.abc import Callable, Iterable, Iterator
from itertools import islice
from pathlib import Path

from msgspec import msgpack

from meshfl.admin.authority import decode_authorities, encode_private_key
from meshfl.admin.registry import NodeRecord, OperatorState, write_node_directory
from meshfl.node.authorities import AuthorityHistory
from meshfl.node.changes import skip_verification
from meshfl.node.config import (
    CHANGES_FILE,
    DATA_DIRECTORY,
    ENROLLMENTS_FILE,
    EncodedProvisioning,
    ProvisioningHeader,
    parse_node_number,
)
from meshfl.node.enrollments import open_body
from meshfl.storage.data_directory import STATE_FILE, Identity, encode_first_state
from meshfl.storage.files import PRIVATE_DIRECTORY_MODE, create_file, sync_trees

# A task takes about a second, which is also the time to start a worker process.
NODES_PER_TASK = 500

# Each element ends with the directory to write.
Task = list[tuple[NodeRecord, EncodedProvisioning, str]]


def count_workers(node_count: int) -> int:
    from joblib import cpu_count

    return min(cpu_count(), max(node_count // NODES_PER_TASK, 1))


def write_node_directories(
    state: OperatorState,
    nodes: Iterable[tuple[NodeRecord, ProvisioningHeader]],
    node_count: int,
    report_progress: Callable[[int, int], None] = lambda written_count, node_count: None,
    sign_keys: Callable[[], None] = lambda: None,
    *,
    may_start_workers: bool = True,
) -> None:
    """Write and sync them, and set each record's public key. Workers start before `nodes` ends.

    `sign_keys` runs once the keys are set, and before the directories get the signed changes.
    """
    from joblib import Parallel, delayed

    records: list[NodeRecord] = []
    directories: list[Path] = []

    def encode_tasks() -> Iterator[bytes]:
        remaining_nodes = iter(nodes)
        while task := list(islice(remaining_nodes, NODES_PER_TASK)):
            paths = [Path(record.entry.config).parent for record, _ in task]
            if state.transaction:
                paths = list(map(state.transaction.stage_directory, paths))
            records.extend(record for record, _ in task)
            directories.extend(paths)
            yield msgpack.encode([(*node, str(p)) for node, p in zip(task, paths, strict=True)])

    authority = encode_private_key(state.authority.key), state.authority.history
    worker_count = count_workers(node_count) if may_start_workers else 1
    results = Parallel(worker_count, return_as="generator", batch_size=1)(
        delayed(_run_task)(*authority, task) for task in encode_tasks()
    )
    public_keys: list[bytes] = []
    for keys in results:
        public_keys += keys
        report_progress(len(public_keys), node_count)
    for record, public_key in zip(records, public_keys, strict=True):
        record.public_key = public_key
    sign_keys()
    if state.registry.changes:
        _write_changes(directories, msgpack.encode(state.registry.changes))
        _write_enrollments(records, directories, state.registry.enrollments.values())
    sync_trees(directories)


def _write_changes(directories: list[Path], content: bytes) -> None:
    paths = [directory / CHANGES_FILE for directory in directories]
    source_path = paths[0]
    for path in paths:
        path.unlink(missing_ok=True)
        try:
            path.hardlink_to(source_path)
        except OSError:
            # This is the first file, or the file system allows no further link.
            create_file(source_path := path, content)


def _write_enrollments(
    records: list[NodeRecord], directories: list[Path], signed_bodies: Iterable[bytes]
) -> None:
    named: dict[int, list[bytes]] = {parse_node_number(r.entry.name): [] for r in records}
    for signed_body in signed_bodies:
        for number in named.keys() & open_body(signed_body, skip_verification).list_nodes():
            named[number].append(signed_body)
    for directory, bodies in zip(directories, named.values(), strict=True):
        if bodies:
            create_file(directory / ENROLLMENTS_FILE, msgpack.encode(bodies))


def _run_task(key_pem: bytes, history: AuthorityHistory, task: bytes) -> list[bytes]:
    [authority] = decode_authorities(key_pem, history)
    nodes = msgpack.decode(task, type=Task)
    epoch = nodes[0][1].build_first_epoch()
    for record, provisioning, path in nodes:
        directory = Path(path)
        write_node_directory(authority, directory, record, provisioning)
        if provisioning.initial_device_count is None:
            continue
        identity = Identity(record.config.settings.fleet_id, record.config.name)
        content = encode_first_state(identity, range(*record.initial_devices), epoch)
        (directory / DATA_DIRECTORY).mkdir(PRIVATE_DIRECTORY_MODE)
        create_file(directory / DATA_DIRECTORY / STATE_FILE, content)
    return [record.public_key for record, _, _ in nodes]
