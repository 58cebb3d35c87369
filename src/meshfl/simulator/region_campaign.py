"""A campaign's run with several regions: random faults, then cuts along all borders.

While the borders are cut and one region is down, each other region must train. Afterwards, all
promises must have held in every region, and no cluster identifier may occur in two.
"""

from collections import defaultdict
from dataclasses import replace
from itertools import permutations
from random import Random

from meshfl.checker.verify import verify_entries
from meshfl.faults.actions import SetCuts, StartNode, StopNode
from meshfl.faults.random_schedule import draw_schedule
from meshfl.faults.schedule import FaultSchedule
from meshfl.node.config import parse_node_number
from meshfl.protocol.history import Provision, Save
from meshfl.simulator.durability import DurabilityCheck
from meshfl.simulator.light_fleet import LightFleet, plan_light_fleet
from meshfl.simulator.liveness import LivenessCheck
from meshfl.simulator.plan import SimulationOptions
from meshfl.simulator.simulation import Simulation

# One campaign seed in this many has the run.
SEED_STRIDE = 12
FAULT_START_ROUNDS = 8
FAULT_PHASE_ROUNDS = 24
LIVENESS_ROUND_COUNT = 120


def has_regions(seed: int) -> bool:
    return seed % SEED_STRIDE == SEED_STRIDE - 1


def build_region_simulation(fleet: LightFleet, options: SimulationOptions) -> Simulation:
    """Keep the mesh and the link profile of a case, and draw the regions and their faults."""
    random = Random(f"{options.seed}/regions")
    region_count, region_size = random.randint(2, 4), random.randint(20, 40)
    fleet = replace(
        fleet,
        device_count=region_count * region_size,
        node_count=region_count * random.randint(3, 6),
        group_count=min(fleet.group_count, 2),
        region_size=region_size,
    )
    # Some faults wait for a repartition.
    fleet = replace(fleet, drift_epoch=random.choice([None, random.randint(2, FAULT_START_ROUNDS)]))
    plan = plan_light_fleet(fleet, replace(options, faults=FaultSchedule()))
    placed_regions = [region.placed_region for region in plan.list_regions()]
    faults = draw_schedule(
        options.seed,
        fleet.device_count,
        fleet.node_count,
        round_seconds=fleet.round_interval_seconds,
        round_count=FAULT_START_ROUNDS,
        region_shapes=[(len(p.mesh.device_ids), len(p.nodes)) for p in placed_regions if p],
    )
    return Simulation(replace(plan, options=replace(options, faults=faults)))


def run_regions(simulation: Simulation) -> list[tuple[str, str]]:
    """Return the rule and the description of each failed check."""
    plan, injector, durability = simulation.plan, simulation.injector, DurabilityCheck(simulation)
    round_seconds, regions = plan.settings.round_interval_seconds, range(len(simulation.operators))
    checks, failures = [LivenessCheck(simulation, region) for region in regions], []

    def check_liveness(phase: str, omitted_region: int | None = None) -> None:
        for region in (region for region in regions if region != omitted_region):
            if not checks[region].run_until_live(LIVENESS_ROUND_COUNT * round_seconds):
                states = {(s.state, s.reason) for s in simulation.get_statuses(region).values()}
                failures.append(("region_stuck", f"region {region} {phase}: {list(states)[:6]}"))

    with simulation:
        simulation.run_until(lambda: injector.is_finished, FAULT_PHASE_ROUNDS * round_seconds)
        injector.end_faults(simulation.time)
        check_liveness("after the faults")
        pairs = permutations(enumerate(plan.node_regions), 2)
        cuts = frozenset((a, b) for (a, first), (b, second) in pairs if first != second)
        simulation.apply_action(SetCuts(cuts))
        dark_region = plan.options.seed % len(regions)
        for node in simulation.operators[dark_region].nodes:
            simulation.apply_action(StopNode(node, "power_loss"))
        check_liveness("with its borders cut", dark_region)
        simulation.apply_action(SetCuts(frozenset()))
        for node in simulation.operators[dark_region].nodes:
            simulation.apply_action(StartNode(node))
        end_time = simulation.time
        check_liveness("after the cuts")
    provision_times = (e.time for e in simulation.entries if isinstance(e.event, Provision))
    faults_end_time = None if failures else max(end_time, *provision_times)
    verdict = verify_entries(
        simulation.entries, faults_end_time=faults_end_time, assume_complete=True
    )
    failures += [(violation.rule, violation.message) for violation in verdict.violations]
    if verdict.status == "incomplete":
        failures.append(("incomplete_history", verdict.format_text()))
    failures += [("lost_version", loss) for loss in durability.find_losses()][:1]
    if any(outcome.device_error_count for outcome in simulation.outcomes.values()):
        failures.append(("device_error", "a device of a region raised an error; see the log"))
    owners = defaultdict(set)
    for entry in simulation.entries:
        if isinstance(entry.event, Save):
            owners[entry.event.cluster_id].add(plan.node_regions[parse_node_number(entry.node)])
    shared_ids = [cluster_id for cluster_id, numbers in owners.items() if len(numbers) > 1]
    return failures + [("shared_cluster_id", f"{key} is in two regions") for key in shared_ids[:1]]
