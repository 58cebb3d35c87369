"""One case of the fault campaign: a seeded fleet, a fault phase, a liveness phase and checks."""

import math
import traceback
from collections import Counter, defaultdict
from dataclasses import dataclass, field, replace
from functools import partial
from random import Random
from typing import Any

from meshfl.checker.verify import verify_entries
from meshfl.faults.random_schedule import draw_crash_loop, draw_duel, draw_schedule
from meshfl.faults.schedule import Fault, FaultSchedule, PowerLoss
from meshfl.protocol.history import Entry, Propose, Provision
from meshfl.protocol.settings import AggregationMode
from meshfl.simulator.backups import start_backup_phase
from meshfl.simulator.contributions import ContributorWorkload, find_wrong_weights
from meshfl.simulator.directives import CampaignOperator, has_directives
from meshfl.simulator.durability import DurabilityCheck
from meshfl.simulator.enrollments import add_enrollments
from meshfl.simulator.light_fleet import LightFleet, compute_signature_pool, plan_light_fleet
from meshfl.simulator.liveness import LivenessCheck, ReconnectionCheck
from meshfl.simulator.minorities import MinorityCheck
from meshfl.simulator.plan import SimulationOptions, SimulationPlan
from meshfl.simulator.profiles import LINK_PROFILES, LinkProfile
from meshfl.simulator.region_campaign import build_region_simulation, has_regions, run_regions
from meshfl.simulator.replacements import has_replacement, run_replacement
from meshfl.simulator.simulation import Simulation
from meshfl.simulator.storms import find_generation_losses, has_resumed, run_storms
from meshfl.synthetic.scenarios import Territory

# Ranges of the device count, and the share of cases in each.
SIZE_SHARES = {(20, 40): 0.80, (41, 120): 0.17, (121, 500): 0.025, (501, 2000): 0.005}
# Every fifth fleet is raised to a size in this range, at which trees have several levels per node.
LARGE_FLEET_STRIDE = 5
LARGE_FLEET_SIZES = (200, 300)
TERRITORIES: tuple[Territory, ...] = ("square", "square", "line", "towns", "city")
# On radio. In short intervals, more faults hit a running wave; the long one is the default.
RADIO_ROUND_SECONDS = (300.0, 900.0)
RADIO_PROFILES = ("wisun-150", "wisun-150", "wisun-50")
# A field link is down after this much silence.
RADIO_DETECTION_SECONDS = 30.0
FAULT_START_ROUNDS = 8
CRASH_LOOP_SHARE = 0.2
# Limits of the two phases, in round intervals.
FAULT_PHASE_ROUNDS = 24
LIVENESS_PHASE_ROUNDS = 120


@dataclass(frozen=True)
class Case:
    fleet: LightFleet
    options: SimulationOptions

    def build_plan(self) -> SimulationPlan:
        pool, plan = compute_signature_pool(), plan_light_fleet(self.fleet, self.options)
        load_node_data = partial(ContributorWorkload, self.fleet, pool, self.options.seed)
        return replace(plan, load_node_data=load_node_data)

    def build_simulation(self) -> Simulation:
        simulation = Simulation(self.build_plan())
        add_enrollments(simulation)
        return simulation

    def has_reachable_evidence(self) -> bool:
        """Return whether the only fault is one simultaneous power loss that spares some node."""
        faults = self.options.faults.faults
        return len(faults) < self.fleet.node_count and all(
            isinstance(fault, PowerLoss) and isinstance(fault.targets[0], int) for fault in faults
        )


@dataclass
class CaseResult:
    seed: int
    # (rule, description) of each failed check.
    failures: list[tuple[str, str]] = field(default_factory=list)
    # The rules that failed where no promise applies, beyond the fault model.
    unpromised_rules: list[str] = field(default_factory=list)
    started_faults: list[tuple[float, Fault]] = field(default_factory=list)
    faults_end_time: float = 0.0
    # From the end of the faults until the fleet is live.
    recovery_seconds: float = 0.0
    saved_version_count: int = 0
    # The most proposers, and the most different records, that competed for one epoch.
    rival_count: int = 0
    rival_record_count: int = 0


