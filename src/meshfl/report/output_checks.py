"""Refuses, before a run starts, outputs that could not be produced after it."""

from pathlib import Path

from meshfl.errors import InputError
from meshfl.protocol.settings import FleetSettings
from meshfl.readings.fleet import Fleet
from meshfl.report.held_out import count_training_steps


def check_outputs(
    settings: FleetSettings, report: Path | None, predictions: Path | None, html: Path | None = None
) -> None:
    """Refuse, before a run starts, outputs that could not be written after it."""
    if predictions is not None and settings.train_fraction == 1:
        raise InputError(
            "--predictions needs a held-out range, but the fleet trains on all of its readings: "
            "use a --train-fraction below 1"
        )
    for option, path in (("--report", report), ("--predictions", predictions), ("--html", html)):
        if path is None:
            continue
        if path.is_dir():
            raise InputError(f"{option} {path} is a directory: give a file name")
        path.parent.mkdir(parents=True, exist_ok=True)


def check_held_out_range(
    fleet: Fleet, settings: FleetSettings, *, is_evaluated: bool, replay_steps: int
) -> None:
    """Refuse, before a run starts, a --train-fraction that leaves too little for other options."""
    if settings.train_fraction == 1 and replay_steps:
        raise InputError("--replay needs readings to reveal: use a --train-fraction below 1")
    if settings.train_fraction < 1 and is_evaluated:
        count_training_steps(fleet, settings)
