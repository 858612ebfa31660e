"""T1357: With `until=relayed`, a stream holds the answers of all that came in one piece until the slowest receipt of that piece
has come, and only then turns to its early children. So at a node that is cut off, an early child whose parent follows at once is answered
after 20 s, where it would get its answer after 10 s alone. A refusal in that piece is answered after 10 s, where it comes at once alone.

With --control each is sent in a piece of its own.
"""

import http.client
import json
import sys
import time

from harness import CONTROL, Node, framed, make, need, say, until

peer = Node("peer", listens=True).start()
node = Node("node", peer).start()
need(until(node.is_ready))
peer.stop()
need(until(lambda: node.submit(make()) == "accepted", 15, 0.2))

parent = make()
payments = {"unrelated": make(), "invalid": b"\x07" + make()[1:], "child": make([parent]), "parent": parent}
connection = node.connect()
connection.sendall(b"POST /v1/submissions?until=relayed HTTP/1.1\r\nHost: node\r\nTransfer-Encoding: chunked\r\n\r\n")
response = http.client.HTTPResponse(connection)
response.begin()
need(response.status == 200)

bodies, began = list(payments.values()), time.time()
for piece in [[it] for it in bodies] if CONTROL else [bodies[:3], bodies[3:]]:
    connection.sendall(b"%x\r\n%s\r\n" % (len(framed(piece)), framed(piece)))
    time.sleep(0.1)
waits = {}
for _ in payments:
    answer = json.loads(response.readline())
    waits[name := list(payments)[answer["index"]]] = time.time() - began
    say(f"{name}: {answer['code']} after {waits[name]:.1f} s")
sys.exit(int(waits["child"] > 13 or waits["invalid"] > 3))
