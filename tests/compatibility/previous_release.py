"""Extracts the source of the previous release from the repository's history."""

import io
import subprocess
import tarfile
from pathlib import Path

import pytest

PREVIOUS_RELEASE, PREVIOUS_COMMIT, PREVIOUS_LEVEL = "0.5.0", "26106f47", 1


def extract_previous_release(output_directory):
    """Return the directory to put on PYTHONPATH."""
    command = ["git", "archive", PREVIOUS_COMMIT, "src"]
    result = subprocess.run(command, cwd=Path(__file__).parents[2], capture_output=True)
    if result.returncode:
        pytest.skip(f"this checkout lacks commit {PREVIOUS_COMMIT}: {result.stderr.decode()}")
    with tarfile.open(fileobj=io.BytesIO(result.stdout)) as archive:
        archive.extractall(output_directory, filter="data")
    return output_directory / "src"
