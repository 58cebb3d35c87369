import json

from tests.support.commands import run_command


def run_json(*arguments):
    result = run_command(*arguments, "--json")
    assert result.exit_code == 0, result.output
    return json.loads(result.stdout)


def read_tree(directory):
    """Return the content and modification time of everything under `directory`."""
    return {
        path: (path.is_file() and path.read_bytes(), path.stat().st_mtime_ns)
        for path in [directory, *directory.rglob("*")]
    }


def kill_nodes(fleet, *nodes):
    for node in nodes:
        fleet.processes[node].kill()
    for node in nodes:
        fleet.wait_for_exit(node)
