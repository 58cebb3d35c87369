import subprocess
import sys

import pytest

from meshfl.cli.main import COMMAND_NAMES
from tests.support.commands import run_command


@pytest.mark.parametrize("name", COMMAND_NAMES)
def test_command_prints_its_help_and_refuses_unknown_options(name):
    result = run_command(name, "--help")
    assert (result.exit_code, "usage" in result.output.lower()) == (0, True)
    assert run_command(name, "--unknown").exit_code == 2


@pytest.mark.parametrize("option", ["--churn=1.5", "--churn=nan", "--replay=-1", "--data=x"])
def test_node_refuses_an_invalid_option(option):
    result = run_command("node", "node.toml", option)
    assert (result.exit_code, option.partition("=")[2] in result.stderr) == (2, True)


def test_node_does_not_import_typer(tmp_path):
    command = [sys.executable, "-X", "importtime", "-m", "meshfl", "node", tmp_path / "node.toml"]
    result = subprocess.run(command, capture_output=True, text=True)
    assert (result.returncode, "meshfl.node.process" in result.stderr) == (2, True)
    assert "typer" not in result.stderr.split()


def test_the_list_of_commands_needs_no_package_that_a_bundle_omits():
    script = "import sys, meshfl.cli.main as m; m.build_application(); print(*sys.modules)"
    modules = subprocess.check_output([sys.executable, "-c", script], text=True).split()
    assert "meshfl.cli.fleet_command" in modules
    assert not {"scipy", "matplotlib", "jinja2", "pyarrow"} & set(modules)
