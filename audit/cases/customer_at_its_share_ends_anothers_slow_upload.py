"""T1364: One customer sends more large batches than its share, and is told 429. Each such refusal calls in *anybody's*
slow upload as soon as a quarter of the memory is lent. So another customer, whose one batch comes at 25 kB/s, gets
`busy` at every try, though half of the memory is free.

In the control the first customer stays within its share.
"""

import contextlib
import http.client
import json
import sys
import threading
import time

from harness import CONTROL, ROOT, Node, framed, make, say

TOKENS = {"greedy": "the-token-of-the-greedy", "modest": "the-token-of-the-modest"}
(customers := ROOT / "customers.toml").write_text("".join(f'[{k}]\ntoken = "{v}"\n' for k, v in TOKENS.items()))
node = Node("node", "--customers-file", customers).start()
statuses: list[int] = []
LARGE = framed([*(make(size=4000) for _ in range(999)), make([make()])])


def post(who: str, body: bytes, piece: int, rest_s: float) -> tuple[int, bytes]:
    connection = http.client.HTTPConnection(node.api, timeout=60)
    connection.putrequest("POST", "/v1/batches")
    connection.putheader("Authorization", f"Bearer {TOKENS[who]}")
    connection.putheader("Content-Length", str(len(body)))
    connection.endheaders()
    for at in range(0, len(body), piece):
        connection.send(body[at : at + piece])
        time.sleep(rest_s)
    response = connection.getresponse()
    return response.status, response.read()


def press() -> None:
    """One member of its batch waits for a parent that never comes, so that this costs the machine next to nothing."""
    while True:
        with contextlib.suppress(OSError, http.client.HTTPException):
            statuses.append(post("greedy", LARGE, 1_300_000, 0.1)[0])


for _ in range(6 if CONTROL else 14):
    threading.Thread(target=press, daemon=True).start()
    time.sleep(0.2)
time.sleep(3)
answers = [post("modest", framed([make() for _ in range(400)]), 2500, 0.1) for _ in range(4)]
say("the greedy one has got", {it: statuses.count(it) for it in set(statuses)})
say("the modest one gets", [(status, json.loads(body).get("detail")) for status, body in answers])
sys.exit(int(any(status != 200 for status, _ in answers)))
