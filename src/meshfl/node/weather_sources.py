"""Gives each device of a node its zone's weather, from the mesh and from the fleet directory."""

import asyncio
import logging
from pathlib import Path
from typing import TYPE_CHECKING

from meshfl.errors import InputError, MeshflError
from meshfl.host.host import Host
from meshfl.learning.weather.zone_weather import ZoneWeather
from meshfl.readings.fleet_weather import find_weather_file, read_zones_in_subprocess
from meshfl.weather.issues import get_issue_key
from meshfl.weather.wire.messages import Issue

if TYPE_CHECKING:
    from meshfl.weather.store import ZoneLog

logger = logging.getLogger(__name__)


class WeatherSources:
    def __init__(self, fleet_directory: Path) -> None:
        self._fleet_directory = fleet_directory
        self._host: Host | None = None
        self._file_issues: dict[str, list[Issue]] = {}
        # Identifies the file and the zones that were last read.
        self._file_version: object = None
        self._logged_error = ""
        # By zone, the log from the mesh, and its union with the file.
        self._weathers: dict[str, tuple[ZoneLog | None, ZoneWeather]] = {}

    async def attach_host(self, host: Host) -> None:
        self._host = host
        await self.reload_file()

    def find_weather(self, index: int) -> ZoneWeather | None:
        """Return the same object for as long as the weather of the device is unchanged."""
        if self._host is None or index not in self._host.specs:
            return None
        store, zone = self._host.weather.find_store(index), self._host.specs[index].weather_zone
        log = store.logs.get(zone) if store else None
        if log is None and zone not in self._file_issues:
            return None
        if zone not in self._weathers or self._weathers[zone][0] is not log:
            received = [signed.issue for signed in log.decode_issues()] if log else []
            issues = *self._file_issues.get(zone, ()), *received
            by_key = {get_issue_key(issue): issue for issue in issues}
            self._weathers[zone] = log, ZoneWeather(by_key.values())
        return self._weathers[zone][1]

    async def reload_file(self) -> None:
        """If the file has become invalid, its earlier content stays."""
        try:
            if (issues := await self._read_changed_file()) is not None:
                self._file_issues, self._weathers, self._logged_error = issues, {}, ""
        except (MeshflError, OSError) as error:
            if not isinstance(error, InputError):
                # The next attempt may succeed, although the file is the same.
                self._file_version = None
            if str(error) != self._logged_error:
                self._logged_error = str(error)
                logger.error("ignoring the weather file: %s", error)

    async def _read_changed_file(self) -> dict[str, list[Issue]] | None:
        known_version, path = self._file_version, find_weather_file(self._fleet_directory)
        if path is None or self._host is None:
            self._file_version = None
            return {} if self._file_issues else None
        status, zones = path.stat(), {spec.weather_zone for spec in self._host.specs.values()}
        self._file_version = status.st_ino, status.st_ctime_ns, status.st_size, zones
        if self._file_version == known_version:
            return None
        return await asyncio.to_thread(read_zones_in_subprocess, path, zones)
