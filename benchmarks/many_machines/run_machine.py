"""Runs one machine's node through all runs of a benchmark, and collects its results.

All machines get the same arguments apart from the index, and need clocks that agree within 0.1 s.
Each applies its part of the faults by its own clock, so that a fault begins everywhere at once.
Needs only the standard library and the offline bundle.

In an `outage` or `blackout`, a machine freezes its node, and kills and restarts it at the fault's
end. To test fsync too, cut its power in between, and then run the same command again. The work
directory must survive that.
"""

import argparse
import json
import lzma
import os
import re
import shutil
import signal
import subprocess
import sys
import time
import tomllib
from collections import Counter
from contextlib import contextmanager, nullcontext, suppress
from pathlib import Path

from benchmarks.many_machines import schedule
from benchmarks.many_machines.cuts import drop_traffic
from benchmarks.many_machines.load import LoadGenerator, call_api
from benchmarks.time_breakdown import traced_node

# From the end of a run to the start of the next. A node that has not stopped by then is killed.
STOP_SECONDS = 4
HISTORY_POLL_SECONDS = 0.02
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


class ProvisionedLoad(LoadGenerator):
    """Takes the identifiers from the history, since listing a large node would slow its start."""

    def __init__(self, history_path, *arguments, **options):
        super().__init__(*arguments, **options)
        self._history_path = history_path

    def list_device_ids(self):
        with suppress(OSError, ValueError), self._history_path.open("rb") as history:
            for line in history:
                if b'"type":"provision"' in line:
                    return json.loads(line)["event"]["device_ids"]
        return []


