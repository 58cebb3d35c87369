"""The checker catches each seeded protocol bug, in a scenario that the real protocol passes."""

from dataclasses import replace
from functools import partial

import pytest

from meshfl.checker.verify import verify_entries
from meshfl.faults.schedule import Crash, FaultSchedule, Partition
from meshfl.simulator.light_fleet import (
    LightFleet,
    LightWorkload,
    compute_signature_pool,
    plan_light_fleet,
)
from meshfl.simulator.plan import SimulationOptions
from meshfl.simulator.simulation import Simulation
from verification import seeded_bugs, unsafe_variants
from verification.split_cluster import CUT, ROUND_INTERVAL_SECONDS, count_forks

FLEET = LightFleet(device_count=40, node_count=4)


class MoverWorkload(LightWorkload):
    """The odd devices' cluster stalls at round 2. Device 0 moves into it after epoch 6."""

    has_moved = is_move_reported = False

    def reveal_readings(self, newest_epoch):
        self.has_moved = newest_epoch.number >= 6

    def take_changed_devices(self):
        was_reported, self.is_move_reported = self.is_move_reported, self.has_moved
        return [0] if self.has_moved and not was_reported else []

    def compute_signatures(self, devices):
        pool = compute_signature_pool()
        return [pool[device % 2 if device else self.has_moved][device] for device in devices]

    def compute_updates(self, devices, model, round_number, member_count=1):
        if round_number > 2 and any(device % 2 for device in devices):
            raise ValueError("the odd devices fail to train")
        return super().compute_updates(devices, model, round_number, member_count)


def plan_faults(*faults):
    return plan_light_fleet(FLEET, SimulationOptions(faults=FaultSchedule(faults)))


def plan_even_split():
    return plan_faults(Partition(sides=((0, 1),), at_round=3))


def plan_old_disk():
    crash = Crash(targets=(1,), disk="old", snapshot_round=2, at_round=5, duration_seconds=1)
    return plan_faults(crash, Partition(sides=((1,),), at_round=5, duration_seconds=4))


def plan_move():
    load_node_data = partial(MoverWorkload, FLEET, compute_signature_pool(), 0)
    return replace(plan_faults(), load_node_data=load_node_data)


def verify_plan(plan):
    with Simulation(plan) as simulation:
        simulation.run_for(12)
    return verify_entries(simulation.entries, assume_complete=True)


@pytest.mark.parametrize(
    ("seed_bug", "build_plan", "expected_rules"),
    [
        (unsafe_variants.vote_before_fsync, plan_faults, {"vote_before_fsync"}),
        (unsafe_variants.shorten_quorum, plan_even_split, {"no_quorum"}),
        (unsafe_variants.require_two_holders, plan_faults, {"too_few_witnesses"}),
        (
            unsafe_variants.remove_boot_nonce,
            plan_old_disk,
            {"stale_confirmation", "version_decreased"},
        ),
        (unsafe_variants.remove_version_floor, plan_move, {"version_decreased"}),
        (unsafe_variants.train_before_commit, plan_faults, {"uncommitted_training"}),
    ],
)
def test_seeded_bug_is_caught(seed_bug, build_plan, expected_rules):
    verdict = verify_plan(build_plan())
    # MoverWorkload stalls a cluster on purpose.
    expected = ("violated", ["stalled_cluster"]) if build_plan is plan_move else ("passed", [])
    assert (verdict.status, [violation.rule for violation in verdict.violations]) == expected
    assert verdict.saved_version_count
    with seed_bug():
        verdict = verify_plan(build_plan())
    assert expected_rules <= {violation.rule for violation in verdict.violations}


def test_a_cut_forks_the_simple_design():
    fleet = LightFleet(100, 10, round_interval_seconds=ROUND_INTERVAL_SECONDS)
    plan = plan_light_fleet(fleet, SimulationOptions(faults=FaultSchedule((CUT,))))
    with unsafe_variants.remove_quorums(), Simulation(plan) as simulation:
        simulation.run_for(CUT.duration_seconds)
    _, forked_count, _ = count_forks(simulation.entries)
    assert forked_count


@pytest.mark.parametrize("name", seeded_bugs.BUGS)
def test_each_bug_of_the_script_applies_to_the_source_and_names_its_tests(name):
    bug = seeded_bugs.BUGS[name]
    compile(seeded_bugs.seed_bug(bug), bug.source_path, "exec")
    assert (seeded_bugs.REPOSITORY / "tests" / bug.test_path).is_file()
