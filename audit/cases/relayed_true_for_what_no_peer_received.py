"""W12: Two honest nodes: `relayed: true` for transactions that the peer never received.

If several short IDs of an announcement match falsely, the checksum's difference passes for a single collision about
(members / 2^bits) of the time. The peer then fetches that one member and sends the receipt for the whole batch. That
is once in four such batches of 1,000 at 12 bits, and once in a thousand at the default of 20. The nodes do not
subscribe to each other, as is so for most first hops. Once it is seen, the origin is killed, to show that the peer
really lacks them. It fails if it is seen.
"""

import sys
import time

from harness import Node, framed, free_address, make, need, now, until

BITS, SECONDS = 12, 60
address, flags = (
    free_address(),
    ("--short-id-bits", BITS, "--max-downstream", "0", "--ttl", "20s", "--max-clock-error", "10s"),
)
peer = Node("node", *flags, "--listen", address).start()
origin = Node("node", *flags, "--listen", free_address(), "--seed", address).start()
need(until(origin.is_ready))
end, batches = time.time() + SECONDS, 0
while time.time() < end:
    # The peer's own clients have stamps in the same 64 ms: as many as give the batch about four false matches.
    stamp = now() // 64 * 64
    peer.accept([make(size=18, created=stamp) for _ in range(max(8, (1 << BITS) // 250))])
    results = origin.json("/v1/batches?until=relayed", framed([make(size=18, created=stamp + 1) for _ in range(1000)]))
    need(results, "a batch got no answer")
    relayed = [it["id"] for it in results.get("results", []) if it.get("relayed")]
    batches += bool(relayed)
    if peer.json(f"/v1/digest?from_ms={stamp + 1}&to_ms={stamp + 2}&partial=true")["count"] < len(relayed):
        origin.kill()
        time.sleep(3)
        lacked = sum(peer.ask(f"/v1/transactions/{id}")[0] != 200 for id in relayed)
        print(
            f"{BITS} bits, batch {batches}: relayed is true for {len(relayed)}, and 3 s later the only peer lacks {lacked} of them"
        )
        sys.exit(lacked > 0)
    # After a lull, the next receipt takes back the credit for pushing, so that a large batch is announced.
    time.sleep(1)
    origin.json("/v1/transactions?until=relayed", make())
print(f"{BITS} bits: not seen in {batches} batches")
