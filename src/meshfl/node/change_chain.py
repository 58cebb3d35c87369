"""The hash chain of signed changes.

Two copies of the operator's directory can sign different changes with one sequence number. A chain
never mixes such branches, and never leaves its own for another of the same *term*. The operator
ends a conflict with a change of a higher term. A chain stages the other branch in memory, and
adopts it in one step when that signed change arrives. Only revocations outlast their branch; see
meshfl.node.branch_revocations.

A change of a former authority is staged too, until one of the newest authority follows it. So a
blank disk gets the whole history, and yet a former key can add nothing to it.
"""

from collections.abc import Callable
from typing import Protocol, TypeVar

from meshfl.node.authorities import AuthorityHistory, OpenFunction, open_with_signer
from meshfl.node.branch_revocations import (
    BranchRevocation,
    decode_branch_revocation,
    list_branch_revocations,
)
from meshfl.node.changes import (
    AuthorityChange,
    Change,
    PolicyChange,
    SignedChanges,
    compute_chain_hash,
    issues_identity,
    open_change,
    skip_verification,
)

T = TypeVar("T")


class AuthorityTracker(Protocol):
    authorities: AuthorityHistory

    def find_signer(self, payload: bytes, signature: bytes) -> int: ...

    def update_authorities(self, history: AuthorityHistory) -> None: ...


