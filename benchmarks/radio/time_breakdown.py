"""Where the time of a first model and of a regular round goes on a surveyed radio mesh.

    python -m benchmarks.radio.time_breakdown --devices 12500 --seed 101

It prints the rows of journal/radio-time-breakdown.md. A device finishes a collect or trial wave
with its last reply, a proposal when it receives it, and a commit when it serves the version. The
critical path of a wave leads from the root to the device whose own work ended last, and back.
Choose a seed in which the planned root keeps running.
"""

import argparse
import gc
import math
import sys
import tempfile
from collections import Counter, defaultdict
from itertools import pairwise
from pathlib import Path

import numpy as np
from threadpoolctl import threadpool_limits

sys.path.insert(0, str(Path(__file__).parents[2]))

from benchmarks.radio.fleet_rounds import TRAVERSALS, compute_floor
from benchmarks.radio_field.cases import Case
from benchmarks.radio_field.meshes import MESHES, create_fleet
from benchmarks.radio_field.metrics import SAMPLE_SECONDS, FieldMetrics
from benchmarks.radio_field.run import create_simulation
from benchmarks.radio_field.trace import classify_device
from meshfl.checker.verify import verify_entries
from meshfl.mesh.waves import Waves
from meshfl.protocol.history import Serve, WaveEnd
from meshfl.simulator.radio import Radios

STEP_SECONDS = 0.25
ROUND_TRAVERSALS = dict(list(TRAVERSALS.items())[4:])
# By method of Waves, what a wave has last waited for if it completes inside that method.
LOCAL_CAUSES = {
    "finish_own_answer": "own answer",
    "_end_hold": "repair hold",
    "stop_waiting": "silent child",
    "flush_wave": "timeout",
}


def wrap_method(owner, name, wrapper):
    method = getattr(owner, name)
    setattr(owner, name, lambda *arguments, **options: wrapper(method, *arguments, **options))


class WaveTracer:
    """Records each device's part in each wave. It needs a simulation with one worker."""

    def __init__(self, simulation):
        self._simulation = simulation
        # By wave and device: (time, parent) of the request, and (time, cause) of the last reply.
        self.requests, self.replies = defaultdict(dict), defaultdict(dict)
        self.root = int(simulation.plan.placement.election_ranks.argmin())
        # (start time, wave id)
        self.root_waves = []
        # (time, devices by state, seconds of transmission since the previous sample)
        self.samples = []
        self._cause, self._transmit_seconds = "tree change", 0.0
        wrap_method(Waves, "open_wave", self._record_request)
        wrap_method(Waves, "reply_if_complete", self._record_reply)
        wrap_method(Radios, "compute_airtime", self._record_airtime)
        self._track_cause("handle_reply", None)
        for name, cause in LOCAL_CAUSES.items():
            self._track_cause(name, cause)

    def _track_cause(self, name, cause):
        """If `cause` is None, it is the method's first argument, a child."""

        def call_with_cause(method, waves, *arguments, **options):
            outer_cause, self._cause = self._cause, cause or arguments[0]
            method(waves, *arguments, **options)
            self._cause = outer_cause

        wrap_method(Waves, name, call_with_cause)

    def _get_time(self, waves):
        node = self._simulation.plan.placement.device_nodes[waves._port.index]
        clock = self._simulation._shard.nodes[node].process._clock
        return clock.get_reference_time(waves._port.get_time())

    def _record_airtime(self, method, *arguments):
        self._transmit_seconds += (seconds := method(*arguments))
        return seconds

    def _record_request(self, method, waves, request, *arguments):
        index, time, wave_id = waves._port.index, self._get_time(waves), request.header.wave_id
        self.requests[wave_id].setdefault(index, (time, waves.position.parent))
        if index == self.root and waves.position.is_root:
            self.root_waves.append((time, wave_id))
        method(waves, request, *arguments)

    def _record_reply(self, method, waves):
        wave_id = waves.wave_id
        if is_complete := method(waves):
            self.replies[wave_id][waves._port.index] = self._get_time(waves), self._cause
        return is_complete

    def take_sample(self, *, is_skipped):
        time, counts = self._simulation.time, Counter()
        _, wave_id = self.root_waves[-1] if self.root_waves else (0, None)
        for process in () if is_skipped else self._simulation._get_processes().values():
            now, radios = process._clock.get_local_time(time), process.medium.radios
            devices = process.host._devices.values()
            counts.update(classify_device(device, radios, now, wave_id) for device in devices)
        self.samples.append((time, counts, self._transmit_seconds))
        self._transmit_seconds = 0.0

    def format_shares(self, start_time, end_time):
        samples = [s for s in self.samples if start_time < s[0] <= end_time + STEP_SECONDS]
        counts = sum((counts for _, counts, _ in samples), Counter())
        total_count = counts.total()
        counts["transmitting"] = sum(seconds for *_, seconds in samples) / STEP_SECONDS
        counts["receiving"] -= counts["transmitting"]
        shares = ((state, count / total_count) for state, count in counts.most_common())
        return ", ".join(f"{state} {share:.1%}" for state, share in shares if share >= 0.0005)

    def trace_request(self, wave_id, device):
        """Return the times of the request on its path from the root to `device`."""
        requests, times = dict(self.requests[wave_id]), []
        while device in requests:
            time, device = requests.pop(device)
            times.insert(0, time)
        return times

    def format_critical_path(self, wave_id):
        replies, cause, times = dict(self.replies[wave_id]), self.root, []
        while cause in replies:
            device, (time, cause) = cause, replies.pop(cause)
            times.insert(0, time)
        if not times:
            return "the root did not wait for all replies"
        request_times = self.trace_request(wave_id, device)
        return (
            f"down {format_path(request_times)}; {cause} {times[0] - request_times[-1]:.1f} s; "
            f"up {format_path(times)}"
        )


