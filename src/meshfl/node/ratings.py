"""The ratings of a node's devices. They follow the file in its directory without a restart."""

import logging
from collections.abc import Mapping
from pathlib import Path
from typing import Annotated

from msgspec import Meta, json

from meshfl.errors import InputError
from meshfl.node.config import RATINGS_FILE, decode_content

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
        """Return the ratings by device identifier. An absent or invalid file has none.

        After a failed system call, the earlier ratings stay, and the next call reads again.
        """
        try:
            self._reload_file()
        except FileNotFoundError:
            self._file_version, self._ratings_kw, self.problem = None, {}, None
        except OSError as error:
            self._file_version = None
            self._report_problem(f"cannot read {self._path}: {error.strerror}")
        except InputError as error:
            self._ratings_kw = {}
            self._report_problem(str(error))
        return self._ratings_kw

    def _reload_file(self) -> None:
        status = self._path.stat()
        file_version = status.st_ino, status.st_ctime_ns, status.st_size
        if file_version != self._file_version:
            content, self._file_version = self._path.read_bytes(), file_version
            self._ratings_kw = decode_content(self._path, content, decode_ratings)
            self.problem = None

    def _report_problem(self, problem: str) -> None:
        if problem != self.problem:
            self.problem = problem
            logger.error("ignoring the ratings file: %s", problem)