def draw_case(
    seed: int,
    *,
    beyond_model: bool = False,
    min_device_count: int = 0,
    on_radio: bool = False,
    aggregation_mode: AggregationMode = "shared-tree",
    partial_drift_share: float = 0.0,
    late_signature_share: float = 0.0,
) -> Case:
    random = Random(f"{seed}/case")
    [size_range] = random.choices(list(SIZE_SHARES), list(SIZE_SHARES.values()))
    device_count, node_count = random.randint(*size_range), random.randint(3, 12)
    if seed % LARGE_FLEET_STRIDE == 0:
        device_count = max(device_count, Random(f"{seed}/size").randint(*LARGE_FLEET_SIZES))
    device_count = max(device_count, min_device_count)
    round_seconds = random.choice(RADIO_ROUND_SECONDS if on_radio else (1.0, 2.0, 4.0))
    faults = draw_schedule(
        seed,
        device_count,
        node_count,
        round_seconds=round_seconds,
        round_count=FAULT_START_ROUNDS,
        beyond_model=beyond_model,
    )
    has_drift = any(fault.at_phase == "repartition" for fault in faults.faults)
    fleet = LightFleet(
        device_count,
        node_count,
        group_count=random.randint(1, min(6, device_count // 10)),
        territory=random.choice(TERRITORIES),
        mean_degree=random.choice([4, 8, 20]),
        nodes_per_domain=random.choice([1, 1, 1, 2]),
        round_interval_seconds=round_seconds,
        has_local_steps=seed % 2 == 1,
        aggregation_mode=aggregation_mode,
        partial_drift_share=partial_drift_share,
        late_signature_share=late_signature_share,
    )
    has_duel = random.choice([False, False, True])
    if has_drift:
        fleet = replace(fleet, drift_epoch=random.randint(2, FAULT_START_ROUNDS))
    hop_seconds = random.choice([0.0005, 0.002, 0.02])
    profile = LinkProfile(
        hop_seconds=hop_seconds,
        jitter_seconds=hop_seconds * random.choice([0.2, 3]),
        fsync_seconds=random.choice([0.0005, 0.005, 0.05]),
        keepalive_timeout_seconds=random.choice([0.5, 3.0]),
    )
    detection_seconds = profile.keepalive_timeout_seconds
    if on_radio:
        profile = LINK_PROFILES[random.choice(RADIO_PROFILES)]
        detection_seconds = RADIO_DETECTION_SECONDS
    if has_duel and not beyond_model:
        duel = draw_duel(seed, round_seconds, profile.hop_seconds, detection_seconds)
        faults = FaultSchedule(faults.faults + duel)
    # A separate generator leaves the other faults of each seed unchanged.
    random = Random(f"{seed}/crash_loop")
    if random.random() < CRASH_LOOP_SHARE and not beyond_model:
        crashes = draw_crash_loop(random, node_count, round_seconds, FAULT_START_ROUNDS)
        faults = FaultSchedule(faults.faults + crashes)
    return Case(fleet, SimulationOptions(seed, profile, faults))


def run_seed(seed: int, *, beyond_model: bool = False, **case_options: Any) -> CaseResult:
    """Beyond the fault model, only safety is required, and only with a reachable intact disk."""
    case = draw_case(seed, beyond_model=beyond_model, **case_options)
    result = run_case(case.build_simulation())
    if has_replacement(case.options) and not beyond_model:
        result.failures += run_replacement(case.options)
        result.failures += run_replacement(case.options, is_copy=True)
    if has_regions(seed) and not beyond_model:
        result.failures += run_regions(build_region_simulation(case.fleet, case.options))
    if beyond_model:
        rules = {rule for rule, _ in result.failures} - {"exception", "device_error"}
        result.unpromised_rules = sorted(
            rules & {"stuck"} if case.has_reachable_evidence() else rules
        )
        result.failures = [
            pair for pair in result.failures if pair[0] not in result.unpromised_rules
        ]
    return result


def count_rivals(entries: list[Entry]) -> tuple[int, int]:
    proposers, records = defaultdict(set), defaultdict(set)
    for entry in entries:
        if isinstance(entry.event, Propose):
            proposers[entry.event.parent_hash].add(entry.devices[0])
            records[entry.event.parent_hash].add(entry.event.epoch_hash)
    return max(map(len, proposers.values()), default=0), max(map(len, records.values()), default=0)


def run_case(simulation: Simulation, *, allows_directives: bool = True) -> CaseResult:
    """Run both phases on a Case's new `simulation`. An exception in a host counts as a failure."""
    injector, round_seconds = simulation.injector, simulation.plan.settings.round_interval_seconds
    result = CaseResult(simulation.plan.options.seed, started_faults=injector.started_faults)
    durability, liveness = DurabilityCheck(simulation), LivenessCheck(simulation)
    reconnection, minorities = ReconnectionCheck(simulation), MinorityCheck(simulation)

    operator = CampaignOperator(simulation, allows_directives and has_directives(result.seed))

    def run_phases() -> bool:
        operator.run_fault_phase(FAULT_PHASE_ROUNDS * round_seconds)
        injector.end_faults(simulation.time)
        result.faults_end_time = simulation.time
        end_time = simulation.time + LIVENESS_PHASE_ROUNDS * round_seconds
        is_resumed = operator.resume_training(end_time)
        return is_resumed and liveness.run_until_live(end_time - simulation.time)

    def run_storm_phase() -> bool:
        timeout_seconds, has_storm = LIVENESS_PHASE_ROUNDS * round_seconds, False
        reconnection.faults_end_time = math.inf
        for first_epoch in run_storms(simulation):
            result.faults_end_time = reconnection.faults_end_time = simulation.time
            has_storm, is_resumed = True, partial(has_resumed, simulation, first_epoch)
            if not simulation.run_until(is_resumed, timeout_seconds):
                return False
            reconnection.faults_end_time = math.inf
        if not has_storm:
            return True
        reconnection.faults_end_time = result.faults_end_time
        return liveness.run_until_live(result.faults_end_time + timeout_seconds - simulation.time)

    try:
        with simulation:
            is_live = run_phases()
            if is_live and start_backup_phase(simulation):
                is_live = run_phases()
            is_live = is_live and run_storm_phase()
            result.recovery_seconds = simulation.time - result.faults_end_time
            is_settled = not is_live or durability.run_until_settled(
                LIVENESS_PHASE_ROUNDS * round_seconds
            )
            states = Counter((s.state, s.reason) for s in simulation.get_statuses().values())
    except Exception:
        result.failures.append(("exception", traceback.format_exc()))
        return result
    # A node applies a replacement later than it is issued. The checker would take the retired
    # device's Stop after `faults_end_time` for the final shutdown of a running device.
    provision_times = (e.time for e in simulation.entries if isinstance(e.event, Provision))
    verdict = verify_entries(
        simulation.entries,
        faults_end_time=max(result.faults_end_time, *provision_times) if is_live else None,
        assume_complete=True,
    )
    result.saved_version_count = verdict.saved_version_count
    result.failures += [(violation.rule, violation.message) for violation in verdict.violations]
    result.failures += [("lost_version", loss) for loss in durability.find_losses()][:1]
    if not is_settled:
        result.failures.append(("unready", "a node lacks a round, or keeps a decidable candidate"))
    if any(outcome.device_error_count for outcome in simulation.outcomes.values()):
        result.failures.append(("device_error", "a device raised an error; see the log"))
    result.failures += [("wrong_weight", text) for text in find_wrong_weights(simulation)][:1]
    result.failures += dict(find_generation_losses(simulation)).items()
    result.rival_count, result.rival_record_count = count_rivals(simulation.entries)
    result.failures += minorities.violations.items()
    if reconnection.violation:
        result.failures.append(("reconnected_lag", reconnection.violation))
    if not is_live:
        result.failures.append(("stuck", f"devices by state and reason: {states.most_common(6)}"))
    elif verdict.status == "incomplete":
        result.failures.append(("incomplete_history", verdict.format_text()))
    return result