def format_path(times):
    longest_seconds = max((second - first for first, second in pairwise(times)), default=0)
    return f"{len(times) - 1} hops in {times[-1] - times[0]:.1f} s (max {longest_seconds:.1f})"


def print_phase(tracer, name, start_time, end_time, finish_times, reason):
    times = np.quantile(finish_times, (0.5, 0.9, 0.99, 1), method="higher")
    columns = (
        f"{name} ({len(finish_times):,})",
        f"{end_time - start_time:.1f}",
        " / ".join(f"{time - start_time:.1f}" for time in times),
        tracer.format_shares(start_time, times[1]),
        reason,
    )
    print("|", " | ".join(columns), "|")


def print_round(tracer, entries, start_time):
    """Print the waves from `start_time` until the first commit of a model, and that commit."""
    serves = [e for e in entries if isinstance(e.event, Serve) and e.event.round]
    waves = [e for e in entries if isinstance(e.event, WaveEnd) and e.time > start_time]
    old_version = max((e.event.version for e in serves if e.time <= start_time), default=0)
    first_serve = next(e for e in serves if e.event.version > old_version)
    for entry in (e for e in waves if e.devices == [tracer.root] and e.time <= first_serve.time):
        kind, time = entry.event.kind, entry.time - entry.event.duration_seconds
        _, wave_id = min((abs(t - time), i) for t, i in tracer.root_waves)
        if kind == "propose":
            times = {device: time for device, (time, _) in tracer.requests[wave_id].items()}
            reason = "down " + format_path(tracer.trace_request(wave_id, max(times, key=times.get)))
        else:
            times = {device: time for device, (time, _) in tracer.replies[wave_id].items()}
            reason = tracer.format_critical_path(wave_id)
        name = f"{kind} at {time:.1f} s"
        print_phase(tracer, name, time, entry.time, list(times.values()) or [entry.time], reason)
        decision_time = entry.time
    times = {}
    for serve in serves:
        if serve.event.version == first_serve.event.version:
            times |= {device: serve.time for device in serve.devices if device not in times}
    # Like the metrics, this omits the devices that were down during the proposal.
    times = {device: times[device] for device in times.keys() & tracer.requests[wave_id].keys()}
    depth = len(tracer.trace_request(wave_id, max(times, key=times.get))) - 1
    finish_times, reason = list(times.values()), f"the last is {depth} hops deep"
    end_time = np.quantile(finish_times, 0.99)
    print_phase(tracer, "commit", decision_time, end_time, finish_times, reason)
    print("Whole:", tracer.format_shares(start_time, np.quantile(finish_times, 0.9)))
    depths = [len(tracer.trace_request(wave_id, device)) - 1 for device in list(times)[::50]]
    print("Tree depth, 50% / 99%:", np.quantile(depths, (0.5, 0.99)))


def main():
    parser = argparse.ArgumentParser(usage=__doc__)
    parser.add_argument("--mesh", choices=MESHES, default="regional")
    parser.add_argument("--devices", type=int, default=12_500)
    parser.add_argument("--seed", type=int, default=101)
    arguments = parser.parse_args()
    conditions = "restarts", "surveyed"
    case = Case(arguments.mesh, arguments.devices, arguments.seed, conditions, intervals=1)
    gc.set_threshold(200_000)
    with tempfile.TemporaryDirectory() as directory, threadpool_limits(1):
        fleet = create_fleet(case, Path(directory))
        with create_simulation(case, fleet) as simulation:
            metrics, tracer = FieldMetrics(case, simulation), WaveTracer(simulation)
            result = metrics.build_result()
            for now in range(SAMPLE_SECONDS, case.end_time + 1, SAMPLE_SECONDS):
                is_booting = result["time_to_model_seconds"] == math.inf
                while simulation.time < now:
                    simulation.run_for(min(STEP_SECONDS, now - simulation.time))
                    later_times = (t for t, _ in tracer.root_waves if t > case.start_time)
                    round_time = next(later_times, math.inf)
                    tracer.take_sample(is_skipped=not is_booting and simulation.time < round_time)
                metrics.take_sample(now)
                result = metrics.build_result()
                if now > round_time + 2 * result["max_round_seconds"]:
                    break
    assert verify_entries(simulation.entries, assume_complete=True).passed
    for name, start_time, traversals in (
        ("time_to_model_seconds", 0, TRAVERSALS),
        ("max_round_seconds", round_time, ROUND_TRAVERSALS),
    ):
        radius, floor_seconds = compute_floor(simulation.plan, traversals)
        print(f"{name}: {result[name]:.1f}; floor {floor_seconds:.1f} s; radius {radius} hops")
        print_round(tracer, simulation.entries, start_time)


if __name__ == "__main__":
    main()
