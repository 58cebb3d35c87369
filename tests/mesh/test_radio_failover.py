"""The bound of benchmarks/radio/root_failover.py: the detection plus two usual rounds."""

import pytest

from benchmarks.radio.root_failover import RoundLog, measure_failover
from meshfl.simulator.light_fleet import LightFleet
from tests.support.simulated_fleet import start_simulation

DEVICE_COUNT = 200


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="docs/reference/known-issues.md")
def test_a_failover_on_flapping_links_takes_at_most_two_usual_rounds():
    """The first miss ends the test. There are so many seeds that no change of timing avoids one."""
    fleet = LightFleet(DEVICE_COUNT, 5, round_interval_seconds=900)
    for seed in range(60):
        with start_simulation(fleet, "wisun-150-flapping", seed) as simulation:
            log = RoundLog(simulation, DEVICE_COUNT)
            if log.run_round() and log.run_round():
                has_passed, description = measure_failover(simulation, log, seed)
                assert has_passed, description
