"""The ratings of a node's devices. They follow the file in its directory without a restart."""

import logging
from collections.abc import Mapping
from pathlib import Path
from typing import Annotated

from msgspec import Meta, json

from meshfl.errors import InputError
from meshfl.node.config import RATINGS_FILE, decode_file

decode_ratings = json.Decoder(dict[str, Annotated[float, Meta(gt=0)]]).decode

logger = logging.getLogger(__name__)


class RatingsFile:
    def __init__(self, node_directory: Path) -> None:
        # Why the file is ignored.
        self.problem: str | None = None
        self._path = node_directory / RATINGS_FILE
        self._file_version: tuple[int, int, int] | None = None
        self._ratings_kw: dict[str, float] = {}

    def load_ratings(self) -> Mapping[str, float]:
        """Return the ratings by device identifier. An absent or invalid file has none."""
        try:
            status = self._path.stat()
            file_version = status.st_ino, status.st_ctime_ns, status.st_size
        except OSError:
            file_version = None
        if file_version != self._file_version:
            self._file_version, self._ratings_kw, self.problem = file_version, {}, None
            try:
                self._ratings_kw = decode_file(self._path, decode_ratings) if file_version else {}
            except InputError as error:
                self.problem = str(error)
                logger.error("ignoring all ratings: %s", error)
        return self._ratings_kw