class ChangeChain:
    def __init__(
        self,
        verify_signature: Callable[[bytes, bytes], None],
        signed_changes: SignedChanges | None = None,
    ) -> None:
        """`signed_changes` must be empty. The default keeps them in memory."""
        self.signed_changes: SignedChanges = [] if signed_changes is None else signed_changes
        self.term = 0
        # The length of the chain up to its newest change that issues an identity.
        self.identity_count = 0
        self.verify_signature = verify_signature
        # If set, it verifies what may be from a former authority.
        self.tracker: AuthorityTracker | None = None
        # By the number of changes that each covers.
        self._hashes = [b""]
        # The staged changes follow the first `_fork_count` ones of the chain.
        self._staged_changes: list[bytes] = []
        self._fork_count = 0
        self.staged_hash: bytes | None = None
        # By key, in the order of their arrival, and the XOR of the keys.
        self.branch_revocations: dict[int, BranchRevocation] = {}
        self.branch_digest = 0
        self.on_branch_revocation: Callable[[BranchRevocation], None] | None = None

    @property
    def change_count(self) -> int:
        return len(self._hashes) - 1

    @property
    def head_hash(self) -> bytes:
        return self._hashes[-1]

    def get_hash(self, change_count: int) -> bytes | None:
        """Return the hash of the first `change_count` changes, or None if the chain is shorter."""
        return self._hashes[change_count] if change_count < len(self._hashes) else None

    def open_signed(self, open_item: OpenFunction[T], signed: bytes) -> tuple[T, int]:
        """Verify a change or a body. Return it, and the number of rotations since its signature."""
        if (tracker := self.tracker) is None:
            return open_item(signed, self.verify_signature), 0
        item, signer = open_with_signer(open_item, signed, tracker.find_signer)
        return item, tracker.authorities.newest_number - signer

    def add_change(
        self, signed_change: bytes, *, is_stored: bool = False, is_verified: bool = False
    ) -> Change | None:
        """Verify a change. Return it if it became the head, which it does at most once.

        With `is_stored`, it is from the node's own files, so any authority may have signed it.
        With `is_verified` too, an earlier run has verified it; only a rotation needs its signer.
        """
        change, age = open_change(signed_change, skip_verification) if is_verified else None, 0
        if change is None or isinstance(change, AuthorityChange):
            change, age = self.open_signed(open_change, signed_change)
        if self.tracker and isinstance(change, AuthorityChange) and not age:
            history = self.tracker.authorities.add_retirement(change.retirement)
            self.tracker.update_authorities(history.add_successor(change.successor))
        is_final = is_stored or not age
        sequence, staged_count = change.sequence, self._fork_count + len(self._staged_changes)
        if sequence == staged_count and _has_parent(change, self.staged_hash):
            return self._stage_change(change, signed_change, is_final)
        parent_hash = self.get_hash(sequence)
        if not _has_parent(change, parent_hash):
            return None
        if sequence == self.change_count and is_final:
            self._append_change(change, signed_change)
            return change
        if self._contains_change(sequence, signed_change):
            return None
        self._staged_changes, self._fork_count, self.staged_hash = [], sequence, parent_hash
        return self._stage_change(change, signed_change, is_final)

    def is_conflicting(self, signed_change: bytes) -> bool:
        """Return whether the change is known to lie on another branch."""
        sequence = self.open_signed(open_change, signed_change)[0].sequence
        if sequence > self.change_count:
            return signed_change in self._staged_changes[-1:]
        return not self._contains_change(sequence, signed_change)

    def receive_branch_revocation(self, revocation: BranchRevocation) -> None:
        """Add that of a peer, unless a retired authority has signed it."""
        if not self.is_signer_retired(self.open_signed(open_change, revocation.signed_change)[1]):
            self.add_branch_revocation(revocation)

    def is_signer_retired(self, age: int) -> bool:
        """`age` is a result of `open_signed`."""
        if self.tracker is None:
            return False
        history = self.tracker.authorities
        return history.newest_number - age < history.retirement.count

    def add_branch_revocation(self, revocation: BranchRevocation) -> None:
        """Verify and keep `revocation`, unless it is known."""
        if (key := revocation.compute_key()) in self.branch_revocations:
            return
        self.open_signed(open_change, revocation.signed_change)
        self.branch_revocations[key] = revocation
        self.branch_digest ^= key
        if self._has_fork_point(revocation):
            self._apply_branch_revocation(revocation)
        if self.on_branch_revocation:
            self.on_branch_revocation(revocation)

    def share_revocations(self, fork_count: int) -> None:
        """Make this chain's revocations count on those that share only `fork_count` changes."""
        branch = map(self.signed_changes.__getitem__, range(fork_count, self.change_count))
        applied = list(filter(self._has_fork_point, self.branch_revocations.values()))
        for item in list_branch_revocations(fork_count, self._hashes[fork_count], branch, applied):
            self.add_branch_revocation(item)

    def _has_fork_point(self, revocation: BranchRevocation) -> bool:
        return self.get_hash(revocation.fork_count) == revocation.fork_hash

    def _apply_branch_revocation(self, revocation: BranchRevocation) -> None:
        """Called once the chain has both `revocation` and the changes before its fork."""

    def _apply_revocations_at_head(self) -> None:
        for revocation in self.branch_revocations.values():
            if revocation.fork_hash == self.head_hash:
                self._apply_branch_revocation(revocation)

    def _contains_change(self, sequence: int, signed_change: bytes) -> bool:
        expected_hash = compute_chain_hash(self._hashes[sequence], signed_change)
        return self.get_hash(sequence + 1) == expected_hash

    def _stage_change(self, change: Change, signed_change: bytes, is_final: bool) -> Change | None:
        assert self.staged_hash is not None
        self._staged_changes.append(signed_change)
        self.staged_hash = compute_chain_hash(self.staged_hash, signed_change)
        is_extension = self._fork_count == self.change_count
        if not (is_final and (is_extension or change.term > self.term)):
            return None
        staged_changes, self._staged_changes, self.staged_hash = self._staged_changes, [], None
        if not is_extension:
            self._discard_branch()
        for staged in staged_changes:
            self._append_change(open_change(staged, skip_verification), staged)
        return change

    def _discard_branch(self) -> None:
        self.share_revocations(self._fork_count)
        while len(self.signed_changes) > self._fork_count:
            self.signed_changes.pop()
        self._clear_state()
        self._apply_revocations_at_head()
        for sequence in range(self._fork_count):
            kept = self.signed_changes[sequence]
            self._apply_change(self.open_signed(open_change, kept)[0], kept)
            self._apply_revocations_at_head()

    def _append_change(self, change: Change, signed_change: bytes) -> None:
        self.signed_changes.append(signed_change)
        self._apply_change(change, signed_change)
        self._apply_revocations_at_head()
        if self.tracker and isinstance(change, AuthorityChange):
            # A node that missed a rotation learns of its retirement only here.
            history = self.tracker.authorities
            self.tracker.update_authorities(history.add_retirement(change.retirement))
        if isinstance(change, PolicyChange | AuthorityChange):
            for encoded in change.branch_revocations:
                self.add_branch_revocation(decode_branch_revocation(encoded))

    def _clear_state(self) -> None:
        """Undo all calls of `_apply_change`."""
        self._hashes, self.term, self.identity_count = [b""], 0, 0

    def _apply_change(self, change: Change, signed_change: bytes) -> None:
        self._hashes.append(compute_chain_hash(self.head_hash, signed_change))
        self.term = change.term
        if issues_identity(change):
            self.identity_count = self.change_count


def _has_parent(change: Change, chain_hash: bytes | None) -> bool:
    return chain_hash is not None and change.parent_hash in (None, chain_hash)
