"""T64: At a node that is ready but `partial`, a bridge takes its own envelopes for a peer's backlog, and does not catch up.

The node is partial because the network has a full node. The legacy node holds the 300 payments a second of the last 200 s, as after a
bridge's downtime, and they go on coming. The case fails if the newest to have crossed is over 20 s old, 100 s after the bridge's start.
With --control no node is full. `bridge` and `bridge-node` must be beside $TIDEWIRE.
"""

import os, pathlib, socket, struct, subprocess, sys, threading, time

from harness import BINARY, CONTROL, ROOT, Node, free_address, is_listening, make, need, now, say, spawn, until

BRIDGE, BRIDGE_NODE = (pathlib.Path(BINARY).with_name(name) for name in ("bridge", "bridge-node"))
start = lambda name, *flags, **more: Node(name, "--no-discovery", *flags, program=BRIDGE_NODE, **more).start()
small = start("small", *([] if CONTROL else ["--max-pool-size", "16MiB"]), listens=True)
core, other = start("core", small, listens=True), start("other", small)
node, address, crossed = start("bridged", core), free_address(), []
need(until(lambda: all(it.is_ready() for it in (small, core, other, node))))
for time_ms in (now() for _ in range(6)):
    core.accept([make(created=time_ms, payload=struct.pack(">QB", time_ms, 0) + os.urandom(4000)) for _ in range(1000)])
time.sleep(8)
other.kill()
need(until(lambda: node.is_ready() and node.status()["partial"] != CONTROL, 20), "it is not ready and partial")
spawn(BRIDGE, "stand-in", "--listen", address, stderr=subprocess.DEVNULL)
need(until(lambda: is_listening(address)))
link = socket.create_connection(address.split(":"))


def drain():
    while link.recv(1 << 16):
        pass


def pay(first_ms):
    for time_ms in range(first_ms, first_ms + 900_000, 10):
        time.sleep(max(0, time_ms - now()) / 1000)
        link.sendall(b"".join(struct.pack(">IQB", 29, time_ms, 0) + os.urandom(20) for _ in range(3)))


def watch():
    for line in spawn(BRIDGE_NODE, "watch", "-q", "--api", node.api, "--from", "now", "-f", "hex", stdout=subprocess.PIPE).stdout:
        crossed.append(int(line[:16], 16))


threading.excepthook = lambda _: None
for work, args in [(drain, []), (pay, [now() - 200_000]), (watch, [])]:
    threading.Thread(target=work, args=args, daemon=True).start()
time.sleep(4)
spawn(BRIDGE, "run", "--api", node.api, "--legacy", address, stderr=open(ROOT / "bridge.log", "a"))
for _ in range(5):
    time.sleep(20)
    need(crossed, "nothing has crossed")
    lag = (now() - max(crossed)) / 1000
    say(f"{len(crossed)} have crossed, and the newest of them is {lag:.1f} s old. Ready: {node.is_ready()}, partial: {node.status()['partial']}")
say("The bridge's log:", (ROOT / "bridge.log").read_text())
sys.exit(lag > 20)
