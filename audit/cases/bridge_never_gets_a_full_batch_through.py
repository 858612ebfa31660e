"""N23: A bridge whose line cannot carry a full batch in the node's minute sends that again and again, and nothing crosses.

The line has 400 kbit/s, and the backlog is of 4 MB. The case fails unless all of it has crossed in 150 s.
"""

import pathlib
import socket
import struct
import subprocess
import sys

from harness import BINARY, ROOT, Node, free_address, is_listening, isolate, need, now, run, say, spawn, until

BRIDGE = pathlib.Path(BINARY).with_name("bridge")

isolate()
node, legacy = Node("node").start(), free_address()
run("ip link set lo mtu 1500")
run("tc qdisc add dev lo root handle 1: htb")
run("tc class add dev lo parent 1: classid 1:1 htb rate 400kbit")
run("tc qdisc add dev lo parent 1:1 pfifo limit 20")
run(f"tc filter add dev lo parent 1: protocol ip u32 match ip dport {node.api.split(':')[1]} 0xffff flowid 1:1")
spawn(BRIDGE, "stand-in", "--listen", legacy, stderr=subprocess.DEVNULL)
need(until(lambda: is_listening(legacy)), "the legacy node did not start")
wallet = socket.create_connection(legacy.split(":"))
payments = [struct.pack(">QB", now(), 0) + struct.pack(">I", serial) * 10_000 for serial in range(100)]
wallet.sendall(b"".join(struct.pack(">I", len(it)) + it for it in payments))
log = ROOT / "bridge.log"
spawn(BRIDGE, "run", "--api", node.api, "--legacy", legacy, stderr=open(log, "w"))
has_crossed = until(lambda: node.status().get("transactions") == len(payments), 150, 5)
say("payments that have crossed:", node.status()["transactions"], log.read_text())
sys.exit(not has_crossed)
