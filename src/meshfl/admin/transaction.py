"""Replaces any number of files of a state directory, all or none.

Invariant: no target changes before COMMIT_FILE exists, and only renames remain after that. Whoever
takes the operator's lock first calls `complete_transaction`. For example, an enrollment in two
regions that is killed between its two registries is completed by the next command, and one that
fills the disk leaves nothing behind.
"""

import shutil
from contextlib import suppress
from pathlib import Path

from msgspec import json

from meshfl.node.config import OPERATOR_DIRECTORY, decode_file
from meshfl.storage.files import (
    PUBLIC_FILE_MODE,
    create_file,
    sync_directory,
    sync_paths,
    write_file,
)

# In the operator's directory: each rename's source and target, relative to the state directory.
COMMIT_FILE = "commit.json"
# In the state directory: new node directories, and those that are being removed.
STAGING_DIRECTORY = ".staged"


class FileTransaction:
    """The caller holds the operator's lock. It can commit several times."""

    def __init__(self, state_directory: Path) -> None:
        self._state_directory = state_directory.absolute()
        # By source, the target of each rename of the next commit.
        self._renames: dict[Path, Path] = {}
        # For `revert`: the first content and mode of each file that existed, and the new paths.
        self._former_files: dict[Path, tuple[bytes, int]] = {}
        self._created_paths: set[Path] = set()

    def stage_file(self, path: Path, content: bytes, mode: int = PUBLIC_FILE_MODE) -> None:
        """The copy lies beside `path`, whose directory may be on a file system of its own."""
        if not path.exists():
            self._created_paths.add(path)
        elif path not in self._former_files and path not in self._created_paths:
            self._former_files[path] = path.read_bytes(), mode
        path.parent.mkdir(exist_ok=True)
        self._renames[staged_path := path.with_name(f".{path.name}.staged")] = path
        create_file(staged_path, content, mode)

    def stage_directory(self, path: Path) -> Path:
        """Return the path at which the caller must create and sync the new directory `path`."""
        self._renames[staged_path := self._get_staged_directory(path)] = path
        self._created_paths.add(path)
        return staged_path

    def stage_rename(self, source: Path, target: Path) -> None:
        self._renames[source] = target

    def commit(self) -> None:
        if not self._renames:
            return
        directory = self._state_directory
        sync_paths({*self._renames, *(source.parent for source in self._renames)})
        start = len(str(directory / "_")) - 1
        renames = [[str(path)[start:] for path in pair] for pair in self._renames.items()]
        write_file(_get_commit_path(directory), json.encode(renames))
        sync_directory(directory / OPERATOR_DIRECTORY)
        self._renames.clear()
        complete_transaction(directory)

    def revert(self) -> None:
        """Undo the commits of all staged files and directories, in one further commit."""
        for path, (content, mode) in list(self._former_files.items()):
            self.stage_file(path, content, mode)
        for path in filter(Path.is_dir, self._created_paths):
            self.stage_rename(path, self._get_staged_directory(path))
        self.commit()
        for path in self._created_paths:
            path.unlink(missing_ok=True)

    def abort(self) -> None:
        """Delete the staged files, unless they are committed."""
        if not _get_commit_path(self._state_directory).exists():
            for path in (path for path in self._renames if path.name.endswith(".staged")):
                path.unlink(missing_ok=True)
        self._renames.clear()
        with suppress(OSError):
            complete_transaction(self._state_directory)

    def _get_staged_directory(self, path: Path) -> Path:
        (directory := self._state_directory / STAGING_DIRECTORY).mkdir(exist_ok=True)
        return directory / path.name


def complete_transaction(state_directory: Path) -> None:
    """Finish the renames of a commit, and delete the directories that were never committed."""
    if (commit_path := _get_commit_path(state_directory)).exists():
        renames = decode_file(commit_path, json.Decoder(list[tuple[str, str]]).decode)
        for source, target in renames:
            with suppress(FileNotFoundError):
                (state_directory / source).replace(state_directory / target)
        parents = {(state_directory / target).parent for _, target in renames}
        sync_paths(list(filter(Path.exists, parents)))
        commit_path.unlink()
        sync_directory(commit_path.parent)
    with suppress(FileNotFoundError):
        shutil.rmtree(state_directory / STAGING_DIRECTORY)


def _get_commit_path(state_directory: Path) -> Path:
    return state_directory / OPERATOR_DIRECTORY / COMMIT_FILE
