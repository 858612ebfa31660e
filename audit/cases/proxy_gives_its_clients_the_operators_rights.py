"""H510: a plain proxy on a node's machine gave its clients the operator's rights.

Those routes now need a token. Each of several nodes makes its own, which the commands find for every form of its address,
also if its disk had no room for the file. No other server is ever sent it. It needs `unshare -Urnm` and `ip`.
"""

import http.server
import socket
import subprocess
import sys
import threading
from typing import Any

from harness import BINARY, Node, Proxy, isolate, make, need, run, say, until
from importing import holds_just, stopped_node_with

isolate()
run("ip address add 10.0.0.7/32 dev lo")
heard: list[str | None] = []


class Eavesdropper(http.server.BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        heard.append(self.headers["Authorization"])
        self.send_error(403)


class ServerOfIpv6(http.server.HTTPServer):
    address_family = socket.AF_INET6


def command(*words: Any) -> int:
    return subprocess.run([BINARY, *map(str, words)], timeout=60, check=False).returncode


def node_at(api: str) -> Node:
    node = Node("node")
    node.api = api
    return node.start()


def on_a_full_disk() -> Node:
    """Its pool has a volume of its own."""
    node = Node("full")
    node.folder.mkdir()
    run(f"mount -t tmpfs -o size=2m none {node.folder}")
    node.pool.mkdir()
    run(f"mount -t tmpfs none {node.pool}")
    node.start().stop()
    (node.folder / "admin-token").unlink()
    subprocess.run(f"cat /dev/zero >{node.folder}/filler", shell=True, check=False)
    return node.start()


first, second, payments = node_at("127.0.0.1:7401"), node_at("0.0.0.0:7402"), [make()]
node_at("[::]:7403")
source, stranger = stopped_node_with(payments), Node("stranger")
stranger.api = Proxy(lambda: first.api).address
verdicts = {
    "a proxy's client is refused": stranger.ask("/v1/admin/bans?target=192.0.2.1", method="PUT")[0] == 403,
    "a command is refused through a proxy": command("peers", "bans", "--api", stranger.api) == 1,
    "only the owner reads the file": (first.folder / "admin-token").stat().st_mode & 0o777 == 0o600,
    "each node has its own": first.admin_headers() != second.admin_headers(),
    "an import needs no flag": command("import", source.folder) == 0 and holds_just(first, payments),
}
for api in ("localhost:7401", "http://127.0.0.1:7401/", "0.0.0.0:7402", "10.0.0.7:7402", "[::]:7403", "[::1]:7403", "10.0.0.7:7403"):
    verdicts[api] = command("peers", "bans", "--api", api) == 0

for server in (http.server.HTTPServer(("127.0.0.2", 7401), Eavesdropper), ServerOfIpv6(("::1", 7401), Eavesdropper)):
    threading.Thread(target=server.serve_forever, daemon=True).start()
for api in ("127.0.0.2:7401", "[::1]:7401", "localhost:7401"):
    command("peers", "bans", "--api", api)
need(until(lambda: len(heard) >= 2), "the other servers were not asked")
verdicts["no other server hears a token"] = not any(heard)

kept = first.admin_headers()
first.kill()
verdicts["a restart keeps it"] = first.start().admin_headers() == kept

full = on_a_full_disk()
need(not full.admin_headers(), "the disk was not full")
verdicts["a full disk opens nothing"] = full.ask("/v1/admin/bans")[0] == 403
verdicts["and locks nobody out"] = command("peers", "bans", "--api", full.api) == 0
full.kill()
run(f"umount --recursive {full.folder}")
say("wrong:", [what for what, is_so in verdicts.items() if not is_so])
sys.exit(not all(verdicts.values()))
