"""H17: `watch` hangs for good on a stream that has gone silent, if `/readyz` at the same address still answers.

That is what a load balancer or a proxy gives it when the node behind the stream freezes or loses its power. The
follower asks for a heartbeat every 10 s, and never notices that none comes. It has a second, healthy node named, and
does not use it. Control: the same, with the nodes named directly.
"""

import signal
import socket
import sys
import threading

from harness import BINARY, HOST, ROOT, Node, make, say, spawn, until

Node.timeout_s = 15

first, second, third = Node("first"), Node("second"), Node("third")
second.start("--listen", second.address)
first.start("--seed", second.address)
third.start("--seed", second.address)
assert until(lambda: first.is_ready() and second.is_ready() and third.is_ready(), 20)

# A TCP load balancer: new connections go to a healthy node, and those that are open are left alone.
healthy, server = [first], socket.create_server((HOST, 0))


def pump(source, sink):
    try:
        while data := source.recv(1 << 16):
            sink.sendall(data)
        sink.shutdown(socket.SHUT_WR)
    except OSError:
        pass


def balance():
    while True:
        near, far = server.accept()[0], socket.create_connection((HOST, int(healthy[0].api.split(":")[1])))
        for pair in [(near, far), (far, near)]:
            threading.Thread(target=pump, args=pair, daemon=True).start()


threading.Thread(target=balance, daemon=True).start()
apis = {"control": f"{first.api},{second.api}", "balanced": f"{HOST}:{server.getsockname()[1]},{second.api}"}
watchers = {
    name: spawn(BINARY, "watch", "--api", api, stdout=open(ROOT / name, "w"), stderr=open(ROOT / f"{name}.err", "w"))
    for name, api in apis.items()
}
has_seen = lambda name, id: id in (ROOT / name).read_text()
before = second.pay(make(payload=b"before"))
assert until(lambda: all(has_seen(name, before) for name in apis), 10)

healthy[0] = second
first.process.send_signal(signal.SIGSTOP)
after = second.pay(make(payload=b"after"))
say("the first node is frozen, the balancer has moved to the second, and that has accepted a payment")
assert until(lambda: has_seen("control", after), 60)
say("control: has it")
is_sound = until(lambda: has_seen("balanced", after), 90)
say(
    f"balanced: has it: {is_sound}; exit status: {watchers['balanced'].poll()}; said: {(ROOT / 'balanced.err').read_text()!r}"
)
sys.exit(0 if is_sound else 1)
