"""`meshfl fleet`: signs a directive, gives it to a running node and waits for its epoch."""

import time
from collections.abc import Callable, Iterable, Mapping, Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Any, TypedDict, Unpack

from msgspec.structs import replace
from pyroaring import BitMap

from meshfl.admin.discovery import connect_fleet
from meshfl.admin.settings import DEFAULT_WAIT_SECONDS, convert_values, write_changed_settings
from meshfl.client.schema import ClusterInfo, FleetInfo
from meshfl.errors import InputError, MeshflError
from meshfl.node.config import build_first_roster
from meshfl.protocol.policy import (
    DEFAULT_POLICY,
    Directive,
    Policy,
    Rollback,
    SetFrozen,
    SetSettings,
    StartFleet,
)

# meshfl.api imports this module, and the operator's modules would add 0.3 s to every client.
if TYPE_CHECKING:
    from meshfl.admin.registry import Registry

POLL_SECONDS = 0.2
# Each of these determines the layout of a model file.
MODEL_SETTINGS = ("horizon", "model")
_REFUSAL_REASONS = {
    "seed": "the signatures depend on it; create a new fleet with `meshfl init`",
    "train_fraction": "it applies to one run of a node; pass --train-fraction to that",
    "aggregation_mode": "devices read it when they start; edit node.toml on all nodes",
    "eviction_timeout_seconds": "it has no effect",
}


class ControlArguments(TypedDict, total=False):
    # The APIs of one or more running nodes. Default: those in nodes.json.
    urls: Sequence[str]
    # If the change is not in effect by then, the function returns None. It stays issued.
    wait_seconds: float


def set_settings(
    state_directory: Path | str, values: Mapping[str, Any], **arguments: Unpack[ControlArguments]
) -> FleetInfo | None:
    """Run `meshfl fleet set`. Return an epoch in which `values` are in effect."""
    from meshfl.learning.registry import load_model

    if not (values := convert_values(values)):
        raise InputError("give at least one setting, as NAME=VALUE")
    for name in sorted(values.keys() & _REFUSAL_REASONS):
        raise InputError(f"{name} cannot be set on a running fleet: {_REFUSAL_REASONS[name]}")

    def build_directive(fleet: FleetInfo, registry: "Registry") -> Directive:
        policy = _build_policy(registry)
        old = policy.override_settings(registry.nodes[0].config.settings)
        new = replace(old, **values)
        load_model(new)
        restarts_training = any(getattr(old, name) != getattr(new, name) for name in MODEL_SETTINGS)
        is_frozen = any(policy.is_cluster_frozen(cluster.cluster_id) for cluster in fleet.clusters)
        if restarts_training and is_frozen:
            raise InputError(
                "another horizon or model would replace frozen models; "
                "run `meshfl fleet resume` first"
            )
        return SetSettings(tuple(values.items()), restarts_training)

    return _issue_directive(Path(state_directory), build_directive, **arguments)


def set_frozen(
    state_directory: Path | str,
    is_frozen: bool,
    cluster_id: str | None = None,
    **arguments: Unpack[ControlArguments],
) -> FleetInfo | None:
    """Run `meshfl fleet freeze` or `resume`, for one cluster or for all."""

    def build_directive(fleet: FleetInfo, *_: object) -> Directive:
        if cluster_id is not None:
            _find_cluster(fleet, cluster_id)
        return SetFrozen(is_frozen, cluster_id)

    return _issue_directive(Path(state_directory), build_directive, **arguments)


def roll_back_cluster(
    state_directory: Path | str,
    cluster_id: str,
    version: int,
    **arguments: Unpack[ControlArguments],
) -> FleetInfo | None:
    """Run `meshfl fleet rollback`. Raise MeshflError if no reachable device has `version`."""

    def build_directive(fleet: FleetInfo, *_: object) -> Directive:
        if not 0 < version <= (newest := _find_cluster(fleet, cluster_id).version):
            raise InputError(f"{cluster_id} has no version {version}; its newest is {newest}")
        return Rollback(cluster_id, version)

    fleet = _issue_directive(Path(state_directory), build_directive, **arguments)
    rollback = _find_cluster(fleet, cluster_id).rollback if fleet else None
    if rollback and rollback.state == "failed":
        raise MeshflError(
            f"no reachable device has saved version {version} of {cluster_id}, so its model is "
            "unchanged; check the number with `meshfl export`, or reconnect its witnesses and retry"
        )
    return fleet


