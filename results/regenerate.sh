#!/bin/sh
# Runs the simulations behind the README's charts, and draws the charts.
#
#   results/regenerate.sh                     all three sets of results
#   results/regenerate.sh links --rate 300    one set (links, size or heal), with further flags for `tidewire sim`
set -eu
cd "$(dirname "$0")/.."

# A baseline breaking a promise (status 1) is a result like any other.
simulate() {
    report="results/$1.json"
    shift
    mkdir -p "$(dirname "$report")"
    echo "$report"
    target/release/tidewire sim --seed 1 --json "$report" "$@" >/dev/null || [ $? -eq 1 ]
}

links() {
    for outbound in 8 16 24 32 64; do
        simulate "links/tidewire/$outbound" scenarios/sim-links.toml --outbound $outbound "$@"
        for baseline in flood flood-short erlay erlay-every-peer; do
            simulate "links/$baseline/$outbound" scenarios/sim-links.toml --outbound $outbound --baseline $baseline "$@"
        done
    done
}

size() {
    for nodes in 120 500 2000 10000 60000; do
        simulate "size/$nodes" scenarios/sim-kestrel.toml --nodes $nodes "$@"
    done
}

heal() {
    simulate heal/partition scenarios/sim-partition.toml "$@"
}

cargo build --release
case "${1:-all}" in
    all) links; size; heal ;;
    links | size | heal) "$@" ;;
    *) echo "usage: $0 [links|size|heal [FLAG...]]" >&2; exit 2 ;;
esac
cargo run --quiet -p tidewire-charts
