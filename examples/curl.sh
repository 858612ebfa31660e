#!/usr/bin/env bash
# Submits a payment and reads it back, with curl, jq and xxd alone.
#
#     examples/curl.sh "a signed payment"
set -euo pipefail
api=http://${TIDEWIRE_API:-127.0.0.1:7401}
ask() {
    curl --silent --show-error --fail-with-body \
        ${TIDEWIRE_API_TOKEN_FILE:+--oauth2-bearer "$(cat "$TIDEWIRE_API_TOKEN_FILE")"} "$@"
}

# The envelope: version 1, the node's time in 8 bytes, and no parents. Then the payload.
transaction=$(mktemp)
trap 'rm "$transaction"' EXIT
now=$(ask "$api/v1/status" | jq .time_ms)
{ printf '01%016x00' "$now" | xxd -revert -plain; printf %s "$1"; } >"$transaction"

# curl itself sends the same bytes again after `busy`, and waits as long as Retry-After says.
answer=$(ask --retry 5 -H 'Content-Type: application/octet-stream' --data-binary @"$transaction" "$api/v1/transactions") ||
    { echo "$answer" >&2; exit 1; }
id=$(tail -1 <<<"$answer" | jq --raw-output .id)

ask "$api/v1/transactions/$id" | cmp - "$transaction"
echo "$id"