def start_fleet(
    state_directory: Path | str, installed_ids: Iterable[str], **arguments: Unpack[ControlArguments]
) -> FleetInfo | None:
    """Run `meshfl fleet start`: begin training with only the devices `installed_ids`."""
    from meshfl.admin.life_cycle import FleetIndex

    def build_directive(fleet: FleetInfo, registry: "Registry") -> Directive:
        if fleet.epoch != 0:
            raise InputError(f"the fleet is at epoch {fleet.epoch}, and only epoch 0 needs a start")
        installed = BitMap(map(FleetIndex(registry).find_device, installed_ids))
        roster = build_first_roster(registry.count_initial_devices(), registry.first_roster)
        if 2 * len(installed := installed & roster) <= len(roster):
            raise InputError(
                f"a start needs over half of the {len(roster):,} first voters, but only "
                f"{len(installed):,} are listed; install more, or use `meshfl init --installed`"
            )
        for earlier in registry.build_change_log().directives.values():
            # The quorums of two different sets could share too few disks to prevent a fork.
            if (
                isinstance(earlier, StartFleet)
                and BitMap.deserialize(earlier.installed) != installed
            ):
                raise InputError(
                    "the fleet was already told to start with other devices; start those"
                )
        installed.run_optimize()
        return StartFleet(installed.serialize())

    return _issue_directive(Path(state_directory), build_directive, **arguments)


def _build_policy(registry: "Registry") -> Policy:
    """Return the policy after all directives so far, whether or not they are in effect yet."""
    policy = DEFAULT_POLICY
    for directive in registry.build_change_log().directives.values():
        policy = policy.apply_directive(directive, 0)
    return policy


def _find_cluster(fleet: FleetInfo, cluster_id: str) -> ClusterInfo:
    clusters = {cluster.cluster_id: cluster for cluster in fleet.clusters}
    if cluster_id not in clusters:
        raise InputError(
            f"epoch {fleet.epoch} has no cluster {cluster_id!r}; "
            f"its clusters are {', '.join(clusters) or 'not yet formed'}"
        )
    return clusters[cluster_id]


def _issue_directive(
    state_directory: Path,
    build_directive: Callable[[FleetInfo, "Registry"], Directive],
    urls: Sequence[str] = (),
    wait_seconds: float = DEFAULT_WAIT_SECONDS,
) -> FleetInfo | None:
    """Nothing is signed unless a node responds, so that no forgotten directive applies later."""
    from meshfl.admin.life_cycle import issue_change
    from meshfl.admin.publishing import publish_changes
    from meshfl.admin.registry import open_operator_state
    from meshfl.node.changes import PolicyChange

    with open_operator_state(state_directory) as state:
        if not (urls := publish_changes(state, urls)):
            raise MeshflError("no running node was reached, so nothing was changed; pass --url URL")
        gateways = connect_fleet(state_directory, urls=urls)
        directive = build_directive(gateways.get_fleet(), state.registry)
        issue_change(state, lambda sequence: PolicyChange(sequence, directive))
        state.save_registry()
        write_changed_settings(state_directory, dict(_build_policy(state.registry).settings))
    if not publish_changes(state, urls):
        raise MeshflError("the change is signed, but reached no node; run `meshfl device publish`")
    deadline = time.monotonic() + wait_seconds
    while not _is_applied(fleet := gateways.get_fleet(), directive, len(state.registry.changes)):
        if time.monotonic() >= deadline:
            return None
        time.sleep(POLL_SECONDS)
    return fleet


def _is_applied(fleet: FleetInfo, directive: Directive, change_count: int) -> bool:
    pending_ids = [
        c.cluster_id for c in fleet.clusters if c.rollback and c.rollback.state == "pending"
    ]
    is_pending = isinstance(directive, Rollback) and directive.cluster_id in pending_ids
    return fleet.applied_change_count >= change_count and not is_pending
