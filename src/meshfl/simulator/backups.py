"""A campaign's last fault phase: take backups, grow the roster, and restore the backups.

The restored disks are usually a quorum of the roster that they name, but never half of the new one.
"""

from random import Random

from meshfl.faults.random_schedule import draw_backup_restore
from meshfl.simulator.simulation import Simulation

# One campaign seed in this many has the phase, if its fleet is small enough to be doubled quickly.
SEED_STRIDE = 9
MAX_DEVICE_COUNT = 120
# The other nodes get at least this many more devices than the restored ones have. It exceeds the
# enrolled devices that `after_recovery` does not wait for.
MIN_SURPLUS_COUNT = 3


def start_backup_phase(simulation: Simulation) -> bool:
    """Add the phase's faults to a live fleet. Return False if its seed has no such phase."""
    seed, node_ranges = simulation.plan.options.seed, simulation.plan.placement.node_ranges
    if seed % SEED_STRIDE != SEED_STRIDE - 1 or simulation.device_count > MAX_DEVICE_COUNT:
        return False
    random, nodes = Random(f"{seed}/backups"), range(len(node_ranges))
    intact = random.sample(nodes, random.choice([1, 1, random.randint(1, len(nodes) - 1)]))
    restored = tuple(node for node in nodes if node not in intact)
    restored_count = sum(len(simulation.get_hosts()[node].specs) for node in restored)
    missing_count = max(0, 2 * restored_count - simulation.device_count)
    enrolled_count = missing_count + random.randint(MIN_SURPLUS_COUNT, 3 * MIN_SURPLUS_COUNT)
    sites = [random.choice(node_ranges[random.choice(intact)]) for _ in range(enrolled_count)]
    faults = draw_backup_restore(random, restored, simulation.plan.settings.round_interval_seconds)
    simulation.injector.add_faults(faults, [simulation.enroll_device(site) for site in sites])
    return True
