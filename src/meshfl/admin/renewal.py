"""Certifies the present keys of nodes again. meshfl.admin.renewal_delivery sends the result."""

from collections.abc import Sequence
from pathlib import Path

from meshfl.admin.fleet_index import FleetIndex
from meshfl.admin.registry import OperatorState, issue_certificate
from meshfl.admin.revocation import describe_revoked_keys, list_nodes_with_revoked_keys
from meshfl.client.status import format_names
from meshfl.errors import InputError
from meshfl.node import config as files
from meshfl.node.authority_files import write_histories
from meshfl.storage.files import write_files


def renew_certificates(
    state: OperatorState, node_names: Sequence[str], validity_days: float
) -> list[Path]:
    """Certify the present keys of the named nodes, or of all, again. Return the new files."""
    names = node_names or [entry.name for entry in state.entries]
    records = list(map(FleetIndex(state.registry).find_node, names))
    if unknown_names := [record.entry.name for record in records if not record.public_key]:
        raise InputError(
            f"this copy of the state directory lacks the key of {format_names(unknown_names)}; "
            "renew from the copy that created them, or use `meshfl device replace`"
        )
    if revoked_names := sorted(set(names) & set(list_nodes_with_revoked_keys(state.registry))):
        raise InputError(describe_revoked_keys(revoked_names))
    renewal_serial = state.registry.allocate_serial()
    state.save_registry()
    directories = [Path(record.entry.config).parent for record in records]
    if state.authority.history.successors:
        write_histories(state.authority.history, directories, directories)
    paths = [directory / files.CERTIFICATE_FILE for directory in directories]
    write_files(
        (path, issue_certificate(state.authority, record, validity_days, renewal_serial))
        for path, record in zip(paths, records, strict=True)
    )
    return paths
