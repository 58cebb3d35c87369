"""A join retry that reaches the root between a collect wave and its proposal."""

from itertools import count

import pytest
from pyroaring import BitMap

from meshfl.device.device import Device
from meshfl.device.tasks.collect import CollectTask
from meshfl.device.validation import ValidationDriver
from meshfl.membership.join_retry import RetriedJoins
from meshfl.membership.wire.messages import JoinRetry
from meshfl.protocol.history import Candidate, Decide, Save, WaveEnd
from meshfl.protocol.index_runs import encode_runs
from meshfl.simulator.light_fleet import LightFleet
from tests.mesh.support import run_to_round
from tests.rounds.test_collect_retry import FLEET, count_collect_waves
from tests.support.simulated_fleet import check_promises, collect_entries, start_simulation


@pytest.mark.parametrize("mode", ["shared-tree", "cluster-parents"])
def test_a_device_whose_retry_arrives_during_validation_serves_that_round(mode, monkeypatch):
    add_answer, add_retry = CollectTask.add_answer, Device._add_join_retry
    validate_candidates = ValidationDriver.validate_candidates
    delayed, delivered = [], []

    def add_other_answer(task, child, answer):
        if child != joiner:
            add_answer(task, child, answer)

    def deliver_and_validate(*arguments):
        while delayed:
            root, retry = delayed.pop()
            add_retry(root, retry)
            delivered.append(retry)
        validate_candidates(*arguments)

    fleet = LightFleet(120, 4, 3, round_interval_seconds=900, aggregation_mode=mode)
    with start_simulation(fleet) as simulation:
        run_to_round(simulation, 3)
        joiner = simulation.enroll_device(0)
        monkeypatch.setattr(CollectTask, "add_answer", add_other_answer)
        monkeypatch.setattr(Device, "_add_join_retry", lambda *call: delayed.append(call))
        monkeypatch.setattr(ValidationDriver, "validate_candidates", deliver_and_validate)
        assert simulation.run_until(lambda: bool(delivered), 4 * 900)
        simulation.run_for(300)
        serving = simulation.get_statuses()[joiner].serving
    assert serving is not None and serving.version == delivered[0].head_epoch + 1
    check_promises(simulation)


@pytest.mark.parametrize(("profile", "expected_count"), [("lan", 2), ("wisun-150", 1)])
def test_late_retries_in_every_attempt_do_not_starve_an_epoch(profile, expected_count, monkeypatch):
    select_joiners, indexes = RetriedJoins.select_joiners, count(FLEET.device_count)

    def select_and_add_retry(retries, head, present):
        joiners = select_joiners(retries, head, present)
        late = {0: encode_runs(BitMap([next(indexes)]))}
        retries.add_retry(JoinRetry(head.number, head.hash, late))
        return joiners

    with start_simulation(FLEET, profile) as simulation:
        run_to_round(simulation, 3)
        simulation.run_for(100)
        monkeypatch.setattr(RetriedJoins, "select_joiners", select_and_add_retry)
        entries = collect_entries(simulation, 1200, Candidate | Decide | Save | WaveEnd)
    event_types = [type(entry.event) for entry in entries]
    assert count_collect_waves(entries) == expected_count
    assert [event_types.count(event_type) for event_type in (Decide, Candidate, Save)] == [1, 3, 3]
