"""Seeded random fault schedules.

Within the fault model, old disks plus half the empty ones stay under a quarter of the roster, and
a disk is replaced only after the devices of the previous replacement are confirmed. Devices that
have left for good count like old disks, because a blackout needs three quarters of the roster.
These limits apply to each region.
"""

from collections.abc import Callable, Sequence
from pathlib import Path
from random import Random
from typing import Any, get_args

from meshfl.errors import InputError
from meshfl.faults import schedule
from meshfl.faults.schedule import Disk, Fault, FaultSchedule, Phase, Role, Targets, load_schedule
from meshfl.faults.targets import RECOVERY_TOLERANCE

MAX_FAULT_COUNT = 8
# This share of the schedules also restores one node's backup.
BACKUP_SHARE = 0.1
# Time scale for a run with back-to-back rounds, and length of an open-ended run.
MIN_ROUND_SECONDS = 1.0
DEFAULT_ROUND_COUNT = 20
SINGLE_NODE_ROLES: tuple[Role, ...] = ("proposer", "proposer", "witness", "bridge", "random")
DISK_DAMAGE: dict[Disk, float] = {"same": 0.0, "old": 1.0, "empty": 0.5, "corrupt": 0.5}
# Shares of the roster. The remainder of the quarter is available for replaced disks.
MAX_REPLACED_FRACTION = 0.05
MAX_DAMAGE = 0.25 - RECOVERY_TOLERANCE

# The numbers of a region's devices and of its nodes.
RegionShape = tuple[int, int]


