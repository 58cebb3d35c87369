"""The accuracy in the fleet's health: its sample, its merge and its record over time."""

import struct
from datetime import UTC, datetime, timedelta
from types import SimpleNamespace

import numpy as np
import pytest

from meshfl.host.accuracy import PANEL_EPOCHS, PANEL_SIZE, AccuracyPanel
from meshfl.host.health import HealthReport
from meshfl.node.accuracy_history import MAX_HISTORY_LENGTH, AccuracyHistory, describe_accuracy
from meshfl.protocol.accuracy import (
    AccuracyRow,
    Score,
    decode_rows,
    drop_small_rows,
    encode_rows,
    merge_accuracy,
)
from meshfl.protocol.health import Health
from meshfl.simulator.light_fleet import LightFleet
from tests.mesh.support import run_to_round
from tests.support.simulated_fleet import start_simulation


def encode_row(cluster_index, device_count, error):
    return encode_rows([AccuracyRow(cluster_index, device_count, Score(error, 1, -error, 0.75))])


def test_every_host_gets_each_clusters_mean():
    with start_simulation(LightFleet(45, 3, 3, round_interval_seconds=900)) as simulation:
        run_to_round(simulation, 3)
        hosts, statuses = simulation.get_hosts().values(), simulation.get_statuses()
        errors = {index: (index + 1) / 64 for index in statuses}
        for host in hosts:
            scores = {index: Score(errors[index], 1, 0, 0.75) for index in host.specs}
            host.health.accuracy_panel.scores.update(scores)
        run_to_round(simulation, 5)
        for host in hosts:
            rows = describe_accuracy(host.health.newest_report)
            assert {row.cluster_id for row in rows} == {s.cluster_id for s in statuses.values()}
            for row in rows:
                values = [errors[i] for i, s in statuses.items() if s.cluster_id == row.cluster_id]
                assert row.device_count == len(values)
                assert row.served_error == pytest.approx(np.mean(values), rel=0.005)


def test_the_panel_of_a_large_cluster_is_small_and_changes_slowly():
    def draw_panel(epoch_count, member_count):
        clusters = [SimpleNamespace(member_count=member_count)]
        record = SimpleNamespace(ancestor_count=epoch_count, clusters=clusters)
        head, panel = SimpleNamespace(cluster_indexes={"c1": 0}, record=record), AccuracyPanel()
        status = SimpleNamespace(serving=SimpleNamespace(cluster_id="c1"), has_own_cluster=True)
        for index in range(member_count):
            panel.report_device(index, status, head)
        return set(panel.requests)

    panel = draw_panel(10, 20_000)
    assert len(panel) == pytest.approx(PANEL_SIZE, abs=15)
    assert len(panel ^ draw_panel(14, 20_100)) <= 3
    assert len(panel & draw_panel(10 + PANEL_EPOCHS, 20_000)) <= 1


def test_small_and_invalid_rows_are_not_published():
    invalid_rows = [encode_row(0, 9, float("nan")), encode_row(0, 9, 100), encode_row(64, 9, 1)]
    invalid_rows += [b"\x00" * 7, struct.pack("<BBeeee", 0, 0, 1, 1, 1, 1)]
    parts = [encode_row(0, 1, 0.5), encode_row(1, 2, 1), encode_row(0, 3, 0.25), *invalid_rows]
    [row] = decode_rows(drop_small_rows(merge_accuracy(parts)))
    assert row == (0, 4, (0.3125, 1, -0.3125, 0.75))


def test_the_history_spans_a_week_evenly():
    history, start = AccuracyHistory(), datetime(2025, 1, 1, tzinfo=UTC)
    rows = {}
    for number in range(10 * 96):
        health = Health((), (), (), accuracy=encode_row(0, 3, number // 2 / 256))
        now = start + timedelta(minutes=15 * number)
        rows |= history.add_report(HealthReport(health, number, 0, ("c1",)), now)
    reports, restored = history.list_reports(), AccuracyHistory()
    stored_rows = [(key, value) for key, value in rows.items() if value]
    restored.load_reports(SimpleNamespace(scan_prefix=lambda _: stored_rows))
    assert restored.list_reports() == reports
    times = [report.timestamp for report in reports]
    assert len(reports) <= MAX_HISTORY_LENGTH
    assert timedelta(days=6.7) < times[-1] - times[0] < timedelta(days=7)
    assert np.diff(times).max() <= timedelta(hours=4)
    assert reports[-1].clusters[0].served_error == pytest.approx(479 / 256, abs=1e-3)
