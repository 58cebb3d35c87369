"""An unreadable sector costs at most the rows in it, and a failing disk changes nothing."""

import errno
import os
import shutil
import subprocess
import sys
from pathlib import Path
from unittest.mock import Mock

import pytest

from meshfl.storage.data_directory import READINGS_FILE
from meshfl.storage.pages import PAGE_BYTES, TABLE_LEAF
from meshfl.storage.unreadable_pages import copy_readable_pages
from tests.node.test_store_crashes import read_files
from tests.node.test_write_ahead_log import COUNT_NAME, LOG_NAME, read_rows, write_killed_directory

# Prints the number of rows that an export finds, and then a start.
READER = """
import pathlib, sys
from meshfl.storage import unreadable_pages
from meshfl.storage.data_directory import READINGS_FILE, Identity, open_store
from meshfl.node.storage.export import open_snapshot
unreadable_pages.RETRY_DELAYS_SECONDS = [0]
directory = pathlib.Path(sys.argv[1])
for open_rows in (
    lambda: open_snapshot(directory, READINGS_FILE),
    lambda: open_store(directory / READINGS_FILE, Identity("fleet", "node-0")),
):
    try:
        with open_rows() as store:
            print(len(store.scan_prefix(b"row/")))
    except Exception as error:
        print(type(error).__name__)
"""


@pytest.fixture(scope="module")
def run_reader(tmp_path_factory):
    library_path = tmp_path_factory.mktemp("library") / "unreadable_file.so"
    source_path = Path(__file__).parents[1] / "support/unreadable_file.c"
    subprocess.run(["gcc", "-shared", "-fPIC", "-o", library_path, source_path], check=True)

    def run_process(path, start, stop):
        environment = os.environ | {
            "LD_PRELOAD": str(library_path),
            "UNREADABLE_RANGE": f"{path.stat().st_ino} {start} {stop}",
        }
        command = [sys.executable, "-c", READER, path.parent]
        return subprocess.check_output(command, env=environment, text=True).split()

    return run_process


@pytest.mark.parametrize(
    ("name", "page_index"),
    [*((READINGS_FILE, n) for n in range(5)), (LOG_NAME, 0), (LOG_NAME, 3), (COUNT_NAME, 0)],
)
def test_a_start_and_an_export_skip_a_permanently_unreadable_page(
    tmp_path, run_reader, name, page_index
):
    directory, rows = write_killed_directory(tmp_path, 8 if name == LOG_NAME else 55)
    if name == READINGS_FILE:
        read_rows(directory)
    content, start = (directory / name).read_bytes(), page_index * PAGE_BYTES
    page = content[start : start + PAGE_BYTES]
    if name == READINGS_FILE and page[0] == TABLE_LEAF:
        rows = {key: value for key, value in rows.items() if value not in page}
    assert rows
    assert run_reader(directory / name, start, start + 512) == [str(len(rows))] * 2
    assert read_rows(directory) == rows
    assert content in [path.read_bytes() for path in directory.glob(f"corrupt-*/{name}")]
    assert not any(directory.glob("repair-*"))


@pytest.mark.parametrize("name", [READINGS_FILE, LOG_NAME])
def test_a_mostly_unreadable_file_is_left_unchanged(tmp_path, run_reader, name):
    directory, _ = write_killed_directory(tmp_path, 55)
    files = read_files(directory)
    assert run_reader(directory / name, PAGE_BYTES, 1 << 40) == ["OSError", "UnavailableStoreError"]
    assert read_files(directory) == files


def test_a_transient_read_error_costs_no_page(tmp_path, monkeypatch):
    error = OSError(errno.EIO, "transient")
    (tmp_path / "file").write_bytes(b"content")
    monkeypatch.setattr(shutil, "copyfile", Mock(side_effect=error))
    monkeypatch.setattr(os, "pread", Mock(side_effect=[error, error, b"content"]))
    assert copy_readable_pages(tmp_path / "file", tmp_path / "copy") == 0
    assert (tmp_path / "copy").read_bytes() == b"content"
