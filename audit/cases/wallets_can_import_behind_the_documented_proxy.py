"""H96: Behind the nginx block of docs/operating.md, the wallets' token is enough.

A forwarder does what that block says: it refuses each `location` that has `deny all`, and adds each `proxy_set_header`. nginx 1.22 gave
the same answers. The node has an API token and, as by default, no admin token. With --control it has one.
"""

import http.client
import json
import pathlib
import re
import sys

from harness import CONTROL, ROOT, Gateway, Node, framed, make, need, now, say, until

block = re.findall(r"(?s)```nginx\n(.*?)```", pathlib.Path("docs/operating.md").read_text())[0]
denied = [
    path if "~" in kind and "^" not in kind else "^" + re.escape(path)
    for kind, path in re.findall(r"location\s+([=~*^]*)\s*(\S+)\s*{\s*deny all", block)
]
added = {name: "127.0.0.1" for name in re.findall(r"proxy_set_header\s+(\S+)", block)}

(ROOT / "token").write_text("w" * 32)
(ROOT / "admin").write_text("a" * 32)
node = Node("node", "--api-token-file", ROOT / "token", "--max-pool-size", "16MiB")
node.start(*(["--admin-token-file", ROOT / "admin"] if CONTROL else []))
proxy = Gateway(node, lambda line: (403, b"{}") if any(re.search(it, line.split()[1]) for it in denied) else None)


def accepted(path: str, payments: list[bytes]) -> int:
    connection = http.client.HTTPConnection(proxy.api, timeout=20)
    connection.request("POST", path, framed(payments), {"Authorization": "Bearer " + "w" * 32, **added})
    return sum(it["code"] == "accepted" for it in json.loads(connection.getresponse().read()).get("results", []))


def smuggled(what: str, payments: list[bytes]) -> int:
    need(accepted("/v1/batches", payments) == 0, f"a batch takes {what}")
    count = accepted("/v1/imports", payments)
    say(f"{what}: a batch takes none, and an import {count}")
    return count


need(accepted("/v1/batches", [make()]) == 1, "the wallet cannot pay")
count = smuggled("a stamp an hour old", [make(created=now() - 3_600_000)])
count += smuggled("a stamp 115 minutes ahead", [make(created=now() + 6_900_000)])
count += smuggled(
    "a child of a parent that never existed", [make([make(created=now() - 7_400_000)], created=now() - 300_000)]
)
need(until(lambda: not accepted("/v1/batches", [make(size=4000) for _ in range(100)]), 60, 0), "the pool does not fill")
count += smuggled("payments in the peers' reserve", [make(size=4000) for _ in range(100)])
print(f"imported with a wallet's token: {count}")
sys.exit(1 if count else 0)
