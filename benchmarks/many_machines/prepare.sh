#!/bin/sh
# Provisions one run on many machines. See docs/benchmarks.md.
set -eu
if [ $# -ne 4 ]; then
    echo "usage: $0 RUN_DIRECTORY HOSTS_FILE DEVICES_PER_MACHINE SEED" >&2
    exit 2
fi
machine_count=$(grep -c . "$2")
meshfl generate "$1/fleet" --devices $((machine_count * $3)) --days 28 --seed "$4"
meshfl init "$1/fleet" --state "$1/state" --hosts "@$2" --api-port 7700 \
    --round-interval 0 --train-fraction 0.8
