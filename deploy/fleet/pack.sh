#!/bin/bash
# Fills a folder with all that the machines of a fleet need: programs, scenarios, part.sh and hosts.txt.
#
#   deploy/fleet/pack.sh target/release target/fleet host 72 36 92 41 15
#
# The machines are named by the prefix and a number from 0. The counts say how many are in each region, in the order below.
set -euo pipefail
[ $# = 8 ] || { echo "usage: $0 PROGRAMS FOLDER PREFIX EAST WEST EUROPE ASIA SOUTH" >&2; exit 2; }
programs=$1 folder=$2 prefix=$3 here=$(dirname "$0")
shift 3

mkdir -p "$folder"
strip --strip-debug -o "$folder/tidewire" "$programs/tidewire"
strip --strip-debug -o "$folder/tidewire-lab" "$programs/tidewire-lab"
cp "$here/part.sh" "$here"/../../scenarios/fleet-*.toml "$folder"

# Each region is spread evenly through the list, so that both halves of a partition get their share of it.
number=0
for region in america-east america-west europe asia america-south; do
    for ((place = 0; place < $1; place++)); do
        echo "$(((2 * place + 1) * 100000 / $1)) $prefix$((number++)) $region"
    done
    shift
done | sort -n | cut -d' ' -f2- >"$folder/hosts.txt"
