"""T94: What a node with a thin uplink accepts arrives within 10 s at p99, or it says `busy`.

A node that only dials is all that joins two listeners. The first takes 200 payments a second, and the dialler 20. Its uplink
is 50 kB/s, of which its own need a third, and there is no fault. Since it floods on (T79), some of its own payments reach the
second listener only after the load has ended, and it is never `busy`. With --control the uplink is 300 kB/s.

With --just-enough it is 94 kB/s, which carries everything, and all payments are judged.
"""

import queue

from harness import *

IS_TOO_THIN = "--just-enough" not in sys.argv
RATE, DELAY, SECONDS = 300_000 if CONTROL else 50_000 if IS_TOO_THIN else 94_000, 0.02, 40


class ThinUplink:
    """All connections share the rate towards their targets."""

    free_at = 0

    def __init__(self, target):
        self.target, self.address, self.server = target.address, free_address(), self.socket()
        self.server.bind((HOST, int(self.address.split(":")[1])))
        self.server.listen()
        threading.Thread(target=self.serve, daemon=True).start()

    def socket(self):
        it = socket.socket()
        it.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1400)
        it.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        it.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16384)
        return it

    def serve(self):
        while True:
            near, far = self.server.accept()[0], self.socket()
            far.connect((HOST, int(self.target.split(":")[1])))
            for source, sink in ((near, far), (far, near)):
                held = queue.Queue()
                threading.Thread(target=self.read, args=(source, held, source is near), daemon=True).start()
                threading.Thread(target=self.write, args=(sink, held), daemon=True).start()

    def read(self, source, held, is_thin):
        try:
            while data := source.recv(1400 if is_thin else 1 << 16):
                if is_thin:
                    ThinUplink.free_at = at = max(ThinUplink.free_at, time.time() - 0.01) + len(data) / RATE
                    time.sleep(max(0, at - time.time()))
                held.put((time.time() + DELAY, data))
        except OSError:
            pass
        held.put((time.time() + DELAY, b""))

    def write(self, sink, held):
        try:
            while True:
                at, data = held.get()
                time.sleep(max(0, at - time.time()))
                sink.sendall(data) if data else sink.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass


def follow():
    connection = http.client.HTTPConnection(second.api)
    connection.request("GET", "/v1/admissions")
    try:
        for line in connection.getresponse():
            came[json.loads(line)["id"]] = time.time()
    except (OSError, http.client.HTTPException):
        pass


first, second = [Node(name, "--no-discovery", listens=True).start() for name in ("first", "second")]
dialler = Node("dialler", "--no-discovery", ThinUplink(first), ThinUplink(second)).start()
need(until(lambda: all(it.is_ready() for it in NODES)))
came, accepted, unready, refusing = {}, {first: {}, dialler: {}}, 0, 0
threading.Thread(target=follow, daemon=True).start()
time.sleep(2)
began = time.time()
for step in range(20 * SECONDS):
    time.sleep(max(0, began + step / 20 - time.time()))
    for node, count in ((first, 10), (dialler, 1)):
        accepted[node].update((id_of(it), time.time()) for it in node.accepted([make() for _ in range(count)]))
    unready, refusing = unready + (not second.is_ready()), refusing + (first.get(make()) == 503)
judged = accepted[dialler] if IS_TOO_THIN else {**accepted[first], **accepted[dialler]}
until(lambda: all(it in came for it in judged), 30, 0.5)
delays = sorted(came.get(it, time.time()) - at for it, at in judged.items())
p99 = delays[len(delays) * 99 // 100]
say(f"{len(judged)} accepted; p99 {p99:.1f} s; {sum(it not in came for it in judged)} had not come 30 s after the load")
say(f"the second listener was unready for {unready / 20:.0f} s, and the first refused 404s for {refusing / 20:.0f} s")
sys.exit(1 if p99 > 10 else 0)
