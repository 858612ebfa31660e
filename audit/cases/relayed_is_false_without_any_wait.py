"""W1365: Gateways keep a node's API on several threads, and submit with `until=relayed`. Its peer is well, and the memory
for waiters is nearly empty. Now and then a whole part gets `relayed: false` within milliseconds, since two threads
have tried the lock of a line that nobody ever waits in.

Members that are invalid make the API's threads busy, and cost the relay nothing. The control leaves those out, and
sends at a pace that one thread can take.
"""

import http.client
import sys
import threading
import time

from harness import CONTROL, Node, framed, make, need, say, until

peer = Node("peer", listens=True).start()
node = Node("node", peer).start()
need(until(node.is_ready))
ends_at, padding = time.time() + 120, [] if CONTROL else [b"\x09" * 30] * 600
hasty: list[float] = []


def submit() -> None:
    stream = http.client.HTTPConnection(node.api, timeout=30)
    stream.putrequest("POST", "/v1/submissions?until=relayed")
    stream.putheader("Transfer-Encoding", "chunked")
    stream.endheaders()
    line, answers = stream.sock, stream.getresponse()
    while time.time() < ends_at and not hasty:
        members, text, began = [*(make(size=40) for _ in range(8)), *padding], b"", time.time()
        line.sendall(b"%x\r\n%b\r\n" % (len(body := framed(members)), body))
        while text.count(b"\n") < len(members):
            need(piece := answers.read1(1 << 20), "the stream has ended")
            text += piece
        if b'"relayed":false' in text and (took := time.time() - began) < 5:
            hasty.append(round(took, 3))
        time.sleep(0.02 if CONTROL else 0)


threads = [threading.Thread(target=submit) for _ in range(12)]
for thread in threads:
    thread.start()
for thread in threads:
    thread.join()
say("`relayed: false` came after so many seconds:", hasty)
sys.exit(int(bool(hasty)))