class NodeRun:
    """One cold start of the node, followed by rounds under churn and then by the faults."""

    def __init__(self, arguments, description, start_time):
        name, seconds, faults = description.split(":")
        trial_count, *kinds = faults.split("+")
        self._arguments, self._start_time = arguments, start_time
        self._node_name = f"node-{arguments.node_index}"
        self._input_directory = arguments.deploy_directory / name
        self._directory = directory = arguments.work_directory / name
        self._data_directory = (
            (arguments.data_directory or arguments.work_directory) / name / "data"
        )
        self._output_directory = arguments.output_directory / name
        self._history_path, self._log_path = directory / "history.jsonl", directory / "log.json"
        self._readings_path = directory / "acknowledged.jsonl"
        self._paths = [directory / "node.toml", "--history", self._history_path]
        self._paths += ["--data-dir", self._data_directory]
        library_directory = Path(arguments.meshfl).absolute().parent.with_name("lib")
        variables = {"PYTHONPATH": str(library_directory)} if library_directory.is_dir() else {}
        self._environment = os.environ | variables
        self._blank_disk_trigger = None
        if "blank" in kinds:
            kinds.remove("blank")
            triggers = schedule.plan_blank_disks(arguments.node_count, arguments.seed)
            self._blank_disk_trigger = triggers.get(arguments.node_index)
        self.end_time = self._churn_end_time = start_time + float(seconds)
        self._faults = schedule.plan_faults(
            arguments.node_count, self.end_time, int(trial_count), arguments.seed
        )
        if self._faults:
            self.end_time = self._faults[-1].end_time + schedule.RECOVERY_SECONDS
        durations = arguments.outage_seconds, arguments.restart_seconds
        self._faults += schedule.plan_power_losses(
            arguments.node_count, self.end_time, kinds, *durations
        )
        self.end_time += len(kinds) * sum(durations)
        self.log = {
            "node_count": arguments.node_count,
            "churn_end_time": self._churn_end_time,
            "restart_seconds": arguments.restart_seconds,
            "faults": [],
            "inspections": [],
            "request_counts": {},
            "max_forecast_seconds": 0,
        }

    def print_schedule(self):
        for fault in self._faults:
            print(self._directory.name, *fault[:3])
        print(self._directory.name, "end", self.end_time, flush=True)

    def install_node(self):
        if self._log_path.exists():
            self.log = json.loads(self._log_path.read_text())
        else:
            self._directory.mkdir(parents=True)
            self._output_directory.mkdir(parents=True)
            self._readings_path.touch()
            archive_path = self._input_directory / f"{self._node_name}.tar.xz"
            subprocess.run(["tar", "-xf", archive_path, "-C", self._directory], check=True)
            command = [self._arguments.meshfl, "format", self._paths[0]]
            command += ["--data-dir", self._data_directory]
            subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
            self._save_log()
        self._config = tomllib.loads(self._paths[0].read_text())
        peers = self._config["peers"] | self._config.get("border_peers", {})
        self._peers = {int(name.removeprefix("node-")): address for name, address in peers.items()}
        self.log["peers"] = list(self._peers)

    def run_node(self):
        if "exit_code" in self.log:
            return
        if past_faults := self._faults[: len(self.log["faults"])]:
            self._inspect_disk(past_faults[-1].start_time)
        self._start_node(past_faults[-1].end_time if past_faults else self._start_time)
        try:
            if not past_faults:
                if self._blank_disk_trigger:
                    self._replace_disk(self._blank_disk_trigger)
                sleep_until(self._churn_end_time - 1)
                self.log["link_failure_count"] = read_metric("meshfl_link_failures")
            for fault in self._faults[len(past_faults) :]:
                self._apply_fault(fault)
            sleep_until(self.end_time)
        finally:
            self._stop_load()
            self._process.terminate()
            with suppress(subprocess.TimeoutExpired):
                self._process.wait(STOP_SECONDS)
            self.log["exit_code"] = self._kill_node()
            self._save_log()

    def collect_results(self):
        self._inspect_disk(self.end_time + STOP_SECONDS)
        lines = (self._directory / "node.log").read_text().splitlines()
        warnings = [line[:200] for line in lines if " INFO " not in line]
        self.log["warnings"] = warnings[-MAX_LOGGED_WARNING_COUNT:]
        self._write_result("log", json.dumps(self.log).encode())
        self._write_result("trace", (self._directory / traced_node.TRACE_FILE).read_bytes())
        with self._history_path.open("rb") as history:
            self._write_result("milestones", b"".join(filter(MILESTONE_PATTERN.search, history)))
        archive_path = self._output_directory / f"{self._node_name}.xz"
        command = [self._arguments.meshfl, "collect", *self._paths, "--output", archive_path]
        subprocess.run([*command, "--max-bytes", "0"], capture_output=True, check=True)
        max_bytes = str(archive_path.stat().st_size + self._arguments.model_bytes)
        subprocess.run([*command, "--max-bytes", max_bytes], stdout=subprocess.DEVNULL, check=True)

    def _write_result(self, suffix, content):
        (self._output_directory / f"{self._node_name}.{suffix}").write_bytes(lzma.compress(content))

    def _save_log(self):
        self._log_path.write_text(json.dumps(self.log))

    def _start_node(self, start_time):
        arguments = self._arguments
        command = [sys.executable, "-P", traced_node.__file__, "node", *self._paths]
        command += ["--churn", str(schedule.CHURN_PER_HOUR)]
        command += ["--fleet", self._input_directory / "fleet"]
        self._load = ProvisionedLoad(
            self._history_path,
            arguments.node_index,
            arguments.node_count,
            arguments.seed,
            readings_path=self._readings_path,
        )
        sleep_until(start_time)
        delay_seconds = max(time.time() - start_time, self.log.get("start_delay_seconds", 0))
        self.log["start_delay_seconds"] = round(delay_seconds, 2)
        with (self._directory / "node.log").open("a") as log_file:
            self._process = subprocess.Popen(
                command, stdout=log_file, stderr=log_file, env=self._environment
            )
        self._load.start()

    def _stop_load(self):
        self._load.should_stop.set()
        summary, log = self._load.summarize_requests(), self.log
        log["request_counts"] = summary["request_counts"] + Counter(log["request_counts"])
        log["max_forecast_seconds"] = max(d["max_forecast_seconds"] for d in (summary, log))

    def _kill_node(self):
        self._process.kill()
        return self._process.wait()

    def _inspect_disk(self, stop_time):
        command = [sys.executable, "-P", Path(__file__).with_name("inspect_disk.py")]
        command += [self._data_directory, self._readings_path]
        output = subprocess.check_output(command, env=self._environment)
        self.log["inspections"].append(json.loads(output) | {"stop_time": stop_time})

    def _replace_disk(self, event_type):
        """Crash the node at its first event of `event_type`, and restart it on an empty disk."""
        self._history_path.touch()
        tag, text = f'"type":"{event_type}"'.encode(), b""
        with self._history_path.open("rb") as history:
            while tag not in (text := text[-len(tag) :] + history.read()):
                if time.time() > self._churn_end_time:
                    return
                time.sleep(HISTORY_POLL_SECONDS)
        self._kill_node()
        self._stop_load()
        shutil.rmtree(self._data_directory)
        self._readings_path.write_text("")
        self.log["blank_disk"] = {"trigger": event_type, "time": time.time()}
        self._start_node(time.time())

    def _apply_fault(self, fault):
        sleep_until(fault.start_time - 1)
        is_absent, context = self._arguments.node_index in fault.nodes, nullcontext()
        if fault.kind == "cut":
            peers = self._peers
            if addresses := [peers[peer] for peer in peers if (peer in fault.nodes) != is_absent]:
                context = drop_traffic(addresses, self._config["mesh_listen"].rsplit(":", 1)[1])
        elif is_absent := is_absent or bool(read_metric("meshfl_proposers")):
            context = freeze_process(self._process)
        is_power_loss = is_absent and fault.kind in schedule.POWER_LOSS_SHARES
        sleep_until(fault.start_time)
        with context:
            delay_seconds = round(time.time() - fault.start_time, 2)
            self.log["faults"].append(
                {"period": fault[:3], "is_absent": is_absent, "delay_seconds": delay_seconds}
            )
            if is_power_loss:
                self._stop_load()
                self._save_log()
            sleep_until(fault.end_time)
            if is_power_loss:
                self._kill_node()
        if is_power_loss:
            self._start_node(fault.end_time)


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("deploy_directory", type=Path, help="from prepare.sh")
    parser.add_argument("node_index", type=int)
    parser.add_argument("node_count", type=int)
    parser.add_argument(
        "runs",
        nargs="+",
        help="NAME:SECONDS:TRIALS[+blank][+outage][+blackout]; SECONDS of churn, then TRIALS of a "
        "freeze and a cut, then the power losses. With blank, disks are lost in the cold start",
    )
    parser.add_argument("--meshfl", default="meshfl", help="the bundle's bin/meshfl")
    parser.add_argument("--start-time", type=float, required=True, help="Unix time")
    parser.add_argument("--seed", type=int, default=0, help="of the faults and the load")
    parser.add_argument("--work-directory", type=Path, required=True, help="for data and history")
    parser.add_argument("--data-directory", type=Path, help="for the data instead")
    parser.add_argument("--outage-seconds", type=float, default=schedule.FAULT_SECONDS)
    parser.add_argument("--restart-seconds", type=float, default=30, help="after a power loss")
    parser.add_argument("--output-directory", type=Path, required=True)
    parser.add_argument("--model-bytes", type=int, default=20_000, help="in each archive")
    return parser.parse_args()


def main():
    arguments = parse_arguments()
    runs, start_time = [], arguments.start_time
    for description in arguments.runs:
        runs.append(run := NodeRun(arguments, description, start_time))
        run.install_node()
        run.print_schedule()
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
