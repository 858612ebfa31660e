#!/usr/bin/env bash
# Makes the measurements behind docs/results.md, and then that page and its charts. results/README.md says what each costs.
#
#   results/regenerate.sh                every group, and then the page
#   results/regenerate.sh peak heal      only these groups
#   results/regenerate.sh page           the page, from whichever reports are in results/
#
# BIN      A folder with tidewire and tidewire-lab, and gossipsub-node for that group. Without it they are built.
# COMMIT   What those were built from. Without it, git is asked.
# SHARD    Like 2/8: make only the second measurement of every eight, to share the groups among machines.
# ONLY     Make only those whose GROUP/NAME matches this extended regular expression.
# LIST     If set, print the commands and run nothing.
# RUNS     How many seeds `peak` and `heal` get: 3.
# SEEDS    The first and the last seed of `sweep`: "1001 1020".
# DATA     Where real nodes keep their pools: /dev/shm. `pool` uses DISK: /var/tmp.
# EXTRA    More flags for each run of a scenario, like "--set load.rate=100", for a trial.
set -euo pipefail
cd "$(dirname "$0")/.."

REAL=(peak light heal faults clocks attacks tenfold gossipsub pool)
SIMULATED=(size flood links partition hostile origins own-size sweep search)
WAYS=(silent withholding selective phantoms lying orphans greedy lagging altering sketches deaf stuffing-millisecond
    stuffing-history forging duplicating dawdling trickling slots addresses alarmist)
read -ra extra <<<"${EXTRA:-}"
shard=${SHARD:-1/1}
counted=0

