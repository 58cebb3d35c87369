"""Signs a change and appends it to the registry. meshfl.admin.publishing sends it."""

from collections.abc import Callable

from msgspec.structs import replace

from meshfl.admin.registry import OperatorState
from meshfl.errors import InputError
from meshfl.node.changes import Change, list_chain_hashes, sign_change

# In Base64, a change must fit into the 8 MiB of an HTTP request. This is about 25,000 enrollments.
MAX_CHANGE_BYTES = 6_000_000
# In Base64, and after a page of other changes, it must fit into the 1 MiB that can cross a border.
MAX_REGIONAL_CHANGE_BYTES = 600_000


class OversizedChangeError(InputError):
    pass


def issue_change(
    state: OperatorState, build_change: Callable[[int], Change], term: int | None = None
) -> None:
    """Link, sign and append a change. A higher `term` makes nodes discard conflicting ones."""
    changes = state.registry.changes
    change = replace(
        build_change(len(changes)),
        parent_hash=list_chain_hashes(changes)[-1],
        term=term or state.registry.get_term(),
    )
    signed_change = sign_change(change, state.authority.sign_payload)
    limit_bytes = MAX_REGIONAL_CHANGE_BYTES if state.registry.region.name else MAX_CHANGE_BYTES
    if len(signed_change) > limit_bytes:
        raise OversizedChangeError(
            f"the change has {len(signed_change):,} bytes, and the limit is {limit_bytes:,}; "
            "split the file"
        )
    changes.append(signed_change)
