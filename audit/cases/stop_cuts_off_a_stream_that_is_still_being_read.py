"""H1354: A gateway has sent 3,500 payments on a stream, and reads their answers steadily, at
200 kB/s. The node gets SIGTERM. The rest would take under 3 s, but the node sees no activity while the socket is full,
exits long before its 5 s, and drops the answers to payments that it has stored.

In the control the gateway reads as fast as it can.
"""

import contextlib
import http.client
import sys
import threading
import time

from harness import CONTROL, Node, framed, make, need, say, until

node = Node("node").start()
stream = http.client.HTTPConnection(node.api, timeout=15)
stream.putrequest("POST", "/v1/submissions")
stream.putheader("Transfer-Encoding", "chunked")
stream.endheaders()
line, answers, text, end = stream.sock, stream.getresponse(), b"", "an end"


def send(count: int) -> None:
    body = framed([make() for _ in range(count)])
    line.sendall(b"%x\r\n%b\r\n" % (len(body), body))


def go_on_and_stop() -> None:
    need(until(lambda: node.status()["transactions"] == 3500))
    node.process.terminate()
    with contextlib.suppress(OSError):
        while True:
            send(1)
            time.sleep(0.02)


for _ in range(35):
    send(100)
threading.Thread(target=go_on_and_stop, daemon=True).start()
began = time.time()
threading.Thread(target=lambda: say("the node exits with", node.process.wait()), daemon=True).start()
try:
    while piece := answers.read1(4096):
        text += piece
        time.sleep(0 if CONTROL else max(0, began + len(text) / 200_000 - time.time()))
except (OSError, http.client.HTTPException) as error:
    end = repr(error)
need(node.process.wait() == 0, "the node did not stop cleanly")
held, accepted = node.start().status()["transactions"], text.count(b'"accepted"')
say(f"the node stored {held}. The gateway read {accepted} OKs in {len(text)} B, and then {end}")
sys.exit(int(held > accepted))
