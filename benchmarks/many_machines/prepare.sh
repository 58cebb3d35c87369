#!/bin/sh
# Provisions one run on many machines: a fleet, and one archive per node. See docs/reference/benchmarks.md.
set -eu
if [ $# -lt 4 ]; then
    echo "usage: $0 RUN_DIRECTORY HOSTS_FILE DEVICES_PER_MACHINE SEED [REGION_SIZE]" >&2
    exit 2
fi
machine_count=$(grep -c . "$2")
meshfl generate "$1/fleet" --devices $((machine_count * $3)) --days 28 --seed "$4"
meshfl init "$1/fleet" --state "$1/state" --hosts "@$2" --api-port 7700 \
    --round-interval 0 --train-fraction 0.8 ${5:+--region-size "$5"}
# The machines need only this directory.
deploy_directory=$(dirname "$1")/deploy/$(basename "$1")
mkdir -p "$deploy_directory/fleet"
cp "$1/fleet/fleet.json" "$1/fleet/recipe.npy" "$deploy_directory/fleet"
seq 0 $((machine_count - 1)) | XZ_OPT=-1 xargs -P "$(nproc)" -I{} \
    tar -cJf "$deploy_directory/node-{}.tar.xz" -C "$1/state/node-{}" --exclude ./data .
