"""The paths of a round's sums and models, which the fleet's aggregation mode selects.

Votes and member counts use the shared tree in every mode. This module has the
interface and the default mode; meshfl.cluster_trees implements the others.
"""

from collections.abc import Callable, Container, Iterable
from typing import TYPE_CHECKING, ClassVar, Protocol

from meshfl.cluster_trees.wire.messages import ClusterMessage
from meshfl.device.tasks.collect import CollectTask
from meshfl.device.tasks.validation import ValidationTask
from meshfl.device.validation import ValidationDriver
from meshfl.mesh.waves import Waves
from meshfl.protocol.durable import DurableState
from meshfl.protocol.effects import Port
from meshfl.protocol.round_messages import Validation
from meshfl.protocol.settings import DeviceSpec
from meshfl.protocol.workload import Platform
from meshfl.rounds.models import ModelCache
from meshfl.rounds.validation import select_own_part

if TYPE_CHECKING:
    from meshfl.device.wave_participant import WaveParticipant

# Each child with its part of a validation request.
ValidationRoutes = Iterable[tuple[int, Validation]]


class AggregationPaths(Protocol):
    """One device's part in an aggregation mode. Each factory takes its base class's arguments."""

    @property
    def models(self) -> ModelCache: ...

    @property
    def create_collect_task(self) -> Callable[..., CollectTask]: ...

    def create_validation_task(
        self, request: Validation, participant: "WaveParticipant"
    ) -> tuple[ValidationTask, ValidationRoutes]:
        """Return the task, and the requests that the device forwards at once."""

    @property
    def create_validation_driver(self) -> Callable[..., ValidationDriver]: ...

    def handle_field_proposal(self) -> None:
        """Take note that a propose wave begins on field links."""

    def handle_message(self, source: int, message: ClusterMessage) -> None: ...

    def remove_link(self, neighbor: int) -> None: ...


# The container holds the neighbors whose links are up.
PathsFactory = Callable[
    [DeviceSpec, Platform, Port, Waves, Container[int], DurableState], AggregationPaths
]


class SharedTreePaths:
    """Sums and models follow the shared tree, and the proposer solves every cluster's model."""

    __slots__ = ("models",)

    create_collect_task: ClassVar[type[CollectTask]] = CollectTask
    create_validation_driver: ClassVar[type[ValidationDriver]] = ValidationDriver

    def __init__(
        self,
        spec: DeviceSpec,
        platform: Platform,
        port: Port,
        waves: Waves,
        links: Container[int],
        state: DurableState,
    ) -> None:
        self.models = ModelCache(port, waves.position, state.models)

    @staticmethod
    def create_validation_task(
        request: Validation, participant: "WaveParticipant"
    ) -> tuple[ValidationTask, ValidationRoutes]:
        routes = participant.route_validation(request)
        own_part = select_own_part(request, routes)
        task = ValidationTask(own_part, participant, participant.waves, participant.replica)
        return task, reversed(routes)

    def handle_field_proposal(self) -> None:
        self.models.defer_pushes()

    def handle_message(self, source: int, message: ClusterMessage) -> None:
        """Ignore `message`, which only a node in another mode sends."""

    def remove_link(self, neighbor: int) -> None:
        """Do nothing, since the tree itself tracks its links."""
