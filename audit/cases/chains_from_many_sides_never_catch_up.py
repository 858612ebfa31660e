"""T106: after a hub's outage, nodes behind it do not catch up on wallets that keep spending their last payment.

Nine nodes dial one listener, over round trips of 300 ms and lines without a limit. Each has one wallet that pays 250 times
a second, a third of the peak in all. All clocks are right. They are cut off, and hold what 90 s of that come to. After the
heal the wallets go on. Everything from before the heal must be everywhere within 30 s.
With --control the payments have no parents. Settings can be given like `nodes=9 rate=250 delay=0.15 watch=60`.
"""

import queue
import socket
import sys
import threading
import time

from harness import CONTROL, NODES, Node, Proxy, id_of, make, need, now, say, until

given = dict(word.split("=") for word in sys.argv[1:] if "=" in word)
COUNT, RATE, WATCH = (int(given.get(*it)) for it in [("nodes", 9), ("rate", 250), ("watch", 60)])
DELAY, CUT_S = float(given.get("delay", 0.15)), 90


def in_thread(function, *words):
    threading.Thread(target=function, args=words, daemon=True).start()


class Line(Proxy):
    def copy(self, source, sink):
        held = queue.Queue()
        in_thread(self.deliver, held, sink)
        try:
            while data := source.recv(1 << 18):
                held.put((time.time() + DELAY, data))
        except OSError:
            pass
        held.put((0, b""))

    def deliver(self, held, sink):
        try:
            while (item := held.get())[1]:
                time.sleep(max(0, item[0] - time.time()))
                sink.sendall(item[1])
            sink.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass


def spend(node, created):
    payment = make([] if CONTROL else wallets[node][-1:], created=created, payload=350)
    wallets[node].append(id_of(payment))
    return payment


def keep_paying(node):
    waiting = []
    while not is_over:
        time.sleep(0.1)
        waiting = waiting or [spend(node, now()) for _ in range(RATE // 10)]
        codes = node.batch(waiting)
        refused.extend(code for code in codes if code != "accepted")
        waiting = [it for it, code in zip(waiting, codes) if code != "accepted"]


is_cut, is_over, refused = False, False, []
hub = Node("hub", "--no-discovery", listens=True).start()
line = Line(lambda: None if is_cut else hub.address)
wallets = {Node("leaf", "--no-discovery", line).start(): [] for _ in range(COUNT)}
need(until(lambda: all(node.is_ready() for node in NODES)), "they are not ready")
is_cut = True
line.close()
began = now() - 1000 * CUT_S
for node in wallets:
    node.accept([spend(node, began + 1000 * at // RATE) for at in range(RATE * CUT_S)])
time.sleep(10)

backlog, until_ms = COUNT * RATE * CUT_S, began + 1000 * CUT_S
lacking = lambda node: backlog - node.json(f"/v1/digest?partial=true&to_ms={until_ms}").get("count", 0)
[in_thread(keep_paying, node) for node in wallets]
cpu = lambda: sum(node.cpu_seconds() for node in NODES) + time.process_time()
is_cut, healed_at, last = False, time.time(), (time.time(), cpu())
while True:
    time.sleep(5)
    took, lacks = time.time() - healed_at, [lacking(node) for node in NODES]
    cores, last = (cpu() - last[1]) / (time.time() - last[0]), (time.time(), cpu())
    orphans = [node.status().get("orphan_bytes", 0) // 10**6 for node in NODES]
    say(f"{took:.0f} s after the heal, of {backlog} they lack {lacks}; MB of orphans {orphans}; {cores:.1f} cores")
    if not any(lacks) or took > WATCH:
        break
    late_at = took
is_over = True
say(f"{len(refused)} submissions were refused")
sys.exit(1 if any(lacks) or globals().get("late_at", 0) > 30 else 0)
