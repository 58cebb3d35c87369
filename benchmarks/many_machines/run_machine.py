"""Runs one machine's node through all runs of a benchmark, and collects its results.

All machines get the same arguments apart from the index, and need clocks that agree within 0.1 s.
Each applies its part of the faults by its own clock, so that a fault begins everywhere at once.
Needs only the standard library and the offline bundle.
"""

import argparse
import json
import lzma
import os
import re
import signal
import subprocess
import sys
import time
import tomllib
from contextlib import contextmanager, nullcontext, suppress
from pathlib import Path

from benchmarks.many_machines import schedule
from benchmarks.many_machines.cuts import drop_traffic
from benchmarks.many_machines.load import LoadGenerator, call_api
from benchmarks.time_breakdown import traced_node

# From the end of a run to the start of the next. A node that has not stopped by then is killed.
STOP_SECONDS = 4
MAX_LOGGED_WARNING_COUNT = 10
# An archive dates entries up to one merge window late, so these are also kept as they were written.
MILESTONE_PATTERN = re.compile(rb'"type":("(boot|wave|propose|save)"|"serve".*"round":1,)')


def sleep_until(unix_time):
    time.sleep(max(0.0, unix_time - time.time()))


def read_metric(name):
    """Return the node's value of metric `name`, or None if the node does not answer."""
    with suppress(OSError):
        if match := re.search(rf"^{name}\S* (\S+)", call_api("/metrics").decode(), re.MULTILINE):
            return float(match[1])
    return None


@contextmanager
def freeze_process(process):
    process.send_signal(signal.SIGSTOP)
    try:
        yield
    finally:
        process.send_signal(signal.SIGCONT)


