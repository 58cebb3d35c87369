import io

import numpy as np
import pytest
from rich.console import Console

from meshfl.protocol import history
from meshfl.report.observer import RunObserver
from meshfl.report.progress import ProgressDisplay

DEVICE_COUNT = 200
ALL = range(DEVICE_COUNT)
NODES = {"node-0": range(80), "node-1": range(80, 140), "node-2": range(140, 200)}


class ScriptedRun:
    """A line of devices, each linked to the next three, whose indexes reverse the row order."""

    def __init__(self, started_nodes=NODES, epoch=0):
        links = [(row, row + gap) for gap in (1, 2, 3) for row in range(DEVICE_COUNT - gap)]
        device_ids = [f"d{index}" for index in reversed(ALL)]
        self.observer = RunObserver(device_ids, np.array(links), start_time=100.0)
        self.time = 100.0
        for node in started_nodes:
            self.boot_node(node, epoch)

    def add_event(self, devices, event, node="node-0"):
        self.time += 1
        self.observer.add_entry(history.Entry(self.time, node, list(devices), event))
        return self.time - 100

    def boot_node(self, node, epoch=0):
        devices = NODES[node]
        self.add_event([], history.Boot(1, "fleet", 0), node)
        self.add_event(devices, history.Provision(tuple(f"d{index}" for index in devices)), node)
        self.add_event(devices, history.Start(epoch), node)

    def decide_round(self, round_number, roster_size=DEVICE_COUNT, **fields):
        epoch, roster = round_number + 1, ((0, roster_size),)
        head = history.HeadSummary("c1", DEVICE_COUNT, epoch, round_number, "", "", "")
        self.add_event([7], history.Propose(epoch, f"e{epoch}", "", roster, "", (head,), **fields))
        return self.add_event([7], history.Decide(epoch, f"e{epoch}", roster))

    def serve_round(self, round_number, devices=ALL):
        return self.add_event(devices, history.Serve("c1", round_number + 1, round_number, "m"))

    def save_round(self, round_number):
        return self.add_event([7], history.Save("c1", round_number + 1, round_number, "m", ()))


@pytest.fixture
def run():
    return ScriptedRun()


def test_round_completes_at_99_percent_and_finishes_when_saved(run):
    bootstrap_seconds = run.decide_round(0)
    start_seconds = run.add_event(ALL, history.Train(1, "c1"))
    run.decide_round(1)
    run.serve_round(1, range(197))
    assert run.observer.completed_round == 0
    served_seconds = run.serve_round(1, [197])

    (completed,) = run.observer.rounds
    assert run.observer.bootstrap_seconds == bootstrap_seconds
    assert (completed.start_seconds, completed.elapsed_seconds) == (start_seconds, served_seconds)
    assert not run.observer.has_finished_round(1)
    assert run.save_round(1) == run.observer.get_saved_seconds(completed)
    assert run.observer.has_finished_round(1)
    assert not run.observer.has_finished_round(2)


def test_node_that_has_not_started_delays_the_round():
    run = ScriptedRun(["node-0", "node-1"])
    run.decide_round(1)
    run.serve_round(1, range(140))
    assert run.observer.completed_round == 0
    run.boot_node("node-2")
    run.serve_round(2, NODES["node-2"])
    assert run.observer.completed_round == 1


def test_crash_excludes_the_node_and_the_devices_behind_it(run):
    run.observer.stop_node("node-1")
    run.decide_round(1)
    run.serve_round(1, NODES["node-0"])
    assert run.observer.connected_count == 80
    assert not run.observer.has_majority
    assert run.observer.completed_round == 0


def test_minority_side_of_a_cut_counts_again_when_healed(run):
    run.observer.set_cut(lambda sources, targets: (sources < 80) != (targets < 80))
    run.serve_round(1, range(80, 200))
    assert [completed.connected_count for completed in run.observer.rounds] == [120]
    run.observer.set_cut(None)
    run.serve_round(2, range(80, 200))
    assert run.observer.completed_round == 1


def test_paused_node_keeps_the_round_that_it_serves(run):
    run.serve_round(1, NODES["node-2"])
    run.observer.set_node_paused("node-2", True)
    assert (run.observer.connected_count, run.observer.ahead_count) == (140, 0)
    run.observer.set_node_paused("node-2", False)
    assert (run.observer.connected_count, run.observer.ahead_count) == (200, 60)


