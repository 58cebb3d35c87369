"""The rules that waves need in trees of hundreds of hops."""

from unittest.mock import Mock

import pytest

from meshfl.mesh.monitor import LinkMonitor
from meshfl.mesh.reply_queue import MIN_PROBING_DEVICE_COUNT, ReplyQueue
from meshfl.mesh.runner import WaveKind, WaveRunner
from meshfl.mesh.waves import Waves
from meshfl.protocol.answers import CollectAnswer
from meshfl.protocol.mesh_messages import Flush, Probe, Reply
from meshfl.rounds.wire.reports import ClusterSum, TrainingReport

PARENT, CHILD, NEW_PARENT, WAVE_ID = 1, 2, 3, 7
HOP_SECONDS = 0.065


def create_waves(silence_seconds=10.0):
    port = Mock(has_field_links=True)
    port.get_silence_seconds.return_value = silence_seconds
    port.is_job_running.return_value = False
    waves = Waves(port, HOP_SECONDS)
    waves.position.enter_tree(5, PARENT, 1.0)
    return port, waves


def take_messages(port):
    messages = [call.args for call in port.send.call_args_list]
    port.send.reset_mock()
    return messages


def build_sum_reply(device_count):
    return Reply(
        WAVE_ID, False, device_count, 9, 0, (), CollectAnswer(TrainingReport((ClusterSum(0, 5),)))
    )


@pytest.mark.parametrize("is_work_finished", [True, False])
def test_a_flush_that_arrives_with_its_request_leaves_time_for_the_answer(is_work_finished):
    port, waves = create_waves()
    header = Mock(wave_id=WAVE_ID, sequence=1, hop_microseconds=65_000)
    content = Mock(take_final_answers=lambda: (None,), get_write_wait_seconds=lambda: 0)
    waves.open_wave(Mock(header=header), content)
    waves.flush_wave(Flush(WAVE_ID))
    assert waves.is_open
    if is_work_finished:
        waves.finish_own_answer()
    port.call_later.call_args.args[1]()
    assert [reply.is_final for _, reply in take_messages(port)] == [True]


def test_a_flush_awaits_a_job_that_runs_in_a_thread():
    port, waves = create_waves()
    header = Mock(wave_id=WAVE_ID, sequence=1, hop_microseconds=65_000)
    content = Mock(take_final_answers=lambda: (None,), get_write_wait_seconds=lambda: 0)
    waves.open_wave(Mock(header=header), content)
    waves.flush_wave(Flush(WAVE_ID))
    for is_running in True, True, False:
        port.is_job_running.return_value = is_running
        port.call_later.call_args.args[1]()
        assert waves.is_open == is_running


@pytest.mark.parametrize("has_replied", [True, False])
def test_a_wave_awaits_a_resumed_child_only_if_its_reply_is_due(has_replied):
    port, waves = create_waves()
    port.get_time.return_value = 0.0
    monitor = waves.monitor = LinkMonitor(port, waves, lambda: 100, Mock())
    waves.children[CHILD] = Reply(0, True, 1, 0, 0, ())
    header = Mock(wave_id=WAVE_ID, sequence=1, hop_microseconds=65_000, min_awaited_count=2)
    waves.open_wave(Mock(header=header), Mock(take_partial_answers=lambda *_: ()))
    monitor.set_stalled(CHILD, True)
    if has_replied:
        waves.handle_reply(CHILD, Reply(WAVE_ID, True, 1, 0, 0, (), CollectAnswer()))
    monitor.set_stalled(CHILD, False)
    assert (CHILD in waves.pending) != has_replied


def test_large_sums_wait_for_the_parent_and_keep_their_order():
    port, waves = create_waves()
    queue = ReplyQueue(port, waves)
    replies = [build_sum_reply(1000), Reply(WAVE_ID, True, 1000, 9, 0, ())]
    for reply in replies:
        queue.send_reply(reply)
    assert take_messages(port) == [(PARENT, Probe(is_request=True))]
    queue.handle_probe(PARENT, Probe(is_request=False))
    assert take_messages(port) == [(PARENT, reply) for reply in replies]


