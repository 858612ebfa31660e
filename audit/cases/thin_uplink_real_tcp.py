"""T1: What a node accepts behind a router with a thin uplink takes over 10 s, with the kernel's own TCP and shaper.

    thin_uplink_real_tcp.py [listener|dialler|inbound|one-peer|control [QUEUE]]

Its uplink falls to 1 Mbit/s for 45 s, with a queue of QUEUE (200ms), while its clients offer 3.2. It fails if what it
accepts meanwhile takes over 10 s at p99. `control` leaves the line alone. It needs `unshare -Urnm`, `ip`, `tc` and `nsenter`.
"""

import json
import subprocess
import sys
import time

from harness import BINARY, Node, id_of, isolate, make, need, spawn

Node.timeout_s = 30

isolate()
shape, queue = [*sys.argv[1:], *["listener", "200ms"][len(sys.argv) - 1 :]]


def inside(pid):
    return ["nsenter", f"--net=/proc/{pid}/ns/net"] if pid else []


def sh(pid, *commands):
    subprocess.run([*inside(pid), "sh", "-ec", "; ".join(commands)], check=True)


router, far = (spawn("unshare", "--net", "sleep", "300").pid for _ in range(2))
time.sleep(0.5)
sh(0, f"ip link add name eth0 type veth peer name in0 netns {router}", "ip addr add 10.0.1.2/24 dev eth0")
sh(0, "ip link set eth0 up", "ip route add default via 10.0.1.1")
sh(router, f"ip link add name out0 type veth peer name eth0 netns {far}")
sh(router, "ip addr add 10.0.1.1/24 dev in0", "ip addr add 10.0.2.1/24 dev out0")
sh(router, "ip link set in0 up", "ip link set out0 up", "echo 1 > /proc/sys/net/ipv4/ip_forward")
sh(far, "ip link set lo up", "ip addr add 10.0.2.2/24 dev eth0", "ip link set eth0 up")
sh(far, "ip route add default via 10.0.2.1")

count, listens = 4 if shape == "inbound" else 7, shape not in ("dialler", "one-peer")
addresses = ["10.0.1.2:7500"] + [f"10.0.2.2:{7500 + at}" for at in range(1, count)]
nodes = [Node("node") for _ in addresses]
for at, node in enumerate(nodes):
    node.api = f"{'10.0.2.2' if at else '127.0.0.1'}:{7600 + at}"
    seeds = addresses[not listens :] if at else {"inbound": [], "one-peer": addresses[1:2]}.get(shape, addresses)
    flags = ["--data-dir", node.folder, "--no-discovery", "--api", node.api]
    flags += ["--listen", addresses[at]] if at or listens else []
    flags += [word for seed in seeds if seed != addresses[at] for word in ("--seed", seed)]
    spawn(*inside(at and far), BINARY, "node", *flags, stderr=subprocess.DEVNULL)
time.sleep(5)

began, accepted, busy = time.time(), {}, 0
for tick in range(530):
    time.sleep(max(0, began + tick / 10 - time.time()))
    if tick == 80 and shape != "control":
        sh(router, f"tc qdisc add dev out0 root tbf rate 1mbit burst 8kb latency {queue}")
    batch = [make() for _ in range(100)]
    codes = nodes[0].batch(batch)
    need(None not in codes, "a batch got no answer")
    oks = [it for it, code in zip(batch, codes) if code == "accepted"]
    if tick >= 80:
        accepted.update(dict.fromkeys(map(id_of, oks), time.time()))
        busy += 100 - len(oks)
need(accepted, "nothing was accepted")
if shape != "control":
    sh(router, "tc qdisc del dev out0 root")
time.sleep(20)

delays = dict.fromkeys(accepted, 0)
for node in nodes[1:]:
    lines = map(json.loads, node.ask("/v1/admissions?follow=false&partial=true")[1].splitlines())
    admitted = {it["id"]: it["admitted_at_ms"] / 1000 for it in lines}
    delays = {id: max(delay, admitted.get(id, float("inf")) - accepted[id]) for id, delay in delays.items()}
delays = sorted(delays.values())
p99 = delays[int(0.99 * len(delays))]
print(f"{shape}, queue {queue}: {len(accepted)} accepted, {busy} busy; p99 {p99:.1f} s")
sys.exit(p99 > 10)
