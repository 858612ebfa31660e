"""T63: A bridge that has been down for over two minutes never catches up, if its node has only inbound peers. All clocks are right.

The legacy node holds the 50 payments a second of the last 190 s, as after a bridge's downtime, and they go on coming. The case
fails if a payment made after the bridge's start takes over 20 s to cross. With --control the bridge uses the node that dials.
With --real the downtime is really waited for, and the watch lasts for 240 s. `bridge` and `bridge-node` must be beside $TIDEWIRE.
"""

import os, pathlib, socket, struct, subprocess, sys, threading, time

from harness import BINARY, CONTROL, ROOT, Node, free_address, is_listening, need, now, say, spawn, until

BRIDGE, BRIDGE_NODE = (pathlib.Path(BINARY).with_name(name) for name in ("bridge", "bridge-node"))
IS_REAL, DOWN_MS, crossed = "--real" in sys.argv, 190_000, []
listener = Node("listener", listens=True, program=BRIDGE_NODE).start()
dialler = Node("dialler", listener, program=BRIDGE_NODE).start()
need(until(lambda: dialler.is_ready() and listener.is_ready()))
node, address = dialler if CONTROL else listener, free_address()
spawn(BRIDGE, "stand-in", "--listen", address, stderr=subprocess.DEVNULL)
need(until(lambda: is_listening(address)))
link = socket.create_connection(address.split(":"))


def drain():
    while link.recv(1 << 16):
        pass


def pay(time_ms):
    for time_ms in range(time_ms, time_ms + 900_000, 20):
        time.sleep(max(0, time_ms - now()) / 1000)
        payment = struct.pack(">QB", time_ms, 0) + os.urandom(100)
        link.sendall(struct.pack(">I", len(payment)) + payment)


def watch():
    for line in spawn(BRIDGE_NODE, "watch", "--api", node.api, "-f", "hex", stdout=subprocess.PIPE).stdout:
        crossed.append(int(line[:16], 16))


threading.excepthook = lambda _: None
for work, args in [(drain, []), (pay, [now() - (0 if IS_REAL else DOWN_MS)]), (watch, [])]:
    threading.Thread(target=work, args=args, daemon=True).start()
time.sleep(DOWN_MS / 1000 if IS_REAL else 2)
spawn(BRIDGE, "run", "--api", node.api, "--legacy", address, stderr=open(ROOT / "bridge.log", "a"))
for _ in range(12 if IS_REAL else 3):
    time.sleep(20)
    need(crossed, "nothing has crossed")
    lag = (now() - max(crossed)) / 1000
    say(f"{len(crossed)} have crossed, and the newest of them is {lag:.1f} s old. Ready: {node.is_ready()}")
say("The bridge's log:", (ROOT / "bridge.log").read_text())
sys.exit(lag > 20)
