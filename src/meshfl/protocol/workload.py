"""The boundary between the protocol and the readings.

Signatures, updates and models are opaque bytes to the protocol. A model is a safetensors file.
`model=None` stands for the initial model, which the fleet's seed determines. All methods are
deterministic, and raise ValueError for malformed bytes. Those that run a model's code may raise
any exception.
"""

import traceback
from collections.abc import Callable, Mapping, Sequence
from concurrent.futures import Future
from dataclasses import dataclass, field
from typing import Any, Protocol

from meshfl.archive.wire.messages import Archive
from meshfl.protocol import levels
from meshfl.protocol.boots import NodeBoot
from meshfl.protocol.failed_proposer import FailedProposer
from meshfl.protocol.policy import LinkedDirective, Policy, SetSettings, SettingValues
from meshfl.protocol.regions import ONLY_REGION, Region
from meshfl.protocol.settings import FleetSettings

# Two lines of a terminal. A description can travel to every device in each round.
MAX_ERROR_LENGTH = 160
# What a model's code may raise. A call of sys.exit in it must not stop every node of the fleet.
MODEL_ERRORS = (Exception, SystemExit)


@dataclass(frozen=True, slots=True)
class JobError:
    """The result of a computation that raised an exception."""

    description: str


class ModelUnavailableError(Exception):
    """A node cannot load the fleet's model. The message precedes any use of readings."""


class PendingSolveError(Exception):
    """A call of Aggregation.build_candidate or build_blends continues in another thread."""

    def __init__(self, result: Future[Any]) -> None:
        super().__init__()
        self.result = result


def describe_error(error: BaseException) -> str:
    """Return only the type of `error`: a model's or a library's message can quote readings."""
    if type(error) is ModelUnavailableError:
        return f"{type(error).__name__}: {' '.join(str(error).split())}"[:MAX_ERROR_LENGTH]
    return type(error).__name__[:MAX_ERROR_LENGTH]


def format_traceback(error: BaseException) -> str:
    """Return the frames and the description of `error` for a log, which `exc_info` would quote."""
    return "".join(traceback.format_tb(error.__traceback__)) + describe_error(error)


class Aggregation(Protocol):
    """Pure functions on updates. They reach no readings, so any device may call them inline."""

    @property
    def has_local_steps(self) -> bool:
        """Whether Workload.refine_updates changes an update, so that gossip can influence it."""

    def check_update(self, update: bytes) -> None:
        """Raise ValueError if `update` is malformed or has a size that its model never produces."""

    def merge_updates(self, updates: Sequence[bytes]) -> bytes:
        """Return the weighted sum of two or more updates that were computed from one model."""

    def compact_update(self, update: bytes) -> bytes:
        """Return `update` in the shortest encoding that is precise enough, at some CPU time."""

    def mix_updates(self, current: bytes, sent: bytes, received: bytes) -> bytes:
        """Apply one side of a pairwise gossip exchange: current + (received - sent) / 2."""

    def add_local_steps(self, update: bytes, start: bytes, end: bytes) -> bytes:
        """Return one device's update + (end - start), clipped like any update."""

    def build_candidate(self, model: bytes | None, update: bytes) -> bytes | None:
        """Return the model after `model` for a cluster's sum, or None if it is not finite."""

    def build_damped_candidate(self, model: bytes, candidate: bytes, retry_count: int) -> bytes:
        """Return a shorter step from `model` toward `candidate`. It halves with each retry."""

    def build_blends(self, candidate: bytes, update: bytes, donors: Sequence[bytes]) -> list[bytes]:
        """Return at most two mixtures of `candidate` with other clusters' models."""


class Workload(Protocol):
    """Batched kernels over the readings of one node. `devices` holds device indexes.

    The result for a device depends on that device's readings only. It is None if the device has
    too little history to contribute.
    """

    @property
    def aggregation(self) -> Aggregation: ...

    @property
    def batch_size(self) -> int:
        """Number of devices for which one call takes about 10 to 20 ms."""

    def compute_signatures(self, devices: Sequence[int]) -> Sequence[bytes | None]: ...

    def compute_updates(
        self, devices: Sequence[int], model: bytes | None, round_number: int, member_count: int = 1
    ) -> Sequence[bytes | None]:
        """Run the local steps of round `round_number` that precede the first gossip step.

        In a cluster with a larger `member_count`, each device may use a smaller minibatch.
        """

    def refine_updates(
        self,
        devices: Sequence[int],
        model: bytes | None,
        round_number: int,
        gossip_step: int,
        updates: Sequence[bytes],
    ) -> Sequence[bytes]:
        """Run the local steps that follow `gossip_step` (from 1), starting from `updates`."""

    def score_models(
        self, devices: Sequence[int], models: Sequence[bytes]
    ) -> Sequence[tuple[float, ...] | None]:
        """Return each device's validation loss under each model: finite, bounded, scale-free.

        A loss is comparable only with the others of the same call, of which the first is the base.
        """

    def take_changed_devices(self) -> Sequence[int]:
        """Return, once, the devices whose signature is outdated by new readings. O(1) if none."""


@dataclass(slots=True)
class Platform:
    """What is the same for all devices of a node. Only a policy changes the first two fields."""

    settings: FleetSettings
    aggregation: Aggregation
    failure_domain: int
    # See protocol.locations.
    location: int
    hop_seconds: float
    archive: Archive
    # Applies the policy of a committed epoch, unless a newer one was applied.
    apply_policy: Callable[["Platform", Policy], None]
    # Returns why the node cannot run with these values, "" if it can, and None while the trial
    # runs. It takes the hash of the head too, and repeats the trial only for another.
    try_settings: Callable[[SettingValues, bytes], str | None]
    # The verified directives, by ascending sequence number.
    directives: Mapping[int, LinkedDirective]
    # By device index: the incarnations that this process runs, and the newest verified ones.
    own_incarnations: Mapping[int, int]
    incarnations: Mapping[int, int]
    boot: NodeBoot
    region: Region = ONLY_REGION
    # False while the node cannot load the model that the policy names.
    has_model: bool = True
    max_level: int = field(default_factory=lambda: levels.MAX_LEVEL)
    failed_proposer: FailedProposer | None = None
    # Holds `location`. The devices share it, which makes their comparisons cheap.
    own_domains: tuple[int, ...] = field(init=False)
    _provisioned_interval_seconds: float = field(init=False)

    def __post_init__(self) -> None:
        self.own_domains = (self.location,)
        self._provisioned_interval_seconds = self.settings.round_interval_seconds

    def get_failed_proposer(self, now: float) -> FailedProposer | None:
        failed = self.failed_proposer
        return failed if failed is not None and now < failed.end_time else None

    def can_propose(self, policy: Policy) -> bool:
        """Return whether the node has the model and the protocol level that `policy` asks for."""
        return self.has_model and policy.requested_level <= self.max_level

    def can_solve(self, policy: Policy, now: float) -> bool:
        """Return whether the node's devices accept the proposer's role from another device."""
        return self.can_propose(policy) and self.get_failed_proposer(now) is None

    def compute_max_round_interval(self) -> float:
        """Return the longest interval that a device which missed directives may still follow."""
        intervals = [self._provisioned_interval_seconds]
        for linked in self.directives.values():
            if isinstance(linked.directive, SetSettings):
                values = dict(linked.directive.values)
                intervals.append(float(values.get("round_interval_seconds", 0)))
        return max(intervals)
