"""The bundle's launcher and bytecode. The dependencies come from this environment, not from pip."""

import shutil
import subprocess
import sys
import sysconfig
from pathlib import Path

import meshfl
from deploy import build_bundle


def test_copied_bundle_runs_from_its_bytecode(tmp_path, monkeypatch):
    def copy_package(library_directory, profile):
        ignore = shutil.ignore_patterns("__pycache__")
        shutil.copytree(Path(meshfl.__file__).parent, library_directory / "meshfl", ignore=ignore)

    monkeypatch.setattr(build_bundle, "install_packages", copy_package)
    build_bundle.build_bundle(tmp_path / "bundle", "node")
    # shutil.copy resets the modification times.
    copy = shutil.copytree(tmp_path / "bundle", tmp_path / "a copy", copy_function=shutil.copy)
    (tmp_path / "link").symlink_to(copy / "bin/meshfl")
    monkeypatch.setenv("MESHFL_PYTHON", sys.executable)
    monkeypatch.setenv("PYTHONPATH", sysconfig.get_path("purelib"))
    monkeypatch.setenv("PYTHONVERBOSE", "1")
    result = subprocess.run([tmp_path / "link", "node", "--help"], capture_output=True, text=True)
    assert "CONFIG" in result.stdout
    assert f"code object from '{copy}/lib/meshfl/cli/__pycache__/node_command." in result.stderr
