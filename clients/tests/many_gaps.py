"""Digests can be compared though the nodes have more gaps between them than one request may name.

Each node is behind a gateway that adds gaps of its own to what a digest is to leave out.
"""

import http.server
import json
import re
import subprocess
import threading
import urllib.parse

from harness import BINARY, HOST, Node, make, now, say
from once import words_of

SOURCES = {
    "python": """
import sys, tidewire
for it in tidewire.comparable_digests(sys.argv[3:], int(sys.argv[1]), int(sys.argv[2])):
    print(it.count, it.sha256)
""",
    "typescript": """
import { comparableDigests } from "tidewire";
const [from, to, ...nodes] = process.argv.slice(2);
for (const it of await comparableDigests(nodes, +from, +to)) console.log(it.count, it.sha256);
""",
}


def with_gaps(node: Node, gaps: list[tuple[int, int]]) -> str:
    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            status, body = node.ask(self.path)
            if status == 200 and "gaps=true" in self.path:
                given = [(it["from_ms"], it["to_ms"]) for it in json.loads(body)["gaps"]]
                more = [it for it in gaps if not any(start <= it[0] and it[1] <= end for start, end in given)]
                ranges = urllib.parse.quote(",".join(f"{start}-{end}" for start, end in given + more))
                status, body = node.ask(f"{re.sub('&except=[^&]*', '', self.path)}&except={ranges}")
            self.send_response(status)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

    server = http.server.ThreadingHTTPServer((HOST, 0), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f"{HOST}:{server.server_port}"


def nodes_with_many_gaps_are_compared(client: str) -> bool:
    """Each holds a payment in each of the other's gaps. Both hold one in the widest space between those."""
    nodes, start = [Node("one").start(), Node("two").start()], now() - 30_000
    stamps = [[start + 100 * it + 50 * side + 5000 * (it >= 50) for it in range(100)] for side in (0, 1)]
    common = make(created=start + 7000)
    for node, others in zip(nodes, stamps[::-1], strict=True):
        node.accept([common, *(make(created=it) for it in others)])
    apis = [with_gaps(node, [(it, it + 10) for it in own]) for node, own in zip(nodes, stamps, strict=True)]
    if client == "command":
        flags = ["--gaps", "--from", start, "--to", start + 20_000, "--api", ",".join(apis), "--patience", "2s"]
        done = subprocess.run([BINARY, "digest", *map(str, flags)], capture_output=True, text=True, check=False)
        say(done.stdout[:500], done.stderr[:500])
        return done.returncode == 0
    [one, two] = words_of(client, SOURCES, start, start + 20_000, *apis)
    return one == two and one[0] == "1"


CHECKS = [nodes_with_many_gaps_are_compared]
