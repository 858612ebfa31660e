#!/bin/bash
# One machine's part in a run, as root, from a folder that pack.sh has filled. After a loss of power, run it again.
#
#   part.sh SCENARIO RUN HOST DISK RESULTS [flags of `tidewire-lab fleet run`]
#
# SCENARIO is `heal` for fleet-heal.toml. HOST is this machine's name in hosts.txt. DISK is the folder for the nodes, or
# `ram`. RESULTS gets the result, the harness's log and a count of the nodes' log lines. Those of other runs are deleted.
set -euo pipefail
[ $# -ge 5 ] || { echo "usage: $0 SCENARIO RUN HOST DISK RESULTS [FLAGS]" >&2; exit 2; }
scenario=$1 run=$2 host=$3 disk=$4 results=$5 here=$(dirname "$0")
shift 5

# A slow machine may still be in the last run. The others wait for it.
exec 9>/var/tmp/tidewire-fleet.lock
flock 9
find "$results" -maxdepth 1 -type f -name 'tidewire-[0-9]*' ! -name "tidewire-$run[-.]*" -delete
exec >>"$results/tidewire-$run.log" 2>&1
if [ "$disk" = ram ]; then
    disk=/var/tmp/tidewire-fleet-ram
    mountpoint -q $disk || mount --mkdir -t tmpfs -o size=75% tmpfs $disk
fi
ulimit -n "$(ulimit -Hn)"

index=$(awk -v host="$host" '$1 == host { print NR - 1 }' "$here/hosts.txt") status=0
"$here/tidewire-lab" fleet run "$here/fleet-$scenario.toml" --hosts "$here/hosts.txt" --index "$index" --run "$run" \
    --shape --keep --data-dir "$disk" --results "$results" "$@" || status=$?

find "$disk" -maxdepth 2 -path "*/tidewire-$run-*/node-*.log" -exec cat {} + | sed -E 's/[0-9a-f]*[0-9][0-9a-f.]*/N/g' |
    cut -c -200 | sort | uniq -c | sort -rn | sed -n 1,40p >"$results/tidewire-$run.lines"
rm -rf "${disk:?}/tidewire-$run-"*
exit $status
