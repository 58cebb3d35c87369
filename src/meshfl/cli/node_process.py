"""Runs a node in an interpreter that has not loaded Typer, which would keep 11 MB for good.

After parsing its options, `meshfl node` executes its own command line again under the same process
ID, and passes them in the environment.
"""

import gc
import importlib
import json
import logging
import os
import signal
import sys
from functools import partial
from pathlib import Path
from typing import Any, NoReturn

from meshfl.cli.exit_codes import exit_on_error

ARGUMENTS_VARIABLE = "MESHFL_PARSED_NODE_ARGUMENTS"


def restart_with_arguments(**arguments: object) -> NoReturn:
    """Replace this process with one that passes `arguments` to `_run_node`."""
    # Prevents a loop in a program that calls the Typer application itself.
    run_node_if_restarted()
    os.environ[ARGUMENTS_VARIABLE] = json.dumps(arguments, default=os.fspath)
    os.execv(sys.executable, [sys.executable, *sys.orig_argv[1:]])


def run_node_if_restarted() -> None:
    if encoded_arguments := os.environ.pop(ARGUMENTS_VARIABLE, None):
        with exit_on_error():
            sys.exit(_run_node(**json.loads(encoded_arguments)))


def _import_http_server() -> None:
    """Import aiohttp without the 90 ms and 2 MB with which its unused client loads the CAs."""
    configured_path = os.environ.get("SSL_CERT_FILE")
    os.environ["SSL_CERT_FILE"] = os.devnull
    importlib.import_module("aiohttp")
    if configured_path is None:
        del os.environ["SSL_CERT_FILE"]
    else:
        os.environ["SSL_CERT_FILE"] = configured_path


def _run_node(
    paths: dict[str, str | None], settings: dict[str, Any], faults: dict[str, Any]
) -> int:
    # Until the event loop takes over these signals, nothing has been written that needs closing.
    for signal_number in (signal.SIGTERM, signal.SIGINT):
        signal.signal(signal_number, lambda *_: sys.exit(0))
    gc.disable()
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(levelname)s %(message)s")
    _import_http_server()
    from meshfl.admin.settings import convert_values
    from meshfl.node import process

    prepare_node = None
    if any(faults.values()):
        from meshfl.launcher.fault_control import install_faults

        prepare_node = partial(install_faults, **faults)
    given_paths = {name: Path(path) for name, path in paths.items() if path is not None}
    options = process.NodeOptions(**given_paths, setting_overrides=convert_values(settings))
    return process.run_node(options, prepare_node=prepare_node)
