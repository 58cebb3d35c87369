"""Enrolls devices whenever a cut begins, so that newcomers could outvote those that are cut off."""

from random import Random

from meshfl.faults.actions import Action, SetCuts
from meshfl.faults.schedule import DeviceChurn, Outage
from meshfl.simulator.simulation import Simulation

# One campaign seed in this many has enrollments. The other seeds keep their meaning.
SEED_STRIDE = 7
# Each cut enrolls up to this share of the initial fleet, until the fleet has doubled.
MAX_SHARE_PER_CUT = 0.5


def add_enrollments(simulation: Simulation) -> None:
    options, site_count = simulation.plan.options, len(simulation.plan.placement.device_ids)
    random = Random(f"{options.seed}/enrollments")

    def enroll_devices(action: Action) -> None:
        if isinstance(action, SetCuts) and action.blocked_pairs:
            count = random.randint(1, int(MAX_SHARE_PER_CUT * site_count))
            for _ in range(min(count, 2 * site_count - simulation.device_count)):
                simulation.enroll_device(random.randrange(site_count))

    # A schedule budgets its lost disks and devices for each node's initial share of the roster.
    # A backup has twice the budget that it needs, so it may name an earlier roster.
    has_losses = any(
        (isinstance(fault, Outage) and fault.disk not in ("same", "backup"))
        or (isinstance(fault, DeviceChurn) and fault.permanent)
        for fault in options.faults.faults
    )
    if options.seed % SEED_STRIDE == SEED_STRIDE - 1 and not has_losses:
        simulation.action_listeners.append(enroll_devices)
