"""The weather stores of a host's devices, and their rows on its disk."""

from typing import TYPE_CHECKING

from meshfl.protocol.store import Store, WriteBatch
from meshfl.weather.signatures import VerifySignature

if TYPE_CHECKING:
    from meshfl.weather.store import WeatherStore

KEY_PREFIX = b"weather/"
_OWNER_BYTES = 4
_SHARED_OWNER = (1 << 8 * _OWNER_BYTES) - 1


class WeatherStores:
    """On field links each device stands for a node, and has a store. Otherwise all share one."""

    def __init__(
        self, disk: Store, verify_signature: VerifySignature, has_field_links: bool
    ) -> None:
        self.verify_signature, self._has_field_links = verify_signature, has_field_links
        self._stores: dict[int, WeatherStore] = {}
        # The owners whose stores may have changed since the last write began.
        self._changed_owners: set[int] = set()
        # The owners and keys of the write in flight, or of the last one if it has failed.
        self._unconfirmed_keys: set[tuple[int, bytes]] = set()
        # Numbers the writes that have begun, the one in flight, and the last that has succeeded.
        self._write_number = self._pending_number = self.durable_write_number = 0
        for key, value in disk.scan_prefix(KEY_PREFIX):
            key = key.removeprefix(KEY_PREFIX)
            self._open_store(int.from_bytes(key[:_OWNER_BYTES])).load_row(key[_OWNER_BYTES:], value)
        for store in self._stores.values():
            store.complete_load()

    @property
    def has_new_rows(self) -> bool:
        return bool(self._changed_owners)

    @property
    def is_durable(self) -> bool:
        return not (self._changed_owners or self._unconfirmed_keys)

    def find_store(self, index: int) -> "WeatherStore | None":
        """Return None if the device has never had weather."""
        return self._stores.get(self._get_owner(index))

    def get_store(self, index: int) -> "WeatherStore":
        return self._open_store(self._get_owner(index))

    def wipe_device(self, index: int) -> None:
        if self._has_field_links and (store := self.find_store(index)):
            store.clear_rows()

    def request_write(self) -> int:
        """Return the `durable_write_number` from which on all present changes are on the disk."""
        self._changed_owners.update(owner for owner, _ in self._unconfirmed_keys)
        return self._write_number + bool(self._changed_owners)

    def take_rows(self) -> WriteBatch:
        """Rows that failed wait for the next change, so that they cannot block a device's state."""
        if not self._changed_owners:
            return {}
        for owner in self._changed_owners:
            self._unconfirmed_keys.update((owner, key) for key in self._stores[owner].take_keys())
        self._changed_owners = set()
        self._write_number = self._pending_number = self._write_number + 1
        return {
            KEY_PREFIX + owner.to_bytes(_OWNER_BYTES) + key: self._stores[owner].encode_row(key)
            for owner, key in sorted(self._unconfirmed_keys)
        }

    def complete_write(self, succeeded: bool) -> None:
        if succeeded and self._pending_number:
            self._unconfirmed_keys, self.durable_write_number = set(), self._pending_number
        self._pending_number = 0

    def _get_owner(self, index: int) -> int:
        return index if self._has_field_links else _SHARED_OWNER

    def _open_store(self, owner: int) -> "WeatherStore":
        if owner not in self._stores:
            # A fleet without weather never loads this module.
            from meshfl.weather.store import WeatherStore

            self._stores[owner] = WeatherStore(
                self.verify_signature, lambda: self._changed_owners.add(owner)
            )
        return self._stores[owner]