def select_schedule(
    path: Path | None,
    random_seed: int | None,
    device_count: int,
    node_count: int,
    round_interval_seconds: float,
    rounds: int | None,
    region_shapes: Sequence[RegionShape] = (),
) -> FaultSchedule:
    """Return the checked schedule for --faults or --random-faults; empty with neither."""
    if random_seed is None:
        loaded = load_schedule(path) if path else FaultSchedule()
        loaded.check_targets(node_count, device_count)
        return loaded
    if path:
        raise InputError("give either --faults or --random-faults, not both")
    return draw_schedule(
        random_seed,
        device_count,
        node_count,
        round_seconds=max(round_interval_seconds, MIN_ROUND_SECONDS),
        round_count=max((rounds or DEFAULT_ROUND_COUNT) // 2, 1),
        region_shapes=region_shapes,
    )


def draw_schedule(
    seed: int,
    device_count: int,
    node_count: int,
    *,
    round_seconds: float,
    round_count: int,
    beyond_model: bool = False,
    region_shapes: Sequence[RegionShape] = (),
) -> FaultSchedule:
    """Return overlapping faults that start within about `round_count` rounds."""
    random = Random(f"{seed}/schedule")
    sampler = FaultSampler(
        random, device_count, node_count, round_seconds, round_count, beyond_model, region_shapes
    )
    faults = tuple(sampler.draw_faults())
    # A separate generator leaves the other faults of each seed unchanged.
    random = Random(f"{seed}/backup")
    if not beyond_model and random.random() < BACKUP_SHARE and sampler.fits_budget("old", 1):
        nodes, at_round = (random.randrange(node_count),), random.randint(1, round_count)
        faults += draw_backup_restore(random, nodes, round_seconds, at_round)
    return FaultSchedule(faults)


def draw_duel(
    seed: int, round_seconds: float, hop_seconds: float, detection_seconds: float
) -> tuple[Fault, ...]:
    """Return faults that isolate one proposer after another, each while its record is in flight.

    Each lasts longer than `detection_seconds`, so that the proposer returns to find a rival.
    """
    random = Random(f"{seed}/duel")
    faults: list[Fault] = []
    at_seconds = random.uniform(0, 4 * round_seconds)
    for _ in range(random.randint(2, 5)):
        timing: dict[str, Any] = {
            "at_seconds": round(at_seconds, 3),
            "at_phase": "commit",
            "delay_seconds": round(random.choice([0, random.uniform(0, 4 * hop_seconds)]), 4),
            "duration_seconds": round(
                detection_seconds * random.uniform(1.2, 3) + random.random(), 3
            ),
        }
        targets: Targets = random.choice([("proposer",), ("proposer", "random")])
        pause = schedule.Pause(targets=targets, **timing)
        cut = schedule.Partition(sides=(targets,), one_way=random.random() < 0.3, **timing)
        faults.append(pause if random.random() < 0.3 else cut)
        at_seconds += random.uniform(0.5, 1) * max(round_seconds, detection_seconds)
    return tuple(faults)


def draw_crash_loop(
    random: Random, node_count: int, round_seconds: float, round_count: int
) -> tuple[Fault, ...]:
    """Return repeated crashes of one node, most of them before it has rejoined.

    In half of the cases another node is down throughout, so that no member count can be corrected.
    """
    node, other_node = random.sample(range(node_count), 2)
    at_round, elapsed_seconds = random.randint(0, round_count), 0.0
    faults: list[Fault] = []
    for _ in range(random.randint(3, MAX_FAULT_COUNT)):
        kind = schedule.Crash if random.random() < 0.5 else schedule.PowerLoss
        down_seconds = _draw_log_uniform(random, 0.01, 1) * round_seconds
        faults.append(
            kind(
                targets=(node,),
                at_round=at_round,
                delay_seconds=round(elapsed_seconds, 4),
                duration_seconds=round(down_seconds, 4),
            )
        )
        elapsed_seconds += down_seconds + _draw_log_uniform(random, 0.02, 2) * round_seconds
    if random.random() < 0.5:
        seconds = round(elapsed_seconds + 4 * round_seconds, 4)
        faults.append(
            schedule.Crash(targets=(other_node,), at_round=at_round, duration_seconds=seconds)
        )
    return tuple(faults)


def _draw_log_uniform(random: Random, minimum: float, maximum: float) -> float:
    return float(minimum * (maximum / minimum) ** random.random())


def draw_backup_restore(
    random: Random, nodes: tuple[int, ...], round_seconds: float, at_round: int = 0
) -> tuple[Fault, ...]:
    """Return faults that restore backups on all `nodes` at once, often behind a cut.

    The backups are taken when the faults are added. `nodes` must hold under half of the roster.
    """

    def draw_timing(min_rounds: float, max_rounds: float) -> dict[str, Any]:
        seconds = round(random.uniform(min_rounds, max_rounds) * round_seconds, 3)
        return {"at_round": at_round, "after_recovery": True, "duration_seconds": seconds}

    cut = schedule.Partition(sides=(nodes,), **draw_timing(4, 16))
    blackout = schedule.Blackout(**draw_timing(0.1, 12))
    restore = schedule.PowerLoss(
        targets=nodes, disk="backup", snapshot_round=0, **draw_timing(0.1, 2)
    )
    choices: list[tuple[Fault, ...]] = [(), (cut,), (cut,), (blackout,), (cut, blackout)]
    return *random.choice(choices), restore


class FaultSampler:
    def __init__(
        self,
        random: Random,
        device_count: int,
        node_count: int,
        round_seconds: float,
        round_count: int,
        beyond_model: bool,
        region_shapes: Sequence[RegionShape] = (),
    ) -> None:
        self._random = random
        self._device_count, self._node_count = device_count, node_count
        self._round_seconds, self._round_count = round_seconds, round_count
        self._beyond_model = beyond_model
        self._region_shapes = region_shapes or [(device_count, node_count)]
        # In devices. All of them may be in any one region.
        self._lost_count = 0.0

    def draw_faults(self) -> list[Fault]:
        random = self._random
        faults = self._draw_device_losses()
        # A subset of kinds per schedule reaches states that a mix of all kinds rarely does.
        kinds: list[Callable[[], Fault]] = [
            *[self._draw_outage] * 3,
            *[self._draw_partition] * 2,
            self._draw_blackout,
            self._draw_rolling_restart,
            self._draw_device_crash,
            self._draw_pause,
            self._draw_disk_fault,
            self._draw_lossy_links,
            self._draw_clock_skew,
            self._draw_churn,
        ]
        kinds = random.sample(kinds, random.randint(2, len(kinds)))
        faults += [random.choice(kinds)() for _ in range(random.randint(2, MAX_FAULT_COUNT))]
        if self._beyond_model:
            return random.choice([[], faults]) + self._draw_mass_disk_loss()
        return faults

    def fits_budget(self, disk: Disk, node_count: int) -> bool:
        return all(
            DISK_DAMAGE[disk] * node_count * -(-size // nodes)
            < MAX_DAMAGE * size - self._lost_count
            for size, nodes in self._region_shapes
        )

    def _draw_timing(self, min_rounds: float = 0.02, max_rounds: float = 12) -> dict[str, Any]:
        """Return start conditions, and a duration between `min_rounds` and `max_rounds`."""
        random, round_seconds = self._random, self._round_seconds
        timing: dict[str, Any] = {"duration_seconds": self._draw_seconds(min_rounds, max_rounds)}
        phase = random.choice([None, None, None, None, "commit", *get_args(Phase)])
        if phase is None and random.random() < 0.5:
            timing["at_seconds"] = round(
                random.random() ** 2 * self._round_count * round_seconds, 3
            )
        elif phase in (None, "commit"):
            timing["at_round"] = random.randint(1, self._round_count)
        if random.random() < 0.7:
            timing["delay_seconds"] = self._draw_seconds(0.001, 0.05 if phase == "commit" else 1)
        return timing | {"at_phase": phase}

    def _draw_seconds(self, min_rounds: float, max_rounds: float) -> float:
        rounds = _draw_log_uniform(self._random, min_rounds, max_rounds)
        return round(rounds * self._round_seconds, 4)

    def _draw_single_targets(self, count: int) -> Targets:
        others: Targets = ("random",)
        return (self._random.choice(SINGLE_NODE_ROLES), *others * (count - 1))

    def _draw_targets(self) -> Targets:
        if self._random.random() < 0.15:
            return ("witnesses",)
        count = self._random.choice([1, 1, self._random.randint(1, self._node_count)])
        return self._draw_single_targets(count)

    def _draw_disk(self, node_count: int) -> dict[str, Any]:
        """Return the disk fields for `node_count` simultaneous restarts within the budget."""
        disks = [disk for disk in DISK_DAMAGE if self.fits_budget(disk, node_count)]
        if (disk := self._random.choice(disks or ["same"])) == "same":
            return {}
        snapshot_round = self._random.randint(0, self._round_count // 2)
        return {"disk": disk, "snapshot_round": snapshot_round, "after_recovery": True}

    def _draw_device_losses(self) -> list[Fault]:
        """Return the faults that reduce the damage budget for the whole schedule."""
        faults: list[Fault] = []
        if self._random.random() < 0.15:
            count = int(MAX_REPLACED_FRACTION * min(self._region_shapes)[0])
            self._lost_count += count
            timing = self._draw_timing(4, 12)
            faults.append(
                schedule.DeviceChurn(
                    fraction_per_hour=0.1, permanent=True, max_replacements=count, **timing
                )
            )
        if self._random.random() < 0.1:
            self._lost_count += DISK_DAMAGE["empty"]
            targets = self._draw_single_targets(1)
            faults.append(schedule.DeviceCrash(targets=targets, wipe=True, **self._draw_timing()))
        return faults

    def _draw_outage(self) -> Fault:
        kind = schedule.Crash if self._random.random() < 0.5 else schedule.PowerLoss
        targets = self._draw_targets()
        disk = self._draw_disk(self._node_count if "witnesses" in targets else len(targets))
        return kind(targets=targets, **disk, **self._draw_timing())

    def _draw_blackout(self) -> Fault:
        return schedule.Blackout(**self._draw_timing())

    def _draw_rolling_restart(self) -> Fault:
        timing = self._draw_timing(0.01, 1)
        targets = self._draw_single_targets(self._random.randint(2, max(2, self._node_count)))
        return schedule.RollingRestart(targets=targets, **self._draw_disk(1), **timing)

    def _draw_device_crash(self) -> Fault:
        return schedule.DeviceCrash(targets=self._draw_targets(), **self._draw_timing())

    def _draw_pause(self) -> Fault:
        return schedule.Pause(targets=self._draw_targets(), **self._draw_timing())

    def _draw_disk_fault(self) -> Fault:
        targets, timing = self._draw_targets(), self._draw_timing()
        if self._random.random() < 0.5:
            return schedule.FullDisk(targets=targets, **timing)
        delay = self._draw_seconds(0.02, 4)
        return schedule.SlowDisk(targets=targets, write_delay_seconds=delay, **timing)

    def _draw_partition(self) -> Fault:
        random = self._random
        return schedule.Partition(
            sides=tuple(self._draw_targets() for _ in range(random.choice([1, 1, 1, 2, 4]))),
            one_way=random.random() < 0.3,
            flap_seconds=self._draw_seconds(0.1, 5) if random.random() < 0.3 else None,
            **self._draw_timing(0.5, 16),
        )

    def _draw_lossy_links(self) -> Fault:
        loss, duplication, reordering = self._random.choices([0.0, 0.01, 0.05, 0.3], k=3)
        return schedule.LossyLinks(
            targets=("all",) if self._random.random() < 0.5 else self._draw_targets(),
            loss=loss,
            duplication=duplication,
            reordering=reordering,
            max_delay_seconds=self._draw_seconds(0.005, 4),
            **self._draw_timing(0.5, 12),
        )

    def _draw_clock_skew(self) -> Fault:
        return schedule.ClockSkew(
            targets=self._draw_targets(),
            rate=self._random.choice([0.25, 0.9, 1.1, 3.0]),
            jump_seconds=self._random.choice([0.0, 5.0, 7200.0]),
            **self._draw_timing(),
        )

    def _draw_churn(self) -> Fault:
        timing = self._draw_timing(2, 12)
        return schedule.DeviceChurn(fraction_per_hour=self._random.choice([0.05, 0.5]), **timing)

    def _draw_mass_disk_loss(self) -> list[Fault]:
        """Return old and empty disks on several nodes at once, possibly cut off together."""
        random = self._random
        nodes = random.sample(range(self._node_count), random.randint(2, self._node_count))
        old_count, at_round = random.randint(1, len(nodes)), random.randint(3, self._round_count)
        timing: dict[str, Any] = {"at_round": at_round, "duration_seconds": self._round_seconds}
        snapshot_round = random.randrange(at_round)
        faults: list[Fault] = [
            schedule.PowerLoss(
                targets=(node,),
                disk="old" if position < old_count else "empty",
                snapshot_round=snapshot_round,
                **timing,
            )
            for position, node in enumerate(nodes)
        ]
        if random.random() < 0.5:
            timing["duration_seconds"] = self._draw_seconds(4, 16)
            faults.append(schedule.Partition(sides=(tuple(nodes),), **timing))
        return faults
