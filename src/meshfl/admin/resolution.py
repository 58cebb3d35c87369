"""The signed change that ends a conflict between two branches of changes."""

from msgspec import msgpack

from meshfl.admin.life_cycle import issue_change
from meshfl.admin.registry import OperatorState
from meshfl.node.changes import PolicyChange, map_incarnations, open_change, skip_verification
from meshfl.protocol.policy import ResolveConflict
from meshfl.protocol.records import encode_indexes


def issue_resolution(state: OperatorState, term: int) -> None:
    """Sign the first change of `term`. The caller saves the registry.

    Epochs may have recorded the incarnations of another branch, and never lower one. So each index
    whose incarnation is lower on this chain gets a new one, for its present or next device.
    """
    registry, indexes = state.registry, set()
    kept = registry.build_change_log().incarnations
    for revocation in registry.branch_revocations.values():
        change = open_change(revocation.signed_change, skip_verification)
        for index, incarnation in map_incarnations(change).items():
            if incarnation > kept.get(index, 0):
                indexes.add(index)
                registry.last_serial = max(registry.last_serial, incarnation)
    resolution = PolicyChange(
        len(registry.changes),
        ResolveConflict(),
        tuple(map(msgpack.encode, registry.branch_revocations.values())),
        devices=encode_indexes(indexes) if indexes else b"",
        incarnation=registry.allocate_serial() if indexes else 0,
    )
    issue_change(state, lambda _: resolution, term)
