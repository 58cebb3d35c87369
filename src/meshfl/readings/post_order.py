"""Refuses a post that its sender numbered before a stored correction for one of its devices.

For example, post 1 has a wrong load, post 2 corrects it, and a proxy then sends post 1 again. A
refusal has no effect, so a sender that still waits repeats its post with a higher number. That
repetition ignores the corrections since the refusal, or a frequent sender would starve a slow one.
"""

import hashlib
from collections.abc import Callable

import numpy as np

from meshfl.errors import MeshflError
from meshfl.readings.log import READING_FORMAT, Entries, ReadingLog, split_entries
from meshfl.readings.posted import MAX_TIMESTAMP_US

# This exceeds the number of concurrent requests. A forgotten refusal costs one more repetition.
MAX_REFUSAL_COUNT = 4096


class OutdatedPostError(MeshflError):
    def __init__(self, sequence: int, min_sequence: int) -> None:
        super().__init__(
            f"the post has sequence number {sequence}, and could undo a correction up to number "
            f"{min_sequence}; nothing was stored; if it is current, send it with a higher number"
        )
        self.min_sequence = min_sequence


class PostOrder:
    """A post stores its number only if it has a null, or does not follow earlier timestamps."""

    def __init__(self, log: ReadingLog, get_newest_us: Callable[[int], int]) -> None:
        """`get_newest_us` bounds the timestamps of a device's logged readings."""
        self._log, self._get_newest_us = log, get_newest_us
        # By device, a bound on the timestamps that it has posted, including withdrawn ones.
        self._newest_us: dict[int, int] = {}
        # By device, the highest number of an admitted post.
        self._max_sequences: dict[int, int] = {}
        # By the hash of its entries, the number that a refused post must exceed until it is stored.
        self._refusals: dict[bytes, int] = {}

    def admit_post(self, entries: Entries, sequence: int | None) -> dict[bytes, bytes]:
        """Return the rows to store with `entries`, or raise OutdatedPostError."""
        log = self._log
        ranges = [
            (device, *_find_time_range(records)) for device, records in split_entries(entries)
        ]
        self._check_sequence(entries, sequence, [device for device, _, _ in ranges])
        rows: dict[bytes, bytes] = {}
        # The log keeps no timestamp of a null, so only its number tells of it after a restart.
        withdrawing_devices = set(entries["device"][np.isnan(entries["load_kw"])].tolist())
        for device, first_us, last_us in ranges:
            newest_us = earlier_us = self._newest_us.get(device, -1)
            if newest_us < 0:
                newest_us = earlier_us = self._get_newest_us(device)
                if log.get_correction_sequence(device):
                    # Before the node's start, that correction may have withdrawn a later reading.
                    earlier_us = MAX_TIMESTAMP_US
            is_correction = first_us <= earlier_us or device in withdrawing_devices
            if sequence and is_correction and sequence >= log.get_correction_sequence(device):
                rows |= log.record_correction_sequence(device, sequence)
            self._newest_us[device] = max(newest_us, last_us)
            if sequence and sequence > self._max_sequences.get(device, 0):
                self._max_sequences[device] = sequence
        return rows

    def _check_sequence(self, entries: Entries, sequence: int | None, devices: list[int]) -> None:
        refusals, min_sequence = (
            self._refusals,
            max(map(self._log.get_correction_sequence, devices)),
        )
        sequence = min_sequence if sequence is None else sequence
        if sequence >= min_sequence and not refusals:
            return
        key = hashlib.sha256(entries.data).digest()
        if sequence < min_sequence and sequence <= refusals.get(key, sequence):
            # No copy that was stored before this refusal has a higher number than the stated one.
            stated = max(min_sequence, *(self._max_sequences.get(device, 0) for device in devices))
            refusals.setdefault(key, stated)
            if len(refusals) > MAX_REFUSAL_COUNT:
                del refusals[next(iter(refusals))]
            raise OutdatedPostError(sequence, stated)
        # The sender may now correct these entries, so no other copy of them is exempt.
        refusals.pop(key, None)


def _find_time_range(records: bytes) -> tuple[int, int]:
    return min(READING_FORMAT.iter_unpack(records))[0], max(READING_FORMAT.iter_unpack(records))[0]
