#!/bin/sh
# Runs prepare.sh, run_machine.py and analyze.py with one local network namespace per machine.
# Nothing leaves those namespaces. Run it from the repository's root; MESHFL names a bundle's program.
set -eu
if [ $# -lt 4 ]; then
    echo "usage: $0 NEW_DIRECTORY MACHINES SEED NAME:SECONDS:TRIALS:DEVICES[:REGION_SIZE]..." >&2
    exit 2
fi
[ -n "${IS_IN_NAMESPACE:-}" ] || exec env IS_IN_NAMESPACE=1 unshare --map-root-user --net "$0" "$@"
directory=$(realpath "$1") machine_count=$2 seed=$3
shift 3
mkdir "$directory"
ip link add bridge0 up type bridge
seq -f 198.18.0.%g:7600 "$machine_count" > "$directory/hosts.txt"
runs=
for description; do
    IFS=: read -r name seconds trial_count device_count region_size <<END
$description
END
    "$(dirname "$0")/prepare.sh" "$directory/$name" "$directory/hosts.txt" \
        "$device_count" "$seed" $region_size
    runs="$runs $name:$seconds:$trial_count"
done
start_time=$(($(date +%s) + 5 + $# * machine_count / 2))
for index in $(seq 0 $((machine_count - 1))); do
    unshare --net sh -euc "
        ip link set lo up
        ip link add wire0 up type veth peer name port$index netns $$
        ip address add 198.18.0.$((index + 1))/24 dev wire0
        nsenter --target $$ --net ip link set port$index master bridge0 up"'
        exec "$@"' sh \
        python -m benchmarks.many_machines.run_machine "$directory/deploy" "$index" \
        "$machine_count" $runs --meshfl "${MESHFL:-meshfl}" --start-time "$start_time" \
        --seed "$seed" --work-directory "$directory/work/$index" \
        --output-directory "$directory/results/$index" &
done
wait
exit_code=0
for run in $runs; do
    echo "== $run"
    python -m benchmarks.many_machines.analyze "$directory/${run%%:*}" "$directory/results" ||
        exit_code=1
done
exit $exit_code
