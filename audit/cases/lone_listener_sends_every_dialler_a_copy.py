"""T61: After a cut, a lone listener with a thin uplink sends its backlog to each of its diallers, and the heal takes five times as long (T51's fix).

Eight peers are linked with each other, and dial a listener that has no outbound peer. Its uplink, which all links share, carries 300 kB/s.
Cut off, it accepts 4 MB, for which the line needs 13 s. All must hold that within 30 s of the first link's return (checked as 40).
In the control it is the holder that dials, over the same uplink.
"""
import socket, sys, threading, time
from harness import *
N, RATE, COUNT = 8, 300e3, 10_000
IS_LISTENER = not CONTROL
lock, free_at, sent, is_cut, is_thin = threading.Lock(), 0, 0, False, False

class Uplink(Proxy):
    def copy(self, source, sink):
        global free_at, sent
        is_near = source.getsockname()[1] == self.server.getsockname()[1]
        is_up = is_near != IS_LISTENER
        if is_up: source.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, int(os.environ.get("BUFFER", 65536)))
        try:
            while data := source.recv(4096):
                if is_up:
                    with lock:
                        free_at = due = max(free_at, time.time() - 0.005) + len(data) / RATE
                        sent += len(data)
                    time.sleep(max(0, due - time.time()))
                sink.sendall(data)
        except OSError:
            pass
        self.close([source, sink])

peers = [Node("peer", "--no-discovery", listens=True) for _ in range(N)]
if IS_LISTENER:
    holder = Node("holder", "--no-discovery", listens=True).start()
    lines = [Uplink(lambda: None if is_cut else holder.address)]
else:
    lines = [Uplink(lambda it=it: None if is_cut else it.address) for it in peers]
for at, it in enumerate(peers):
    it.start(*[p for p in peers if p is not it][:], *(lines if IS_LISTENER else []))
if not IS_LISTENER:
    holder = Node("holder", "--no-discovery", *lines).start()
need(until(lambda: all(it.is_ready() for it in peers + [holder]) and len(holder.status()["links"]) == N, 40))
is_cut = True
for it in lines: it.close()
first = now() - 60_000
holder.accept([make(created=first + 6 * at) for at in range(COUNT)])
time.sleep(11)
is_cut = False
need(until(lambda: holder.status()["links"], 40))
began, sent = time.time(), 0
ok = until(lambda: all(it.status()["transactions"] >= COUNT for it in peers), 40, 0.5)
say(f"healed {ok} in {time.time() - began:.0f} s; the line needs {COUNT * 400 / RATE:.0f}; sent {sent / COUNT / 400:.2f} copies; the peers hold", [it.status()["transactions"] for it in peers])
sys.exit(0 if ok else 1)