def test_queued_sums_reach_only_the_new_parent():
    port, waves = create_waves()
    queue, reply = ReplyQueue(port, waves), build_sum_reply(1000)
    queue.send_reply(reply)
    waves.position.set_parent(NEW_PARENT)
    queue.release_replies()
    queue.handle_probe(PARENT, Probe(is_request=False))
    assert take_messages(port)[1:] == [(NEW_PARENT, reply)]


@pytest.mark.parametrize(
    ("device_count", "silence_seconds"), [(MIN_PROBING_DEVICE_COUNT - 1, 10.0), (1000, 0.5)]
)
def test_a_small_subtree_or_a_recently_heard_parent_needs_no_probe(device_count, silence_seconds):
    port, waves = create_waves(silence_seconds)
    reply = build_sum_reply(device_count)
    ReplyQueue(port, waves).send_reply(reply)
    assert take_messages(port) == [(PARENT, reply)]


def test_the_probe_of_the_last_pending_child_is_forwarded():
    port, waves = create_waves()
    waves.pending = {CHILD}
    ReplyQueue(port, waves).handle_probe(CHILD, Probe(is_request=True))
    assert take_messages(port) == [(CHILD, Probe(False)), (PARENT, Probe(True))]


def create_runner(hosted_count=1):
    port, waves = Mock(get_time=lambda: 0.0), Mock(has_field_links=True, sequence=0)
    waves.measure_subtree.return_value = 2, 1, 0, ()
    waves.get_repair_seconds.return_value = 12 * HOP_SECONDS
    waves.content.take_answer.return_value.votes = None
    head = Mock(partition=b"", roster=range(400_000))
    arguments = port, Mock(), waves, lambda: head, Mock(), HOP_SECONDS, range(hosted_count)
    return port, waves, WaveRunner(*arguments)


def run_wave(port, waves, runner, kind, device_count, height):
    """Return the wave's timeout, and the delay between its last reply and its end."""
    runner.build_header(kind)
    runner.run_wave(Mock(), Mock())
    timeout_seconds = port.call_later.call_args.args[0]
    waves.measure_subtree.return_value = device_count, height, 0, ()
    runner.handle_progress(is_complete=True)
    delay_seconds, close_wave = port.call_later.call_args.args
    close_wave()
    return timeout_seconds, delay_seconds


def test_a_wave_among_the_neighbors_of_the_root_does_not_set_the_timeout_of_a_deep_tree():
    fixtures = create_runner()
    run_wave(*fixtures, WaveKind.COLLECT, 2, 1)
    fixtures[0].get_time = iter([0.0, 80.0, 80.0, 80.0]).__next__
    run_wave(*fixtures, WaveKind.CENSUS, 400_000, 200)
    timeout_seconds, _ = run_wave(*fixtures, WaveKind.PROPOSE, 400_000, 200)
    assert timeout_seconds > 4 * 200 * HOP_SECONDS


def test_the_first_survey_of_a_large_node_has_a_millisecond_for_each_of_its_devices():
    timeout_seconds, _ = run_wave(*create_runner(100_000), WaveKind.COLLECT, 400_000, 200)
    assert timeout_seconds > 100


def test_an_overestimated_tree_does_not_raise_the_size_of_an_awaited_subtree():
    _, waves, runner = create_runner()
    waves.measure_subtree.return_value = 931_000, 200, 0, ()
    assert runner.build_header(WaveKind.COLLECT).min_awaited_count == 4000


@pytest.mark.parametrize(
    ("device_count", "is_delayed"), [(399_000, False), (380_000, True), (200_000, False)]
)
def test_a_first_survey_waits_for_a_missing_subtree_but_not_for_a_rollout(device_count, is_delayed):
    _, delay_seconds = run_wave(*create_runner(), WaveKind.COLLECT, device_count, 200)
    assert (delay_seconds > 0) == is_delayed
