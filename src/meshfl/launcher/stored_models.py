"""Finds models in data directories, reading only as many directories as needed."""

from collections.abc import Iterable, Mapping
from pathlib import Path

from meshfl.archive import layout
from meshfl.node.storage.export import open_snapshot
from meshfl.storage.data_directory import STATE_FILE


class StoredModels:
    """`models` holds those that are already known, by hexadecimal hash."""

    def __init__(
        self, data_directories: Iterable[Path], models: Mapping[str, bytes] | None = None
    ) -> None:
        self._unread_directories = iter(data_directories)
        self._models = dict(models or {})

    def read_model(self, model_hash: str) -> bytes | None:
        while model_hash not in self._models:
            directory = next(self._unread_directories, None)
            if directory is None:
                return None
            if (directory / STATE_FILE).is_file():
                self._models |= _read_models(directory)
        return self._models[model_hash]


def _read_models(data_directory: Path) -> dict[str, bytes]:
    with open_snapshot(data_directory) as store:
        model_hashes = [stored.version.model_hash for stored in layout.list_versions(store)]
        return {
            model_hash.hex(): model
            for model_hash in model_hashes
            if (model := layout.read_model(store, model_hash))
        }
