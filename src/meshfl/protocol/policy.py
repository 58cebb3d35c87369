"""The operator's directives, and the policy in which an epoch records their effect.

A directive reaches every node as a signed change. It has no effect until a proposer applies it to
the policy of a new record, so all devices change at one epoch, and no restart can undo it.
"""

from collections.abc import Collection, Iterator, Mapping
from typing import Any, Literal

from msgspec import Struct
from msgspec.structs import replace

from meshfl.protocol.levels import RELEASE
from meshfl.protocol.settings import FleetSettings

# Each of these determines the layout of a model file, so another value restarts all chains.
MODEL_SETTINGS = ("horizon", "model")
# A node may be unable to run these, so the fleet tries a change of one before it takes effect.
TRIED_SETTINGS = frozenset((*MODEL_SETTINGS, "holidays"))
# Rounds wait for such a trial. Its timeout is one round interval, within these bounds.
MIN_TRIAL_TIMEOUT_SECONDS = 60.0
MAX_TRIAL_TIMEOUT_SECONDS = 900.0
FROZEN_REFUSAL = (
    "another horizon or model would replace frozen models; run `meshfl fleet resume` first"
)
# Larger values overflow a message's field or keep a round from ending, so that no epoch could undo
# them. A stored policy of release 0.2 may hold one, which counts as the limit.
SETTING_LIMITS = {
    "round_interval_seconds": 10**9,
    "gossip_steps": 100,
    "exchange_interval_rounds": 10**9,
    "averaging_interval_rounds": 10**9,
}

SettingValues = tuple[tuple[str, bool | int | float | str], ...]


class SetSettings(Struct, frozen=True, tag="set"):
    """Changes fleet settings."""

    values: SettingValues


class SetFrozen(Struct, frozen=True, tag="freeze"):
    """Freezes or resumes clusters."""

    is_frozen: bool
    # None stands for all clusters.
    cluster_id: str | None = None


class Rollback(Struct, frozen=True, tag="rollback"):
    """Commits the model of the saved `version` again."""

    cluster_id: str
    version: int
    state: Literal["pending", "committed", "failed"] = "pending"


class Withdrawal(Struct, frozen=True, array_like=True):
    """A committed rollback, which withdrew the versions in (target_version, last_version]."""

    cluster_id: str
    target_version: int
    last_version: int


class StartFleet(Struct, frozen=True, tag="start"):
    """Lets the installed devices, over half of the first roster, decide epoch 1 by themselves."""

    # A serialized bitmap of their indexes.
    installed: bytes


class StartGeneration(Struct, frozen=True, tag="generation"):
    """Lets the voters that are not revoked start a generation; see meshfl.consensus.generations."""

    # It has no effect on a chain that has reached this number.
    first_epoch: int


class ResolveConflict(Struct, frozen=True, tag="resolve"):
    """Starts a term of the change log. Its chain replaces the one that the policy has followed."""


class Activate(Struct, frozen=True, tag="activate"):
    """Asks for a protocol level. One that is not above the committed level ends a request."""

    level: int


class ReserveRotation(Struct, frozen=True, tag="reserve_rotation"):
    """Only the last of a chain's reservations for an authority's number may be introduced."""

    authority_number: int
    # Identifies the certificate of that authority.
    certificate_hash: str


class UnknownDirective(Struct, frozen=True, tag="unknown"):
    """Stands for a signed change that only a later release can decode. No one signs this."""


Directive = (
    StartFleet
    | StartGeneration
    | SetSettings
    | SetFrozen
    | Rollback
    | ResolveConflict
    | Activate
    | ReserveRotation
    | UnknownDirective
)


class LinkedDirective(Struct, frozen=True):
    directive: Directive
    term: int
    # Covers the signed changes up to and including this one.
    chain_hash: bytes
    # See meshfl.node.changes.PolicyChange.
    remaining_count: int = 0


