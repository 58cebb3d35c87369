"""Time to model: from the first node's start until the fleet serves saved, accurate models.

A round is accurate if the models that devices served at its completion, scored by themselves,
are within 3% of the central reference for the fleet and within 10% for every true group. Its time
is the later of its completion and of the moment when all of those models were reported saved.
"""

from dataclasses import dataclass

from meshfl.protocol.settings import FleetSettings
from meshfl.readings.fleet import Fleet
from meshfl.report.evaluation import compute_reference, evaluate_models
from meshfl.report.regional_observer import Observer
from meshfl.report.served import ModelReader, collect_served_models
from meshfl.report.summary import resolve_settings

# Larger fleets are evaluated on a sample of this size, stratified by true group.
DEFAULT_SAMPLE_SIZE = 4000


@dataclass(frozen=True)
class RoundAccuracy:
    round: int
    served_seconds: float
    saved_seconds: float
    # Held-out error divided by the reference's.
    fleet_ratio: float
    group_ratios: dict[str, float]


@dataclass(frozen=True)
class TimeToModel:
    # None if no saved round was accurate.
    seconds: float | None
    reference_error: float
    evaluated_device_count: int
    # The rounds up to the first accurate one.
    rounds: list[RoundAccuracy]

    def format_text(self) -> str:
        """Return one line per evaluated round, and the time last."""
        lines = [
            f"Reference error: {self.reference_error:.4f}, {self.evaluated_device_count:,} devices"
        ]
        for accuracy in self.rounds:
            group, ratio = max(accuracy.group_ratios.items(), key=lambda item: item[1])
            lines.append(
                f"  round {accuracy.round}: served at {accuracy.served_seconds:.2f} s, saved at "
                f"{accuracy.saved_seconds:.2f} s; error {accuracy.fleet_ratio - 1:+.1%} for the "
                f"fleet, {ratio - 1:+.1%} for the worst group ({group or 'unlabeled'})"
            )
        result = "not reached" if self.seconds is None else f"{self.seconds:.2f} s"
        return "\n".join([*lines, f"Time to model: {result}"])


def measure_time_to_model(
    observer: Observer,
    fleet: Fleet,
    settings: FleetSettings,
    read_model: ModelReader,
    *,
    max_devices: int | None = DEFAULT_SAMPLE_SIZE,
) -> TimeToModel:
    """Evaluate a finished run of either driver. It needs a train_fraction below 1."""
    settings = resolve_settings(observer, fleet, settings)
    reference = compute_reference(fleet, settings, max_devices=max_devices)
    seconds, rounds = None, []
    for completed in observer.rounds:
        saved_seconds = observer.get_saved_seconds(completed)
        if saved_seconds is None or completed.served_positions is None:
            continue
        served = collect_served_models(observer, completed.served_positions, read_model)
        if not served:
            continue
        evaluation = evaluate_models(
            fleet, settings, served, baselines=False, serving=False, max_devices=max_devices
        )
        ratios = reference.compute_ratios(evaluation)
        rounds.append(
            RoundAccuracy(completed.round, completed.elapsed_seconds, saved_seconds, *ratios)
        )
        if reference.is_met_by(evaluation):
            seconds = max(completed.elapsed_seconds, saved_seconds)
            break
    return TimeToModel(seconds, reference.error, len(reference.device_errors), rounds)
