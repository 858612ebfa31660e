"""H13: With a limit of 1,024 open files, idle connections that show no token lock everyone out, and the pool takes no
more.

The 2,048 seats are not cut to fit the limit, so the quietest is never closed. The control has a limit of 4,096. It
fails if a newcomer is not served, or an earlier client is told `busy`.
"""

import http.client
import json
import resource
import select
import sys
import time

from harness import ROOT, Node, framed, make


def trial(files):
    token = ROOT / "token"
    token.write_text("0123456789abcdef0123")
    limit = lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (files, files))
    node = Node("node", "--api-token-file", token, "--max-pool-size", "64MiB").start(preexec_fn=limit)
    wallet, codes = http.client.HTTPConnection(node.api, timeout=20), []
    wallet.connect()
    strangers = [node.connect() for _ in range(1100)]
    time.sleep(1)
    if select.select([wallet.sock], [], [], 0)[0]:
        wallet.close()  # It was the quietest, and may connect again.
    for _ in range(10):
        wallet.request(
            "POST",
            "/v1/batches",
            framed([make() for _ in range(1000)]),
            {"Authorization": f"Bearer {token.read_text()}"},
        )
        last = json.loads(wallet.getresponse().read())["results"][-1]
        codes.append(last["code"])
    health = node.ask("/healthz", timeout=10)
    print(
        f"{files} files, {len(strangers)} idle strangers: /healthz {health}; a wallet that was there first: {codes}",
        last.get("detail", ""),
    )
    node.kill()
    return health[0] != 200 or "busy" in codes


trial(4096)
sys.exit(trial(1024))
