"""The operator's directives, and the policy in which an epoch records their effect.

A directive reaches every node as a signed change. It has no effect until a proposer applies it to
the policy of a new record, so all devices change at one epoch, and no restart can undo it.
"""

from typing import Literal

from msgspec import Struct
from msgspec.structs import replace

from meshfl.protocol.settings import FleetSettings

SettingValues = tuple[tuple[str, bool | int | float | str], ...]


class SetSettings(Struct, frozen=True, tag="set"):
    values: SettingValues
    # The values change the model's layout, so every cluster starts a new chain.
    restarts_training: bool


class SetFrozen(Struct, frozen=True, tag="freeze"):
    is_frozen: bool
    # None stands for all clusters.
    cluster_id: str | None = None


class Rollback(Struct, frozen=True, tag="rollback"):
    """Commits the model of the saved `version` again."""

    cluster_id: str
    version: int
    state: Literal["pending", "committed", "failed"] = "pending"


class StartFleet(Struct, frozen=True, tag="start"):
    """Lets the installed devices, over half of the first roster, decide epoch 1 by themselves."""

    # A serialized bitmap of their indexes.
    installed: bytes


Directive = StartFleet | SetSettings | SetFrozen | Rollback


class Policy(Struct, frozen=True, array_like=True):
    # The directives with a lower sequence number are applied.
    change_count: int = 0
    # These replace the values of node.toml.
    settings: SettingValues = ()
    # Lower versions were trained under other settings, and cannot be served any more.
    min_version: int = 0
    # Applies to all clusters other than `freeze_exceptions`.
    is_frozen: bool = False
    freeze_exceptions: tuple[str, ...] = ()
    # The newest of each cluster.
    rollbacks: tuple[Rollback, ...] = ()

    def is_cluster_frozen(self, cluster_id: str) -> bool:
        return self.is_frozen != (cluster_id in self.freeze_exceptions)

    def get_rollback(self, cluster_id: str) -> Rollback | None:
        return next((item for item in self.rollbacks if item.cluster_id == cluster_id), None)

    def override_settings(self, settings: FleetSettings) -> FleetSettings:
        return replace(settings, **dict(self.settings))

    def apply_directive(self, directive: Directive, epoch_number: int) -> "Policy":
        match directive:
            case SetSettings(values, restarts_training):
                settings = tuple((dict(self.settings) | dict(values)).items())
                if restarts_training:
                    return Policy(self.change_count, settings, epoch_number)
                return replace(self, settings=settings)
            case SetFrozen(is_frozen, cluster_id):
                if cluster_id is None:
                    return replace(self, is_frozen=is_frozen, freeze_exceptions=())
                kept = tuple(name for name in self.freeze_exceptions if name != cluster_id)
                added = (cluster_id,) if is_frozen != self.is_frozen else ()
                return replace(self, freeze_exceptions=kept + added)
            case Rollback():
                others = (
                    item for item in self.rollbacks if item.cluster_id != directive.cluster_id
                )
                return replace(self, rollbacks=(*others, directive))
            case StartFleet():
                return self


DEFAULT_POLICY = Policy()
