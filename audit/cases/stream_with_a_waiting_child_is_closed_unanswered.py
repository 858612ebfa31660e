"""H1356: A node with many clients hangs up on a stream that awaits the answer for an early child, which is then stored.

The node may open 1,024 files, as is usual. A child is sent ahead of its parent, both on a stream and in a request of its own. Then 600 other
clients ask for the status, and the parent is submitted. With --control there are 60.
"""

import http.client
import json
import resource
import sys
import time

from harness import CONTROL, Node, framed, make, need, say

node = Node("node").start(preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (1024, 1024)))
parent = make()
stream, single = (http.client.HTTPConnection(node.api, timeout=15) for _ in range(2))
stream.putrequest("POST", "/v1/submissions")
stream.putheader("Transfer-Encoding", "chunked")
stream.endheaders()
line, answers = stream.sock, stream.getresponse()
line.sendall(b"%x\r\n%b\r\n" % (len(body := framed([child := make([parent])])), body))
single.request("POST", "/v1/transactions", make([parent]))
time.sleep(0.5)

began, others = time.time(), [http.client.HTTPConnection(node.api, timeout=15) for _ in range(60 if CONTROL else 600)]
for other in others:
    other.request("GET", "/v1/status")
    other.getresponse().read()
node.pay(parent)
need(time.time() - began < 6, "the others took too long")
need(json.load(single.getresponse())["code"] == "accepted", "the child in a request of its own was not accepted")
try:
    answer = answers.readline()
except (OSError, http.client.HTTPException):
    answer = b""
say(f"the request of its own was accepted. The stream got {answer.decode() or 'no answer'}, and a GET of its child gives {node.get(child)}")
sys.exit(0 if answer else 1)