class Policy(Struct, frozen=True, array_like=True):
    """The effect of the operator's signed changes."""

    # The directives with a lower sequence number are applied.
    change_count: int = 0
    # These replace the values of node.toml.
    settings: SettingValues = ()
    # Lower versions were trained under other settings, and cannot be served any more.
    min_version: int = 0
    # Applies to all clusters other than `freeze_exceptions`.
    is_frozen: bool = False
    freeze_exceptions: tuple[str, ...] = ()
    # The newest of each cluster, after any that were still pending when it was applied.
    rollbacks: tuple[Rollback, ...] = ()
    # The change log's hash and term at the newest applied directive. Release 0.2 had no hash.
    chain_hash: bytes = b""
    term: int = 0
    # In the order of their commits. `meshfl recover` selects no withdrawn version.
    withdrawals: tuple[Withdrawal, ...] = ()
    # `withdrawals` omits the rollbacks with a lower sequence number, or all if this is None.
    # Releases up to 0.4.0 applied those.
    first_recorded_rollback: int | None = None
    # Why the newest SetSettings, or a later unknown change, has no effect; empty if it has.
    refusal: str = ""
    # That of the newest Activate; see meshfl.membership.level_support.
    requested_level: int = 0

    @property
    def position(self) -> tuple[int, int]:
        """Increases with each applied directive."""
        return self.term, self.change_count

    def follows_chain(self, directives: Mapping[int, LinkedDirective]) -> bool:
        """Return whether `directives` include the applied ones."""
        newest = directives.get(self.change_count - 1)
        return not self.chain_hash or (newest is not None and newest.chain_hash == self.chain_hash)

    def list_pending(
        self, directives: Mapping[int, LinkedDirective]
    ) -> Iterator[tuple[int, LinkedDirective]]:
        """Yield what remains to be applied. Of a conflicting chain, only a higher term counts.

        A policy that follows the kept chain passes a resolution and its directives in one step
        without effect, since those repeat what it has applied.
        """
        is_same_chain, term = self.follows_chain(directives), self.term
        for sequence, linked in directives.items():
            if linked.term <= self.term and not (is_same_chain and sequence >= self.change_count):
                continue
            is_repeated = is_same_chain and linked.term > term and linked.remaining_count > 0
            if is_repeated and linked.remaining_count > 1:
                continue
            is_same_chain, term = True, linked.term
            yield sequence, replace(linked, directive=ResolveConflict()) if is_repeated else linked

    def has_frozen_cluster(self, cluster_ids: Collection[str]) -> bool:
        """With no `cluster_ids`, any freeze counts."""
        if not cluster_ids:
            return self.is_frozen or bool(self.freeze_exceptions)
        return any(map(self.is_cluster_frozen, cluster_ids))

    def is_cluster_frozen(self, cluster_id: str) -> bool:
        return self.is_frozen != (cluster_id in self.freeze_exceptions)

    def get_rollback(self, cluster_id: str) -> Rollback | None:
        """Return the cluster's newest rollback that has not failed, or else its newest."""
        items = [item for item in reversed(self.rollbacks) if item.cluster_id == cluster_id]
        return min(items, key=lambda item: item.state == "failed", default=None)

    def select_known_settings(self) -> dict[str, Any]:
        """Return the changed settings, without those of a later release."""
        return {
            key: value for key, value in self.settings if key in FleetSettings.__struct_fields__
        }

    def override_settings(self, settings: FleetSettings) -> FleetSettings:
        overridden = replace(settings, **self.select_known_settings())
        return replace(overridden, **find_exceeded_limits(dict(self.settings)))

    def apply_directive(
        self,
        sequence: int,
        linked: LinkedDirective,
        settings: FleetSettings,
        cluster_ids: Collection[str],
        epoch_number: int,
        trial_refusal: str = "",
    ) -> "Policy":
        """Return the policy after change `sequence`, for the record of `epoch_number`.

        `settings` are those of node.toml, or of this or an earlier policy. A directive that would
        replace a frozen model is refused: it only advances the position. With a `trial_refusal`, so
        is any that names one of TRIED_SETTINGS.
        """
        policy = replace(
            self, change_count=sequence + 1, chain_hash=linked.chain_hash, term=linked.term
        )
        match directive := linked.directive:
            case SetSettings() if trial_refusal and names_tried_setting(directive):
                return replace(policy, refusal=trial_refusal)
            case SetSettings(values):
                return policy._apply_settings(values, settings, cluster_ids, epoch_number)
            case Activate(level):
                return replace(policy, requested_level=level)
            case UnknownDirective():
                return replace(policy, refusal=f"change {sequence} needs a release after {RELEASE}")
            case SetFrozen(is_frozen, cluster_id):
                if cluster_id is None:
                    return replace(policy, is_frozen=is_frozen, freeze_exceptions=())
                kept = tuple(name for name in self.freeze_exceptions if name != cluster_id)
                added = (cluster_id,) if is_frozen != self.is_frozen else ()
                return replace(policy, freeze_exceptions=kept + added)
            case Rollback():
                return policy._add_rollback(sequence, directive)
        return policy

    def _apply_settings(
        self,
        values: SettingValues,
        settings: FleetSettings,
        cluster_ids: Collection[str],
        epoch_number: int,
    ) -> "Policy":
        policy = replace(self, refusal="", settings=tuple(dict((*self.settings, *values)).items()))
        if not restarts_training(self.override_settings(settings), dict(values)):
            return policy
        if self.has_frozen_cluster(cluster_ids):
            return replace(self, refusal=FROZEN_REFUSAL)
        return replace(
            policy,
            min_version=epoch_number,
            is_frozen=False,
            freeze_exceptions=(),
            rollbacks=(),
            withdrawals=(),
        )

    def _add_rollback(self, sequence: int, rollback: Rollback) -> "Policy":
        earlier = (
            item
            for item in self.rollbacks
            if item.cluster_id != rollback.cluster_id
            or (item.state == "pending" and item != rollback)
        )
        first = self.first_recorded_rollback
        return replace(
            self,
            rollbacks=(*earlier, rollback),
            first_recorded_rollback=sequence if first is None else min(first, sequence),
        )

    def finish_rollback(
        self, rollback: Rollback, head_version: int, *, is_committed: bool
    ) -> "Policy":
        """Only a committed `rollback` cancels the earlier ones of its cluster.

        `head_version` is the cluster's newest version before the commit.
        """
        index = self.rollbacks.index(rollback)
        earlier = (
            item
            for item in self.rollbacks[:index]
            if item.cluster_id != rollback.cluster_id or not is_committed
        )
        finished = replace(rollback, state="committed" if is_committed else "failed")
        withdrawal = Withdrawal(rollback.cluster_id, rollback.version, head_version)
        return replace(
            self,
            rollbacks=(*earlier, finished, *self.rollbacks[index + 1 :]),
            withdrawals=(*self.withdrawals, withdrawal) if is_committed else self.withdrawals,
        )


