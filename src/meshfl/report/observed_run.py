"""What the observer of one region and that of several regions record alike."""

from abc import ABC, abstractmethod
from bisect import bisect_left
from collections.abc import Iterable
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from meshfl.protocol import history
from meshfl.report.trained_range import TrainedRange


@dataclass(frozen=True)
class ServedVersion:
    cluster_id: str
    version: int
    round: int
    model_hash: str
    first_served_seconds: float


@dataclass(frozen=True)
class CompletedRound:
    """99% of connected devices served `round` or later at `elapsed_seconds`."""

    round: int
    start_seconds: float
    elapsed_seconds: float
    connected_count: int
    # The highest round that those devices served, by cluster.
    cluster_rounds: dict[str, int]
    # The observer's get_served_positions() at that time; kept for the first rounds only.
    served_positions: NDArray[np.int32] | None

    @property
    def duration_seconds(self) -> float:
        return self.elapsed_seconds - self.start_seconds


class ObservedRun(ABC):
    """The observer of a region appends to the lists of `fleet_run`, the observer of its fleet."""

    def __init__(self, start_time: float | None, fleet_run: "ObservedRun | None" = None) -> None:
        self.start_time = start_time
        self.elapsed_seconds = 0.0
        # When `meshfl up` stopped its nodes, unless a node has booted since. Others may outlive it.
        self.end_time: float | None = None
        # New chains begin at round 1, and so reset this to 0.
        self.completed_round = 0
        self.rounds: list[CompletedRound] = []
        # The index in `rounds` of the first round after that reset.
        self.first_round_index = 0
        self.trained_range: TrainedRange = fleet_run.trained_range if fleet_run else TrainedRange()
        self.versions: list[ServedVersion] = fleet_run.versions if fleet_run else []
        self.saves: dict[str, list[tuple[float, history.Save]]] = (
            fleet_run.saves if fleet_run else {}
        )
        # For each element of `saves`, the highest round of its cluster so far.
        self._max_saved_rounds: dict[str, list[int]] = (
            fleet_run._max_saved_rounds if fleet_run else {}
        )
        self.waves: list[tuple[float, history.WaveEnd]] = fleet_run.waves if fleet_run else []
        # Changes of the proposer, and faults that a driver reports: (seconds, text).
        self.annotations: list[tuple[float, str]] = fleet_run.annotations if fleet_run else []
        self.halt_reasons: list[str] = fleet_run.halt_reasons if fleet_run else []

    @property
    @abstractmethod
    def heads(self) -> tuple[history.HeadSummary, ...]: ...

    @abstractmethod
    def add_entry(self, entry: history.Entry) -> None: ...

    def add_entries(self, entries: Iterable[history.Entry]) -> None:
        for entry in entries:
            self.add_entry(entry)

    def add_annotation(self, text: str, time: float) -> None:
        self.annotations.append((self._advance_clock(time), text))

    def get_saved_seconds(self, completed: CompletedRound) -> float | None:
        """Return when the last of a round's clusters reported it saved, or None if one has not."""
        current_ids = {head.cluster_id for head in self.heads}
        saved_seconds = []
        for cluster_id, round_number in completed.cluster_rounds.items():
            max_rounds = self._max_saved_rounds.get(cluster_id, [])
            if (index := bisect_left(max_rounds, round_number)) < len(max_rounds):
                saved_seconds.append(self.saves[cluster_id][index][0])
            elif cluster_id in current_ids or not current_ids:
                return None
        return max(saved_seconds, default=completed.elapsed_seconds)

    def _record_save(self, save: history.Save, seconds: float) -> None:
        self.saves.setdefault(save.cluster_id, []).append((seconds, save))
        max_rounds = self._max_saved_rounds.setdefault(save.cluster_id, [])
        max_rounds.append(max([save.round, *max_rounds[-1:]]))

    def _advance_clock(self, time: float) -> float:
        if self.start_time is None:
            self.start_time = time
        seconds = time - self.start_time
        self.elapsed_seconds = max(self.elapsed_seconds, seconds)
        return seconds
