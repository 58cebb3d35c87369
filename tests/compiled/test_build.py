"""The optional build gives the histories of plain Python, and never shadows other sources."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

import meshfl

ROOT = Path(__file__).parents[2]
PRINT_HOST_FILE = "import meshfl.host.host as module; print(module.__file__)"


def run_python(source_directory, *arguments, build_directory=""):
    variables = {"PYTHONPATH": str(source_directory), "MESHFL_COMPILED": str(build_directory)}
    variables["OPENBLAS_NUM_THREADS"] = "1"
    return subprocess.run(
        [sys.executable, *arguments], env=os.environ | variables, capture_output=True, text=True
    )


def find_host_module(source_directory, build_directory):
    """Return the file from which the host is imported, and the standard error."""
    result = run_python(source_directory, "-c", PRINT_HOST_FILE, build_directory=build_directory)
    assert result.returncode == 0, result.stderr
    return Path(result.stdout.strip()), result.stderr


@pytest.fixture
def source_directory(tmp_path):
    shutil.copytree(Path(meshfl.__file__).parent, tmp_path / "src/meshfl")
    return tmp_path / "src"


def test_a_build_gives_equal_histories_until_a_source_changes(source_directory, tmp_path):
    """One test, since the build takes a minute."""
    build_directory = tmp_path / "build"
    options = "--optimization-level=0", "--jobs=2"
    build = run_python(source_directory, "-m", "meshfl.compiled", build_directory, *options)
    assert (build.returncode, build.stderr) == (0, "")
    module_path, errors = find_host_module(source_directory, build_directory)
    assert module_path.is_relative_to(build_directory) and not errors

    digests = ROOT / "verification/history_digests.py", "--count=8", "--workers=2"
    plain = run_python(source_directory, *digests)
    compiled = run_python(source_directory, *digests, build_directory=build_directory)
    assert (compiled.returncode, compiled.stderr) == (0, plain.stderr)
    assert "radio" in compiled.stdout and compiled.stdout == plain.stdout

    # This module is not compiled, but compiled ones depend on its types.
    with (source_directory / "meshfl/protocol/records.py").open("a") as file:
        file.write("\n")
    module_path, errors = find_host_module(source_directory, build_directory)
    assert module_path == source_directory / "meshfl/host/host.py"
    assert "was built from other sources" in errors


def test_a_missing_build_is_reported(source_directory, tmp_path):
    module_path, errors = find_host_module(source_directory, tmp_path / "missing")
    assert module_path.suffix == ".py"
    assert "holds no complete build" in errors


@pytest.mark.parametrize("name", [".", "meshfl"])
def test_a_build_among_the_sources_is_refused(source_directory, name):
    result = run_python(source_directory, "-m", "meshfl.compiled", source_directory / name)
    assert result.returncode == 2 and "must be outside" in result.stderr


def test_a_default_that_mypyc_would_drop_is_refused(source_directory, tmp_path):
    with (source_directory / "meshfl/mesh/load.py").open("a") as file:
        file.write("class Example:\n    value: int | str | None = None\n")
    result = run_python(source_directory, "-m", "meshfl.compiled", tmp_path / "build")
    assert result.returncode == 1 and "meshfl.mesh.load.Example.value" in result.stderr
