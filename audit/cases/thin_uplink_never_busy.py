"""T1: A node whose uplink is thinner than what its clients offer never says `busy`.

It fails if what is accepted from second 30 on takes over 10 s to reach the peer. It needs `unshare -Urnm`, `ip` and `tc`.
"""

import http.client
import json
import sys
import threading
import time

from harness import Node, id_of, isolate, make, need, run, until

isolate()
LINE_KBIT, OFFERED_KBIT, QUEUE_MS, SECONDS, SIZE = 120, 160, 500, 90, 400
thin, peer, arrived = Node("thin", listens=True), Node("peer"), {}
run("ip link set lo up mtu 1500 gso_max_segs 1")
run("tc qdisc add dev lo root handle 1: htb default 1")
run("tc class add dev lo parent 1: classid 1:1 htb rate 10gbit quantum 1500")
run(f"tc class add dev lo parent 1: classid 1:2 htb rate {LINE_KBIT}kbit quantum 1500")
run(f"tc qdisc add dev lo parent 1:2 bfifo limit {max(6000, LINE_KBIT * QUEUE_MS // 8)}")
run(f"tc filter add dev lo parent 1: protocol ip u32 match ip sport {thin.address.split(':')[1]} 0xffff flowid 1:2")


def watch():
    api = http.client.HTTPConnection(peer.api, timeout=200)
    api.request("GET", "/v1/admissions")
    try:
        for line in api.getresponse():
            if line.strip():
                arrived[json.loads(line)["id"]] = time.monotonic()
    except (OSError, http.client.HTTPException):
        pass


thin.start()
peer.start(thin)
need(until(lambda: thin.status()["peers"]["inbound"] and peer.status()["peers"]["outbound"]), "no link")
threading.Thread(target=watch, daemon=True).start()
time.sleep(3)
began, sent, accepted, busy = time.monotonic(), 0, [], 0
while (elapsed := time.monotonic() - began) < SECONDS:
    if batch := [make(size=SIZE) for _ in range(int(elapsed * OFFERED_KBIT * 125 / SIZE) - sent)]:
        codes = thin.batch(batch)
        need(None not in codes, "a batch got no answer")
        accepted += [(time.monotonic(), id_of(it)) for it, code in zip(batch, codes) if code == "accepted"]
        busy += codes.count("busy")
        sent += len(batch)
    time.sleep(0.05)
time.sleep(11)
end, worst = time.monotonic(), 0
print(f"line {LINE_KBIT} kbit/s, offered {OFFERED_KBIT}, queue {QUEUE_MS} ms: {len(accepted)} accepted, {busy} busy")
for start in range(0, SECONDS, 15):
    some = [(at, id) for at, id in accepted if start <= at - began < start + 15]
    slowest = max((arrived.get(id, end) - at for at, id in some), default=0)
    print(
        f"  accepted in seconds {start} to {start + 15}: {len(some)}, the slowest {slowest:.1f} s,"
        f" {sum(id not in arrived for _, id in some)} still not at the peer"
    )
    worst = max(worst, slowest if start >= 30 else 0)
sys.exit(int(worst > 10))
