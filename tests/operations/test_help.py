import pytest

from meshfl.cli.main import COMMAND_NAMES
from tests.support.commands import run_command


@pytest.mark.parametrize("name", COMMAND_NAMES)
def test_command_prints_its_help_and_refuses_unknown_options(name):
    result = run_command(name, "--help")
    assert (result.exit_code, "Usage" in result.output) == (0, True)
    assert run_command(name, "--unknown").exit_code == 2