def test_restarted_device_counts_once_confirmed_or_after_three_rounds(run):
    run.boot_node("node-2")
    run.add_event(range(140, 200), history.Commit(1, "e1", None))
    assert run.observer.connected_count == 140
    run.add_event(range(140, 150), history.Commit(2, "e2", "c1"))
    for round_number in range(1, 6):
        run.serve_round(round_number, range(150))
    assert [completed.connected_count for completed in run.observer.rounds] == [150] * 3
    assert run.observer.connected_count == 200


def test_resumed_run_omits_the_rounds_of_earlier_runs():
    run = ScriptedRun(epoch=8)
    run.decide_round(8)
    run.serve_round(8)
    run.save_round(8)
    assert [completed.round for completed in run.observer.rounds] == [8]
    assert run.observer.has_finished_round(3)


def test_enrolled_device_is_tracked(run):
    run.add_event([200], history.Provision(("enrolled",)))
    run.add_event([200], history.Start(-1))
    run.decide_round(1)
    run.serve_round(1, range(201))
    run.add_event([3, 200], history.Traffic((10, 20)))
    run.add_event([200], history.Traffic((5,)))
    assert run.observer.rounds[0].connected_count == 201
    assert run.observer.get_byte_counts()[[3, 200]].tolist() == [10, 25]


def train_round(run, round_number, devices=ALL, **fields):
    run.add_event(devices, history.Train(round_number, "c1"))
    run.decide_round(round_number, **{"round_interval_seconds": 10} | fields)
    run.serve_round(round_number, devices)


@pytest.mark.parametrize(
    ("idle_seconds", "frozen_ids", "expected"),
    [(10, (), []), (47, (), [41, 31, 21, 11]), (47, ("c1",), [])],
)
def test_rounds_that_never_complete_are_counted(run, idle_seconds, frozen_ids, expected):
    train_round(run, 1, frozen_ids=frozen_ids)
    run.time += idle_seconds
    run.add_event(ALL, history.Stop())
    assert run.observer.list_unfinished_rounds(900) == expected


@pytest.mark.parametrize(
    ("end_offset_seconds", "expected"),
    [(0, []), (-3, []), (28, [21, 11]), (-20, [41, 31, 21, 11]), (100, [41, 31, 21, 11])],
    ids=["after_round", "during_round", "during_stall", "before_round", "after_last_entry"],
)
def test_unfinished_rounds_count_until_the_end_of_up(run, end_offset_seconds, expected):
    train_round(run, 1)
    run.observer.end_time = run.time + end_offset_seconds
    run.time += 47
    run.add_event(ALL, history.Stop())
    assert run.observer.list_unfinished_rounds(900) == expected


def test_round_that_starts_late_counts_from_its_due_time(run):
    train_round(run, 1)
    run.time += 57
    train_round(run, 2)
    assert [completed.duration_seconds for completed in run.observer.rounds] == [3, 54]


def test_restarts_that_never_serve_count_in_the_percentiles(run):
    run.add_event([0, 1, 2], history.Start(1))
    for round_number in range(1, 6):
        train_round(run, round_number, range(1, DEVICE_COUNT))
    expected = {"p50": 1, "p99": 5, "max": 5, "count": 3, "unserved_count": 1}
    assert run.observer.restarts.summarize_waits() == expected


def test_progress_without_a_terminal_is_one_plain_line_per_event(run):
    output = io.StringIO()
    with ProgressDisplay(run.observer, 2, Console(file=output, force_terminal=False)):
        run.decide_round(1)
        run.observer.add_annotation("killed [bold]node-1", run.time + 0.5)
        run.serve_round(1)
    lines = output.getvalue().splitlines()
    assert len(lines) == 4
    assert "node-0: hosts the elected proposer" in lines[0]
    assert "c1 200" in lines[1]
    assert lines[2].endswith("killed [bold]node-1")
    assert "round 1/2 served" in lines[3]


def decide_epoch(run, epoch, clusters, roster=((0, DEVICE_COUNT),), **fields):
    """`clusters` holds each cluster's member count and round."""
    heads = tuple(
        history.HeadSummary(name, count, epoch, round_number, "", "", "")
        for name, (count, round_number) in clusters.items()
    )
    run.add_event([7], history.Propose(epoch, f"e{epoch}", "", roster, "", heads, **fields))
    run.add_event([7], history.Decide(epoch, f"e{epoch}", ((0, DEVICE_COUNT),)))


