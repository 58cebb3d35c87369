"""The nodes to query and the revoked devices, which follow the operator's state directory."""

from collections.abc import Callable, Iterable
from contextlib import suppress
from pathlib import Path

from meshfl.admin.registry import list_region_names, read_device_names
from meshfl.client.fleet import FleetClient
from meshfl.errors import InputError
from meshfl.node.config import NODE_LIST_FILE


class Inventory:
    def __init__(
        self,
        create_client: Callable[[], FleetClient],
        state_directory: Path | None,
        device_ids: Iterable[str],
    ) -> None:
        self.client = create_client()
        self.revoked_ids: set[str] = set()
        # Why `client` may be outdated.
        self.problem: str | None = None
        self._create_client = create_client
        self._state_directory = state_directory
        self._known_ids = set(device_ids)
        self._file_version: tuple[int, int] | None = None

    def reload_if_changed(self) -> None:
        """Each enrollment, replacement and revocation replaces nodes.json."""
        if self._state_directory is None:
            return
        self.problem = None
        try:
            status = (self._state_directory / NODE_LIST_FILE).stat()
        except OSError:
            return
        if (file_version := (status.st_ino, status.st_ctime_ns)) == self._file_version:
            return
        try:
            self.client, self._file_version = self._create_client(), file_version
        except (InputError, OSError) as error:
            self.problem = f"the list of nodes may be outdated: {error}"
        # Without access to operator/, only the nodes' responses reveal a revocation.
        with suppress(InputError, OSError):
            names = list_region_names(directory := self._state_directory)
            id_lists = (read_device_names(directory, name).device_ids for name in names)
            current_ids = {key for device_ids in id_lists for key in device_ids if key}
            self._known_ids |= current_ids
            self.revoked_ids = self._known_ids - current_ids
