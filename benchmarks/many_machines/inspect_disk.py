"""Prints, as JSON, a stopped node's intact versions and the acknowledged readings that it lacks."""

import argparse
import json
from functools import cache
from pathlib import Path

import numpy as np

from meshfl.archive.layout import list_versions, read_model
from meshfl.node.storage.export import open_snapshot
from meshfl.node.storage.reading_owners import read_slots
from meshfl.protocol.records import compute_hash
from meshfl.readings.log import ReadingLog
from meshfl.storage.data_directory import READINGS_FILE

HASH_PREFIX_LENGTH = 8


def format_version_name(cluster_id, version, model_hash):
    return f"{cluster_id} {version} {model_hash[:HASH_PREFIX_LENGTH]}"


def list_intact_versions(data_directory):
    with open_snapshot(data_directory) as store:
        return [
            format_version_name(version.cluster_id, version.version, version.model_hash.hex())
            for version in (stored.version for stored in list_versions(store))
            if compute_hash(read_model(store, version.model_hash) or b"") == version.model_hash
        ]


def list_lost_readings(data_directory, readings):
    with open_snapshot(data_directory, READINGS_FILE) as store:
        log, slots = ReadingLog(store), read_slots(store)

        @cache
        def read_loads(device_id):
            return dict(log.read_readings(slots[device_id]).tolist()) if device_id in slots else {}

        return [
            (device_id, unix_time, load_kw)
            for device_id, unix_time, load_kw in readings
            if read_loads(device_id).get(round(unix_time * 1e6)) != float(np.float32(load_kw))
        ]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data_directory", type=Path)
    parser.add_argument("readings_path", type=Path, help="from LoadGenerator")
    arguments = parser.parse_args()
    readings = [json.loads(line) for line in arguments.readings_path.read_text().splitlines()]
    result = {
        "versions": list_intact_versions(arguments.data_directory),
        "reading_count": len(readings),
        "lost_readings": list_lost_readings(arguments.data_directory, readings),
    }
    print(json.dumps(result))


if __name__ == "__main__":
    main()
