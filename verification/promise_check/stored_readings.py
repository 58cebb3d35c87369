"""Lists the posted readings on a node's disk for the checker. Run it per node after the load.

    python -m verification.promise_check.stored_readings LOG_DIRECTORY CONFIG DATA_DIRECTORY

No request reveals whether a node holds a reading. The list is raw data: use it on test fleets only.
"""

import argparse
import lzma
import time
from pathlib import Path

import msgspec

from meshfl.node.config import read_config
from meshfl.node.storage.export import open_snapshot
from meshfl.node.storage.reading_owners import read_slots
from meshfl.readings.log import ReadingLog
from meshfl.storage.data_directory import READINGS_FILE
from verification.promise_check.record import Exchange


def record_stored_readings(log_directory, config_path, data_directory):
    node, now = read_config(config_path).name, time.time()
    with (
        open_snapshot(data_directory, READINGS_FILE) as store,
        lzma.open(log_directory / f"{node}.stored", "wb", preset=1) as file,
    ):
        log = ReadingLog(store)
        for device_id, slot in read_slots(store).items():
            readings = log.read_readings(slot).tolist()
            exchange = Exchange(node, "stored", device_id, now, now, 200, None, readings)
            file.write(msgspec.json.encode(exchange) + b"\n")


def main():
    parser = argparse.ArgumentParser(usage=__doc__)
    for name in ("log_directory", "config_path", "data_directory"):
        parser.add_argument(name, type=Path)
    record_stored_readings(**vars(parser.parse_args()))


if __name__ == "__main__":
    main()
