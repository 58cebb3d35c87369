"""The signed changes that end a conflict between two branches of changes."""

from msgspec import msgpack

from meshfl.admin.change_signing import issue_change
from meshfl.admin.link_changes import change_link
from meshfl.admin.mesh_graph import build_mesh_graph
from meshfl.admin.registry import OperatorState
from meshfl.node.changes import (
    DeviceRevocation,
    Enrollment,
    EnrollmentRange,
    LinkChange,
    PolicyChange,
    open_change,
    split_change,
)
from meshfl.protocol.policy import ResolveConflict


def issue_resolution(state: OperatorState, term: int) -> None:
    """Sign the first change of `term`. The caller saves the registry.

    Serial numbers follow the clock, so its incarnation also exceeds those of an unknown branch.
    """
    registry = state.registry
    resolution = PolicyChange(
        len(registry.changes),
        ResolveConflict(),
        tuple(map(msgpack.encode, registry.branch_revocations.values())),
        incarnation=registry.allocate_serial(),
    )
    issue_change(state, lambda _: resolution, term)


def restore_routes(state: OperatorState, discarded_branch: tuple[bytes, ...]) -> None:
    """If the branch revoked a device, sign again those of its links that join two components.

    The revocation is final, and was checked against a mesh with those links.
    """
    opened = [open_change(signed, state.authority.verify_signature) for signed in discarded_branch]
    changes = [change for whole in opened for change in split_change(whole, None)]
    if not any(isinstance(change, DeviceRevocation) for change in changes):
        return
    enrolled = {change.spec.index for change in changes if isinstance(change, Enrollment)}
    enrolled.update(*(change.indexes for change in opened if isinstance(change, EnrollmentRange)))
    links = {c.devices: c.is_added for c in changes if isinstance(c, LinkChange)}
    components = build_mesh_graph(state.registry).label_components()
    for (first, second), is_added in links.items():
        if not is_added or enrolled & {first, second}:
            continue
        first_id, second_id = state.registry.device_ids[first], state.registry.device_ids[second]
        if first_id and second_id and components[first] != components[second]:
            components[components == components[second]] = components[first]
            change_link(state, (first_id, second_id), is_added=True)