class NodeRun:
    """One cold start of the node, followed by rounds under churn and then by the faults."""

    def __init__(self, arguments, description, start_time):
        name, seconds, trial_count = description.split(":")
        self._arguments, self._start_time = arguments, start_time
        self._node_name = f"node-{arguments.node_index}"
        self._input_directory = arguments.deploy_directory / name
        self._directory = directory = arguments.work_directory / name
        self._output_directory = arguments.output_directory / name
        self._paths = [directory / "node.toml", "--history", directory / "history.jsonl"]
        self.end_time = self._churn_end_time = start_time + float(seconds)
        self._faults = schedule.plan_faults(
            arguments.node_count, self.end_time, int(trial_count), arguments.seed
        )
        if self._faults:
            self.end_time = self._faults[-1].end_time + schedule.RECOVERY_SECONDS
        self.log = {"node_count": arguments.node_count, "churn_end_time": self._churn_end_time}

    def install_node(self):
        self._directory.mkdir(parents=True)
        self._output_directory.mkdir(parents=True)
        archive_path = self._input_directory / f"{self._node_name}.tar.xz"
        subprocess.run(["tar", "-xf", archive_path, "-C", self._directory], check=True)
        command = [self._arguments.meshfl, "format", self._paths[0]]
        command += ["--data-dir", self._directory / "data"]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
        self._config = tomllib.loads(self._paths[0].read_text())
        peers = self._config["peers"] | self._config.get("border_peers", {})
        self._peers = {int(name.removeprefix("node-")): address for name, address in peers.items()}
        self.log |= {"peers": list(self._peers), "faults": []}

    def run_node(self):
        arguments = self._arguments
        load = LoadGenerator(arguments.node_index, arguments.node_count, arguments.seed)
        command = [sys.executable, "-P", traced_node.__file__, "node", *self._paths]
        command += ["--churn", str(schedule.CHURN_PER_HOUR)]
        command += ["--fleet", self._input_directory / "fleet"]
        library_directory = Path(arguments.meshfl).absolute().parent.with_name("lib")
        variables = {"PYTHONPATH": str(library_directory)} if library_directory.is_dir() else {}
        sleep_until(self._start_time)
        self.log["start_delay_seconds"] = round(time.time() - self._start_time, 2)
        with (self._directory / "node.log").open("w") as log_file:
            process = subprocess.Popen(
                command, stdout=log_file, stderr=log_file, env=os.environ | variables
            )
        try:
            load.start()
            sleep_until(self._churn_end_time - 1)
            self.log["link_failure_count"] = read_metric("meshfl_link_failures")
            for fault in self._faults:
                self._apply_fault(process, fault)
            sleep_until(self.end_time)
        finally:
            load.should_stop.set()
            self.log |= load.summarize_requests()
            process.terminate()
            with suppress(subprocess.TimeoutExpired):
                process.wait(STOP_SECONDS)
            process.kill()
            self.log["exit_code"] = process.wait()

    def collect_results(self):
        lines = (self._directory / "node.log").read_text().splitlines()
        warnings = [line[:200] for line in lines if " INFO " not in line]
        self.log["warnings"] = warnings[-MAX_LOGGED_WARNING_COUNT:]
        (self._output_directory / f"{self._node_name}.json").write_text(json.dumps(self.log))
        trace = lzma.compress((self._directory / traced_node.TRACE_FILE).read_bytes())
        (self._output_directory / f"{self._node_name}.trace").write_bytes(trace)
        with (self._directory / "history.jsonl").open("rb") as history:
            milestones = lzma.compress(b"".join(filter(MILESTONE_PATTERN.search, history)))
        (self._output_directory / f"{self._node_name}.milestones").write_bytes(milestones)
        archive_path = self._output_directory / f"{self._node_name}.xz"
        command = [self._arguments.meshfl, "collect", *self._paths, "--output", archive_path]
        subprocess.run([*command, "--max-bytes", "0"], capture_output=True, check=True)
        max_bytes = str(archive_path.stat().st_size + self._arguments.model_bytes)
        subprocess.run([*command, "--max-bytes", max_bytes], stdout=subprocess.DEVNULL, check=True)

    def _apply_fault(self, process, fault):
        sleep_until(fault.start_time - 1)
        is_absent, context = self._arguments.node_index in fault.nodes, nullcontext()
        if fault.kind == "cut":
            peers = self._peers
            if addresses := [peers[peer] for peer in peers if (peer in fault.nodes) != is_absent]:
                context = drop_traffic(addresses, self._config["mesh_listen"].rsplit(":", 1)[1])
        elif is_absent := is_absent or bool(read_metric("meshfl_proposers")):
            context = freeze_process(process)
        sleep_until(fault.start_time)
        with context:
            delay_seconds = round(time.time() - fault.start_time, 2)
            sleep_until(fault.end_time)
        self.log["faults"].append(
            {"period": fault[:3], "is_absent": is_absent, "delay_seconds": delay_seconds}
        )


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("deploy_directory", type=Path, help="from prepare.sh")
    parser.add_argument("node_index", type=int)
    parser.add_argument("node_count", type=int)
    parser.add_argument(
        "runs", nargs="+", help="NAME:SECONDS:TRIALS; SECONDS of churn, then TRIALS of each fault"
    )
    parser.add_argument("--meshfl", default="meshfl", help="the bundle's bin/meshfl")
    parser.add_argument("--start-time", type=float, required=True, help="Unix time")
    parser.add_argument("--seed", type=int, default=0, help="of the faults and the load")
    parser.add_argument("--work-directory", type=Path, required=True, help="for data and history")
    parser.add_argument("--output-directory", type=Path, required=True)
    parser.add_argument("--model-bytes", type=int, default=20_000, help="in each archive")
    return parser.parse_args()


def main():
    arguments = parse_arguments()
    runs, start_time = [], arguments.start_time
    for description in arguments.runs:
        runs.append(run := NodeRun(arguments, description, start_time))
        run.install_node()
        start_time = run.end_time + STOP_SECONDS
    for run in runs:
        run.run_node()
    for run in runs:
        # A node that never started has no history. The analysis counts it as missing.
        with suppress(subprocess.CalledProcessError, FileNotFoundError):
            run.collect_results()
    sys.exit(int(any(run.log["exit_code"] for run in runs)))


if __name__ == "__main__":
    main()
