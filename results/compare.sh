#!/usr/bin/env bash
# Runs one case of docs/results.md on several builds of the node, in turn, and prints each report.
#
#   taskset -c 0-15 results/compare.sh heal old/tidewire target/release/tidewire
#
# SEEDS   One round for each: "1 2 3".
# RATE    Transactions a second in the case `rate`: 250000.
# LAB     The harness: target/release/tidewire-lab.
# RIG     Kestrel's acceptance rig, which is not in this repository and needs root: rig.
# DATA    Where the harness keeps the nodes' pools: /dev/shm.
set -euo pipefail
root=$(dirname "$0")/..

lab() {
    "${LAB:-$root/target/release/tidewire-lab}" testnet "$root/scenarios/$1.toml" "${@:2}" \
        --seed "$seed" --data-dir "${DATA:-/dev/shm}" --binary "$node"
}
outside() { "${RIG:-rig}" "$node" --tmpfs --audit 1 --router-threads 8 --seed "$seed" "$@"; }
lossy() { outside --nodes 50 --outbound 16 --seconds 25 --mtu 1500 --loss "$1"; }

case_steady() { outside; }
case_eight-links() { outside --outbound 8; }
case_wrong-clocks() { outside --wrong-clocks 0.6 --several 0.3; }
case_light-loss() { lossy 0.001; }
case_heavy-loss() { lossy 0.01; }
case_heal() { lab fleet-partition --nodes 80 --set network.listening=0.45 "$@"; }
case_chains() { case_heal --set load.families=0 --set load.wallets=1; }
case_surge() { lab surge; }
case_outage() { lab surge-outage --set drain=32s; }
case_rate() { lab highest-rate --rate "${RATE:-250000}"; }

if (($# < 2)) || [[ ! $(type -t "case_$1") ]]; then
    echo "Usage: $0 CASE NODE_PROGRAM... The cases are: $(compgen -A function case_ | sed s/case_// | xargs)" >&2
    exit 2
fi
for seed in ${SEEDS:-1 2 3}; do
    for node in "${@:2}"; do
        echo "== $1, seed $seed: $node"
        # A failed verdict is a result like any other.
        "case_$1" || echo "== exit status $?"
    done
done
