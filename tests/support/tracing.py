import shutil
import subprocess

import pytest


def require_strace():
    if not shutil.which("strace") or subprocess.run(["strace", "-qqe", "none", "true"]).returncode:
        pytest.skip("strace cannot run here")
