"""`meshfl node`. It uses argparse, since Typer would cost a node 11 MB and 0.3 s at each start."""

import argparse
import gc
import logging
import os
import signal
import sys
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path
from typing import TYPE_CHECKING, NoReturn

from meshfl.node.http.server_import import import_http_server

if TYPE_CHECKING:
    from meshfl.node.assembly import Node

SUMMARY = "Run one node in the foreground."
CHURN_HELP = "Fraction of devices that leave per hour. One round stands for 15 minutes."
REPLAY_HELP = "In each round, reveal this many steps of the readings beyond --train-fraction."
EXIT_CODE_HELP = (
    "Exit codes: 0 stopped by SIGTERM or SIGINT; 1 crashed; 2 invalid configuration, or a port or "
    "data directory that is in use or another node's; 3 storage unavailable; 4 store corrupted "
    "while running (restart the node); 5 revoked."
)
# Name, type, metavariable and help.
VALUE_OPTIONS = (
    ("--data-dir", Path, "DIR", "All mutable state. Default: data/ beside CONFIG."),
    ("--fleet", Path, "DIR", "The fleet directory, if it has moved since init."),
    ("--history", Path, "FILE", "Append events for `meshfl verify`."),
    ("--capture", Path, "DIR", "Record all messages for `meshfl audit`."),
    ("--round-interval", float, "SECONDS", "Default: that of node.toml."),
    ("--train-fraction", float, "F", "Default: that of node.toml."),
    ("--churn", float, "FRACTION_PER_HOUR", CHURN_HELP),
    ("--replay", int, "STEPS", REPLAY_HELP),
)


def parse_arguments(command_line: Sequence[str]) -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        "meshfl node", description=SUMMARY, epilog=EXIT_CODE_HELP, allow_abbrev=False
    )
    parser.add_argument("config", type=Path, metavar="CONFIG", help="The node's node.toml.")
    for name, value_type, metavariable, help_text in VALUE_OPTIONS:
        parser.add_argument(name, type=value_type, metavar=metavariable, help=help_text)
    parser.add_argument(
        "--fault-control", action="store_true", help="For tests: read fault commands from stdin."
    )
    parser.set_defaults(churn=0.0, replay=0)
    arguments = parser.parse_args(command_line)
    if not 0 <= arguments.churn <= 1:
        parser.error(f"got --churn {arguments.churn}, expected 0 to 1")
    if arguments.replay < 0:
        parser.error(f"got --replay {arguments.replay}, expected at least 0")
    return arguments


def run_node(command_line: Sequence[str]) -> NoReturn:
    """`command_line` holds the arguments after `meshfl node`."""
    arguments = parse_arguments(command_line)
    # Until the event loop takes over these signals, nothing has been written that needs closing.
    for signal_number in (signal.SIGTERM, signal.SIGINT):
        signal.signal(signal_number, lambda *_: sys.exit(0))
    gc.disable()
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(levelname)s %(message)s")
    import_http_server()
    from meshfl.admin.settings import convert_values, find_current_run
    from meshfl.launcher.pid_file import remove_pid, write_pid
    from meshfl.launcher.preloading import wait_for_start_request
    from meshfl.node import process
    from meshfl.node.history_file import get_history_path

    # `up` observes only histories, and its report needs the same held-out range on all nodes.
    if arguments.history is None and (run := find_current_run(arguments.config)):
        # Of two values of an option, the later one applies.
        arguments = parse_arguments([*run.node_arguments, *command_line])
        arguments.history = get_history_path(arguments.config)
        if arguments.round_interval is None:
            arguments.round_interval = run.round_interval_seconds
        if arguments.train_fraction is None:
            arguments.train_fraction = run.train_fraction
        logging.getLogger(__name__).info(
            "joining the run of `meshfl up`: --history %s --round-interval %s --train-fraction %s "
            "--churn %s --replay %s%s",
            *(arguments.history, arguments.round_interval, arguments.train_fraction),
            *(arguments.churn, arguments.replay),
            f" --capture {arguments.capture}" if arguments.capture else "",
        )
    faults = {
        "churn_per_hour": arguments.churn,
        "replay_steps": arguments.replay,
        "fault_control": arguments.fault_control,
    }
    # As for a node of `up`, and for the command that `up` prints.
    history_path = get_history_path(arguments.config)
    has_pid_file = arguments.history is not None and arguments.history.resolve() == history_path

    def prepare_node(node: "Node") -> None:
        """The node has locked its data directory, so no other process of it runs."""
        if has_pid_file:
            write_pid(history_path.parent, os.getpid())
        if any(faults.values()):
            from meshfl.launcher.fault_control import install_faults

            install_faults(node, **faults)

    settings = {
        "round_interval_seconds": arguments.round_interval,
        "train_fraction": arguments.train_fraction,
    }
    options = process.NodeOptions(
        config_path=arguments.config,
        data_directory=arguments.data_dir,
        fleet_directory=arguments.fleet,
        history_path=arguments.history,
        capture_directory=arguments.capture,
        setting_overrides=convert_values(settings),
        prepared_readings=wait_for_start_request(),
    )
    exit_code = process.run_node(options, prepare_node=prepare_node)
    remove_pid(history_path.parent, os.getpid())
    for stream in filter(None, (sys.stdout, sys.stderr)):
        with suppress(OSError):
            stream.flush()
    # All files are closed. Finalizing the interpreter would take 0.2 s with 12,500 devices.
    os._exit(exit_code)
