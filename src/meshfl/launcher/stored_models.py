"""Finds models in data directories, reading only as many directories as needed."""

from collections.abc import Iterable, Mapping
from pathlib import Path

from meshfl.runtime.collection import read_ranked_models
from meshfl.runtime.data_directory import STATE_FILE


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
                self._models |= read_ranked_models(directory, "")
        return self._models[model_hash]
