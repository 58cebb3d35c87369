"""The format of a fault schedule, as read from a --faults file. See docs/reference/faults.md."""

from pathlib import Path
from typing import Annotated, Literal

import msgspec
from msgspec import Meta, Struct

from meshfl.errors import InputError
from meshfl.protocol.settings import MAX_DEVICE_COUNT

MAX_SECONDS = 1e9
Seconds = Annotated[float, Meta(ge=0, le=MAX_SECONDS)]
Count = Annotated[int, Meta(ge=0)]
Probability = Annotated[float, Meta(ge=0, le=1)]
Phase = Literal["bootstrap", "commit", "recovery", "repartition"]
Disk = Literal["same", "old", "backup", "empty", "corrupt"]
# A backup is an old disk that is marked as `meshfl backup` marks it.
SNAPSHOT_DISKS: tuple[Disk, ...] = ("old", "backup")
Role = Literal["proposer", "aggregator", "witness", "witnesses", "bridge", "random", "all"]
# A node number, or a role that is resolved when the fault starts.
Target = Count | Role
Targets = Annotated[tuple[Target, ...], Meta(min_length=1)]


class BaseFault(
    Struct,
    frozen=True,
    kw_only=True,
    tag_field="kind",
    forbid_unknown_fields=True,
    omit_defaults=True,
    repr_omit_defaults=True,
):
    """A fault waits for each of its start conditions, in the order of the fields."""

    at_seconds: Seconds = 0.0
    at_round: Count = 0
    # Wait until the devices whose disks earlier faults replaced are confirmed again.
    after_recovery: bool = False
    at_phase: Phase | None = None
    delay_seconds: Seconds = 0.0
    # The fault ends after the shorter duration. With neither, it lasts until the run ends.
    duration_seconds: Seconds | None = None
    duration_rounds: Count | None = None


class Outage(BaseFault, frozen=True, kw_only=True):
    """Nodes stop, and start again with `disk` when the fault ends."""

    disk: Disk = "same"
    # SNAPSHOT_DISKS are copies taken at this round, or at the start if it was not reached.
    snapshot_round: Count = 1


class Crash(Outage, frozen=True, kw_only=True, tag="crash"):
    """The process is killed. Its connections close, and a write in flight may survive."""

    targets: Targets = ("random",)


class PowerLoss(Outage, frozen=True, kw_only=True, tag="power_loss"):
    """The machine loses unsynced writes, and its connections time out."""

    targets: Targets = ("random",)


class Blackout(Outage, frozen=True, kw_only=True, tag="blackout"):
    """A power loss on all nodes."""

    targets: Targets = ("all",)


class RollingRestart(Outage, frozen=True, kw_only=True, tag="rolling_restart"):
    """Each target in turn stops for the duration. The next waits until its devices recover."""

    targets: Targets = ("all",)


class DeviceCrash(BaseFault, frozen=True, kw_only=True, tag="device_crash"):
    """Single devices stop while their nodes keep running. Numeric targets are device indexes."""

    targets: Targets = ("random",)
    wipe: bool = False
    # Only a random sample of the targets stops.
    fraction: Probability = 1.0
    # Each stops at a uniform time within this long, unless the fault has ended by then.
    stop_spread_seconds: Seconds = 0.0
    # Each returns at a uniform time within this long after the fault's duration.
    return_spread_seconds: Seconds = 0.0


class Pause(BaseFault, frozen=True, kw_only=True, tag="pause"):
    targets: Targets = ("random",)


class FullDisk(BaseFault, frozen=True, kw_only=True, tag="full_disk"):
    targets: Targets = ("random",)


class SlowDisk(BaseFault, frozen=True, kw_only=True, tag="slow_disk"):
    targets: Targets = ("random",)
    write_delay_seconds: Seconds = 0.5


class Partition(BaseFault, frozen=True, kw_only=True, tag="partition"):
    """Nodes on different sides cannot communicate. Unlisted nodes form the last side."""

    sides: Annotated[tuple[Targets, ...], Meta(min_length=1)] = (("random",),)
    # Block only what a side sends to the sides after it.
    one_way: bool = False
    # Alternate between cut and healed, for this long each.
    flap_seconds: Annotated[float, Meta(ge=0.01, le=MAX_SECONDS)] | None = None


class LossyLinks(BaseFault, frozen=True, kw_only=True, tag="links"):
    """Applies to each message that a device of the targets sends, also inside its node."""

    targets: Targets = ("all",)
    loss: Probability = 0.0
    duplication: Probability = 0.0
    reordering: Probability = 0.0
    max_delay_seconds: Seconds = 0.05


class ClockSkew(BaseFault, frozen=True, kw_only=True, tag="clock_skew"):
    """The monotonic clock jumps forward, then runs `rate` times as fast."""

    targets: Targets = ("random",)
    rate: Annotated[float, Meta(ge=0.01, le=100)] = 1.0
    jump_seconds: Seconds = 0.0


class DeviceChurn(BaseFault, frozen=True, kw_only=True, tag="churn"):
    """Devices leave for one round or, if `permanent`, are replaced by new devices."""

    fraction_per_hour: Probability = 0.05
    # The share of the returning devices whose disk is blank.
    wipe_share: Probability = 0.0
    permanent: bool = False
    max_replacements: Count = MAX_DEVICE_COUNT


Fault = (
    Crash
    | PowerLoss
    | Blackout
    | RollingRestart
    | DeviceCrash
    | Pause
    | FullDisk
    | SlowDisk
    | Partition
    | LossyLinks
    | ClockSkew
    | DeviceChurn
)


class FaultSchedule(Struct, frozen=True, forbid_unknown_fields=True):
    faults: tuple[Fault, ...] = ()
    format_version: Literal[1] = 1

    def check_targets(self, node_count: int, device_count: int) -> None:
        """Raise InputError if a fault names a node or a device that does not exist."""
        for position, fault in enumerate(self.faults):
            is_device = isinstance(fault, DeviceCrash)
            unit, limit = ("device", device_count) if is_device else ("node", node_count)
            for target in (target for group in get_target_groups(fault) for target in group):
                if isinstance(target, int) and target >= limit:
                    raise InputError(
                        f"faults[{position}] targets {unit} {target}, but the run has {limit} "
                        f"{unit}s; use a number from 0 to {limit - 1}"
                    )


def get_target_groups(fault: Fault) -> tuple[Targets, ...]:
    if isinstance(fault, Partition):
        return fault.sides
    return (("all",) if isinstance(fault, DeviceChurn) else fault.targets,)


def load_schedule(path: Path) -> FaultSchedule:
    """Read a schedule: JSON if the name of `path` ends in .json, else TOML."""
    decode = msgspec.json.decode if path.suffix.lower() == ".json" else msgspec.toml.decode
    try:
        return decode(path.read_text("utf-8-sig"), type=FaultSchedule)
    except (OSError, UnicodeDecodeError, msgspec.DecodeError) as error:
        raise InputError(
            f"cannot read the fault schedule {path}: {error}. It must be TOML, or JSON in a "
            "*.json file, with the fields listed in docs/reference/faults.md"
        ) from error
