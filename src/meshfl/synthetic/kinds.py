"""Kinds of synthetic load. Amplitudes are relative to a device's scale in kW."""

from dataclasses import dataclass, replace
from typing import NamedTuple

# Weights from Monday to Sunday.
Week = tuple[float, float, float, float, float, float, float]
EVERY_DAY: Week = (1, 1, 1, 1, 1, 1, 1)
WORKDAYS: Week = (1, 1, 1, 1, 0.95, 0.12, 0.08)
SIX_DAYS: Week = (0.95, 0.95, 1, 1, 1.05, 1.15, 0.15)
WEEKENDS: Week = (0.15, 0.15, 0.15, 0.15, 0.25, 1, 1)
COMMUTE_DAYS: Week = (1, 1, 1, 1, 1, 0.5, 0.4)
NIGHTLIFE_DAYS: Week = (0.4, 0.5, 0.6, 0.8, 1.2, 1.3, 0.8)


class Pulse(NamedTuple):
    """A daily period of raised load."""

    center_hour: float
    duration_hours: float
    ramp_hours: float
    amplitude: float
    week: Week = EVERY_DAY


@dataclass(frozen=True)
class LoadKind:
    """The median device of a group. Every device draws its own parameters around these."""

    name: str
    scale_kw: float
    base: float
    pulses: tuple[Pulse, ...]
    # Generation under a clear noon sky.
    solar: float = 0.0
    # Load per 10 K below 16 °C and above 18 °C.
    heating: float = 0.0
    cooling: float = 0.0
    # Standard deviation of the correlated noise, and the decay time of its impulse response.
    noise: float = 0.06
    noise_decay_hours: float = 1.0
    # Period at which that noise oscillates, as under a thermostat.
    cycle_hours: float = float("inf")
    # From 0 for Gaussian noise to 1 for a load that switches between two levels.
    switching: float = 0.0
    white_noise: float = 0.03

    def shift_pulses(self, name: str, hours: float) -> "LoadKind":
        pulses = (pulse._replace(center_hour=pulse.center_hour + hours) for pulse in self.pulses)
        return replace(self, name=name, pulses=tuple(pulses))

    def replace_week(self, name: str, week: Week) -> "LoadKind":
        pulses = (pulse._replace(week=week) for pulse in self.pulses)
        return replace(self, name=name, pulses=tuple(pulses))


_HOME_PULSES = (
    Pulse(7.2, 2, 0.7, 0.45, COMMUTE_DAYS),
    Pulse(19.5, 4.5, 1.1, 0.95),
    Pulse(12.5, 6, 1.5, 0.35, WEEKENDS),
)
RESIDENTIAL = LoadKind("residential", 40, 0.5, _HOME_PULSES, heating=0.08, cooling=0.2)
SOLAR_SUBURB = replace(RESIDENTIAL, name="solar-suburb", scale_kw=30, solar=1.7)
RURAL_FEEDER = LoadKind(
    "rural-feeder",
    15,
    0.6,
    (Pulse(5.5, 2.5, 0.5, 0.9), Pulse(17, 2.5, 0.6, 0.8)),
    heating=0.12,
    noise=0.11,
    noise_decay_hours=0.5,
    white_noise=0.08,
)
INDUSTRIAL_PARK = LoadKind(
    "industrial-park",
    400,
    0.35,
    (Pulse(14, 16, 0.2, 0.9, WORKDAYS), Pulse(10, 8, 0.2, 0.25, WORKDAYS)),
    noise=0.08,
    noise_decay_hours=1.5,
    switching=0.8,
    white_noise=0.02,
)
OFFICE = LoadKind(
    "office",
    120,
    0.4,
    (Pulse(12.8, 9.5, 1.0, 1.3, WORKDAYS),),
    cooling=0.3,
    noise=0.04,
    noise_decay_hours=2,
    white_noise=0.015,
)
RETAIL = LoadKind(
    "retail", 90, 0.35, (Pulse(15, 12, 0.4, 1.2, SIX_DAYS),), cooling=0.35, noise=0.04
)
STORAGE_HEATING = LoadKind(
    "storage-heating", 35, 0.3, (Pulse(2, 6, 0.3, 1.5), Pulse(19, 4, 1.2, 0.35)), heating=0.35
)
COLD_STORAGE = LoadKind(
    "cold-storage",
    150,
    0.85,
    (Pulse(13, 10, 2, 0.15, SIX_DAYS),),
    cooling=0.25,
    noise=0.16,
    noise_decay_hours=3,
    cycle_hours=2,
    switching=0.5,
)
IRRIGATION = LoadKind(
    "irrigation",
    50,
    0.45,
    (Pulse(7, 7, 0.6, 1.0),),
    cooling=0.3,
    noise=0.35,
    noise_decay_hours=3,
    switching=1,
    white_noise=0.02,
)
CHARGING_DEPOT = LoadKind(
    "charging-depot",
    200,
    0.15,
    (Pulse(21.5, 5, 0.7, 2.2, COMMUTE_DAYS), Pulse(12, 1.5, 0.4, 0.7, WORKDAYS)),
    noise=0.18,
    noise_decay_hours=0.7,
)
STREET_LIGHTING = LoadKind(
    "street-lighting", 8, 0.1, (Pulse(0.5, 11, 0.12, 1.8),), noise=0.015, white_noise=0.01
)
NIGHTLIFE = LoadKind(
    "nightlife",
    60,
    0.4,
    (Pulse(21, 6, 1, 1.5, NIGHTLIFE_DAYS), Pulse(12.5, 2.5, 0.6, 0.5)),
    cooling=0.2,
)

NAMED_KINDS = (
    *(RESIDENTIAL, SOLAR_SUBURB, RURAL_FEEDER, INDUSTRIAL_PARK, OFFICE, STORAGE_HEATING),
    *(COLD_STORAGE, CHARGING_DEPOT, IRRIGATION, RETAIL, STREET_LIGHTING, NIGHTLIFE),
)
