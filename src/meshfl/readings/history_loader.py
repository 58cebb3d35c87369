"""Reads the histories of a source, and finds the files that must be read again.

For example, a file is read again once its size or time has changed or it is gone, and a file with
rows in the future is read again once the clock has moved.
"""

import time

from meshfl.readings.outliers import MAX_CLOCK_SKEW_SECONDS
from meshfl.readings.series import Series
from meshfl.readings.sources import FileSource, FileVersion, ReadingSource


class HistoryLoader:
    def __init__(self, source: ReadingSource, step_seconds: int) -> None:
        self._source, self._step_seconds = source, step_seconds
        self.has_files = isinstance(source, FileSource)
        # By device_id, a description of the rows of its file that are set aside for their dates.
        self.outliers = source.outliers if isinstance(source, FileSource) else {}
        self.cadences = source.cadences if isinstance(source, FileSource) else {}
        self._file_versions: dict[str, FileVersion] = {}
        # By device_id, when a file with outlying dates was read. They depend on the clock.
        self._outlier_read_times: dict[str, float] = {}

    def load_histories(self, device_ids: list[str]) -> list[Series]:
        return self._load_series(device_ids, self._find_changed_files(device_ids))

    def read_changed_files(self, device_ids: list[str]) -> dict[str, Series]:
        """Return, by device_id, the histories whose files changed since they were last read."""
        versions = self._find_changed_files(device_ids)
        histories = self._load_series(list(versions), versions) if versions else []
        return dict(zip(versions, histories, strict=True))

    def mark_unread(self, device_id: str) -> None:
        """The device must have an empty history by now."""
        self._file_versions.pop(device_id, None)

    def _find_changed_files(self, device_ids: list[str]) -> dict[str, FileVersion]:
        """Return, by device_id, the version of each file that differs from the one last read."""
        if not isinstance(source := self._source, FileSource):
            return {}
        now = time.time()
        expired = source.transient_failures | {
            name
            for name, read_time in list(self._outlier_read_times.items())
            if abs(now - read_time) > MAX_CLOCK_SKEW_SECONDS
        }
        return {
            name: new
            for name, new in zip(device_ids, source.read_file_versions(device_ids), strict=True)
            if new != self._file_versions.get(name) or (new and name in expired)
        }

    def _load_series(self, device_ids: list[str], versions: dict[str, FileVersion]) -> list[Series]:
        """`versions` precede the read, and count as read only once it has succeeded."""
        read_time = time.time()
        histories = self._source.load_series(device_ids, self._step_seconds)
        self._file_versions.update(versions)
        for name in versions:
            self._outlier_read_times.pop(name, None)
            if name in self.outliers:
                self._outlier_read_times[name] = read_time
        return histories
