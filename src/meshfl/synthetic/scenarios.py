"""The scenarios of `meshfl generate`."""

from dataclasses import dataclass, replace
from typing import Literal, NamedTuple

from meshfl.errors import InputError
from meshfl.synthetic import kinds
from meshfl.synthetic.kinds import NAMED_KINDS, OFFICE, RESIDENTIAL, LoadKind

Territory = Literal["square", "city", "line", "towns"]
# Drift happens, and late sensors begin to start, after this fraction of the time range.
CHANGE_FRACTION = 0.25


class Drift(NamedTuple):
    """`fraction` of the devices of group `source` change to the kind of group `target`."""

    source: int
    target: int
    fraction: float


@dataclass(frozen=True)
class Scenario:
    description: str
    kinds: tuple[LoadKind, ...] = NAMED_KINDS[:8]
    # Relative initial group sizes; None means 1, 1/2, 1/3 and so on.
    shares: tuple[float, ...] | None = None
    days: int = 28
    territory: Territory = "square"
    # Devices per contiguous region; None means three regions per group.
    region_size: int | None = None
    # Fraction of devices that are located at random, regardless of region.
    mixed_fraction: float = 0.2
    # Standard deviation of the logarithm of a device's scale.
    scale_spread: float = 0.5
    # From 0 for one weather everywhere to 1 for independent weather in each zone.
    weather_locality: float = 0.4
    # Fraction of single readings that are lost, beside outages of several hours.
    gap_fraction: float = 0.002
    # Fractions of devices with a sensor defect, a short history and a late start.
    defect_fraction: float = 0.0
    short_fraction: float = 0.0
    late_fraction: float = 0.0
    drifts: tuple[Drift, ...] = ()


_SHIFTED_KINDS = tuple(
    replace(kind.shift_pulses(f"{kind.name}-shifted", -5), cycle_hours=kind.cycle_hours / 2)
    for kind in NAMED_KINDS
)
_WEEKLY_KINDS = (
    OFFICE.replace_week("five-days", kinds.WORKDAYS),
    OFFICE.replace_week("seven-days", kinds.EVERY_DAY),
    OFFICE.replace_week("six-days", kinds.SIX_DAYS),
    OFFICE.replace_week("weekends", kinds.WEEKENDS),
)
_NOISY_KIND = replace(RESIDENTIAL, noise=0.2, noise_decay_hours=3)
_DYNAMIC_KINDS = (
    replace(_NOISY_KIND, name="persistent"),
    replace(_NOISY_KIND, name="uncorrelated", noise_decay_hours=0.1),
    replace(_NOISY_KIND, name="fast-cycle", cycle_hours=1),
    replace(_NOISY_KIND, name="slow-cycle", cycle_hours=3),
)
_OVERLAPPING_KINDS = (
    RESIDENTIAL,
    replace(RESIDENTIAL, name="some-solar", solar=0.2),
    RESIDENTIAL.shift_pulses("late-residential", 0.75),
    OFFICE,
    OFFICE.shift_pulses("early-office", -0.75),
)
_DRIFT_BASE = Scenario("", NAMED_KINDS[:5], days=56)

SCENARIOS: dict[str, Scenario] = {
    "regional": Scenario("8 uneven groups in regions, with 20% of devices mixed in"),
    "uniform": Scenario("1 group", (RESIDENTIAL,)),
    "scattered": Scenario("8 groups in patches of about 30 devices", region_size=30),
    "mixed": Scenario("8 groups without any spatial structure", mixed_fraction=1),
    "many-groups": Scenario(
        "24 groups",
        NAMED_KINDS + _SHIFTED_KINDS,
        shares=tuple(rank**-0.5 for rank in range(1, 25)),
    ),
    "skewed": Scenario(
        "6 groups, from 85% of the fleet down to 0.5%",
        NAMED_KINDS[:6],
        shares=(85, 8, 4, 1.5, 1, 0.5),
    ),
    "weekly": Scenario("4 groups that differ only in their weekly pattern", _WEEKLY_KINDS),
    "dynamics": Scenario("4 groups that differ only in their autocorrelation", _DYNAMIC_KINDS),
    "overlapping": Scenario("5 groups in 2 families, not fully separable", _OVERLAPPING_KINDS),
    "nuisance": Scenario(
        "4 groups with widely varying scale, local weather, gaps and sensor defects",
        NAMED_KINDS[:4],
        scale_spread=1.5,
        weather_locality=0.9,
        gap_fraction=0.02,
        defect_fraction=0.15,
    ),
    "short-history": Scenario("8 groups with 4 days of readings", days=4),
    "mixed-history": Scenario(
        "8 groups; 30% of devices have only 2 to 10 days in the first 80% of the range",
        short_fraction=0.3,
    ),
    "city": Scenario("12 groups around a dense center", NAMED_KINDS, territory="city"),
    "rural-line": Scenario(
        "8 groups on a strip that is about 900 hops long at 400,000 devices", territory="line"
    ),
    "bridges": Scenario("8 groups in 4 towns joined by a few bridge devices", territory="towns"),
    "drift-move": replace(
        _DRIFT_BASE,
        description="5 groups; 20% of the residential devices gain solar panels",
        drifts=(Drift(0, 1, 0.2),),
    ),
    "drift-new-kind": replace(
        _DRIFT_BASE,
        description="4 groups; 20% of the two largest become a fifth, charging depots",
        kinds=(*NAMED_KINDS[:4], kinds.CHARGING_DEPOT),
        shares=(12, 6, 4, 3, 0),
        drifts=(Drift(0, 4, 0.2), Drift(1, 4, 0.2)),
    ),
    "drift-merge": replace(
        _DRIFT_BASE,
        description="5 groups; all rural feeders become residential",
        drifts=(Drift(2, 0, 1),),
    ),
    "late-start": replace(
        _DRIFT_BASE,
        description="5 groups; 15% of the sensors start in the second quarter of the range",
        late_fraction=0.15,
    ),
}


def get_scenario(name: str) -> Scenario:
    if name not in SCENARIOS:
        raise InputError(f"unknown scenario {name!r}; choose one of {', '.join(SCENARIOS)}")
    return SCENARIOS[name]