# measure NAME json|text ARGUMENT...: runs tidewire-lab, and keeps its command with its report or else its output.
measure() {
    local name=$group/$1 form=$2 status=0 word line='$ tidewire-lab'
    shift 2
    [[ $name =~ ${ONLY:-.} ]] || return 0
    ((counted++ % ${shard#*/} == ${shard%/*} - 1)) || return 0
    for word in "$@"; do
        word=${word/#"$BIN"\//}
        [[ $word =~ ^[[:alnum:]_./,=-]+$ ]] && line+=" $word" || line+=" '$word'"
    done
    echo "$name: $line"
    [[ -z ${LIST:-} ]] || return 0

    local stem=results/$name@$COMMIT output began=$SECONDS
    mkdir -p "results/$group"
    rm -f "results/$name"@*
    [[ $form == text ]] || set -- "$@" --json "$stem.json"
    output=$("$BIN/tidewire-lab" "$@" 2>&1) || status=$?
    # A failed verdict is a result like any other. So is a run that could not be made, and the page then shows why.
    [[ -s $stem.json ]] || rm -f "$stem.json"
    echo "$line" >"$stem.txt"
    [[ -f $stem.json ]] || { grep -v 'so far)$' <<<"$output" | tail -n 60 || true; } >>"$stem.txt"
    echo "  status $status, after $((SECONDS - began)) s"
}

real() { measure "$1" json testnet "$2" --seed "${seed:-1}" --data-dir "${DATA:-/dev/shm}" "${@:3}" "${extra[@]}"; }
simulated() { measure "$1" json sim "$2" --seed 1 "${@:3}" "${extra[@]}"; }
each_real() { for scenario in "$@"; do real "$scenario" "scenarios/$scenario.toml"; done; }

group_peak() {
    local seed
    for seed in $(seq "${RUNS:-3}"); do real "seed-$seed" scenarios/peak.toml --duration 30s --compare-outbound 8,32; done
}

group_light() {
    real rate-700 scenarios/light.toml --duration 20s --compare-outbound 8,32
    real rate-70 scenarios/trickle.toml --duration 30s --compare-outbound 8,32
    real demo scenarios/default.toml
}

group_heal() {
    local seed
    for seed in $(seq "${RUNS:-3}"); do real "seed-$seed" scenarios/partition-even.toml; done
}

group_faults() {
    each_real durability coming-back overload thin-uplink
    real crashes scenarios/peak.toml --duration 30s --set 'limits={delivery_p99="2.5s"}' \
        --set 'fault=[{kind="kill",every="2s",lasting="1s"},{kind="pause",at="1s",every="3s",lasting="2s"}]'
}

group_clocks() { each_real wrong-clocks odd-clocks-clients; }

group_attacks() { each_real hostile siege; }

group_tenfold() {
    for rate in 70000 120000; do real "rate-$rate" scenarios/tenfold.toml --rate $rate --duration 20s; done
}

group_gossipsub() {
    local scenario=benchmarks/gossipsub/scenario.toml
    real tidewire $scenario --set drain=20s
    for mesh in lean default; do
        real "gossipsub-$mesh" $scenario --set drain=20s --binary "${gossipsub:-$BIN/gossipsub-node}" \
            --set "node.extra_flags=[\"--mesh=$mesh\",\"--bundled\"]"
    done
}

group_pool() {
    measure full-pool text scale "${DISK:-/var/tmp}" full-pool --join-in "${DATA:-/dev/shm}"
    measure intake text scale "${DISK:-/var/tmp}" intake --duration 10s
}

group_size() {
    for nodes in 60000 10000 1000 120 16; do simulated "step-$nodes" scenarios/sim-kestrel.toml --nodes $nodes; done
    simulated step-2 scenarios/sim-kestrel.toml --nodes 2 --set network.listening=0.5
    simulated steady-60000 scenarios/sim-kestrel-steady.toml
}

group_flood() {
    simulated thousand scenarios/sim-thousand.toml --compare-outbound 8,32
    for name in churn uneven grown; do simulated $name scenarios/sim-$name.toml; done
}

group_links() {
    for links in 8 16 32 64; do
        simulated "tidewire-$links" scenarios/sim-links.toml --outbound $links
        for design in flood flood-short erlay-every-peer; do
            simulated "$design-$links" scenarios/sim-links.toml --outbound $links --baseline $design
        done
        # With one peer a second, a link's turn comes only every 64 s at 64 links, so the run must be long. All that time's
        # transactions wait on every link, which at the full rate would not fit in memory. The rate hardly changes the cost.
        simulated "erlay-$links" scenarios/sim-links.toml --outbound $links --baseline erlay --rate 500 --warm-up 70s --duration 64s
    done
}

group_partition() {
    simulated capped-300 scenarios/sim-partition.toml
    simulated even-100 scenarios/partition-shared-cores.toml
    simulated peak-120 scenarios/peak.toml --duration 30s
}

group_hostile() {
    simulated a-mix scenarios/sim-hostile.toml
    for way in "${WAYS[@]}"; do simulated "$way" scenarios/sim-hostile.toml --set "hostile.ways=[\"$way\"]"; done
}

group_origins() {
    for percent in 05 30; do
        simulated "${percent#0}-percent-tidewire" scenarios/sim-spies.toml --set "network.spies=0.$percent"
        for design in flood erlay; do
            simulated "${percent#0}-percent-$design" scenarios/sim-spies.toml --set "network.spies=0.$percent" --baseline $design
        done
    done
}

# The files named sim-* have groups of their own.
group_own-size() {
    local files=()
    for file in scenarios/*.toml; do [[ $file == scenarios/@(sim|fleet)-* ]] || files+=("$file"); done
    for links in 32 8; do
        for part in 0 1 2 3; do
            # shellcheck disable=SC2046
            measure "links-$links-part-$part" json sweep --own-size --seeds 1..2 --links $links "${extra[@]}" \
                $(printf '%s\n' "${files[@]}" | awk "NR % 4 == $part")
        done
    done
}

group_sweep() {
    local seed
    # shellcheck disable=SC2086
    for seed in $(seq ${SEEDS:-1001 1020}); do measure "seed-$seed" json sweep --seeds "$seed..$((seed + 1))" "${extra[@]}"; done
}

group_search() {
    for first in $(seq 0 2000 18000); do measure "from-$first" text sim search --seeds "$first..$((first + 2000))"; done
}

(($#)) || set -- "${REAL[@]}" "${SIMULATED[@]}" page
for group in "$@"; do
    [[ $group == page || $(type -t "group_$group") ]] || { echo "The groups are: ${REAL[*]} ${SIMULATED[*]} page" >&2 && exit 2; }
done
if [[ -z ${BIN:-} && -z ${LIST:-} ]]; then
    cargo build --release --locked
    gossipsub=benchmarks/gossipsub/target/release/gossipsub-node
    [[ " $* " != *" gossipsub "* ]] || cargo build --release --locked --manifest-path benchmarks/gossipsub/Cargo.toml
fi
BIN=${BIN:-target/release}
for group in "$@"; do
    if [[ $group == page ]]; then
        "$BIN/tidewire-lab" results
    else
        COMMIT=${COMMIT:-$(git rev-parse --short HEAD)}
        "group_$group"
    fi
done
