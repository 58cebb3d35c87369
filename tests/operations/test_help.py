import subprocess
import sys

import pytest

from meshfl.cli.main import COMMAND_NAMES
from tests.support.commands import run_command


@pytest.mark.parametrize("name", COMMAND_NAMES)
def test_command_prints_its_help_and_refuses_unknown_options(name):
    result = run_command(name, "--help")
    assert (result.exit_code, "Usage" in result.output) == (0, True)
    assert run_command(name, "--unknown").exit_code == 2


def test_the_list_of_commands_needs_no_package_that_a_bundle_omits():
    script = "import sys, meshfl.cli.main as m; m.build_application(); print(*sys.modules)"
    modules = subprocess.check_output([sys.executable, "-c", script], text=True).split()
    assert "meshfl.cli.fleet_command" in modules
    assert not {"scipy", "matplotlib", "jinja2", "pyarrow"} & set(modules)
