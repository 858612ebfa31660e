"""H1354: A clean stop resets a stream of submissions while answers are still on their way, so stored payments go unanswered.

A gateway sends 7,000 payments a second and reads all the while. Its path has a round trip of 100 ms, and loses 1% of its packets.
The node gets SIGTERM, up to eight times. With --control nothing is lost on the path.
"""

import contextlib
import http.client
import json
import socket
import sys
import threading
import time

import harness
from harness import CONTROL, Node, framed, make, need, say
from lossy import Network

harness.isolate()
network = Network(50, 0 if CONTROL else 0.01)


def send(line: socket.socket) -> None:
    with contextlib.suppress(OSError):
        for _ in range(1000):
            body = framed([make() for _ in range(70)])
            line.sendall(b"%x\r\n%b\r\n" % (len(body), body))
            time.sleep(0.01)


for port in range(21_000, 21_008):
    node = Node("node")
    node.api = f"127.31.0.1:{port}"
    node.start()
    stream = http.client.HTTPConnection(f"127.31.1.1:{port}", timeout=15, source_address=("127.31.0.2", 0))
    stream.putrequest("POST", "/v1/submissions")
    stream.putheader("Transfer-Encoding", "chunked")
    stream.endheaders()
    line, answers, codes, end = stream.sock, stream.getresponse(), [], "an end"
    threading.Thread(target=send, args=[line], daemon=True).start()
    threading.Timer(2, node.process.terminate).start()
    try:
        for text in answers:
            codes.append(json.loads(text)["code"])
    except (OSError, http.client.HTTPException, ValueError) as error:
        end = repr(error)
    need(node.process.wait() == 0, "the node did not stop cleanly")
    held, accepted = node.start().status()["transactions"], codes.count("accepted")
    say(f"the node stored {held}. The gateway read {accepted} OKs, and then {end}")
    node.kill()
    if held > accepted:
        sys.exit(1)
