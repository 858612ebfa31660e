"""A follower that is to end does so only at the end, though a proxy ends answers properly that the node has not."""

import http.client
import http.server
import subprocess
import threading

from harness import BINARY, HOST, Node, make, say
from once import words_of

# Its first page has one payment. The others come while it books that.
COUNT = 300
SOURCES = {
    "python": """
import sys, tidewire
print(sum(len(it.transactions) for it in tidewire.Follower(sys.argv[1:], follow=False)))
""",
    "typescript": """
import { Follower } from "tidewire";
let count = 0;
for await (const page of new Follower(process.argv.slice(2), { follow: false })) count += page.transactions.length;
console.log(count);
""",
}


def keeping_of_each_listing(node: Node, lines: int) -> str:
    """A proxy that passes so many lines. Before the first listing, the node gets its other payments."""
    later = [[make() for _ in range(COUNT - 1)]]

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            is_listing = self.path.startswith("/v1/admissions?")
            if is_listing and later:
                node.accept(later.pop())
            connection = http.client.HTTPConnection(node.api)
            connection.request("GET", self.path)
            answer = connection.getresponse()
            body = b"".join(answer.readlines()[: lines if is_listing else None])
            self.send_response(answer.status)
            for name, value in answer.getheaders():
                if name.startswith("tidewire-") and lines:
                    self.send_header(name, value)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

    server = http.server.ThreadingHTTPServer((HOST, 0), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f"{HOST}:{server.server_port}"


def is_given_all(client: str, lines: int) -> bool:
    node = Node("node").start()
    node.pay(make())
    apis = keeping_of_each_listing(node, lines), node.api
    if client != "command":
        return words_of(client, SOURCES, *apis) == [[str(COUNT)]]
    ids = subprocess.check_output([BINARY, "watch", "--no-follow", "--api", ",".join(apis)], timeout=60).split()
    say(len(ids))
    return len(ids) == COUNT


def a_part_of_a_listing_is_no_end(client: str) -> bool:
    return is_given_all(client, 100)


def nor_is_an_empty_answer(client: str) -> bool:
    return is_given_all(client, 0)


CHECKS = [a_part_of_a_listing_is_no_end, nor_is_an_empty_answer]
