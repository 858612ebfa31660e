#!/bin/sh
# Runs the simulations behind the README's charts, and draws the charts.
#
#   results/regenerate.sh                     every set of results
#   results/regenerate.sh links --rate 300    one set (links, size, heal or thousand), with further flags for `tidewire-lab sim`
set -eu
cd "$(dirname "$0")/.."

# A baseline breaking a promise (status 1) is a result like any other.
simulate() {
    report="results/$1.json"
    shift
    mkdir -p "$(dirname "$report")"
    echo "$report"
    target/release/tidewire-lab sim --seed 1 --json "$report" "$@" >/dev/null || [ $? -eq 1 ]
}

# 300 nodes at 7,000 tx/s.
links() {
    for outbound in 8 16 24 32 64; do
        simulate "links/tidewire/$outbound" scenarios/sim-links.toml --outbound $outbound "$@"
        for baseline in flood flood-short erlay-every-peer; do
            simulate "links/$baseline/$outbound" scenarios/sim-links.toml --outbound $outbound --baseline $baseline "$@"
        done
        # With one peer a second, a link's turn comes only every 64 s at 64 links, so the run must be long. All that time's
        # transactions wait on every link, which at the full rate would not fit in memory. The rate hardly changes the cost.
        simulate "links/erlay/$outbound" scenarios/sim-links.toml --outbound $outbound --baseline erlay \
            --set load.rate=500 --set warm_up=70s --set duration=64s "$@"
    done
}

# One second of 7,000 tx/s, at 32 links.
size() {
    for nodes in 120 500 2000 10000 60000; do
        simulate "size/$nodes" scenarios/sim-kestrel.toml --nodes $nodes "$@"
    done
}

# 300 nodes at 7,000 tx/s, apart for 90 s.
heal() {
    simulate heal/partition scenarios/sim-partition.toml "$@"
}

# 1,000 nodes at 7,000 tx/s. No chart shows these.
thousand() {
    for outbound in 8 32; do
        simulate "thousand/$outbound" scenarios/sim-thousand.toml --outbound $outbound "$@"
    done
}

cargo build --release
case "${1:-all}" in
    all) links; size; heal; thousand ;;
    links | size | heal | thousand) "$@" ;;
    *) echo "usage: $0 [links|size|heal|thousand [FLAG...]]" >&2; exit 2 ;;
esac
target/release/tidewire-lab charts
