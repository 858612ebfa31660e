"""W511: a cache with default settings keeps a 404, and goes on denying a payment after it has been accepted."""

import http.client
import sys

from harness import Node, id_of, make, need, say, until

kept: dict[str, int] = {}


def through_a_cache(node: Node, path: str) -> int:
    """A shared cache as RFC 9111 allows one: it keeps a 200 or a 404, unless the answer forbids that."""
    if path in kept:
        return kept[path]
    connection = http.client.HTTPConnection(node.api, timeout=60)
    connection.request("GET", path)
    answer = connection.getresponse()
    if answer.status in (200, 404) and "no-store" not in answer.getheader("Cache-Control", ""):
        kept[path] = answer.status
    return answer.status


node, payment = Node("node").start(), make()
path = f"/v1/transactions/{id_of(payment)}"
need(until(lambda: through_a_cache(node, path) == 404))
node.pay(payment)
say("after it was accepted:", status := through_a_cache(node, path))
sys.exit(status != 200)
