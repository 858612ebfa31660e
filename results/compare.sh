#!/usr/bin/env bash
# Runs one case of docs/results.md on several builds of the node, in turn, and prints each report.
#
#   taskset -c 0-15 results/compare.sh heal old/tidewire target/release/tidewire
#
# SEEDS   One round for each: "1 2 3".
# RATE    Transactions a second in the case `outage`: 200000.
# LAB     The harness: target/release/tidewire-lab.
# DATA    Where the harness keeps the nodes' pools: /dev/shm.
set -euo pipefail
root=$(dirname "$0")/..

lab() {
    "${LAB:-$root/target/release/tidewire-lab}" testnet "$root/$1.toml" "${@:2}" \
        --seed "$seed" --data-dir "${DATA:-/dev/shm}" --binary "$node"
}

case_steady() { lab scenarios/peak --duration 20s "$@"; }
case_eight-links() { case_steady --outbound 8; }
case_mesh() { lab benchmarks/gossipsub/scenario --set drain=20s; }
case_outage() { lab scenarios/surge-outage --nodes 12 --rate "${RATE:-200000}"; }
case_heal() { lab scenarios/wallets-partition --nodes 80 --set network.listening=0.45; }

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
