"""N12: A node on a line of 1 Mbit/s has the default 32 peers. It is cut off for 60 s, in which 120 transactions of 60
kB are accepted: a minute's work for the line. After the heal all 32 links carry large bodies at once, none completes
a message within 10 s, and they are closed as silent, over and over. With --up the thin node has accepted them
itself, and its uplink is the thin one. With --control the transactions have 400 B. It needs `unshare -Urnm`, `ip`
and `tc`.
"""

import subprocess
import sys
import time

from harness import CONTROL, Node, isolate, make, need, run, until

isolate()


IS_UP, KBIT, PEERS = "--up" in sys.argv, 1000, 32
SIZE, BYTES = 400 if CONTROL else 60_000, KBIT * 7200
run("ip link set lo mtu 1500")
run("ip route add local 10.0.0.0/8 dev lo")
run("ip rule add preference 100 lookup local")
run("ip rule del preference 0")
run("tc qdisc add dev lo root handle 1: htb")
run("tc class add dev lo parent 1: classid 1:2 htb rate 1gbit quantum 1500")
run(f"tc qdisc add dev lo parent 1:2 tbf rate {KBIT}kbit burst 4kb latency 500ms")
run(f"tc filter add dev lo parent 1: protocol ip u32 match ip {'src' if IS_UP else 'dst'} 10.2.0.1/32 flowid 1:2")
addresses = [f"10.1.0.{at + 1}" for at in range(PEERS)]
seeds = [word for it in addresses for word in ("--seed", f"{it}:7400")]
others = [
    Node(it, "--no-discovery", "--listen", f"{it}:7400", "--dial-from", it, *seeds[:8]).start() for it in addresses
]
thin = Node("thin", "--no-discovery", "--dial-from", "10.2.0.1", "--log-level", "debug", *seeds).start()
need(until(lambda: thin.is_ready() and thin.status()["peers"]["outbound"] == PEERS, 60), "the thin node is not ready")
source, sink = (thin, others[0]) if IS_UP else (others[0], thin)


def cut(verb):
    run(f"ip rule {verb} preference 10 from 10.2.0.1 to 10.1.0.0/16 blackhole")
    run(f"ip rule {verb} preference 10 from 10.1.0.0/16 to 10.2.0.1 blackhole")


cut("add")
time.sleep(15)
count = 0
for step in range(1, 121):
    count += len(
        source.accepted([make(size=SIZE) for _ in range(BYTES // SIZE * step // 120 - count)] or [make(size=SIZE)])
    )
    time.sleep(0.3)
time.sleep(10)
cut("del")
healed_at, closed = time.time(), lambda: thin.log.read_text().count("closing a link")
closed_before = closed()
for seconds in range(60, 241, 60):
    is_done = until(lambda: sink.status()["transactions"] >= count, healed_at + seconds - time.time(), 1)
    print(
        f"{time.time() - healed_at:.0f} s after the heal: {sink.status()['transactions']} of {count} have crossed,",
        f"and the thin node has closed {closed() - closed_before} links",
        flush=True,
    )
    if is_done:
        break
print(
    subprocess.run("tc -s qdisc show dev lo parent 1:2".split(), capture_output=True, text=True)
    .stdout.splitlines()[-2]
    .strip()
)
sys.exit(int(not is_done))
