"""Run fleet_rounds.py with one rule for all partial answers. See journal/partial-answers.md.

A relay forwards everything that it holds once its uplink is idle and it holds the votes of SHARE of
its subtree. This replaces vote batches, survey batches, the sweep and pipelined sums.

python experiments/idle_forwarding.py SHARE --devices 3000 --line-reach 8 --nodes 400
"""

import argparse
import sys
from functools import partial
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1]))

from benchmarks.radio import fleet_rounds as radio
from meshfl.device.tasks import sweep
from meshfl.device.tasks.collect import CollectTask
from meshfl.device.tasks.voting import CensusTask, ProposeTask
from meshfl.mesh.position import ATTACHED

# Fewer votes are not worth a packet.
MIN_VOTE_COUNT = 16


def is_uplink_idle(task):
    link = task.participant.port._packets.links[task.participant.port.index]._links.get(
        task.waves.position.parent
    )
    return link is None or not (link.queue or link.in_flight)


def forward_if_idle(task, share):
    waves = task.waves
    is_waiting = waves.content is task and waves.is_open and waves.position.state is ATTACHED
    min_count = max(MIN_VOTE_COUNT, share * waves.measure_subtree()[0])
    if not is_waiting or task.vote_count < min_count:
        return
    if is_uplink_idle(task) and not waves.is_own_answer_pending:
        waves._send_replies(task.take_final_answers(), False)
    else:
        task.participant.port.call_later(waves.hop_seconds, partial(forward_if_idle, task, share))


def main():
    parser = argparse.ArgumentParser(usage=__doc__)
    parser.add_argument("share", type=float)
    arguments, sys.argv[1:] = parser.parse_known_args()
    share = arguments.share

    def take_partial_answers(task, *_):
        forward_if_idle(task, share)
        return ()

    for task_type in (CensusTask, CollectTask, ProposeTask):
        task_type.take_partial_answers = take_partial_answers
    sweep.MIN_SWEEP_HEIGHT = 1 << 30
    sys.argv += ["--set", "pipelined_waves=false"]
    radio.main()


if __name__ == "__main__":
    main()
