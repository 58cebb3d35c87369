"""A command changes all regions or none, whichever of its writes is the last."""

import errno
import os
import shutil
from contextlib import contextmanager, suppress
from itertools import count
from pathlib import Path

import pytest

from meshfl.admin.regional_changes import read_unpublished
from meshfl.admin.registry import lock_operator_directory, read_registry
from meshfl.errors import InputError
from meshfl.node.config import read_node_list
from tests.regions.support import TownFleet
from tests.support.commands import run_command

BRIDGES = ((0, 0), (1, 0)), ((0, 1), (1, 1))
COMMANDS = {
    "enroll": "device enroll --from {directory}/new.csv",
    "revoke": "device revoke {a[0]}",
    "replace": "device replace {a[0]} --whole-node",
    "rate": "device rate --from {directory}/ratings.csv",
    "link": "link add {a[2]} {b[2]}",
    "unlink": "link remove {a[0]} {b[0]}",
    "move": "link add {lone} {a[2]}",
}


class KilledError(BaseException):
    pass


@contextmanager
def fail_writes(fault, write_count):
    """Let `write_count` writes succeed. Yield a list that gets the name of each failed one."""
    failures, counter = [], count()

    def patch_function(name):
        function = getattr(os, name)

        def write_or_fail(*arguments, **options):
            is_read = name == "open" and not arguments[1] & os.O_WRONLY
            # Only a new file or directory needs space.
            is_exempt = fault == "full disk" and name not in ("open", "mkdir")
            if is_read or is_exempt or next(counter) < write_count:
                return function(*arguments, **options)
            failures.append(name)
            if fault == "full disk":
                raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
            if fault == "SIGKILL":
                raise KilledError
            if len(failures) == 1:
                raise KeyboardInterrupt
            return function(*arguments, **options)

        patcher.setattr(os, name, write_or_fail)

    with pytest.MonkeyPatch.context() as patcher:
        for name in ("open", "mkdir", "link", "replace", "unlink", "rmdir"):
            patch_function(name)
        yield failures


def describe_state(state):
    """Return what the next command finds."""
    with lock_operator_directory(state):
        registries = [read_registry(state, name) for name in "ab"]
    directories = [Path(entry.config).parent for entry in read_node_list(state)]
    return {
        "change_counts": [len(registry.changes) for registry in registries],
        "device_ids": [registry.device_ids for registry in registries],
        "ratings": [[record.ratings_kw for record in registry.nodes] for registry in registries],
        "directory_count": sum(path.is_dir() for path in state.iterdir()),
        "files": [sorted(path.name for path in d.glob("[!.]*")) for d in directories],
    }


@pytest.mark.parametrize(
    ("name", "fault"),
    [*((name, "SIGKILL") for name in COMMANDS), ("enroll", "Ctrl-C"), ("enroll", "full disk")],
)
def test_a_command_is_all_or_none_at_each_write(tmp_path, name, fault):
    fleet = TownFleet(tmp_path, [3, 3, 1], 7, BRIDGES, names="abb")
    a, b, [lone] = fleet.towns
    rows = f"new-a,{a[0]} {a[1]} {b[0]},,5", f"new-b,{b[2]},node-{fleet.list_nodes('b')[1]},7"
    (tmp_path / "new.csv").write_text("\n".join(["device_id,neighbors,node,rating_kw", *rows]))
    (tmp_path / "ratings.csv").write_text(f"device_id,rating_kw\n{a[0]},5\n{b[0]},7")
    command = [w.format(directory=tmp_path, a=a, b=b, lone=lone) for w in COMMANDS[name].split()]
    before, state = describe_state(fleet.state), tmp_path / "copy"
    original = shutil.copytree(fleet.state, tmp_path / "original")
    fleet.run_command(*command)
    after, outcomes = describe_state(fleet.state), set()
    assert after != before
    for write_count in count():
        shutil.rmtree(state, ignore_errors=True)
        shutil.copytree(original, state)
        with fail_writes(fault, write_count) as failures, suppress(KilledError, OSError):
            run_command(*command, "--state", state)
        if not failures:
            break
        outcomes.add(is_saved := describe_state(state) != before)
        if not is_saved:
            assert run_command(*command, "--state", state).exit_code == 0
        elif failures[0] == "replace" and name != "rate":
            assert read_unpublished(state) == ["a", "b"]
        assert describe_state(state) == after, write_count
    # Only renames follow the commit, and they need no space.
    assert outcomes == {False, fault != "full disk"}


def test_an_enrollment_into_a_symbolic_link_is_refused_before_its_commit(tmp_path):
    fleet = TownFleet(tmp_path, [3, 3], 6, BRIDGES)
    (link := fleet.state / "node-6").symlink_to(target := tmp_path / "disk")
    target.mkdir()
    before = describe_state(fleet.state)
    command = "device", "enroll", "new", "--neighbors", fleet.towns[0][0]
    with pytest.raises(InputError, match="node-6 cannot be replaced"):
        fleet.run_command(*command)
    assert describe_state(fleet.state) == before
    link.unlink()
    link.mkdir()
    fleet.run_command(*command)
    assert (link / "node.toml").exists()
