"""The operator's side of the enrollment bodies, which the chain of signed changes does not hold.

A registry has the body of every enrolled node that is not revoked. For example, a restored copy
adopts an EnrollmentRange only together with its bodies, which it must find in the fleet.
"""

from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import suppress

from msgspec import msgpack
from pyroaring import BitMap

from meshfl.admin.node_records import NewNode
from meshfl.admin.registry import OperatorState, Registry
from meshfl.client.status import format_names
from meshfl.errors import MeshflError, ProtocolError
from meshfl.node.change_log import ChangeLog
from meshfl.node.changes import (
    Change,
    EnrollmentRange,
    SingleChange,
    format_node_name,
    open_change,
    skip_verification,
    split_change,
)
from meshfl.node.enrollment_store import Holder
from meshfl.node.enrollments import EnrollmentBody, open_body
from meshfl.protocol.settings import DeviceSpec

# No table or command line can give an identifier that starts like this.
PLACEHOLDER_PREFIX = "\0"
PLACEHOLDER_ADDRESS = "127.0.0.0:1"

# Yields signed bodies. The caller removes each index that it has found from the given set.
BodyFinder = Callable[[BitMap], Iterable[bytes]]


class MissingEnrollmentError(MeshflError):
    def __init__(self, node_names: Sequence[str]) -> None:
        super().__init__(
            f"another copy of the state directory has enrolled {format_names(node_names)}, and no "
            "reached node or disk has the details, so nothing was changed; run `meshfl device "
            "publish` in that copy, or try again once more nodes are reachable; if the details "
            "are lost, pass --revoke-missing to `meshfl device publish` or `meshfl recover`, and "
            "enroll those devices again"
        )


def list_bodies(registry: Registry, change: EnrollmentRange) -> Iterator[EnrollmentBody]:
    """Yield a placeholder for each body that the registry lacks."""
    for index in change.indexes:
        if signed_body := registry.enrollments.get(index):
            yield open_body(signed_body, skip_verification)
            continue
        spec = DeviceSpec(index, f"{PLACEHOLDER_PREFIX}{index}", (), index)
        serial = change.first_serial + index - change.first_index
        node = msgpack.encode(NewNode(b"", serial, failure_domain=0, api_port=1))
        number = change.get_node(index)
        yield EnrollmentBody(spec, b"", b"", number, PLACEHOLDER_ADDRESS, node, change.sequence)


def split_with_bodies(registry: Registry, change: Change) -> Iterator[SingleChange]:
    if isinstance(change, EnrollmentRange):
        return (body.build_enrollment() for body in list_bodies(registry, change))
    return split_change(change, None)


def list_single_changes(registry: Registry) -> Iterator[SingleChange]:
    for signed_change in registry.changes:
        yield from split_with_bodies(registry, open_change(signed_change, skip_verification))


def collect_bodies(
    state: OperatorState, change_log: ChangeLog, changes: Sequence[Change], find_bodies: BodyFinder
) -> list[str]:
    """Store the bodies of `changes`, which end `change_log`. Return the nodes of missing ones."""
    nodes = {
        index: change.get_node(index)
        for change in changes
        if isinstance(change, EnrollmentRange)
        for index in change.indexes
    }
    find_signer = state.authority.find_signer
    missing = BitMap(i for i in nodes if change_log.has_devices(Holder(nodes[i], i)))
    for signed_body in find_bodies(missing) if missing else ():
        with suppress(ProtocolError):
            body = open_body(signed_body, state.authority.verify_signature)
            if body.spec.index not in missing or not change_log.enrollments.is_on_chain(body):
                continue
            # A former authority's signature counts only for an enrollment that it has signed.
            range_signer = find_signer(open_change, change_log.signed_changes[body.sequence])
            if find_signer(open_body, signed_body) >= range_signer:
                missing.remove(body.spec.index)
                state.registry.enrollments[body.spec.index] = signed_body
    return [format_node_name(nodes[index]) for index in missing]


def list_placeholder_devices(registry: Registry) -> list[int]:
    """Return the devices, not yet revoked, of the nodes whose bodies are missing."""
    return [
        index
        for record in registry.nodes
        if record.certified_index is not None and record.certified_index not in registry.enrollments
        for index in record.enrolled_devices
        if registry.device_ids[index]
    ]