DEFAULT_POLICY = Policy()


def find_first_epoch(directives: Mapping[int, LinkedDirective]) -> int:
    """Return the highest `first_epoch` of a StartGeneration, or 0."""
    signed = (linked.directive for linked in directives.values())
    return max((item.first_epoch for item in signed if type(item) is StartGeneration), default=0)


def restarts_training(settings: FleetSettings, values: Mapping[str, object]) -> bool:
    return any(values[name] != getattr(settings, name) for name in values.keys() & MODEL_SETTINGS)


def names_tried_setting(directive: Directive) -> bool:
    return isinstance(directive, SetSettings) and not TRIED_SETTINGS.isdisjoint(
        dict(directive.values)
    )


def select_trial_settings(current: Policy, planned: Policy) -> SettingValues:
    """Return the settings of `planned` if nodes must try them, or else none."""
    changed = set(planned.settings) - set(current.settings)
    return planned.settings if TRIED_SETTINGS & dict(changed).keys() else ()


def compute_trial_timeout(round_interval_seconds: float) -> float:
    return min(max(round_interval_seconds, MIN_TRIAL_TIMEOUT_SECONDS), MAX_TRIAL_TIMEOUT_SECONDS)


def find_exceeded_limits(values: Mapping[str, Any]) -> dict[str, int]:
    return {name: limit for name, limit in SETTING_LIMITS.items() if values.get(name, 0) > limit}
