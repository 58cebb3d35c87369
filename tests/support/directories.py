"""Snapshots of directories, to show that a command modifies nothing."""


def read_tree(directory):
    """Return the content and modification time of everything under `directory`."""
    return {
        path: (path.is_file() and path.read_bytes(), path.stat().st_mtime_ns)
        for path in [directory, *directory.rglob("*")]
    }
