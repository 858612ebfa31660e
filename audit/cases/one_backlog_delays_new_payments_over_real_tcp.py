"""T316: at 1 Mbit/s, a backlog delays new payments by about half a second at most.

Two nodes share an even line of 1 Mbit/s, shaped by the kernel, with a queue of 200 ms. One has accepted 2.4 MB while the other was down.
While that crosses, it accepts $RATE (2) payments a second. It fails if they take over a second at the median. The control has no backlog.
"""

import json
import os
import sys
import time

from harness import CONTROL, Node, isolate, make, need, now, run, say, until

isolate()
RATE, SIZE = int(os.environ.get("RATE", "2")), int(os.environ.get("SIZE", "400"))
holder = Node("holder", "--no-discovery", listens=True).start()
other = Node("other", "--no-discovery", holder).start()
need(until(lambda: holder.is_ready() and other.is_ready()))
other.stop()
backlog = [] if CONTROL else holder.accept([make(size=SIZE) for _ in range(2_400_000 // SIZE)])

run("ip link set lo mtu 1500")
run("tc qdisc add dev lo root handle 1: htb")
for band, end in ((2, "sport"), (3, "dport")):
    run(f"tc class add dev lo parent 1: classid 1:{band} htb rate 1gbit quantum 1500")
    run(f"tc qdisc add dev lo parent 1:{band} tbf rate 1mbit burst 4kb latency 200ms")
    run(f"tc filter add dev lo parent 1: protocol ip u32 match ip {end} {holder.address.split(':')[1]} 0xffff flowid 1:{band}")
time.sleep(12)
other.start()
need(until(lambda: holder.status()["links"]))

accepted_at, began = {}, time.time()
for step in range(15 * RATE):
    time.sleep(max(0, began + step / RATE - time.time()))
    id = holder.pay(make())
    accepted_at[id] = now()
need(until(lambda: other.status()["transactions"] == len(backlog) + len(accepted_at), 40, 0.5), "not all has come")
lines = map(json.loads, other.ask("/v1/admissions?follow=false&partial=true")[1].splitlines())
admitted_at = {it["id"]: it["admitted_at_ms"] for it in lines}
delays = [admitted_at[id] - at for id, at in accepted_at.items()]
median = sorted(delays)[len(delays) // 2]
say(f"new payments took {median} ms at the median, and {max(delays)} at most; by the second: {delays[::RATE]}")
sys.exit(median > 1000)
