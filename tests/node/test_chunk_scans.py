"""Each scan is verified with further queries, so a long history must take few scans."""

from unittest.mock import patch

import numpy as np

from meshfl.readings.log import READING_TYPE, ReadingLog
from meshfl.storage.store import SqliteStore


def test_a_thousand_chunks_are_read_in_few_scans(tmp_path):
    readings = np.zeros(1_000_000, READING_TYPE)
    readings["timestamp_us"] = np.arange(1, len(readings) + 1) * 10**6
    with SqliteStore(tmp_path / "readings.sqlite", sync_writes=False) as store:
        log = ReadingLog(store)
        store.write_batch(log.build_chunk_rows(0, readings))
        with patch.object(store, "scan_backward", wraps=store.scan_backward) as scan_backward:
            chunks = [chunk for _, chunk in log._iterate_chunks(0, 1 << 62)]
    assert np.array_equal(np.concatenate(chunks[::-1]), readings)
    assert len(chunks) > 900 and scan_backward.call_count < 20
