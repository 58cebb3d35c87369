"""Logs what the checker must know about the injected faults, and starts nodes.

    python -m verification.promise_check.fault_log LOGS start DISK CONFIG ROOT [NODE_OPTION...]
    python -m verification.promise_check.fault_log LOGS phase {faults,cut,healthy} [NODE...]

Log `faults` before arbitrary faults. Log `cut` once the named nodes are in a minority and nothing
else is wrong, and `healthy` just before the last fault ends. Log phases on the client's machine.
"""

import argparse
import os
import shutil
import subprocess
import sys
import time
from pathlib import Path

import msgspec

REPLACED_DISKS = ("old", "backup", "empty")
DISKS = ("formatted", "same", *REPLACED_DISKS)
PHASES = ("faults", "cut", "healthy")
LOG_NAME = "faults.log"


class FaultEvent(msgspec.Struct, frozen=True, order=True):
    time: float
    # One of DISKS or PHASES.
    kind: str
    nodes: tuple[str, ...] = ()


def log_event(log_directory, kind, nodes=()):
    with (log_directory / LOG_NAME).open("ab") as file:
        file.write(msgspec.json.encode(FaultEvent(time.time(), kind, tuple(nodes))) + b"\n")


def read_events(directory):
    decoder = msgspec.json.Decoder(FaultEvent)
    logs = [path.read_bytes() for path in directory.rglob(LOG_NAME)]
    return sorted({event for log in logs for event in decoder.decode_lines(log)})


def prepare_node(log_directory, disk, config_path, root_directory):
    """Set up the disk of a stopped node, and return the command that starts it.

    An old disk is the data directory as it was at the last start on a formatted, same or empty
    disk. A backup is that copy, restored through meshfl backup.
    """
    name = config_path.parent.name
    log_event(log_directory, disk, [name])
    data_directory, snapshot_directory = root_directory / "data", root_directory / "snapshot"
    sources = {"formatted": config_path.with_name("data"), "old": snapshot_directory}
    if disk != "same":
        shutil.rmtree(data_directory, ignore_errors=True)
    if disk in sources:
        copy_durably(sources[disk], data_directory)
    elif disk == "backup" and any(snapshot_directory.iterdir()):
        options = ["--data-dir", snapshot_directory, "--output", data_directory]
        subprocess.check_call([sys.executable, "-m", "meshfl", "backup", config_path, *options])
    data_directory.mkdir(parents=True, exist_ok=True)
    if disk not in ("old", "backup"):
        shutil.rmtree(snapshot_directory, ignore_errors=True)
        copy_durably(data_directory, snapshot_directory)
    options = ["--data-dir", data_directory, "--history", log_directory / f"{name}.jsonl"]
    return [sys.executable, "-m", "meshfl", "node", config_path, *options]


def copy_durably(source, target):
    shutil.copytree(source, target)
    for path in [*target.rglob("*"), target, target.parent]:
        descriptor = os.open(path, os.O_RDONLY)
        os.fsync(descriptor)
        os.close(descriptor)


def main():
    parser = argparse.ArgumentParser(usage=__doc__)
    parser.add_argument("log_directory", type=Path)
    commands = parser.add_subparsers(dest="command", required=True)
    start, phase = commands.add_parser("start"), commands.add_parser("phase")
    start.add_argument("disk", choices=DISKS)
    start.add_argument("config_path", type=Path)
    start.add_argument("root_directory", type=Path)
    start.add_argument("node_options", nargs=argparse.REMAINDER)
    phase.add_argument("kind", choices=PHASES)
    phase.add_argument("nodes", nargs="*")
    arguments = parser.parse_args()
    if arguments.command == "phase":
        log_event(arguments.log_directory, arguments.kind, arguments.nodes)
    else:
        command = prepare_node(
            arguments.log_directory, arguments.disk, arguments.config_path, arguments.root_directory
        )
        os.execv(command[0], command + arguments.node_options)


if __name__ == "__main__":
    main()