def test_revoked_devices_and_their_empty_cluster_do_not_count():
    run = ScriptedRun(["node-0", "node-1"], epoch=1)
    decide_epoch(run, 2, {"c1": (130, 1), "c2": (0, 0)}, roster=((0, 130),))
    run.serve_round(1, range(130))
    assert [completed.connected_count for completed in run.observer.rounds] == [130]
    assert run.observer.member_count == len(run.observer.get_bytes_per_round()) == 130
    assert [head.cluster_id for head in run.observer.heads] == ["c1"]


@pytest.mark.parametrize(("moved_count", "expected"), [(200, [1, 2]), (50, [1, 2]), (2, [4, 5])])
def test_rounds_follow_new_chains(run, moved_count, expected):
    for round_number in (1, 2, 3):
        train_round(run, round_number)
    for number in (0, 1, 2):
        clusters = {"c1": (DEVICE_COUNT - moved_count, 3 + number), "c2": (moved_count, number)}
        decide_epoch(run, 5 + number, clusters)
        if number:
            run.add_event(ALL[moved_count:], history.Serve("c1", 5 + number, 3 + number, "m"))
            run.add_event(ALL[:moved_count], history.Serve("c2", 5 + number, number, "m"))
        else:
            run.serve_round(3)
    assert [completed.round for completed in run.observer.rounds] == [1, 2, 3, *expected]


def test_rounds_follow_a_new_chain_once_its_cluster_has_grown(run):
    for round_number in range(1, 6):
        train_round(run, round_number)
        run.save_round(round_number)
    for number, count in enumerate((2, 2, 50, 50), 1):
        decide_epoch(run, 6 + number, {"c1": (200 - count, 5 + number), "c2": (count, number)})
        run.add_event(ALL[count:], history.Serve("c1", 6 + number, 5 + number, "m"))
        run.add_event(ALL[:count], history.Serve("c2", 6 + number, number, "m"))
    assert [completed.round for completed in run.observer.rounds[5:]] == [6, 7, 3, 4]
    assert not run.observer.has_finished_round(1)


def test_traffic_of_frozen_epochs_is_not_charged_to_earlier_rounds(run):
    train_round(run, 1)
    for epoch in range(3, 7):
        decide_epoch(run, epoch, {"c1": (DEVICE_COUNT, 1)}, frozen_ids=("c1",))
    run.add_event([0], history.Traffic((5000,)))
    assert run.observer.get_bytes_per_round()[0] == 1000


def test_devices_that_serve_over_links_added_later_count_as_connected(run):
    run.observer.stop_node("node-1")
    for round_number in range(1, 6):
        train_round(run, round_number, [*NODES["node-0"], *NODES["node-2"]])
    assert (run.observer.completed_round, run.observer.connected_count) == (5, 140)


def test_device_enrolled_again_has_no_model_in_an_earlier_snapshot(run):
    run.decide_round(1)
    run.serve_round(1)
    snapshot = run.observer.get_served_positions()
    run.add_event([200], history.Provision(("d199",)))
    run.add_event([200], history.Start(-1))
    assert run.observer.get_row_positions(snapshot).tolist() == [-1] + [0] * 199


def test_enrolled_voters_without_a_history_are_members_and_delay_no_round(run):
    run.decide_round(1, roster_size=2 * DEVICE_COUNT)
    run.serve_round(1)
    run.save_round(1)
    assert run.observer.has_finished_round(1)
    assert (run.observer.member_count, run.observer.count_never_served()) == (2 * DEVICE_COUNT, 0)
    assert len(run.observer.get_bytes_per_round()) == DEVICE_COUNT
    run.add_event(ALL, history.Stop())
    run.decide_round(2, roster_size=3 * DEVICE_COUNT)
    assert run.observer.completed_round == 1


def test_device_enrolled_again_is_cut_off_with_its_new_node(run):
    run.add_event([0], history.Stop())
    run.add_event([200], history.Provision(("d0",)), "node-2")
    run.add_event([200], history.Start(-1), "node-2")
    run.decide_round(1)
    run.serve_round(1, range(1, 201))
    run.add_event(range(150, 153), history.Stop(), "node-2")
    run.decide_round(2)
    run.serve_round(2, range(1, 150))
    assert (run.observer.completed_round, run.observer.connected_count) == (2, 149)
